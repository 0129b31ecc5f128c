#include "tools/inspect/file_writers.h"

#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

using wire::WriterStatus;

void insert_writer(std::map<uint64_t, WriterStatus>& writers, uint64_t key,
                   const WriterStatus& writer) {
  const auto get_rank = [](const WriterStatus& status) {
    return std::pair(status.state() == WriterStatus::WRITING, status.progress().last_run().end());
  };
  const auto [entry, is_new] = writers.try_emplace(key, writer);
  if (!is_new && get_rank(writer) > get_rank(entry->second)) entry->second = writer;
}

const WriterStatus* find_writer(const std::map<uint64_t, WriterStatus>& writers, uint64_t key) {
  const auto entry = writers.find(key);
  return entry != writers.end() ? &entry->second : nullptr;
}

}  // namespace

Result<FileWriters> FileWriters::fetch(AdminConnection& admin, InodeId inode,
                                       const SurveyLayout& layout,
                                       const std::set<SessionId>& sessions,
                                       std::optional<Duration> timeout) {
  wire::SessionList list;
  auto next = sessions.begin();
  do {
    wire::ManagerRequest request;
    wire::ListSessions& query = *request.mutable_list_sessions();
    query.set_inode(inode);
    while (next != sessions.end() && query.sessions_size() < kMaxListedSessions) {
      query.add_sessions(*next++);
    }
    const auto response = admin.call(request, timeout);
    SEAMFS_RETURN_IF_ERROR(response);
    list.clear_writers();
    list.MergeFrom(response->session_list());
  } while (next != sessions.end());
  return FileWriters(layout, list);
}

FileWriters::FileWriters(const SurveyLayout& layout, const wire::SessionList& list) {
  for (const auto& entry : list.entries()) sessions_[entry.session().id()] = entry;
  for (const WriterStatus& writer : list.writers()) {
    if (writer.progress().last_run().end() <= layout.header_bytes) continue;
    insert_writer(by_slot_, get_last_record(layout, writer) % layout.writer_count, writer);
    insert_writer(by_session_, writer.session(), writer);
    has_running_writer_ |=
        writer.state() == WriterStatus::WRITING || writer.state() == WriterStatus::BEHIND;
  }
}

const WriterStatus* FileWriters::find_by_slot(uint64_t slot) const {
  return find_writer(by_slot_, slot);
}

const WriterStatus* FileWriters::find_by_session(SessionId session) const {
  return find_writer(by_session_, session);
}

WriterStatus FileWriters::describe_session(SessionId session) const {
  if (const WriterStatus* writer = find_by_session(session)) return *writer;
  WriterStatus writer;
  writer.set_state(WriterStatus::CLOSED);
  const auto entry = sessions_.find(session);
  if (entry == sessions_.end()) return writer;
  writer.set_session(session);
  writer.set_node_name(entry->second.node_name());
  writer.set_process_id(entry->second.process_id());
  if (entry->second.may_have_file_open()) writer.set_state(WriterStatus::WRITING);
  if (entry->second.is_dead()) writer.set_state(WriterStatus::DEAD);
  return writer;
}

}  // namespace seamfs
