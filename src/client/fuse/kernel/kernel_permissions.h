#pragma once

#include <sys/types.h>

#include <mutex>
#include <optional>
#include <tuple>

#include "shared/protocol/namespace.pb.h"

namespace seamfs {

using Permissions = std::tuple<mode_t, uid_t, gid_t>;

inline Permissions get_permissions(const wire::Inode& inode) {
  return {inode.mode(), inode.uid(), inode.gid()};
}

// Tracks the mode and owner that the kernel has cached for one inode, and checks calls against.
// Every reply with attributes must be recorded before it is sent. Thread-safe.
class KernelPermissions {
 public:
  using Sequence = uint64_t;

  // For a reply to GETATTR or LOOKUP, which the kernel may ignore. It applies the first one.
  void record_reply(const Permissions& permissions);
  // For a reply to SETATTR or LINK, which the kernel applies when `thread_id` next runs, however
  // late, and before that thread releases the inode lock.
  void record_forced_reply(const Permissions& permissions, pid_t thread_id);
  // These two show that the kernel has applied a forced reply. A hidden thread has the ID 0.
  void record_locked_request();
  void record_request(pid_t thread_id);

  // True if the kernel has `permissions`, and no earlier reply can replace them.
  [[nodiscard]] bool is_confirmed(const Permissions& permissions) const;
  // True if the last reply had other values.
  [[nodiscard]] bool is_outdated(const Permissions& permissions) const;
  // Likewise, but ignores the mode.
  [[nodiscard]] bool is_owner_outdated(const Permissions& permissions) const;
  // True if the kernel may yet apply a forced reply with other values.
  [[nodiscard]] bool needs_locked_request(const Permissions& permissions) const;

  // These enclose a call that has found `permissions` in the kernel's cache after a request.
  Sequence start_check(const Permissions& permissions);
  void finish_check(Sequence sequence);

 private:
  struct ForcedReply {
    Permissions permissions;
    pid_t thread_id = 0;
    Sequence sequence = 0;
  };

  void set_expected(const Permissions& permissions);
  void apply_forced_reply();

  mutable std::mutex mutex_;
  std::optional<Permissions> expected_;
  Sequence sequence_ = 0;  // Counts the changes of `expected_`.
  bool is_confirmed_ = true;
  std::optional<ForcedReply> forced_reply_;
};

}  // namespace seamfs
