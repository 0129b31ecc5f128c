#include "tools/inspect/incomplete_writers.h"

#include "shared/common/arithmetic.h"
#include "tools/inspect/file_writers.h"

namespace seamfs {
namespace {

using wire::WriterStatus;

// Returns the session that wrote a part of record `index`, or else the slot's previous one, or 0.
Result<SessionId> find_last_session(const InspectedFile& file, const SurveyLayout& layout,
                                    uint64_t index) {
  SessionId session = 0;
  const auto visit_page = [&session](const InspectedFile::ExtentPage& page) -> Status {
    if (!page.empty()) session = page.back().writer_session();
    return {};
  };
  const auto get_range = [&](uint64_t record) {
    return layout.get_record_range(record).intersect({0, file.size});
  };
  SEAMFS_RETURN_IF_ERROR(file.visit_extents(get_range(index), visit_page));
  if (session == 0 && index >= layout.writer_count) {
    SEAMFS_RETURN_IF_ERROR(file.visit_extents(get_range(index - layout.writer_count), visit_page));
  }
  return session;
}

}  // namespace

Result<IncompleteWriters> classify_incomplete_writers(const std::filesystem::path& cluster_file,
                                                      const InspectedFile& file,
                                                      const SurveyLayout& layout,
                                                      const SurveyReport& report,
                                                      bool may_be_damaged) {
  IncompleteWriters result;
  if (report.deficit_by_writer.empty()) return result;
  std::map<uint64_t, SessionId> session_by_slot;
  std::set<SessionId> sessions;
  for (const auto& [slot, deficit] : report.deficit_by_writer) {
    const auto session = find_last_session(file, layout, deficit.first_incomplete_record);
    SEAMFS_RETURN_IF_ERROR(session);
    session_by_slot[slot] = *session;
    if (*session != 0) sessions.insert(*session);
  }
  const auto admin = AdminConnection::create(cluster_file);
  SEAMFS_RETURN_IF_ERROR(admin);
  const auto writers = FileWriters::fetch(**admin, file.inode.id(), layout, sessions);
  SEAMFS_RETURN_IF_ERROR(writers);

  for (const auto& [slot, deficit] : report.deficit_by_writer) {
    const SessionId session = session_by_slot[slot];
    const WriterStatus* reported = writers->find_by_slot(slot);
    const WriterStatus writer =
        reported != nullptr && (reported->session() == session || session == 0)
            ? *reported
            : writers->describe_session(session);
    const uint64_t first = deficit.first_incomplete_record;
    bool has_gap = deficit.incomplete_record_count <
                   divide_rounding_up(layout.record_count - first, layout.writer_count);
    const bool is_writing =
        (reported != nullptr ? *reported : writer).state() == WriterStatus::WRITING;
    if (is_writing && has_gap && !may_be_damaged) {
      // The writer may have been ahead of the listing, or its flushes have completed out of order.
      const auto saved_bytes =
          file.count_saved_bytes(layout.get_record_range(first), /*is_coherent=*/true);
      SEAMFS_RETURN_IF_ERROR(saved_bytes);
      has_gap = *saved_bytes < layout.record_bytes;
    }
    if (is_writing && !has_gap) {
      result.running_slots.insert(slot);
    } else if (writer.session() == 0 && first == slot && !has_gap &&
               writers->has_running_writer()) {
      result.unstarted_slots.insert(slot);
    } else {
      result.behind.push_back(
          {slot, deficit, writer.session() != 0 ? std::optional(writer.node_name()) : std::nullopt,
           writer.state()});
    }
  }
  return result;
}

}  // namespace seamfs
