#include "client/api/truncation.h"

#include <fcntl.h>

#include <atomic>
#include <tuple>

#include "client/api/posix_types.h"

namespace seamfs {

wire::LockRequest make_append_lock_request(uint64_t owner, int type) {
  auto request = *make_lock_request(wire::FileLock::APPEND, owner, type, 0, 0);
  request.set_is_blocking(true);
  return request;
}

Status truncate_between_appends(BlockingClient& client, HandleId handle,
                                absl::FunctionRef<Status()> truncate_file) {
  // Above all handles, which are the owners for a mount's appends.
  static std::atomic<uint64_t> next_owner = uint64_t{1} << 63;
  const uint64_t owner = next_owner++;
  // Waits for the managers without the lock, because appends must continue in their absence.
  std::ignore = client.call(&Client::refresh_inode, kRootInode);
  SEAMFS_RETURN_IF_ERROR(client.lock(handle, make_append_lock_request(owner, F_WRLCK)));
  Status status = truncate_file();
  // An unlock fails only when the session or the file has ended, and with it the lock.
  std::ignore = client.lock(handle, make_append_lock_request(owner, F_UNLCK));
  return status;
}

Status truncate_between_appends(BlockingClient& client, HandleId handle, uint64_t size) {
  return truncate_between_appends(
      client, handle, [&] { return client.call(&Client::truncate_file, handle, size); });
}

}  // namespace seamfs
