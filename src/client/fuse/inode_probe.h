#pragma once

#include <sys/stat.h>

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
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
  explicit InodeProbe(std::filesystem::path mount_point);

  // Returns the inode that `name` stands for, if it is a secret name.
  [[nodiscard]] std::optional<InodeId> parse_name(std::string_view name) const;
  // Sends a LOOKUP, and returns the attributes that the kernel has cached afterwards.
  [[nodiscard]] Result<struct statx> look_up_inode(InodeId inode, Duration timeout);
  // Waits until the lookups of `inode` have returned, also those that timed out.
  void wait_for_lookups(InodeId inode, Duration timeout);
  // Sends a REMOVEXATTR, for which the kernel takes the inode lock.
  void lock_inode(InodeId inode, Duration timeout);

 private:
  struct RunningLookups {
    std::mutex mutex;
    std::condition_variable lookup_finished;
    std::multiset<InodeId> inodes;
  };
  // Fills its second argument and returns as a system call does.
  using Call = std::function<int(const char* path, struct statx* attributes)>;

  Result<struct statx> run_call(Call call, InodeId inode, Duration timeout);

  std::filesystem::path mount_point_;
  std::string name_prefix_;
  std::shared_ptr<RunningLookups> lookups_ = std::make_shared<RunningLookups>();
  // Part of the names, because a lookup waits for a blocked lookup of the same name.
  std::atomic<uint64_t> timeout_count_ = 0;
};

}  // namespace seamfs
