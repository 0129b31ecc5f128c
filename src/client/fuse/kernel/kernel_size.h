#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <mutex>
#include <optional>

#include "client/data/data_client.h"
#include "client/fuse/kernel/possible_sizes.h"

namespace seamfs {

// The sender of a FUSE request.
struct RequestOrigin {
  pid_t thread_id = 0;      // 0 outside the mount's PID namespace.
  uint64_t request_id = 0;  // Ascending in the order in which the kernel queued the requests.
  bool has_inode_lock = false;
};

// Tracks the size of one file as the mount knows it, and what the kernel may have cached instead.
// A "locked" request is one whose caller holds the kernel's inode lock until the reply, which
// excludes writes. Call each update before its reply is sent. Thread-safe.
class KernelSize {
 public:
  // The state before an attempt to give the kernel the known size.
  struct Snapshot {
    uint64_t known_size = 0;
    // Less than `known_size` while the kernel may still be applying a smaller reply to SETATTR.
    uint64_t size_limit = 0;
    uint64_t min_cached_size = 0;
    bool may_be_smaller = false;
    bool may_be_larger = false;
    bool is_lowering_pending = false;  // It may be larger until a reply to SETATTR is applied.
    PossibleSizes::Sequence sequence = 0;
  };

  // What the offset of a WRITE says about its system call.
  struct WriteEvidence {
    bool may_be_append = false;
    bool is_locked = false;             // Otherwise the caller may be in a later call already.
    bool follows_own_piece = false;     // This mount has written up to the offset.
    bool follows_failed_piece = false;  // Of a call that may be an append.
    // The kernel would count no piece of that call, and truncate to its cached size.
    bool may_continue_failed_call = false;
  };

  // A reply to WRITE or SETATTR with more than the known size, which the kernel may yet apply.
  struct ExcessReply {
    pid_t thread_id = 0;
    uint64_t size = 0;
    bool is_setattr = false;
    ByteRange written_range;  // The kernel drops its pages before it applies `size`.
  };

  KernelSize() { sizes_.insert(0); }

  [[nodiscard]] uint64_t get_known_size() const;
  // Queries must not overlap.
  void start_query();
  void finish_query(uint64_t size);

  [[nodiscard]] Snapshot take_snapshot();
  // True if only a locked request can show that the kernel has applied an outdated reply, or that
  // the caller's next write has not read a superseded size.
  [[nodiscard]] bool needs_locked_request(RequestOrigin origin);
  // Returns nothing from start_write() until that piece's reply, because the kernel applies a size
  // only at the end of a call.
  [[nodiscard]] std::optional<ExcessReply> find_excess_reply() const;
  // For when no locked request can confirm the end of a SETATTR.
  void remove_size_limit();
  // The cached size has become at least the snapshot's `size_limit`, or at most its `known_size`.
  void record_raise(const Snapshot& snapshot);
  void record_lowering(const Snapshot& snapshot);
  // The reply lowers the cached size to `size`, unless the kernel ignores that.
  void record_short_read(uint64_t size);

  // The thread is outside any write, so its next one reads a current size.
  void record_barrier(RequestOrigin origin);
  void record_locked_request();
  void add_writable_handle(HandleId handle);
  // Until the last writable handle is removed, a write may be asynchronous. It would be refused at
  // a superseded size, so those need a locked request.
  void expect_unproven_writes();
  void remove_handle(HandleId handle);

  // Call for each WRITE, in the kernel's order.
  WriteEvidence start_write(RequestOrigin origin, HandleId handle, ByteRange range);
  // This node has written up to `end`.
  void record_growth(uint64_t end);
  // The reply raises the cached size to `end`, unless it is larger.
  void record_write_reply(RequestOrigin origin, uint64_t end, bool is_locked);
  // The next piece of a call that may be an append would arrive at `end`.
  void record_append_piece(uint64_t end, bool has_failed);
  // Call before the reply to a WRITE that fails.
  void finish_write();
  // With `is_abandoned`, the kernel was not given the known size before the reply.
  void record_failed_write(uint64_t end, bool is_abandoned);

  // Returns whether a truncate through `handle` may be the kernel's rollback of a failed write.
  bool start_truncation(RequestOrigin origin, HandleId handle, uint64_t size);
  void record_setattr_reply(RequestOrigin origin, uint64_t size);

 private:
  using Sequence = PossibleSizes::Sequence;

  // The kernel applies the size of a WRITE or SETATTR when its caller next runs, however late.
  struct ForcedSize {
    uint64_t size = 0;
    bool can_lower = false;
    pid_t thread_id = 0;
    bool is_limit = false;
    bool is_reached = false;  // By a notification.
    bool replaces_larger_size = false;
    ByteRange written_range;
  };

  struct Barrier {
    uint64_t request_id = 0;
    Sequence sequence = 0;
  };

  struct AppendPiece {
    uint64_t end = 0;
    bool has_failed = false;
  };

  void supersede_sizes(ByteRange range, Sequence limit);
  void insert_forced_size();
  void clear_forced_size();
  [[nodiscard]] bool is_possible(RequestOrigin origin, HandleId handle, uint64_t size) const;

  mutable std::mutex mutex_;
  uint64_t known_size_ = 0;  // Always among the current `sizes_`, because replies carry it.
  uint64_t growth_during_query_ = 0;
  PossibleSizes sizes_;
  std::optional<ForcedSize> forced_size_;
  absl::flat_hash_map<HandleId, Sequence> writable_handles_;
  absl::flat_hash_map<pid_t, Barrier> barriers_;
  std::optional<AppendPiece> last_piece_;
  std::optional<uint64_t> failed_call_end_;
  bool has_abandoned_write_ = false;
  bool expects_unproven_writes_ = false;
  std::optional<ByteRange> unanswered_write_;
};

}  // namespace seamfs
