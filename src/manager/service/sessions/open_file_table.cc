#include "manager/service/sessions/open_file_table.h"

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr size_t kMaxOpenFileCount = 1'000'000;
// A session with more open files counts as having all files open in a grace period.
constexpr size_t kMaxListedFilesPerSession = 16'384;
constexpr size_t kMaxSavedFileCount = 1024;
constexpr size_t kMaxListedFilesPerResponse = 131'072;

}  // namespace

void OpenFileTable::load_files(const metadata::SessionRecord& record) {
  const auto& inodes = record.open_files().inodes();
  files_[record.session().id()] = {.inodes = {inodes.begin(), inodes.end()},
                                   .is_complete = record.has_open_files()};
}

Status OpenFileTable::declare_files(const Request& request) {
  SEAMFS_RETURN_IF_ERROR(table_.check_active(request.message.session()));
  const SessionId id = request.message.session();
  Files& declared = files_.at(id);
  const wire::DeclareFiles& files = request.message.declare_files();
  erase_saved_files(id);
  if (files.is_first_page()) {
    declared.inodes.clear();
    declared.unsaved_inodes.clear();
    declared.is_complete = false;
  }
  for (const InodeId inode : files.closed_inodes()) {
    declared.inodes.erase(inode);
    declared.unsaved_inodes.erase(inode);
  }
  for (const InodeId inode : files.unsaved_inodes()) {
    if (declared.inodes.contains(inode)) declared.unsaved_inodes.insert(inode);
  }
  for (const InodeId inode : files.opened_inodes()) declared.unsaved_inodes.erase(inode);
  const bool is_single_open = !files.is_last_page() && files.opened_inodes_size() == 1;
  if (is_single_open && state_.map.is_deleted(files.opened_inodes(0))) {
    return make_error(ESTALE, "inode={} was deleted", files.opened_inodes(0));
  }
  if (declared.inodes.size() + files.opened_inodes_size() > kMaxOpenFileCount) {
    return make_error(EMFILE, "session={} has reached the limit of {} open files", id,
                      kMaxOpenFileCount);
  }
  declared.inodes.insert(files.opened_inodes().begin(), files.opened_inodes().end());
  if (files.is_last_page()) declared.is_complete = true;
  return {};
}

bool OpenFileTable::try_declare_file(SessionId id, InodeId inode) {
  Files& declared = files_.at(id);
  if (declared.inodes.size() >= kMaxOpenFileCount) return false;
  erase_saved_files(id);
  declared.inodes.insert(inode);
  return true;
}

void OpenFileTable::send_open_files(const Request& request) {
  wire::ManagerResponse response;
  wire::OpenFileList& list = *response.mutable_open_files();
  // A client receives the map of this revision before the response to any later declaration.
  list.set_revision(state_.head.revision());
  size_t file_count = 0;
  for (const SessionId id : request.message.session_report().unreported_sessions()) {
    const auto session = files_.find(id);
    if (session == files_.end() || !session->second.is_complete) continue;
    const std::set<InodeId>& files = session->second.inodes;
    if (files.size() > kMaxListedFilesPerSession) continue;
    file_count += files.size();
    if (file_count > kMaxListedFilesPerResponse) break;
    wire::OpenFileList::Entry& entry = *list.add_entries();
    entry.set_session(id);
    if (SEAMFS_RULE("L7.declare")) entry.mutable_inodes()->Add(files.begin(), files.end());
  }
  if (list.entries().empty()) return;
  state_.context.connections.send(request.connection, std::move(response));
}

void OpenFileTable::copy_to_record(SessionState& session) const {
  const Files& files = files_.at(session.get_id());
  if (!files.is_complete || files.inodes.size() > kMaxSavedFileCount) return;
  session.record.mutable_open_files()->mutable_inodes()->Assign(files.inodes.begin(),
                                                                files.inodes.end());
}

bool OpenFileTable::may_be_open(InodeId inode, SessionId ignored_session) const {
  return std::ranges::any_of(files_, [=](const auto& entry) {
    return entry.first != ignored_session && entry.second.may_contain(inode);
  });
}

bool OpenFileTable::may_have_handle(InodeId inode, SessionId ignored_session) const {
  return std::ranges::any_of(files_, [=](const auto& entry) {
    return entry.first != ignored_session && entry.second.may_contain(inode) &&
           !entry.second.unsaved_inodes.contains(inode);
  });
}

// The next leader trusts a saved set, so it is erased in the transaction of any declaration.
void OpenFileTable::erase_saved_files(SessionId id) {
  SessionState& session = table_.get_sessions().at(id);
  if (!session.record.has_open_files()) return;
  session.record.clear_open_files();
  table_.save_record(session);
}

}  // namespace seamfs
