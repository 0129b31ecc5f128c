#pragma once

#include <compare>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "client/data/data_client.h"

namespace seamfs {

struct LockOwner {
  InodeId inode = 0;
  wire::FileLock::Kind kind = wire::FileLock::POSIX;
  uint64_t id = 0;  // The kernel's lock owner.

  auto operator<=>(const LockOwner&) const = default;
};

// The owners that may hold locks, so that close() sends an unlock only when one is needed.
// Thread-safe.
class LockRegistry {
 public:
  // The owner's last successful request.
  struct Entry {
    HandleId handle = 0;
    wire::FileLock::Mode mode = wire::FileLock::UNLOCKED;
  };

  void insert(const LockOwner& owner, Entry entry);
  [[nodiscard]] std::optional<Entry> find(const LockOwner& owner) const;
  std::optional<Entry> extract(const LockOwner& owner);
  // Removes and returns the owners whose last request used `handle`.
  std::vector<LockOwner> extract_by_handle(InodeId inode, HandleId handle);

 private:
  mutable std::mutex mutex_;
  std::map<LockOwner, Entry> entries_;
};

}  // namespace seamfs
