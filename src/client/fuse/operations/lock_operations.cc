#include <fcntl.h>
#include <sys/file.h>

#include <list>
#include <thread>

#include "client/api/posix_types.h"
#include "client/fuse/operations/operations.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

// The kernel reports the last close() only after it has returned. A program that closes a file
// and then tells another node to lock it must not get EAGAIN, so flock() tries a second time.
constexpr Duration kReleaseGracePeriod = std::chrono::milliseconds(50);

Status unlock_all(MountState& mount, const LockOwner& owner, HandleId handle) {
  SEAMFS_RETURN_IF_ERROR(
      mount.client.lock(handle, *make_lock_request(owner.kind, owner.id, F_UNLCK, 0, 0)));
  return {};
}

// A killed process's change must not take effect after the lock that guarded it has ended.
void wait_before_unlock(Request& request, const LockOwner& owner) {
  MountState& mount = request.mount;
  const auto is_owner = [&](const LockOwner& other, HandleId /*handle*/) { return other == owner; };
  mount.requests.wait_for_guarded_changes(request,
                                          mount.locks.find_first_request_id(owner.inode, is_owner));
}

// Calls `release` with a function that starts an unlock through `handle`, and waits for those.
void run_unlocks(MountState& mount, HandleId handle,
                 absl::FunctionRef<void(const LockRegistry::StartUnlock&)> release) {
  std::list<Completion<std::optional<wire::FileLock>>> unlocks;
  release([&](const LockOwner& owner, ByteRange range) {
    wire::LockRequest unlock = *make_lock_request(owner.kind, owner.id, F_UNLCK, 0, 0);
    encode_range(range, unlock.mutable_lock()->mutable_range());
    mount.client.run_exclusive([&](Client& client) {
      client.lock(handle, std::move(unlock), unlocks.emplace_back().make_callback());
    });
  });
  // An unlock fails only when the session or the file has ended, and with it the locks.
  for (auto& unlock : unlocks) std::ignore = unlock.wait();
}

// A stop request ends a blocked call with EINTR. An abandoned request must not wait for the
// managers, because all later changes of its file wait for it (P10).
Status send_lock_request(Request& request, HandleId handle, wire::LockRequest lock_request,
                         bool is_blocking, const std::stop_token& stop_token) {
  MountState& mount = request.mount;
  const bool is_waiter = is_blocking && mount.locks.try_add_waiter();
  lock_request.set_is_blocking(is_waiter);
  const auto result =
      mount.client.lock(handle, std::move(lock_request), stop_token, request.watch_reply());
  if (is_waiter) mount.locks.remove_waiter();
  if (is_blocking && !is_waiter && !result && result.error().code == EAGAIN) {
    return make_error(ENOLCK, "too many calls wait for locks on this mount");
  }
  SEAMFS_RETURN_IF_ERROR(result);
  return {};
}

// A wait restarts after the RELEASE of an earlier handle, whose bytes the holder may need first.
Status acquire_lock(Request& request, const LockOwner& owner, HandleId handle,
                    const wire::LockRequest& lock_request, bool is_blocking) {
  MountState& mount = request.mount;
  const wire::FileLock& lock = lock_request.lock();
  const std::stop_token signal_token = is_blocking ? request.watch_interrupts() : std::stop_token();
  while (true) {
    LockRegistry::PendingRequest pending{owner, handle, decode_range(lock.range())};
    const std::stop_callback forward_signal(signal_token,
                                            [&pending] { pending.stop_source.request_stop(); });
    mount.locks.start_request(pending);
    Status status = send_lock_request(request, handle, lock_request, is_blocking,
                                      pending.stop_source.get_token());
    run_unlocks(mount, handle, [&](const LockRegistry::StartUnlock& start_unlock) {
      mount.locks.finish_request(pending, status ? lock.mode() : wire::FileLock::UNLOCKED,
                                 request.origin.request_id, start_unlock);
    });
    if (status || status.error().code != EINTR || signal_token.stop_requested()) return status;
  }
}

Status set_lock(Request& request, InodeId inode, HandleId handle, wire::LockRequest lock_request,
                bool is_blocking) {
  const wire::FileLock lock = lock_request.lock();
  MountState& mount = request.mount;
  const LockOwner owner{inode, lock.kind(), lock.owner()};
  if (lock.mode() != wire::FileLock::EXCLUSIVE) wait_before_unlock(request, owner);
  if (lock.mode() == wire::FileLock::UNLOCKED) {
    SEAMFS_RETURN_IF_ERROR(mount.client.lock(handle, std::move(lock_request)));
    mount.locks.record_unlock(owner, decode_range(lock.range()));
    return {};
  }
  SEAMFS_RETURN_IF_ERROR(acquire_lock(request, owner, handle, lock_request, is_blocking));
  SEAMFS_RETURN_IF_ERROR(request.check_unanswered());
  SEAMFS_RETURN_IF_ERROR(refresh_size(request, inode));
  return {};
}

Result<wire::LockRequest> convert_lock(const fuse_file_info& file, const struct flock& lock) {
  auto request = make_lock_request(wire::FileLock::POSIX, file.lock_owner, lock.l_type,
                                   lock.l_start, lock.l_len);
  if (request) request->mutable_lock()->set_process_id(lock.l_pid);
  return request;
}

Status handle_setlk(Request& request, fuse_ino_t inode, fuse_file_info* file, struct flock* lock,
                    int is_blocking) {
  auto lock_request = convert_lock(*file, *lock);
  SEAMFS_RETURN_IF_ERROR(lock_request);
  return set_lock(request, inode, file->fh, std::move(*lock_request), is_blocking != 0);
}

Status handle_getlk(Request& request, fuse_ino_t inode, fuse_file_info* file, struct flock* lock) {
  auto lock_request = convert_lock(*file, *lock);
  SEAMFS_RETURN_IF_ERROR(lock_request);
  lock_request->set_is_test(true);
  const auto conflict = request.mount.client.lock(file->fh, std::move(*lock_request));
  SEAMFS_RETURN_IF_ERROR(conflict);
  SEAMFS_RETURN_IF_ERROR(refresh_size(request, inode));
  lock->l_type = F_UNLCK;
  if (conflict->has_value()) {
    const wire::FileLock& held = **conflict;
    const wire::Range& range = held.range();
    lock->l_type = held.mode() == wire::FileLock::SHARED ? F_RDLCK : F_WRLCK;
    lock->l_start = range.begin();
    lock->l_len = range.end() >= kMaxFileBytes ? 0 : range.end() - range.begin();
    lock->l_pid = held.process_id();
  }
  request.reply(fuse_reply_lock, lock);
  return {};
}

Status handle_flock(Request& request, fuse_ino_t inode, fuse_file_info* file, int operation) {
  MountState& mount = request.mount;
  const LockOwner owner{inode, wire::FileLock::FLOCK, file->fh};
  const bool is_blocking = (operation & LOCK_NB) == 0;
  const int mode = operation & ~LOCK_NB;
  // As on Linux, an upgrade gives up the shared lock first, so that two of them cannot deadlock.
  const auto held = mount.locks.find(owner);
  if (mode == LOCK_UN) wait_before_unlock(request, owner);
  if (is_blocking && mode == LOCK_EX && held && held->mode == wire::FileLock::SHARED) {
    SEAMFS_RETURN_IF_ERROR(unlock_all(mount, owner, file->fh));
  }
  if (mode == LOCK_UN) mount.locks.extract(owner);
  const int type = mode == LOCK_SH ? F_RDLCK : (mode == LOCK_EX ? F_WRLCK : F_UNLCK);
  const auto lock_request = *make_lock_request(owner.kind, owner.id, type, 0, 0);
  Status status = set_lock(request, inode, file->fh, lock_request, is_blocking);
  if (status || status.error().code != EAGAIN) return status;
  std::this_thread::sleep_for(kReleaseGracePeriod);
  return set_lock(request, inode, file->fh, lock_request, is_blocking);
}

}  // namespace

void release_process_locks(Request& request, InodeId inode, const fuse_file_info& file) {
  MountState& mount = request.mount;
  const LockOwner owner{inode, wire::FileLock::POSIX, file.lock_owner};
  wait_before_unlock(request, owner);
  const auto entry = mount.locks.extract(owner);
  // The closing handle may belong to an expired session, and the lock to the current one.
  if (entry && !unlock_all(mount, owner, file.fh)) {
    std::ignore = unlock_all(mount, owner, entry->handle);
  }
}

void release_handle_locks(Request& request, InodeId inode, HandleId handle) {
  MountState& mount = request.mount;
  const auto is_handle = [handle](const LockOwner& /*owner*/, HandleId id) { return id == handle; };
  mount.requests.wait_for_guarded_changes(request,
                                          mount.locks.find_first_request_id(inode, is_handle));
  run_unlocks(mount, handle, [&](const LockRegistry::StartUnlock& start_unlock) {
    mount.locks.release_handle(inode, handle, start_unlock);
  });
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.setlk = run_handler<handle_setlk, HandlerKind::kControl>;
  operations.getlk = run_handler<handle_getlk, HandlerKind::kQuery>;
  operations.flock = run_handler<handle_flock, HandlerKind::kControl>;
}

}  // namespace seamfs
