#include "tools/copy/stores/cluster_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <list>
#include <thread>

#include "client/api/directory_reader.h"
#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "client/api/posix_types.h"
#include "shared/common/escape.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/extended_attributes.h"
#include "tools/copy/stores/cluster_file.h"

namespace seamfs::copy {
namespace {

// Dirty bytes must cover the round trips of a distant destination.
constexpr uint64_t kMinCopyCacheBytes = 256 * kMiB;
// A copy moves more bytes than one core can encrypt.
constexpr unsigned kMaxNetworkThreadCount = 4;

constexpr size_t kMaxOpenDocumentCount = 32;

// A follower rewrites the same documents in each round. Open, they cost it far fewer round trips.
struct OpenDocument {
  Path path;
  std::unique_ptr<ClusterFile> file;
  uint64_t size = 0;  // Another shard may have raised it.
};

template <typename T>
bool is_missing(const Result<T>& result) {
  return !result && result.error().code == ENOENT;
}

bool is_settable_attribute(std::string_view name) {
  return is_copied_attribute(name) || is_root_user();
}

class ClusterStore : public Store {
 public:
  ClusterStore(std::string cluster_file, std::unique_ptr<BlockingClient> client,
               int max_symlink_count)
      : cluster_file_(std::move(cluster_file)),
        client_(std::move(client)),
        max_symlink_count_(max_symlink_count) {
    client_->run_exclusive(
        [&](Client& locked) { installation_id_ = locked.get_installation_id(); });
  }

  [[nodiscard]] std::string get_location(const Path& path) const override {
    return cluster_file_ + ":" + path.native();
  }
  [[nodiscard]] std::string get_origin(const Path& path) const override {
    return "cluster:" + path.native();
  }
  [[nodiscard]] bool is_cluster() const override { return true; }

  Result<std::optional<EntryStatus>> get_status(const Path& path) override {
    const auto inode = find_inode(path);
    if (is_missing(inode)) return std::nullopt;
    SEAMFS_RETURN_IF_ERROR(inode);
    const auto attributes = client_->call(&Client::get_attributes, inode->id());
    if (is_missing(attributes)) return std::nullopt;
    SEAMFS_RETURN_IF_ERROR(attributes);
    auto status = make_entry_status(*attributes);
    // A directory has no layout, whose signature would tell the installation.
    if (status && S_ISDIR(inode->mode())) {
      status->identity = fmt::format("{}-{:016x}", inode->id(), installation_id_);
    }
    return status;
  }

  Result<std::vector<std::string>> list_directory(const Path& path) override {
    std::vector<std::string> names;
    const auto inode = find_inode(path);
    if (is_missing(inode)) return names;
    SEAMFS_RETURN_IF_ERROR(inode);
    SEAMFS_RETURN_IF_ERROR(check_access(*inode, R_OK));
    for (DirectoryReader reader(*client_, inode->id());;) {
      const auto entry = reader.get_entry(names.size());
      SEAMFS_RETURN_IF_ERROR(entry);
      if (*entry == nullptr) return names;
      names.push_back((*entry)->name());
    }
  }

  Result<std::optional<std::string>> read_file(const Path& path) override {
    const auto file = open_cluster_file(path, O_RDONLY);
    if (is_missing(file)) return std::nullopt;
    SEAMFS_RETURN_IF_ERROR(file);
    return (*file)->read_all();
  }

  // A rename would fill the trash, and could not replace a file in a protected directory.
  Status write_document(const Path& path, std::string_view text) override {
    SEAMFS_RETURN_IF_ERROR(create_directories(path.parent_path()));
    SEAMFS_RETURN_IF_ERROR(overwrite_document(Path(path).concat(kSpareSuffix), text));
    return overwrite_document(path, text);
  }

  Status create_file(const Path& path, std::string_view bytes) override {
    const Path temporary_path = Path(path).concat(kSpareSuffix);
    SEAMFS_RETURN_IF_ERROR(create_directories(path.parent_path()));
    const auto file = open_cluster_file(temporary_path, O_RDWR | O_CREAT, 0600);
    SEAMFS_RETURN_IF_ERROR(file);
    SEAMFS_RETURN_IF_ERROR((*file)->write(0, std::as_bytes(std::span(bytes))));
    SEAMFS_RETURN_IF_ERROR((*file)->sync());
    return rename_entry(temporary_path, path);
  }

  Status rename_entry(const Path& path, const Path& new_path) override {
    const auto parent = find_inode(path.parent_path());
    SEAMFS_RETURN_IF_ERROR(parent);
    const auto new_parent =
        new_path.parent_path() == path.parent_path() ? parent : find_inode(new_path.parent_path());
    SEAMFS_RETURN_IF_ERROR(new_parent);
    SEAMFS_RETURN_IF_ERROR(check_access(*parent, W_OK));
    SEAMFS_RETURN_IF_ERROR(check_access(*new_parent, W_OK));
    wire::NamespaceRequest::Rename request;
    request.set_new_parent(new_parent->id());
    request.set_new_name(new_path.filename().native());
    return client_->call_for(get_own_process(), &Client::rename, parent->id(),
                             path.filename().native(), std::move(request));
  }

  Status set_directory_access(const Path& path, const Access& access) override {
    auto inode = find_inode(path);
    if (is_missing(inode)) {
      SEAMFS_RETURN_IF_ERROR(create_directories(path, S_IRWXU));
      inode = find_inode(path);
    }
    SEAMFS_RETURN_IF_ERROR(inode);
    SEAMFS_RETURN_IF_ERROR(check_file_type(path, inode->mode(), S_IFDIR));
    return check_ownership(*inode) ? set_access(*inode, access) : Status{};
  }

  Status create_node(const Path& path, const Attributes& attributes) override {
    const uint32_t type = attributes.mode & S_IFMT;
    if ((S_ISCHR(type) || S_ISBLK(type)) && !is_root_user()) {
      return make_error(EPERM, "only root may create a device node");
    }
    const auto resolved = resolve_entry(path);
    SEAMFS_RETURN_IF_ERROR(resolved);
    if (resolved->inode && (resolved->inode->mode() & S_IFMT) == type) {
      SEAMFS_RETURN_IF_ERROR(remove_entry(*resolved));
    }
    Attributes initial = attributes;
    initial.mode = type | (S_ISLNK(type) ? ACCESSPERMS : S_IRUSR | S_IWUSR);
    return create_entry(*resolved, initial);
  }

  Status create_hard_link(const Path& path, const Path& link_path) override {
    const auto inode = find_inode(path);
    const auto link = resolve_entry(link_path);
    SEAMFS_RETURN_IF_ERROR(inode);
    SEAMFS_RETURN_IF_ERROR(link);
    SEAMFS_RETURN_IF_ERROR(check_ownership(*inode));
    SEAMFS_RETURN_IF_ERROR(check_access(link->parent, W_OK));
    SEAMFS_RETURN_IF_ERROR(client_->call_for(get_own_process(), &Client::link, inode->id(),
                                             link->parent.id(), link->name));
    return {};
  }

  Status remove_hard_link(const Path& link_path) override {
    const auto link = resolve_existing_entry(link_path);
    SEAMFS_RETURN_IF_ERROR(link);
    return remove_entry(*link);
  }

  Status set_attributes(const Path& path, const Attributes& attributes,
                        const std::string& identity) override {
    const auto inode = find_inode(path);
    SEAMFS_RETURN_IF_ERROR(inode);
    SEAMFS_RETURN_IF_ERROR(check_file_type(path, inode->mode(), attributes.mode));
    if (!identity.empty() && make_cluster_identity(get_file_layout(*inode)) != identity) {
      return make_replaced_entry_error(get_location(path));
    }
    SEAMFS_RETURN_IF_ERROR(check_ownership(*inode));
    // A sealed file can only gain protections.
    if (!inode->is_sealed()) {
      SEAMFS_RETURN_IF_ERROR(write_extended_attributes(*inode, attributes));
      wire::NamespaceRequest::SetAttributes changes;
      if (is_root_user()) changes.set_uid(attributes.uid);
      if (is_root_user() || is_group_member(attributes.gid)) changes.set_gid(attributes.gid);
      if (!S_ISLNK(attributes.mode)) changes.set_mode(get_permissions(attributes));
      changes.set_modification_time_ns(attributes.modification_time_ns);
      SEAMFS_RETURN_IF_ERROR(
          client_->call_for(get_own_process(), &Client::set_attributes, inode->id(), changes));
    }
    if (attributes.is_write_once && !inode->is_write_once()) {
      SEAMFS_RETURN_IF_ERROR(protect_inode(inode->id(), /*is_write_once=*/true));
    } else if (attributes.is_protected && !inode->is_protected()) {
      SEAMFS_RETURN_IF_ERROR(protect_inode(inode->id(), /*is_write_once=*/false));
    }
    return attributes.is_sealed && !inode->is_sealed() ? seal_inode(inode->id()) : Status{};
  }

  Status set_extended_attributes(const Path& path, const Attributes& attributes) override {
    const auto inode = find_inode(path);
    SEAMFS_RETURN_IF_ERROR(inode);
    SEAMFS_RETURN_IF_ERROR(check_ownership(*inode));
    return write_extended_attributes(*inode, attributes);
  }

  Result<std::unique_ptr<LockFile>> open_lock_file(const Path& path) override {
    SEAMFS_RETURN_IF_ERROR(create_directories(path.parent_path()));
    return open_cluster_file(path, O_RDWR | O_CREAT, 0600);
  }

  Result<std::unique_ptr<SourceFile>> open_file(const Path& path) override {
    return open_cluster_file(path, O_RDONLY);
  }

  Result<std::unique_ptr<CopyData>> open_copy(const Path& path, Manifest& manifest,
                                              CopyAccess access,
                                              uint64_t /*expected_size*/) override {
    auto file = access == CopyAccess::kRead ? open_cluster_file(path, O_RDONLY)
                                            : open_for_writing(path, manifest.attributes);
    SEAMFS_RETURN_IF_ERROR(file);
    return make_in_place_copy(std::move(*file), {.has_exact_holes = true, .tracks_changes = true});
  }

 private:
  Result<ResolvedPath> resolve_entry(const Path& path,
                                     FinalSymlink final_symlink = FinalSymlink::kKeep) {
    return resolve_path(*client_, path.native(), final_symlink, /*is_for_open=*/false,
                        max_symlink_count_);
  }

  Result<ResolvedPath> resolve_existing_entry(const Path& path) {
    return resolve_existing_path(*client_, path.native(), FinalSymlink::kKeep,
                                 /*is_for_open=*/false, max_symlink_count_);
  }

  Result<std::unique_ptr<ClusterFile>> open_cluster_file(const Path& path, int flags,
                                                         uint32_t mode = 0) {
    return ClusterFile::open(*client_, path, flags, mode, max_symlink_count_);
  }

  // The ancestors get the default mode.
  Status create_directories(const Path& path, uint32_t mode = ACCESSPERMS) {
    auto resolved = resolve_entry(path, FinalSymlink::kFollow);
    if (is_missing(resolved)) {
      SEAMFS_RETURN_IF_ERROR(create_directories(path.parent_path()));
      resolved = resolve_entry(path, FinalSymlink::kFollow);
    }
    SEAMFS_RETURN_IF_ERROR(resolved);
    if (resolved->inode) return {};
    return create_entry(*resolved, {.mode = S_IFDIR | (mode & ~get_umask())});
  }

  // The caller owns `inode`.
  Status set_access(const wire::Inode& inode, const Access& access) {
    wire::NamespaceRequest::SetAttributes changes;
    const uint32_t uid = access.uid.value_or(inode.uid());
    const uint32_t gid = access.gid.value_or(inode.gid());
    if (uid != inode.uid() && is_root_user()) changes.set_uid(uid);
    if (gid != inode.gid() && (is_root_user() || is_group_member(gid))) changes.set_gid(gid);
    if (access.permissions != (inode.mode() & ALLPERMS)) changes.set_mode(access.permissions);
    if (changes.ByteSizeLong() == 0) return {};
    return client_->call_for(get_own_process(), &Client::set_attributes, inode.id(), changes);
  }

  // These two take no path, which may name another file by now.
  Status protect_inode(InodeId id, bool is_write_once) {
    wire::NamespaceRequest request;
    request.mutable_set_protection()->set_is_protected(true);
    request.mutable_set_protection()->set_is_write_once(is_write_once);
    return send_request(id, std::move(request));
  }

  Status seal_inode(InodeId id) {
    wire::NamespaceRequest request;
    request.mutable_set_protection()->set_is_sealed(true);
    return send_request(id, std::move(request));
  }

  Status send_request(InodeId id, wire::NamespaceRequest request) {
    request.set_inode(id);
    SEAMFS_RETURN_IF_ERROR(
        client_->call_for(get_own_process(), &Client::execute_call, std::move(request)));
    return {};
  }

  Result<wire::Inode> find_inode(const Path& path) {
    auto resolved = resolve_existing_entry(path);
    SEAMFS_RETURN_IF_ERROR(resolved);
    return std::move(*resolved->inode);
  }

  Status remove_entry(const ResolvedPath& entry) {
    SEAMFS_RETURN_IF_ERROR(check_removal(entry.parent, *entry.inode));
    return client_->call_for(get_own_process(), &Client::remove, entry.parent.id(), entry.name,
                             false);
  }

  // The caller owns `inode`, and so could make it writable. Removals come first, to make room.
  Status write_extended_attributes(const wire::Inode& inode, const Attributes& attributes) {
    const auto send_change = [&](const std::string& name, const std::string* value) {
      ExtendedAttributeChange change;
      change.set_name(name);
      if (value != nullptr) change.set_value(*value);
      return client_->call_for(get_own_process(), &Client::set_extended_attribute, inode.id(),
                               std::move(change));
    };
    for (const wire::ExtendedAttribute& attribute : inode.extended_attributes()) {
      const std::string& name = attribute.name();
      if (!is_settable_attribute(name) || attributes.extended_attributes.contains(name)) continue;
      // A protected copy keeps its "user.seamfs." attributes.
      const Status status = send_change(name, nullptr);
      if (!status && status.error().code != EPERM) return status;
    }
    for (const auto& [name, value] : attributes.extended_attributes) {
      const std::string* old_value = find_extended_attribute(inode, name);
      if (!is_settable_attribute(name) || (old_value != nullptr && *old_value == value)) continue;
      SEAMFS_RETURN_IF_ERROR(send_change(name, &value));
    }
    return {};
  }

  // Succeeds if another shard has created the entry.
  Status create_entry(const ResolvedPath& entry, const Attributes& attributes) {
    SEAMFS_RETURN_IF_ERROR(check_access(entry.parent, W_OK));
    auto request = make_create_request(attributes.mode, geteuid(), getegid());
    request.set_symlink_target(attributes.link_target);
    request.set_device_number(attributes.device_number);
    request.set_is_exclusive(false);
    SEAMFS_RETURN_IF_ERROR(
        client_->call(&Client::create, entry.parent.id(), entry.name, std::move(request)));
    return {};
  }

  // Pads `text` with spaces to the file's size, because a protected file cannot shrink.
  Status overwrite_document(const Path& path, std::string_view text) {
    auto document = take_open_document(path);
    SEAMFS_RETURN_IF_ERROR(document);
    document->size = std::max(document->size, text.size());
    std::string padded(text);
    padded.resize(document->size, ' ');
    SEAMFS_RETURN_IF_ERROR(document->file->write(0, std::as_bytes(std::span(padded))));
    SEAMFS_RETURN_IF_ERROR(document->file->sync());
    OpenDocument evicted;  // Closed after the mutex is released.
    const std::lock_guard lock(mutex_);
    open_documents_.push_back(std::move(*document));
    if (open_documents_.size() > kMaxOpenDocumentCount) {
      evicted = std::move(open_documents_.front());
      open_documents_.pop_front();
    }
    return {};
  }

  Result<OpenDocument> take_open_document(const Path& path) {
    OpenDocument document;
    {
      const std::lock_guard lock(mutex_);
      const auto entry = std::ranges::find(open_documents_, path, &OpenDocument::path);
      if (entry != open_documents_.end()) {
        document = std::move(*entry);
        open_documents_.erase(entry);
      }
    }
    if (document.file) {
      const auto inode = find_inode(path);
      if (inode && inode->id() == document.file->get_inode()) return document;
    }
    auto file = open_cluster_file(path, O_RDWR | O_CREAT, 0644);
    SEAMFS_RETURN_IF_ERROR(file);
    const auto size = (*file)->get_size();
    SEAMFS_RETURN_IF_ERROR(size);
    return OpenDocument{path, std::move(*file), *size};
  }

  Result<std::unique_ptr<ClusterFile>> open_for_writing(const Path& path,
                                                        const Attributes& attributes) {
    const Access access = get_initial_file_access(attributes);
    const auto inode = find_inode(path);
    if (inode && check_ownership(*inode) && !check_access(*inode, R_OK | W_OK)) {
      SEAMFS_RETURN_IF_ERROR(set_access(*inode, access));
    }
    // A new file has the user's group at first.
    const uint32_t mode = is_world_readable(access.permissions) ? access.permissions : 0600;
    auto file = open_cluster_file(path, O_RDWR | O_CREAT | (inode ? 0 : O_EXCL), mode);
    SEAMFS_RETURN_IF_ERROR(file);
    if (!inode && mode != access.permissions) {
      const auto created = client_->call(&Client::get_inode, (*file)->get_inode());
      SEAMFS_RETURN_IF_ERROR(created);
      SEAMFS_RETURN_IF_ERROR(set_access(*created, access));
    }
    return file;
  }

  std::string cluster_file_;
  std::unique_ptr<BlockingClient> client_;
  int max_symlink_count_;
  uint64_t installation_id_ = 0;
  std::mutex mutex_;
  std::list<OpenDocument> open_documents_;  // The least recently written is first.
};

}  // namespace

Result<std::shared_ptr<Store>> connect_cluster_store(const std::string& cluster_file,
                                                     const Path& named_directory) {
  auto config = load_client_config(cluster_file);
  SEAMFS_RETURN_IF_ERROR(config);
  config->client.cache_bytes = std::max(config->client.cache_bytes, kMinCopyCacheBytes);
  if (config->transport.data_thread_count == 0) {
    config->transport.data_thread_count =
        std::min(std::thread::hardware_concurrency() / 2, kMaxNetworkThreadCount);
  }
  auto client = BlockingClient::connect(*config);
  SEAMFS_RETURN_IF_ERROR(client);
  for (Path path = named_directory;; path = path.parent_path()) {
    const auto resolved = resolve_path(**client, path.native(), FinalSymlink::kFollow);
    if (is_missing(resolved) && path.has_filename()) continue;
    SEAMFS_RETURN_IF_ERROR(resolved);
    return std::make_shared<ClusterStore>(cluster_file, std::move(*client),
                                          resolved->symlink_count);
  }
}

}  // namespace seamfs::copy
