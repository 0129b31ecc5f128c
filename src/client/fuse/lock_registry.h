#pragma once

#include <compare>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>

#include "client/data/data_client.h"
#include "shared/common/range_set.h"
#include "shared/protocol/limits.h"

namespace seamfs {

struct LockOwner {
  InodeId inode = 0;
  wire::FileLock::Kind kind = wire::FileLock::POSIX;
  uint64_t id = 0;  // The kernel's lock owner, or the handle for FLOCK.

  auto operator<=>(const LockOwner&) const = default;
};

// The owners that may hold locks, so that close() sends an unlock only when one is needed.
// Thread-safe.
//
// The kernel reuses the owner of an open file description before the mount has handled the RELEASE
// of its previous handle, so the registry records which bytes a newer handle has locked. Bytes
// that it is still requesting are unlocked only if that request fails.
class LockRegistry {
 public:
  struct Entry {
    HandleId handle = 0;
    wire::FileLock::Mode mode = wire::FileLock::UNLOCKED;  // Of the last grant.
    RangeSet released_bytes{{0, kMaxFileBytes}};           // By the RELEASE of `handle`.
    RangeSet locked_bytes;
    uint64_t first_request_id = 0;  // Since which `locked_bytes` has not been empty.
  };
  using StartUnlock = std::function<void(const LockOwner&, ByteRange)>;

  // A request for a lock, from start_request() to finish_request().
  struct PendingRequest {
    LockOwner owner;
    HandleId handle = 0;
    ByteRange range;
    RangeSet deferred_bytes;       // The RELEASE of another handle has left them locked.
    std::stop_source stop_source;  // A stop is requested when bytes are deferred.
    bool is_handle_released = false;
  };

  void start_request(PendingRequest& request);
  // `granted_mode` is UNLOCKED after a failure. Then it calls `start_unlock` as release_handle().
  void finish_request(PendingRequest& request, wire::FileLock::Mode granted_mode,
                      uint64_t request_id, const StartUnlock& start_unlock);
  void record_unlock(const LockOwner& owner, ByteRange range);
  // These two return the entry of the owner's newest handle. extract() removes all its entries.
  [[nodiscard]] std::optional<Entry> find(const LockOwner& owner) const;
  std::optional<Entry> extract(const LockOwner& owner);
  // Returns the oldest `first_request_id` of the locked bytes that `matches` selects in the file.
  [[nodiscard]] std::optional<uint64_t> find_first_request_id(
      InodeId inode, const std::function<bool(const LockOwner&, HandleId)>& matches) const;
  // Removes the entries of `handle`, and calls `start_unlock` for the bytes that their owners have
  // not requested through another handle. Later requests wait meanwhile, and so follow.
  void release_handle(InodeId inode, HandleId handle, const StartUnlock& start_unlock);

  // Returns false if kMaxWaiterCount requests are registered. Otherwise call remove_waiter() later.
  [[nodiscard]] bool try_add_waiter() {
    const std::lock_guard lock(mutex_);
    if (waiter_count_ == kMaxWaiterCount) return false;
    ++waiter_count_;
    return true;
  }
  void remove_waiter() {
    const std::lock_guard lock(mutex_);
    --waiter_count_;
  }

 private:
  // Each waiter occupies one of the mount's workers, and the holder's unlock needs another.
  static constexpr size_t kMaxWaiterCount = 4096;

  void release_bytes(const LockOwner& owner, HandleId handle, RangeSet bytes,
                     const StartUnlock& start_unlock);

  mutable std::mutex mutex_;
  std::multimap<LockOwner, PendingRequest*> requests_;
  std::map<LockOwner, std::map<HandleId, Entry>> entries_;
  size_t waiter_count_ = 0;
};

}  // namespace seamfs
