#pragma once

#include <absl/functional/function_ref.h>
#include <sys/stat.h>

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// Makes system calls on a file through the mount's own mount point, for what no notification can
// do. For that each inode has a secret name. A call may need a kernel lock that the caller's own
// request holds, so it fails with ETIMEDOUT after `timeout`. Thread-safe.
class InodeProbe {
 public:
  // The node ID of the secret directory that holds the names, and whose own name has inode 0.
  static constexpr InodeId kDirectoryId = UINT64_MAX;
  // The extended attribute of queue_lock(). The kernel checks no permission for its prefix.
  static constexpr const char* kQueuedLockAttribute = "system.seamfs.queued";

  struct Name {
    InodeId inode = 0;
    std::optional<uint64_t> lookup_index;  // Distinguishes the running look_up_inode() calls.
    auto operator<=>(const Name&) const = default;
  };

  explicit InodeProbe(std::filesystem::path mount_point);

  // Returns nothing unless `text` is a secret name.
  [[nodiscard]] std::optional<Name> parse_name(std::string_view text) const;
  // Puts the secret directory into the kernel's cache, so that calls need no lock of the root.
  void cache_directory(Duration timeout);
  // Sends a LOOKUP, and returns the attributes that the kernel has cached afterwards.
  [[nodiscard]] Result<struct statx> look_up_inode(InodeId inode, Duration timeout);
  // As look_up_inode(), for `path`, which is relative to the mount point.
  Result<struct statx> look_up_path(const std::filesystem::path& path, Duration timeout);
  // False if the last look_up_inode() has not found the mount, as after a lazy unmount.
  [[nodiscard]] bool has_mount_point() const { return has_mount_point_; }
  // Returns the size for the reply to that LOOKUP: the minimum of `get_size()` and the sizes of the
  // inode's running lookups.
  uint64_t record_reply(const Name& name, absl::FunctionRef<uint64_t()> get_size);
  // Waits until the lookups of `inode` that were answered with less than `size` have returned, also
  // those that timed out. They wait only for READ requests.
  void wait_for_lookups(InodeId inode, uint64_t size);
  // Sends a REMOVEXATTR, for which the kernel takes the inode lock. Returns whether it arrived.
  bool lock_inode(InodeId inode, Duration timeout);
  // As lock_inode(), until `has_timed_out`, which is polled, returns true.
  bool lock_inode(InodeId inode, absl::FunctionRef<bool()> has_timed_out);
  // As lock_inode(), without waiting. Does nothing while the inode's previous such call runs.
  void queue_lock(InodeId inode);

 private:
  struct RunningLookups {
    std::mutex mutex;
    std::condition_variable lookup_finished;
    std::map<Name, uint64_t> sizes;  // UINT64_MAX until the reply.
    std::set<InodeId> queued_locks;

    [[nodiscard]] uint64_t get_min_size(InodeId inode) const;
  };
  // Fills its second argument and returns as a system call does.
  using Call = std::function<int(const char* path, struct statx* attributes)>;

  // Calls `has_timed_out` after each `timeout`.
  Result<struct statx> run_call(
      Call call, const std::string& name_suffix, Duration timeout,
      absl::FunctionRef<bool()> has_timed_out = [] { return true; });

  std::filesystem::path mount_point_;
  std::string name_prefix_;
  std::shared_ptr<RunningLookups> lookups_ = std::make_shared<RunningLookups>();
  // Part of the names for lock_inode(), because a lookup waits for a blocked one of the same name.
  std::atomic<uint64_t> timeout_count_ = 0;
  std::atomic<bool> has_mount_point_ = true;
};

}  // namespace seamfs
