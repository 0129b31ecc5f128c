#pragma once

#include <deque>
#include <optional>

#include "server/replication/commit/log_entry.h"
#include "server/replication/context.h"
#include "server/replication/finding_list.h"
#include "server/replication/resync/change_table.h"
#include "shared/common/disk_id.h"

namespace seamfs::replication {

// This target's copy of a group, and the entries that another member may lack.
//
// The copy contains every committed mutation up to its version. It is exact if it also equals the
// copy of the primary that issued that version. A resync makes it inexact, durably, and leaves
// its version alone until it has finished.
class GroupLog {
 public:
  GroupLog(ReplicationContext& context, GroupId group);

  [[nodiscard]] Version get_version() const { return state_.version; }
  [[nodiscard]] const CopyState& get_state() const { return state_; }
  [[nodiscard]] bool is_exact() const { return is_exact_; }
  // Returns a committed version, at most `limit`, up to which the copy has applied the history of
  // `group`, or the zero version. It outlasts resyncs, also interrupted ones.
  [[nodiscard]] Version get_known_commit(const wire::Group& group,
                                         Version limit = kMaxVersion) const;
  [[nodiscard]] const wire::GroupHistory& get_history() const { return history_; }
  [[nodiscard]] const ChangeTable& get_changes() const { return changes_; }

  // Requires an exact copy at entry.previous_version.
  void append_entry(LogEntry entry, Task on_durable);
  // Applies a mutation that does not set the group's version. Skips deleted files.
  void apply_unordered(Mutation mutation, Task on_durable);
  void mark_inexact();
  void mark_exact(Version version, Version data_version, wire::GroupHistory history,
                  Task on_durable);

  // Forgets the committed entries up to `trim_version`.
  void record_commit(Version committed, Version trim_version);
  // Stores the commit point if it has changed, so that the copy can prove it after a restart (R7).
  void save_commit_point();
  // The next save_commit_point() stores the changes of the scrub's cursor and of the findings.
  [[nodiscard]] wire::GroupScrubState get_scrub_state() const;
  void set_scrub_state(const wire::GroupScrubState& state);
  [[nodiscard]] const std::optional<ListingKey>& get_scrub_cursor() const { return scrub_cursor_; }
  void set_scrub_cursor(std::optional<ListingKey> cursor) { scrub_cursor_ = cursor; }
  [[nodiscard]] FindingList& get_findings() { return findings_; }
  void clear_tail();
  // Returns the memory of the committed entries in the tail.
  [[nodiscard]] uint64_t get_retained_bytes() const { return retained_bytes_; }
  // True if the entries in memory lead from `version` to get_version().
  [[nodiscard]] bool has_tail_from(Version version) const;
  // Sends the entries after `version`, and stops once they have `max_bytes` to store. Returns the
  // version that they lead to.
  Version send_tail(Version version, const Route& route, uint64_t max_bytes = UINT64_MAX);
  [[nodiscard]] std::vector<LogEntry> list_tail_entries(ChunkId chunk) const;
  // Erases what the truncates of the tail after `version` have ended.
  void erase_truncated_findings(Version version, FindingList& findings) const;

 private:
  [[nodiscard]] DiskId get_disk_id() const;
  void apply_mutation(Mutation mutation, Task on_durable);
  [[nodiscard]] Mutation make_metadata_mutation(Version version, bool sets_group_version) const;

  ReplicationContext& context_;
  const GroupId group_;
  CopyState state_;
  Version
      data_version_limit_;  // Up to it, no mutation after `state_.data_version` counts as a write.
  Version saved_commit_point_;
  Version saved_replicated_version_;
  Version commit_before_resync_;
  wire::GroupHistory history_;
  DiskId exact_disk_id_ = 0;  // The disk's ID when the copy was last exact.
  bool is_exact_ = false;
  ChangeTable changes_;
  std::deque<LogEntry> tail_;
  size_t retained_count_ = 0;  // The first entries of `tail_` that are committed.
  uint64_t retained_bytes_ = 0;
  wire::GroupScrubState scrub_progress_;  // Without the next two.
  std::optional<ListingKey> scrub_cursor_;
  FindingList findings_;
  std::string saved_scrub_state_;  // Serialized.
};

}  // namespace seamfs::replication
