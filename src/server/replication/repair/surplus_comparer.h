#pragma once

#include <functional>
#include <map>
#include <optional>

#include "server/replication/commit/group_log.h"
#include "shared/common/callback_scope.h"

namespace seamfs::replication {

// Asks the primary of one lease epoch whether it has every byte of this target's surplus copy (D8).
// It sends byte ranges from the index, one page at a time, and changes neither copy.
class SurplusComparer {
 public:
  enum class Verdict {
    kUndecided,
    kRedundant,  // The primary has each byte, or its history explains the absence.
    kUnique,
  };

  // `view` is the newest description of the group that this target has seen.
  SurplusComparer(ReplicationContext& context, const GroupLog& log, const wire::Group& view)
      : context_(context), log_(log), view_(view) {}

  // Called periodically. Repeats a request whose connection has ended.
  void resume_comparison();
  Status handle_reply(const Route& route, const wire::GroupMessage& reply);
  [[nodiscard]] Verdict get_verdict() const { return verdict_; }

 private:
  using Position = std::pair<InodeId, uint64_t>;  // With an offset in the file.
  static constexpr Position kEndPosition{UINT64_MAX, 0};
  struct Page {
    std::map<InodeId, std::vector<WrittenRange>> files;
    Position end = kEndPosition;
  };

  static Page read_page(const ReplicationContext& context, GroupId group, Position begin);
  void load_page();
  [[nodiscard]] bool has_unique_bytes(const wire::RangePage& absent_ranges) const;
  void move_cursor(Position cursor, Duration delay);

  ReplicationContext& context_;
  const GroupLog& log_;
  const wire::Group& view_;
  Verdict verdict_ = Verdict::kUndecided;
  Position cursor_;
  bool is_loading_ = false;
  std::optional<Page> page_;    // It begins at `cursor_`.
  std::optional<Route> route_;  // Of the unanswered request.
  TimePoint send_time_;
  Timer timer_{context_.runtime};
  CallbackScope scope_;
};

// The primary's part. `find_history` returns null unless this target serves the group.
Status answer_surplus_ranges(ReplicationContext& context, const Route& route,
                             const wire::RangePage& request,
                             std::function<const wire::GroupHistory*()> find_history);

}  // namespace seamfs::replication
