// The C API: calls on paths and directories.
#include <unistd.h>

#include "client/api/c_objects.h"
#include "client/api/directory_reader.h"
#include "client/api/extended_attributes.h"
#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "client/api/posix_types.h"
#include "client/api/removal.h"
#include "shared/common/escape.h"

using namespace seamfs;

struct seamfs_directory {  // NOLINT(readability-identifier-naming)
  DirectoryReader reader;
  uint64_t next_index = 0;
  ForkDetector fork_detector;
};

namespace {

using AttributeChanges = wire::NamespaceRequest::SetAttributes;

// Runs `body(resolved_path)` as a C call, if `path` exists.
template <typename Body>
int64_t run_on_path(seamfs_client* client, const char* path, FinalSymlink final_symlink,
                    Body body) {
  return run_c_call({client, path}, [&]() -> std::invoke_result_t<Body, const ResolvedPath&> {
    const auto resolved = resolve_existing_path(*client->client, path, final_symlink);
    SEAMFS_RETURN_IF_ERROR(resolved);
    return body(*resolved);
  });
}

Status check_output(const void* output) {
  if (output != nullptr) return {};
  return make_error(EINVAL, "the output argument is NULL");
}

int stat_path(seamfs_client* client, const char* path, FinalSymlink final_symlink,
              struct stat* output) {
  return run_on_path(client, path, final_symlink, [&](const ResolvedPath& resolved) -> Status {
    SEAMFS_RETURN_IF_ERROR(check_output(output));
    const auto attributes = client->client->call(&Client::get_attributes, resolved.inode->id());
    SEAMFS_RETURN_IF_ERROR(attributes);
    SEAMFS_RETURN_IF_ERROR(attributes->check_size());
    *output = make_stat(*attributes);
    return {};
  });
}

Status check_removable(const ResolvedPath& resolved) {
  if (resolved.name.empty()) return make_error(EINVAL, "the path is the root or ends in . or ..");
  if (resolved.inode) return check_removal(resolved.parent, *resolved.inode);
  return check_access(resolved.parent, W_OK);
}

int remove_path(seamfs_client* client, const char* path, bool is_directory,
                bool skips_trash = false) {
  return run_on_path(client, path, FinalSymlink::kKeep, [&](const ResolvedPath& entry) -> Status {
    SEAMFS_RETURN_IF_ERROR(check_removable(entry));
    wire::NamespaceRequest request;
    request.set_inode(entry.parent.id());
    request.set_name(entry.name);
    request.mutable_remove()->set_is_directory(is_directory);
    request.mutable_remove()->set_skips_trash(skips_trash);
    const CallingProcess process = get_own_process();
    return remove_entry(
        *client->client, process.process_id, std::move(request),
        [&](const wire::NamespaceRequest& removal) -> Status {
          SEAMFS_RETURN_IF_ERROR(client->client->call_for(process, &Client::execute_call, removal));
          return {};
        });
  });
}

// Resolves a `path` that the caller may create with the file type in `mode`.
Result<ResolvedPath> resolve_new_path(BlockingClient& client, const char* path, mode_t mode) {
  auto resolved = resolve_path(client, path, FinalSymlink::kKeep);
  SEAMFS_RETURN_IF_ERROR(resolved);
  if (resolved->inode) return make_error(EEXIST, "{} exists", quote_bytes(path));
  if (resolved->has_trailing_slash && !S_ISDIR(mode)) {
    return make_error(ENOENT, "{} names a directory that does not exist", quote_bytes(path));
  }
  SEAMFS_RETURN_IF_ERROR(check_access(resolved->parent, W_OK));
  return resolved;
}

// As Linux with fs.protected_hardlinks: a link must not keep another user's file alive.
Status check_linkable(const wire::Inode& inode) {
  const bool is_set_id =
      (inode.mode() & S_ISUID) != 0 || (inode.mode() & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP);
  if (S_ISREG(inode.mode()) && !is_set_id && check_access(inode, R_OK | W_OK)) return {};
  return check_ownership(inode);
}

// Returns the size of `bytes`. A `buffer_size` of 0 asks for nothing else.
Result<size_t> copy_to_buffer(const std::string& bytes, void* buffer, size_t buffer_size) {
  if (buffer_size == 0) return bytes.size();
  SEAMFS_RETURN_IF_ERROR(check_output(buffer));
  if (bytes.size() <= buffer_size) return bytes.copy(static_cast<char*>(buffer), buffer_size);
  return make_error(ERANGE, "the result has {} bytes, the buffer {}", bytes.size(), buffer_size);
}

Status create_entry(BlockingClient& client, const char* path, mode_t mode, const char* target,
                    dev_t device = 0) {
  const auto resolved = resolve_new_path(client, path, mode);
  SEAMFS_RETURN_IF_ERROR(resolved);
  auto request = make_create_request(mode, geteuid(), getegid());
  request.set_device_number(device);
  request.set_symlink_target(target);
  SEAMFS_RETURN_IF_ERROR(
      client.call(&Client::create, resolved->parent.id(), resolved->name, std::move(request)));
  return {};
}

// `prepare(inode, changes)` checks the permission and fills in the changes.
template <typename Prepare>
int change_attributes(seamfs_client* client, const char* path, Prepare prepare) {
  return run_on_path(client, path, FinalSymlink::kFollow, [&](const ResolvedPath& file) -> Status {
    AttributeChanges changes;
    SEAMFS_RETURN_IF_ERROR(prepare(*file.inode, changes));
    return client->client->call_for(get_own_process(), &Client::set_attributes, file.inode->id(),
                                    std::move(changes));
  });
}

Status validate_time(const timespec& time) {
  const bool is_special = time.tv_nsec == UTIME_NOW || time.tv_nsec == UTIME_OMIT;
  if (is_special || (time.tv_nsec >= 0 && time.tv_nsec < 1'000'000'000)) return {};
  return make_error(EINVAL, "invalid tv_nsec={}", time.tv_nsec);
}

}  // namespace

int seamfs_stat(seamfs_client* client, const char* path, struct stat* attributes) {
  return stat_path(client, path, FinalSymlink::kFollow, attributes);
}

int seamfs_lstat(seamfs_client* client, const char* path, struct stat* attributes) {
  const bool has_trailing_slash = path != nullptr && std::string_view(path).ends_with('/');
  return stat_path(client, path, has_trailing_slash ? FinalSymlink::kFollow : FinalSymlink::kKeep,
                   attributes);
}

int seamfs_statvfs(seamfs_client* client, struct statvfs* attributes) {
  return run_c_call({client, attributes}, [&]() -> Status {
    const auto capacity = client->client->call(&Client::get_capacity, kRootInode);
    SEAMFS_RETURN_IF_ERROR(capacity);
    *attributes = make_statvfs(*capacity);
    return {};
  });
}

int seamfs_unlink(seamfs_client* client, const char* path) {
  return remove_path(client, path, false);
}

int seamfs_unlink_permanently(seamfs_client* client, const char* path) {
  return remove_path(client, path, /*is_directory=*/false, /*skips_trash=*/true);
}

int seamfs_rmdir(seamfs_client* client, const char* path) {
  return remove_path(client, path, true);
}

int seamfs_mkdir(seamfs_client* client, const char* path, mode_t mode) {
  return run_c_call({client, path}, [&] {
    const mode_t permissions = mode & (ACCESSPERMS | S_ISVTX) & ~get_umask();
    return create_entry(*client->client, path, S_IFDIR | permissions, "");
  });
}

int seamfs_link(seamfs_client* client, const char* old_path, const char* new_path) {
  if (new_path == nullptr) return report_error({EINVAL, "new_path is NULL"});
  return run_on_path(client, old_path, FinalSymlink::kKeep, [&](const auto& source) -> Status {
    const auto target = resolve_new_path(*client->client, new_path, source.inode->mode());
    SEAMFS_RETURN_IF_ERROR(target);
    SEAMFS_RETURN_IF_ERROR(check_linkable(*source.inode));
    SEAMFS_RETURN_IF_ERROR(client->client->call_for(
        get_own_process(), &Client::link, source.inode->id(), target->parent.id(), target->name));
    return {};
  });
}

int seamfs_mknod(seamfs_client* client, const char* path, mode_t mode, dev_t device) {
  return run_c_call({client, path}, [&]() -> Status {
    const mode_t type = (mode & S_IFMT) != 0 ? mode & S_IFMT : S_IFREG;
    if (S_ISDIR(type) || S_ISLNK(type)) {
      return make_error(EINVAL, "mode={:o} is that of a directory or symbolic link", mode);
    }
    if (S_ISCHR(type) || S_ISBLK(type)) {
      if (!is_root_user()) return make_error(EPERM, "only root may create a device node");
      if (device > UINT32_MAX) return make_error(EINVAL, "device={:#x} exceeds 32 bits", device);
    }
    return create_entry(*client->client, path, type | (mode & ALLPERMS & ~get_umask()), "", device);
  });
}

int seamfs_symlink(seamfs_client* client, const char* target, const char* path) {
  return run_c_call({client, target, path}, [&]() -> Status {
    if (*target == '\0') return make_error(ENOENT, "the link target is empty");
    return create_entry(*client->client, path, S_IFLNK | ACCESSPERMS, target);
  });
}

ssize_t seamfs_readlink(seamfs_client* client, const char* path, char* buffer, size_t length) {
  return run_on_path(client, path, FinalSymlink::kKeep, [&](const auto& link) -> Result<size_t> {
    SEAMFS_RETURN_IF_ERROR(check_output(buffer));
    if (!S_ISLNK(link.inode->mode()))
      return make_error(EINVAL, "{} is not a symbolic link", quote_bytes(path));
    return link.inode->symlink_target().copy(buffer, length);
  });
}

int seamfs_rename(seamfs_client* client, const char* old_path, const char* new_path) {
  if (new_path == nullptr) return report_error({EINVAL, "new_path is NULL"});
  return run_on_path(client, old_path, FinalSymlink::kKeep, [&](const auto& source) -> Status {
    const auto target = resolve_path(*client->client, new_path, FinalSymlink::kKeep);
    SEAMFS_RETURN_IF_ERROR(target);
    SEAMFS_RETURN_IF_ERROR(check_removable(source));
    SEAMFS_RETURN_IF_ERROR(check_removable(*target));
    if (!S_ISDIR(source.inode->mode())) {
      if (target->has_trailing_slash)
        return make_error(ENOTDIR, "{} is not a directory", quote_bytes(old_path));
    } else if (source.parent.id() != target->parent.id()) {
      SEAMFS_RETURN_IF_ERROR(check_access(*source.inode, W_OK));  // Its ".." changes.
    }
    wire::NamespaceRequest::Rename request;
    request.set_new_parent(target->parent.id());
    request.set_new_name(target->name);
    return client->client->call_for(get_own_process(), &Client::rename, source.parent.id(),
                                    source.name, std::move(request));
  });
}

int seamfs_chmod(seamfs_client* client, const char* path, mode_t mode) {
  return change_attributes(client, path, [&](const wire::Inode& inode, AttributeChanges& changes) {
    const bool may_set_group_id = is_root_user() || is_group_member(inode.gid());
    changes.set_mode(mode & ALLPERMS & (may_set_group_id ? ALLPERMS : ~S_ISGID));
    return check_ownership(inode);
  });
}

int seamfs_chown(seamfs_client* client, const char* path, uid_t uid, gid_t gid) {
  return change_attributes(client, path, [&](const auto& inode, auto& changes) -> Status {
    // Any further field would undo another node's change since the lookup.
    if (uid != static_cast<uid_t>(-1)) changes.set_uid(uid);
    if (gid != static_cast<gid_t>(-1)) changes.set_gid(gid);
    changes.set_set_id_removal(AttributeChanges::REMOVE_BITS);
    const bool is_own_user = !changes.has_uid() || uid == inode.uid();
    const bool is_own_group = !changes.has_gid() || gid == inode.gid() || is_group_member(gid);
    if (!is_root_user() && !(is_own_user && is_own_group)) {
      return make_error(EPERM, "only root may set uid={} gid={}", static_cast<int>(uid),
                        static_cast<int>(gid));
    }
    return check_ownership(inode);
  });
}

int seamfs_utimens(seamfs_client* client, const char* path, const timespec times[2]) {
  const timespec now{.tv_nsec = UTIME_NOW};
  const timespec access_time = times != nullptr ? times[0] : now;
  const timespec modification_time = times != nullptr ? times[1] : now;
  return change_attributes(client, path, [&](const auto& inode, auto& changes) -> Status {
    SEAMFS_RETURN_IF_ERROR(validate_time(access_time));
    SEAMFS_RETURN_IF_ERROR(validate_time(modification_time));
    if (access_time.tv_nsec != UTIME_OMIT) {
      changes.set_access_time_ns(convert_to_nanoseconds(access_time));
    }
    if (modification_time.tv_nsec != UTIME_OMIT) {
      changes.set_modification_time_ns(convert_to_nanoseconds(modification_time));
    }
    const bool is_touch =
        access_time.tv_nsec == UTIME_NOW && modification_time.tv_nsec == UTIME_NOW;
    return is_touch && !check_ownership(inode) ? check_access(inode, W_OK) : check_ownership(inode);
  });
}

ssize_t seamfs_getxattr(seamfs_client* client, const char* path, const char* name, void* value,
                        size_t size) {
  if (name == nullptr) return report_error({EINVAL, "name is NULL"});
  return run_on_path(client, path, FinalSymlink::kFollow, [&](const auto& file) -> Result<size_t> {
    const auto bytes = read_extended_attribute(*file.inode, name);
    SEAMFS_RETURN_IF_ERROR(bytes);
    return copy_to_buffer(*bytes, value, size);
  });
}

int seamfs_setxattr(seamfs_client* client, const char* path, const char* name, const void* value,
                    size_t size, int flags) {
  if (name == nullptr) return report_error({EINVAL, "name is NULL"});
  if (value == nullptr && size != 0) return report_error({EINVAL, "value is NULL"});
  return run_on_path(client, path, FinalSymlink::kFollow, [&](const ResolvedPath& file) -> Status {
    if (size > kMaxExtendedAttributeBytes) {
      return make_error(E2BIG, "size={} exceeds {}", size, kMaxExtendedAttributeBytes);
    }
    return set_extended_attribute(*client->client, *file.inode, name,
                                  {static_cast<const char*>(value), size}, flags);
  });
}

ssize_t seamfs_listxattr(seamfs_client* client, const char* path, char* list, size_t size) {
  return run_on_path(client, path, FinalSymlink::kFollow, [&](const ResolvedPath& file) {
    return copy_to_buffer(list_extended_attributes(*file.inode, is_root_user()), list, size);
  });
}

int seamfs_removexattr(seamfs_client* client, const char* path, const char* name) {
  if (name == nullptr) return report_error({EINVAL, "name is NULL"});
  return run_on_path(client, path, FinalSymlink::kFollow, [&](const ResolvedPath& file) {
    return remove_extended_attribute(*client->client, *file.inode, name);
  });
}

int seamfs_opendir(seamfs_client* client, const char* path, seamfs_directory** directory) {
  return run_on_path(client, path, FinalSymlink::kFollow, [&](const auto& resolved) -> Status {
    SEAMFS_RETURN_IF_ERROR(check_output(static_cast<void*>(directory)));
    if (!S_ISDIR(resolved.inode->mode()))
      return make_error(ENOTDIR, "{} is not a directory", quote_bytes(path));
    SEAMFS_RETURN_IF_ERROR(check_access(*resolved.inode, R_OK));
    *directory = new seamfs_directory{DirectoryReader(*client->client, resolved.inode->id())};
    return {};
  });
}

int seamfs_readdir(seamfs_directory* directory, seamfs_directory_entry* entry) {
  return run_c_call({directory, entry}, [&]() -> Result<int> {
    const auto next = directory->reader.get_entry(directory->next_index);
    SEAMFS_RETURN_IF_ERROR(next);
    if (*next == nullptr) return 0;
    ++directory->next_index;
    *entry = {.inode = (*next)->inode(), .mode = (*next)->mode() & S_IFMT};
    (*next)->name().copy(entry->name, kMaxNameBytes);
    return 1;
  });
}

void seamfs_closedir(seamfs_directory* directory) { delete directory; }
