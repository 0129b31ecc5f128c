#include "client/api/open_path.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "client/api/posix_types.h"
#include "shared/common/callbacks.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

constexpr uint32_t kInvalidUid = UINT32_MAX;  // Owns no file.
constexpr int kMaxSetIdRemovalAttemptCount = 32;

bool has_set_id_bits(const wire::Inode& inode) { return (inode.mode() & (S_ISUID | S_ISGID)) != 0; }

void attempt_set_id_removal(Client& client, InodeId inode, int remaining_attempt_count,
                            Callback<void> callback) {
  const auto change_mode = [=, &client](const wire::Inode& file, Callback<void> done) {
    if (!has_set_id_bits(file) || file.is_sealed()) return done({});
    wire::NamespaceRequest::SetAttributes changes;
    changes.set_mode(file.mode() & ALLPERMS & ~(S_ISUID | S_ISGID));
    // The manager lets a non-owner change no other bit, so an outdated mode fails with EPERM.
    auto handle_status = [=, &client, done = std::move(done)](const Status& status) mutable {
      if (status || status.error().code != EPERM || remaining_attempt_count == 1) {
        return done(status);
      }
      attempt_set_id_removal(client, inode, remaining_attempt_count - 1, std::move(done));
    };
    const CallingProcess own_process = client.exchange_calling_process({.uid = kInvalidUid});
    client.set_attributes(inode, changes, std::move(handle_status));
    client.exchange_calling_process(own_process);
  };
  client.refresh_inode(inode, on_success<wire::Inode>(std::move(callback), change_mode));
}

Result<CreateResult> create_file(BlockingClient& client, const ResolvedPath& path, mode_t mode) {
  if (path.has_trailing_slash)
    return make_error(EISDIR, "{} names a directory", quote_bytes(path.name + "/"));
  SEAMFS_RETURN_IF_ERROR(check_access(path.parent, W_OK));
  auto request =
      make_create_request(S_IFREG | (mode & ALLPERMS & ~get_umask()), geteuid(), getegid());
  request.set_is_exclusive(false);
  return client.call(&Client::create_for_open, path.parent.id(), path.name, std::move(request));
}

}  // namespace

int get_required_access(int flags) {
  const int access_mode = flags & O_ACCMODE;
  const bool is_written = access_mode != O_RDONLY || (flags & O_TRUNC) != 0;
  return (access_mode != O_WRONLY ? R_OK : 0) | (is_written ? W_OK : 0);
}

Result<HandleId> open_path(BlockingClient& client, std::string_view path, int flags, mode_t mode) {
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
              /*is_for_open=*/true);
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
  if (!is_root_user()) SEAMFS_RETURN_IF_ERROR(clear_set_id_bits(client, file->inode.id(), flags));
  return open_inode(client, file->inode.id(), flags);
}

Result<HandleId> open_inode(BlockingClient& client, InodeId inode, int flags) {
  const bool is_read_only = (flags & O_ACCMODE) == O_RDONLY;
  auto handle = client.call(is_read_only ? &Client::open_for_reading : &Client::open, inode);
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

void start_set_id_removal(Client& client, InodeId inode, Callback<void> callback) {
  attempt_set_id_removal(client, inode, kMaxSetIdRemovalAttemptCount, std::move(callback));
}

Status clear_set_id_bits(BlockingClient& client, InodeId inode, int flags) {
  if ((get_required_access(flags) & W_OK) == 0) return {};
  const auto file = client.call(&Client::get_inode, inode);
  SEAMFS_RETURN_IF_ERROR(file);
  if (!has_set_id_bits(*file)) return {};
  Completion<void> completion;
  client.run_exclusive([&](Client& locked_client) {
    start_set_id_removal(locked_client, inode, completion.make_callback());
  });
  return completion.wait();
}

}  // namespace seamfs
