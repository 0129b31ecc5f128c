#include "manager/service/directory_tree.h"

#include <sys/stat.h>

#include "manager/service/keys.h"
#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

constexpr uint32_t kMaxListedEntries = 1000;

Status validate_name(const std::string& name) {
  if (name.size() > kMaxNameBytes) {
    return make_error(ENAMETOOLONG, "name_length={} exceeds {}", name.size(), kMaxNameBytes);
  }
  if (name.empty() || name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
    return make_error(EINVAL, "a name must not be empty, '.' or '..', or contain '/' or NUL");
  }
  return {};
}

Status validate_create(const wire::NamespaceRequest::Create& create) {
  const uint32_t mode = create.mode();
  if (!S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode)) {
    return make_error(EPERM, "mode={:o} has an unsupported file type", mode);
  }
  if (!S_ISLNK(mode)) return {};
  const std::string& target = create.symlink_target();
  if (target.empty()) return make_error(ENOENT, "symlink_target is empty");
  if (target.contains('\0')) return make_error(EINVAL, "symlink_target contains NUL");
  if (target.size() > kMaxSymlinkBytes) {
    return make_error(ENAMETOOLONG, "target_length={} exceeds {}", target.size(), kMaxSymlinkBytes);
  }
  return {};
}

Status check_removable(const metadata::InodeRecord& record, bool is_directory_expected) {
  const wire::Inode& inode = record.inode();
  if (S_ISDIR(inode.mode()) && !is_directory_expected) {
    return make_error(EISDIR, "inode={} is a directory", inode.id());
  }
  if (!S_ISDIR(inode.mode()) && is_directory_expected) {
    return make_error(ENOTDIR, "inode={} is not a directory", inode.id());
  }
  if (record.entry_count() != 0) {
    return make_error(ENOTEMPTY, "inode={} has entry_count={}", inode.id(), record.entry_count());
  }
  return {};
}

std::unexpected<Error> make_missing_entry_error(const wire::NamespaceRequest& request) {
  return make_error(ENOENT, "directory={} has no such entry", request.inode());
}

wire::NamespaceReply make_reply(const metadata::InodeRecord& record) {
  wire::NamespaceReply reply;
  *reply.mutable_inode() = record.inode();
  return reply;
}

Result<wire::NamespaceReply> add_listed_entries(wire::NamespaceReply reply,
                                                const std::vector<KeyValue>& records,
                                                uint32_t max_count) {
  const size_t prefix_length = keys::make_entry_key(reply.inode().id(), "").size();
  reply.set_has_more_entries(records.size() > max_count);
  for (size_t index = 0; index < std::min<size_t>(records.size(), max_count); ++index) {
    const auto& [key, value] = records[index];
    const auto record = parse_record<metadata::EntryRecord>(key, value);
    SEAMFS_RETURN_IF_ERROR(record);
    wire::NamespaceReply::Entry& entry = *reply.add_entries();
    entry.set_name(key.substr(prefix_length));
    entry.set_inode(record->inode());
    entry.set_mode(record->type());
  }
  return reply;
}

}  // namespace

Result<wire::NamespaceReply> DirectoryTree::look_up(const wire::NamespaceRequest& request) {
  if (request.name() == "." || request.name() == "..") {
    auto directory = find_directory(request.inode());
    if (directory && request.name() == "..")
      directory = find_directory(directory->inode().parent());
    SEAMFS_RETURN_IF_ERROR(directory);
    return make_reply(*directory);
  }
  const auto entry = find_entry(request.inode(), request.name());
  SEAMFS_RETURN_IF_ERROR(entry);
  if (!entry->target) return make_missing_entry_error(request);
  return make_reply(*entry->target);
}

Result<wire::NamespaceReply> DirectoryTree::create(const wire::NamespaceRequest& request) {
  const wire::NamespaceRequest::Create& create = request.create();
  SEAMFS_RETURN_IF_ERROR(validate_create(create));
  auto entry = find_entry(request.inode(), request.name());
  SEAMFS_RETURN_IF_ERROR(entry);
  if (entry->target) {
    if (!create.is_exclusive()) return make_reply(*entry->target);
    return make_error(EEXIST, "directory={} already has the entry", request.inode());
  }
  if (const auto& is_full = state_.context.options.is_store_full; is_full && is_full()) {
    return make_error(ENOSPC, "etcd has no space for the metadata of further files");
  }

  InodeRecord record = inodes_.allocate_inode(create.mode() & (S_IFMT | ALLPERMS));
  wire::Inode& inode = *record.mutable_inode();
  const wire::Inode& parent = entry->directory.inode();
  const uint32_t inherited_bit = parent.mode() & S_ISGID;
  inode.set_uid(create.uid());
  inode.set_gid(inherited_bit != 0 ? parent.gid() : create.gid());
  if (S_ISDIR(inode.mode())) {
    inode.set_mode(inode.mode() | inherited_bit);
    inode.set_parent(parent.id());
  }
  if (S_ISLNK(inode.mode())) inode.set_symlink_target(create.symlink_target());
  inodes_.save_inode(record);
  link_entry(entry->directory, entry->key, inode);

  wire::NamespaceReply reply = make_reply(record);
  reply.set_is_created(true);
  return reply;
}

Result<wire::NamespaceReply> DirectoryTree::remove(const wire::NamespaceRequest& request) {
  auto entry = find_entry(request.inode(), request.name());
  SEAMFS_RETURN_IF_ERROR(entry);
  if (!entry->target) return make_missing_entry_error(request);
  SEAMFS_RETURN_IF_ERROR(check_removable(*entry->target, request.remove().is_directory()));

  wire::NamespaceReply reply;
  unlink_entry(entry->directory, entry->key, entry->target->inode());
  drop_inode(std::move(*entry->target), reply);
  return reply;
}

Result<wire::NamespaceReply> DirectoryTree::rename(const wire::NamespaceRequest& request) {
  const wire::NamespaceRequest::Rename& rename = request.rename();
  auto source = find_entry(request.inode(), request.name());
  auto destination = find_entry(rename.new_parent(), rename.new_name());
  SEAMFS_RETURN_IF_ERROR(source);
  SEAMFS_RETURN_IF_ERROR(destination);
  if (!source->target) return make_missing_entry_error(request);
  wire::Inode& inode = *source->target->mutable_inode();
  const bool is_directory = S_ISDIR(inode.mode());
  const bool is_same_parent = request.inode() == rename.new_parent();

  if (destination->target && rename.is_no_replace()) {
    return make_error(EEXIST, "directory={} already has the entry", rename.new_parent());
  }
  if (source->key == destination->key) return make_reply(*source->target);
  if (is_directory && !is_same_parent) {
    SEAMFS_RETURN_IF_ERROR(check_outside_subtree(destination->directory, inode.id()));
  }
  if (destination->target) {
    SEAMFS_RETURN_IF_ERROR(check_removable(*destination->target, is_directory));
  }

  wire::NamespaceReply reply;
  InodeRecord& new_parent = is_same_parent ? source->directory : destination->directory;
  if (destination->target) {
    unlink_entry(new_parent, destination->key, destination->target->inode());
    drop_inode(std::move(*destination->target), reply);
  }
  unlink_entry(source->directory, source->key, inode);
  link_entry(new_parent, destination->key, inode);
  if (is_directory) inode.set_parent(rename.new_parent());
  inode.set_change_time_ns(state_.context.runtime.get_wall_time_ns());
  inodes_.save_inode(*source->target);
  *reply.mutable_inode() = inode;
  return reply;
}

Status DirectoryTree::read_directory(const wire::NamespaceRequest& request,
                                     Callback<wire::NamespaceReply> callback) {
  const auto directory = find_directory(request.inode());
  SEAMFS_RETURN_IF_ERROR(directory);
  if (request.name().size() > kMaxNameBytes) return validate_name(request.name());
  const uint32_t requested_count = request.read_directory().max_count();
  const uint32_t max_count =
      requested_count == 0 ? kMaxListedEntries : std::min(requested_count, kMaxListedEntries);
  state_.read_range(
      {.begin = keys::make_successor(keys::make_entry_key(request.inode(), request.name())),
       .end = keys::make_prefix_end(keys::make_entry_key(request.inode(), "")),
       .max_count = max_count + 1},
      [reply = make_reply(*directory), max_count,
       callback = std::move(callback)](const std::vector<KeyValue>& records) mutable {
        callback(add_listed_entries(std::move(reply), records, max_count));
      });
  return {};
}

Result<metadata::InodeRecord> DirectoryTree::find_directory(InodeId id) {
  auto record = inodes_.find_inode(id);
  if (!record && record.error().code == ESTALE) record.error().code = ENOENT;
  if (record && !S_ISDIR(record->inode().mode())) {
    return make_error(ENOTDIR, "inode={} is not a directory", id);
  }
  return record;
}

Result<DirectoryTree::Entry> DirectoryTree::find_entry(InodeId directory, const std::string& name) {
  auto directory_record = find_directory(directory);
  SEAMFS_RETURN_IF_ERROR(directory_record);
  SEAMFS_RETURN_IF_ERROR(validate_name(name));
  Entry entry{std::move(*directory_record), keys::make_entry_key(directory, name)};
  const auto record = state_.find_record<metadata::EntryRecord>(entry.key);
  SEAMFS_RETURN_IF_ERROR(record);
  if (*record) {
    auto target = inodes_.find_inode((*record)->inode());
    SEAMFS_RETURN_IF_ERROR(target);
    entry.target = std::move(*target);
  }
  return entry;
}

Status DirectoryTree::check_outside_subtree(InodeRecord directory, InodeId ancestor) {
  while (directory.inode().id() != ancestor) {
    if (directory.inode().id() == kRootInode) return {};
    auto parent = find_directory(directory.inode().parent());
    SEAMFS_RETURN_IF_ERROR(parent);
    directory = std::move(*parent);
  }
  return make_error(EINVAL, "directory={} cannot be moved into its own subtree", ancestor);
}

void DirectoryTree::link_entry(InodeRecord& directory, const std::string& key,
                               const wire::Inode& inode) {
  metadata::EntryRecord record;
  record.set_inode(inode.id());
  record.set_type(inode.mode() & S_IFMT);
  state_.put_record(key, record);
  save_directory(directory, 1, inode);
}

void DirectoryTree::unlink_entry(InodeRecord& directory, const std::string& key,
                                 const wire::Inode& inode) {
  state_.delete_record(key);
  save_directory(directory, -1, inode);
}

void DirectoryTree::save_directory(InodeRecord& directory, int entry_delta,
                                   const wire::Inode& child) {
  wire::Inode& inode = *directory.mutable_inode();
  directory.set_entry_count(directory.entry_count() + entry_delta);
  if (S_ISDIR(child.mode())) inode.set_link_count(inode.link_count() + entry_delta);
  inode.set_modification_time_ns(state_.context.runtime.get_wall_time_ns());
  inode.set_change_time_ns(inode.modification_time_ns());
  inodes_.save_inode(directory);
}

void DirectoryTree::drop_inode(InodeRecord record, wire::NamespaceReply& reply) {
  wire::Inode& inode = *record.mutable_inode();
  inode.set_link_count(0);
  inode.set_change_time_ns(state_.context.runtime.get_wall_time_ns());
  *reply.mutable_inode() = inode;
  if (!S_ISREG(inode.mode())) return inodes_.delete_inode(inode.id());
  inodes_.save_inode(record);
  inodes_.add_orphan(inode.id());
}

}  // namespace seamfs
