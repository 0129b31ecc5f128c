#include "client/api/open_path.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "client/api/posix_types.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

Result<CreateResult> create_file(BlockingClient& client, const ResolvedPath& path, mode_t mode) {
  if (path.has_trailing_slash)
    return make_error(EISDIR, "{} names a directory", quote_bytes(path.name + "/"));
  SEAMFS_RETURN_IF_ERROR(check_access(path.parent, W_OK));
  auto request =
      make_create_request(S_IFREG | (mode & ALLPERMS & ~get_umask()), geteuid(), getegid());
  request.set_is_exclusive(false);
  return client.call(&Client::create_for_open, path.parent.id(), path.name, std::move(request));
}

Result<HandleId> open_authorized_inode(BlockingClient& client, InodeId inode, int flags) {
  const bool is_read_only = (flags & O_ACCMODE) == O_RDONLY;
  auto handle = client.call(is_read_only ? &Client::open_for_reading : &Client::open, inode);
  if (!handle || is_read_only) return handle;
  bool is_denied = false;
  client.run_exclusive([&](Client& locked) { is_denied = locked.is_write_denied(inode); });
  if (!is_denied) return handle;
  std::ignore = client.call(&Client::close, *handle);
  return make_error(EACCES, "the certificate is not authorized to write inode={}", inode);
}

}  // namespace

int get_required_access(int flags) {
  const int access_mode = flags & O_ACCMODE;
  const bool is_written = access_mode != O_RDONLY || (flags & O_TRUNC) != 0;
  return (access_mode != O_WRONLY ? R_OK : 0) | (is_written ? W_OK : 0);
}

Result<HandleId> open_path(BlockingClient& client, std::string_view path, int flags, mode_t mode,
                           int max_symlink_count) {
  if ((flags & O_ACCMODE) == O_ACCMODE || (flags & (O_DIRECTORY | O_PATH)) != 0) {
    return make_error(EINVAL, "unsupported open flags {:#o}", flags);
  }
  if ((get_required_access(flags) & W_OK) != 0 && client.get_certificate().is_read_only) {
    return make_error(EROFS, "the client's certificate is read-only");
  }
  const bool is_exclusive = (flags & O_CREAT) != 0 && (flags & O_EXCL) != 0;
  const bool keeps_symlink = is_exclusive || (flags & O_NOFOLLOW) != 0;
  const auto resolve = (flags & O_CREAT) != 0 ? resolve_path : resolve_existing_path;
  const auto resolved =
      resolve(client, path, keeps_symlink ? FinalSymlink::kKeep : FinalSymlink::kFollow,
              /*is_for_open=*/true, max_symlink_count);
  SEAMFS_RETURN_IF_ERROR(resolved);

  const Result<CreateResult> file =
      resolved->inode ? CreateResult{*resolved->inode} : create_file(client, *resolved, mode);
  SEAMFS_RETURN_IF_ERROR(file);
  if (file->is_created) return open_inode(client, file->inode.id(), flags & ~O_TRUNC);
  if (is_exclusive) return make_error(EEXIST, "{} exists", quote_bytes(path));
  if (S_ISDIR(file->inode.mode()))
    return make_error(EISDIR, "{} is a directory", quote_bytes(path));
  SEAMFS_RETURN_IF_ERROR(check_access(file->inode, get_required_access(flags)));
  SEAMFS_RETURN_IF_ERROR(check_seal(file->inode, flags));
  if (!is_root_user()) SEAMFS_RETURN_IF_ERROR(clear_set_id_bits(client, file->inode, flags));
  return open_inode(client, file->inode.id(), flags);
}

Result<HandleId> open_inode(BlockingClient& client, InodeId inode, int flags) {
  auto handle = open_authorized_inode(client, inode, flags);
  if (!handle && handle.error().code == EACCES) {
    // The cached token may be from before a change of the authorization (M16).
    SEAMFS_RETURN_IF_ERROR(client.call(&Client::refresh_inode, inode));
    handle = open_authorized_inode(client, inode, flags);
  }
  if (!handle || (flags & O_TRUNC) == 0) return handle;
  const Status truncated = client.call_for(get_own_process(), &Client::truncate_file, *handle, 0);
  if (truncated) return handle;
  std::ignore = client.call(&Client::close, *handle);
  return std::unexpected(truncated.error());
}

Status check_seal(const wire::Inode& inode, int flags) {
  if (!inode.is_sealed() || (get_required_access(flags) & W_OK) == 0) return {};
  return make_error(EPERM, "inode={} is sealed, and cannot be opened for writing", inode.id());
}

Status clear_set_id_bits(BlockingClient& client, const wire::Inode& inode, int flags) {
  if ((get_required_access(flags) & W_OK) == 0 || (inode.mode() & (S_ISUID | S_ISGID)) == 0) {
    return {};
  }
  wire::NamespaceRequest::SetAttributes changes;
  changes.set_set_id_removal(wire::NamespaceRequest::SetAttributes::REMOVE_BITS);
  return client.call(&Client::set_attributes, inode.id(), changes);
}

}  // namespace seamfs
