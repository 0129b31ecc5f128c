#pragma once

#include <map>
#include <set>

#include "manager/service/sessions/session_table.h"

namespace seamfs {

// The files that each session has declared (L7). Clients repeat them to each new leader, so only
// those of silent sessions are stored.
class OpenFileTable {
 public:
  OpenFileTable(ControlState& state, SessionTable& table) : state_(state), table_(table) {}

  void load_files(const metadata::SessionRecord& record);
  void add_session(SessionId id) { files_[id].is_complete = true; }
  void erase_session(SessionId id) { files_.erase(id); }
  // Does not respond.
  Status declare_files(const Request& request);
  // Requires an active session. Returns false at its limit of open files.
  [[nodiscard]] bool try_declare_file(SessionId id, InodeId inode);
  // Answers a SessionReport with the files of the sessions that have not reported to its sender.
  void send_open_files(const Request& request);
  // Puts a silent session's files into its record, since it cannot tell them to the next leader.
  void copy_to_record(SessionState& session) const;

  // True if a session has declared the file, or has not yet told this leader its files.
  [[nodiscard]] bool may_be_open(InodeId inode, SessionId ignored_session = 0) const;
  // As may_be_open(), but ignores the sessions that have only unsaved bytes of the file.
  [[nodiscard]] bool may_have_handle(InodeId inode, SessionId ignored_session = 0) const;
  // As may_be_open(), for one session.
  [[nodiscard]] bool may_have_open(SessionId id, InodeId inode) const {
    return files_.at(id).may_contain(inode);
  }
  [[nodiscard]] bool has_declared_all_files(SessionId id) const {
    return files_.at(id).is_complete;
  }
  [[nodiscard]] bool has_no_files(SessionId id) const {
    return files_.at(id).is_complete && files_.at(id).inodes.empty();
  }
  [[nodiscard]] const std::set<InodeId>& get_declared_files(SessionId id) const {
    return files_.at(id).inodes;
  }

 private:
  struct Files {
    std::set<InodeId> inodes;
    std::set<InodeId> unsaved_inodes;  // Those of `inodes` without a handle.
    bool is_complete = false;          // The session has told this leader all its files.

    [[nodiscard]] bool may_contain(InodeId inode) const {
      return !is_complete || inodes.contains(inode);
    }
  };

  void erase_saved_files(SessionId id);

  ControlState& state_;
  SessionTable& table_;
  std::map<SessionId, Files> files_;
};

}  // namespace seamfs
