#pragma once

#include <map>
#include <vector>

#include "manager/service/sessions/open_file_table.h"

namespace seamfs {

// The writers of each file, as the sessions' renewals report them, and which of them have stalled.
// It serves only reports: no decision on a session or a file depends on it.
class WriterTable {
 public:
  WriterTable(ControlState& state, SessionTable& sessions, const OpenFileTable& open_files)
      : state_(state), sessions_(sessions), open_files_(open_files) {}

  // Adds the writers that the records of silent sessions have.
  void load_silent_writers();
  // Replaces the session's previous report. Ignores a session that is not active.
  void record_report(SessionId id,
                     const google::protobuf::RepeatedPtrField<wire::WriteProgress>& writes);
  // Returns false if the session, which may have ended, has no writers.
  bool erase_writers(SessionId id);
  // Called periodically.
  void update_states();

  // Also sets `may_have_file_open` in the entries of `list`.
  void list_writers(InodeId inode, wire::SessionList& list) const;
  // Lists those that need attention: their file has a running writer or a survey layout.
  [[nodiscard]] std::vector<wire::WriterStatus> list_stalled_writers() const;
  [[nodiscard]] size_t count_open_writers() const;
  void fill_status(wire::ClusterStatus& status) const;

 private:
  using WriterKey = std::pair<SessionId, uint64_t>;  // With the handle.
  // Times are active times. A peer second passes when each other active writer of the file has
  // reported a write, so a pause of all writers counts against none.
  struct Writer {
    wire::WriterStatus status;
    TimePoint start_time;
    TimePoint write_time;
    TimePoint report_time;
    uint64_t report_sequence = 0;
    double idle_peer_seconds = 0;  // Since its last write.
    double lag_peer_seconds = 0;   // Of writers beyond its next record. Its writes reduce this.
    double new_advance_bytes = 0;  // Of its reports since update_states().
    size_t new_advance_count = 0;
    double peer_advance_bytes = 0;  // The moving average of the other writers' reports.
    bool has_session = true;
  };
  struct File {
    std::map<WriterKey, Writer> writers;
    std::vector<uint64_t> new_ends;  // Of the reports with a write since update_states().
    double new_advance_bytes = 0;    // The sums over `writers`.
    size_t new_advance_count = 0;
    size_t active_writer_count = 0;
    TimePoint open_time;  // When it last had a running writer.
    bool has_running_writer = false;
  };

  [[nodiscard]] bool has_writer(InodeId inode, WriterKey key) const;
  void record_progress(const SessionState& session, const wire::WriteProgress& progress);
  // True if it has just written, or is expected to write.
  [[nodiscard]] bool is_active(const Writer& writer) const;
  void update_lag(const File& file, Writer& writer) const;
  // Returns false if the writer is obsolete.
  bool update_state(const File& file, Writer& writer);
  static void erase_replaced_writers(File& file);
  [[nodiscard]] static bool needs_attention(const File& file, const Writer& writer);
  [[nodiscard]] wire::WriterStatus get_status(const Writer& writer) const;

  ControlState& state_;
  SessionTable& sessions_;
  const OpenFileTable& open_files_;
  std::map<InodeId, File> files_;
  size_t writer_count_ = 0;
  TimePoint update_time_;
};

}  // namespace seamfs
