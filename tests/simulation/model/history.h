#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "shared/common/range_set.h"
#include "shared/common/result.h"
#include "simulation/model/content.h"

namespace seamfs::simulation {

// The position of an event in the total order of a history.
using Tick = uint64_t;
inline constexpr Tick kNever = UINT64_MAX;

// The cluster has dealt with the effects of a fault after this long without another fault.
inline constexpr Duration kSettleTime = std::chrono::seconds(5);

struct TimeInterval {
  Duration begin = Duration::max();
  Duration end = Duration::min();
};

// One call of an application, with its result.
struct Operation {
  enum class Kind {
    kOpen,
    kClose,
    kWrite,
    kAppend,
    kSync,
    kRead,
    kReadWhenSaved,
    kGetSize,
    kListExtents,
    kTruncate,
    kExtend,
    kUnlink,
    kLock,
    kUnlock,
  };

  Kind kind = Kind::kRead;
  std::string client;
  std::string file_name;  // For kOpen and kUnlink.
  SessionId session = 0;
  InodeId inode = 0;
  const Operation* open = nullptr;  // The call that returned the handle.
  ByteRange range;                  // For an append, [0, length) until it succeeds.
  uint64_t size = 0;  // The new size of the file, or the size or length that was returned.
  Tag tag = kHoleTag;
  std::vector<TaggedRange> returned_runs;
  std::vector<std::pair<ByteRange, SessionId>> listed_extents;  // With their writers.
  Duration timeout{};                                           // Of kReadWhenSaved.
  int lock_kind = 0;
  bool is_exclusive = false;
  bool is_blocking = false;
  bool is_cancelled = false;
  const Operation* unlock = nullptr;  // The call that ends this lock.

  size_t index = 0;
  Tick start = 0;
  Tick finish = kNever;
  Duration start_time{};
  Duration finish_time{};
  Status status = make_error(EINPROGRESS, "no result");

  [[nodiscard]] bool has_succeeded() const { return status.has_value(); }
  [[nodiscard]] bool has_failed_with(int code) const {
    return !status && status.error().code == code;
  }
  [[nodiscard]] std::string describe() const;
};

// The manager has taken the leases of a session (L12).
struct Suspension {
  Tick start = 0;
  TimeInterval interval;  // Ends when the client has reclaimed its writes.
};

// A stripe lacked its last fragment (S2) when as many servers as it has parity fragments lost
// disks.
struct IncompleteStripe {
  InodeId inode = 0;
  RangeSet ranges;  // Of the file, which refer to the stripe.
  TimeInterval interval;
};

// What the applications did and saw, and the events that permit errors and lost writes.
struct History {
  // The reference stays valid.
  Operation& start_operation(Operation operation, Duration time);
  void finish_operation(Operation& operation, Status status, Duration time);

  // The client crashed, or the manager began to expire its session.
  void record_session_loss(SessionId session) { session_losses.emplace(session, ++last_tick); }
  void record_disconnect(SessionId session) {
    record_session_loss(session);
    disconnects.emplace(session, last_tick);
  }
  // A primary told the session that unsaved bytes of the file are superseded (L13).
  void record_superseded_write(SessionId session, InodeId inode) {
    superseded_writes[{session, inode}].push_back(++last_tick);
  }
  // A server refused a flush of this client for lack of space.
  void record_space_refusal(const std::string& client, InodeId inode, Duration time) {
    space_refusals[{client, inode}].push_back({++last_tick, time});
  }

  // Returns the end of the first interval of kSettleTime from `time` on that has no fault.
  [[nodiscard]] Duration get_settle_time(Duration time) const;
  // Returns the tick by which the operation has taken effect, if it ever does. The manager may
  // still carry out a call whose caller has crashed or got an error.
  [[nodiscard]] Tick get_effect_deadline(const Operation& operation) const;
  // True if the client was out of contact for `silence` by `time` (L10).
  [[nodiscard]] bool was_silent(const std::string& client, Duration silence, Duration time) const;
  // True if the session may hold a lock now, on `inode` or with 0 on any file.
  [[nodiscard]] bool may_hold_lock(SessionId session, InodeId inode) const;

  // A fault keeps the client from some server. Calls must be in the order of `interval.begin`.
  void record_contact_loss(const std::string& client, TimeInterval interval);
  // All faults end at `time`, which may be earlier than recorded.
  void end_contact_losses(Duration time);
  // Returns when other nodes may miss `write` if it is not saved, because its client is out of
  // contact (L9) or has yet to reclaim it (L13).
  [[nodiscard]] std::vector<TimeInterval> list_hidden_intervals(const Operation& write) const;

  // These return the first such event that concerns the operation's handle, or kNever.
  [[nodiscard]] Tick get_session_loss(const Operation& operation) const;
  [[nodiscard]] Tick get_space_refusal(const Operation& operation) const;
  // Returns the start of the session's first suspension after the operation's start, or kNever.
  [[nodiscard]] Tick get_next_suspension(const Operation& operation) const;
  // Returns the tick from which unsaved writes through the operation's handle may be lost.
  [[nodiscard]] Tick get_loss(const Operation& operation) const;

  std::deque<Operation> operations;
  std::vector<const Operation*> unlinks;
  // More disks than parity replaces may be unmounted, so reads may find too few fragments.
  std::optional<TimeInterval> missing_fragments;
  std::vector<IncompleteStripe> incomplete_stripes;  // The same, for their bytes only.
  std::map<SessionId, Tick> session_losses;
  std::map<SessionId, Tick> disconnects;
  std::map<SessionId, std::map<uint64_t, Suspension>> suspensions;  // By lease generation.
  std::map<std::pair<SessionId, InodeId>, std::vector<Tick>> superseded_writes;
  std::map<SessionId, Duration> session_end_times;  // When a manager first announced the end.
  std::map<std::pair<std::string, InodeId>, std::vector<std::pair<Tick, Duration>>> space_refusals;
  std::map<std::string, std::vector<TimeInterval>> contact_losses;  // With the time to reconnect.
  Duration min_silence{};            // The shortest loss of contact that counts as silence.
  Duration min_hard_silence{};       // The shortest one that ends a session without a lock.
  std::vector<TimeInterval> faults;  // In the order of their beginnings.
  Tick last_tick = 0;
};

}  // namespace seamfs::simulation
