#include "tools/copy/stores/local_store.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <random>

#include "shared/common/escape.h"
#include "tools/copy/stores/local_attributes.h"
#include "tools/copy/stores/local_file.h"

namespace seamfs::copy {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kPrivateFileMode = S_IRUSR | S_IWUSR;
constexpr int kCreateFlags = O_RDWR | O_CREAT | O_EXCL;

// A copy has no hard links, so another user may have linked a file from outside the destination.
Result<LocalEntry> open_for_change(const Path& path, uint32_t type,
                                   const std::string& identity = "") {
  auto entry = LocalEntry::open(path);
  SEAMFS_RETURN_IF_ERROR(entry);
  const auto status = query_status(*entry);
  SEAMFS_RETURN_IF_ERROR(status);
  SEAMFS_RETURN_IF_ERROR(check_file_type(path, status->stx_mode, type));
  if (!identity.empty()) {
    const auto actual_identity = query_identity(*entry);
    SEAMFS_RETURN_IF_ERROR(actual_identity);
    if (*actual_identity != identity) return make_replaced_entry_error(path);
  }
  if (S_ISDIR(type) || status->stx_nlink <= 1) return entry;
  return make_error(EMLINK, "refusing to change {}, which has link_count={}",
                    quote_bytes(path.native()), status->stx_nlink);
}

// A crash may leave a temporary file whose name is that of `path`, a dot and a random suffix.
Status replace_entry(const Path& path, std::string_view bytes, uint32_t mode) {
  const auto parent = LocalEntry::create_directories(path.parent_path());
  SEAMFS_RETURN_IF_ERROR(parent);
  const std::string name =
      fmt::format("{}.{:08x}", path.filename().native(), std::random_device()());
  auto entry = parent->open_child(name, kCreateFlags, mode);
  SEAMFS_RETURN_IF_ERROR(entry);
  const int directory = parent->get_descriptor();
  absl::Cleanup remove_file = [&] { unlinkat(directory, name.c_str(), 0); };
  LocalFile file(std::move(*entry), /*identity=*/"");
  SEAMFS_RETURN_IF_ERROR(file.write(0, std::as_bytes(std::span(bytes))));
  SEAMFS_RETURN_IF_ERROR(file.sync());
  if (renameat(directory, name.c_str(), directory, path.filename().c_str()) != 0) {
    return make_system_error("replace", path);
  }
  std::move(remove_file).Cancel();
  return parent->sync();
}

Result<std::unique_ptr<LocalFile>> open_for_reading(const Path& path) {
  const auto entry = LocalEntry::open(path);
  SEAMFS_RETURN_IF_ERROR(entry);
  return LocalFile::open(*entry, O_RDONLY);
}

// Creates a missing file. `attributes` are those of its source.
Result<std::unique_ptr<LocalFile>> open_for_writing(const Path& path,
                                                    const Attributes& attributes) {
  const auto parent = LocalEntry::create_directories(path.parent_path());
  SEAMFS_RETURN_IF_ERROR(parent);
  auto entry = parent->open_child(path.filename(), kCreateFlags, kPrivateFileMode);
  if (entry) {
    SEAMFS_RETURN_IF_ERROR(set_local_access(*entry, get_initial_file_access(attributes)));
  } else if (entry.error().code == EEXIST) {
    entry = open_for_change(path, S_IFREG);
  }
  SEAMFS_RETURN_IF_ERROR(entry);
  auto file = LocalFile::open(*entry, O_RDWR);
  if (!file && file.error().code == EACCES &&
      set_local_access(*entry, get_initial_file_access(attributes))) {
    file = LocalFile::open(*entry, O_RDWR);
  }
  SEAMFS_RETURN_IF_ERROR(file);
  SEAMFS_RETURN_IF_ERROR(parent->sync());
  return file;
}

class LocalStore : public Store {
 public:
  [[nodiscard]] std::string get_location(const Path& path) const override { return path; }
  [[nodiscard]] bool stores_owners(const Path& path) const override {
    constexpr std::array<int64_t, 5> kTypes{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                            TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC};
    struct statfs status{};
    return statfs(path.c_str(), &status) == 0 && std::ranges::count(kTypes, status.f_type) > 0;
  }
  [[nodiscard]] bool is_in_cluster(const Path& path) const override {
    const auto entry = LocalEntry::open(path);
    if (!entry) return false;
    const auto status = query_status(*entry);
    return status && is_seamfs_mount(*status);
  }

  Result<std::optional<EntryStatus>> get_status(const Path& path) override {
    const auto entry = LocalEntry::open(path);
    auto status = entry ? get_local_status(*entry) : std::unexpected(entry.error());
    if (!status && status.error().code == ENOENT) return std::nullopt;
    return status;
  }

  Result<std::vector<std::string>> list_directory(const Path& path) override {
    std::vector<std::string> names;
    const auto directory = LocalEntry::open_directory(path);
    if (!directory && directory.error().code == ENOENT) return names;
    SEAMFS_RETURN_IF_ERROR(directory);
    std::error_code error;
    for (fs::directory_iterator entry(directory->get_descriptor_path(), error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    errno = error.value();
    if (error) return make_system_error("list", path);
    return names;
  }

  Result<std::optional<std::string>> read_file(const Path& path) override {
    const auto file = open_for_reading(path);
    if (!file && file.error().code == ENOENT) return std::nullopt;
    SEAMFS_RETURN_IF_ERROR(file);
    return (*file)->read_all();
  }

  Status write_document(const Path& path, std::string_view text) override {
    return replace_entry(path, text, 0644);
  }

  Status create_file(const Path& path, std::string_view bytes) override {
    return replace_entry(path, bytes, kPrivateFileMode);
  }

  Status set_directory_access(const Path& path, const Access& access) override {
    const auto directory = LocalEntry::create_directories(path, S_IRWXU);
    SEAMFS_RETURN_IF_ERROR(directory);
    return set_local_access(*directory, access);
  }

  Status create_node(const Path& path, const Attributes& attributes) override {
    const auto parent = LocalEntry::open_directory(path.parent_path());
    SEAMFS_RETURN_IF_ERROR(parent);
    const int directory = parent->get_descriptor();
    const Path name = path.filename();
    const uint32_t type = attributes.mode & S_IFMT;
    if (struct stat old{}; fstatat(directory, name.c_str(), &old, AT_SYMLINK_NOFOLLOW) == 0 &&
                           (old.st_mode & S_IFMT) == type) {
      unlinkat(directory, name.c_str(), 0);
    }
    if (S_ISLNK(type)) {
      if (symlinkat(attributes.link_target.c_str(), directory, name.c_str()) != 0) {
        return make_system_error("create the link", path);
      }
    } else if (mknodat(directory, name.c_str(), type | kPrivateFileMode,
                       attributes.device_number) != 0) {
      if (errno == EPERM) errno = ENOTSUP;  // Also for a device node, unless the user is root.
      return make_system_error("create the special file", path);
    }
    return parent->sync();
  }

  Status set_attributes(const Path& path, const Attributes& attributes,
                        const std::string& identity) override {
    const auto entry = open_for_change(path, attributes.mode & S_IFMT, identity);
    SEAMFS_RETURN_IF_ERROR(entry);
    const auto current = get_local_status(*entry);
    SEAMFS_RETURN_IF_ERROR(current);
    if (current->attributes.is_sealed) return {};  // It cannot change.
    // The new mode may deny reading.
    const auto file = entry->reopen(attributes.has_contents() ? O_RDONLY : O_PATH);
    SEAMFS_RETURN_IF_ERROR(
        set_local_access(*entry, {attributes.uid, attributes.gid, get_permissions(attributes)}));
    if (!S_ISLNK(attributes.mode)) {
      SEAMFS_RETURN_IF_ERROR(set_local_extended_attributes(*entry, attributes));
    }
    SEAMFS_RETURN_IF_ERROR(set_local_modification_time(*entry, attributes.modification_time_ns));
    if (attributes.has_contents() && file && fsync(file->get_descriptor()) != 0) {
      return make_system_error("sync", path);
    }
    return {};
  }

  Result<std::unique_ptr<LockFile>> open_lock_file(const Path& path) override {
    const auto parent = LocalEntry::create_directories(path.parent_path());
    SEAMFS_RETURN_IF_ERROR(parent);
    auto entry = parent->open_child(path.filename(), kCreateFlags, kPrivateFileMode);
    if (!entry && entry.error().code == EEXIST) entry = parent->open_child(path.filename(), O_PATH);
    SEAMFS_RETURN_IF_ERROR(entry);
    return LocalFile::open(*entry, O_RDWR);
  }

  Result<std::unique_ptr<SourceFile>> open_file(const Path& path) override {
    auto file = open_for_reading(path);
    SEAMFS_RETURN_IF_ERROR(file);
    SEAMFS_RETURN_IF_ERROR((*file)->check_holes_visible());
    return file;
  }

  Result<std::unique_ptr<CopyData>> open_copy(const Path& path, Manifest& manifest,
                                              CopyAccess access,
                                              uint64_t /*expected_size*/) override {
    auto file = access == CopyAccess::kRead ? open_for_reading(path)
                                            : open_for_writing(path, manifest.attributes);
    SEAMFS_RETURN_IF_ERROR(file);
    return make_in_place_copy(std::move(*file), {.checks_writes = false});
  }
};

}  // namespace

std::shared_ptr<Store> make_local_store() { return std::make_shared<LocalStore>(); }

}  // namespace seamfs::copy
