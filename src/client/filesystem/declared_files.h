#pragma once

#include <map>
#include <vector>

#include "client/filesystem/manager_calls.h"
#include "client/filesystem/session.h"

namespace seamfs {

// Keeps the manager's set of a session's open files a superset of the files on which the session
// holds leases or locks (L7).
class DeclaredFiles {
 public:
  DeclaredFiles(Runtime& runtime, ManagerLink& link, ManagerCalls& calls)
      : runtime_(runtime), link_(link), calls_(calls) {}

  // Defers `callback` until a manager has recorded the file for the session that it passes. The
  // file stays declared while that session's DataClient uses it.
  void declare_file(InodeId inode, Callback<Session*> callback);
  void withdraw_unused_files();

  // The current connection has carried a grant of `session`, and thus the map.
  void handle_grant(Session& session);
  void handle_reconnect();
  // Waiting declarations move to the next session.
  void handle_session_end();
  [[nodiscard]] bool is_pending(uint64_t request_id) const {
    return requests_.contains(request_id);
  }
  // Requires is_pending().
  void handle_response(const wire::ManagerResponse& response);
  void fail_all(const Error& error);

 private:
  struct File {
    bool is_confirmed = false;
    std::vector<Callback<Session*>> waiters;
  };

  void send_open(InodeId inode);
  void send_request(wire::DeclareFiles declaration);
  void resume_waiters(InodeId inode);
  void fail_file(InodeId inode, const Error& error);

  Runtime& runtime_;
  ManagerLink& link_;
  ManagerCalls& calls_;
  Session* session_ = nullptr;
  bool is_set_sent_ = false;  // On the current connection.
  std::map<InodeId, File> files_;
  std::map<uint64_t, std::vector<InodeId>> requests_;  // The opened files, by request ID.
};

}  // namespace seamfs
