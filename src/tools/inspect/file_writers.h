#pragma once

#include <map>
#include <optional>
#include <set>

#include "shared/common/survey_layout.h"
#include "tools/admin/admin_connection.h"

namespace seamfs {

// What the manager knows of a survey's writers. A slot is a record index modulo the writer count.
class FileWriters {
 public:
  // Also describes `sessions`, which may have ended.
  static Result<FileWriters> fetch(AdminConnection& admin, InodeId inode,
                                   const SurveyLayout& layout, const std::set<SessionId>& sessions,
                                   std::optional<Duration> timeout = {});
  FileWriters() = default;
  FileWriters(const SurveyLayout& layout, const wire::SessionList& list);

  // Of several, these return one that is writing, or else the most advanced. Null if there is none.
  [[nodiscard]] const wire::WriterStatus* find_by_slot(uint64_t slot) const;
  [[nodiscard]] const wire::WriterStatus* find_by_session(SessionId session) const;
  // As find_by_session(), or else a status without progress, from the state of the session.
  [[nodiscard]] wire::WriterStatus describe_session(SessionId session) const;
  [[nodiscard]] const std::map<uint64_t, wire::WriterStatus>& get_slots() const { return by_slot_; }
  [[nodiscard]] bool has_running_writer() const { return has_running_writer_; }

 private:
  std::map<uint64_t, wire::WriterStatus> by_slot_;
  std::map<SessionId, wire::WriterStatus> by_session_;
  std::map<SessionId, wire::SessionList::Entry> sessions_;
  bool has_running_writer_ = false;
};

// Returns the record of the writer's highest write, which must lie beyond the header.
inline uint64_t get_last_record(const SurveyLayout& layout, const wire::WriterStatus& writer) {
  return layout.count_records_below(writer.progress().last_run().end()) - 1;
}

}  // namespace seamfs
