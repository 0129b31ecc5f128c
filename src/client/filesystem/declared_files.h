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
  void declare_file(InodeId inode, uint64_t access_token, Callback<Session*> callback);
  // The file's last handle is closed.
  void release_file(InodeId inode);
  // Also reports the released files that are still in use for their unsaved bytes. Those may wait
  // for the space that only the file's deletion would free (C7).
  void withdraw_unused_files();
  // Changes whenever the manager may lose a declaration. 0 while it does not have the set.
  [[nodiscard]] uint64_t get_generation() const { return is_set_sent_ ? generation_ : 0; }
  // A namespace call that started at `generation` has declared the file.
  void record_declaration(InodeId inode, uint64_t access_token, uint64_t generation,
                          bool has_data_leases);
  // True if another session may have an inode lease of level DATA on a declared file (M11).
  [[nodiscard]] bool has_data_leases(InodeId inode) const;
  // No session gets another such lease while the file stays declared.
  void record_data_lease_revoke(InodeId inode);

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
    bool is_confirmed = false;  // The manager counts it as open.
    bool may_have_leases = false;
    bool has_handle = false;
    bool has_data_leases = false;
    uint64_t access_token = 0;
    std::vector<Callback<Session*>> waiters;
  };

  void send_open(InodeId inode);
  void send_request(wire::DeclareFiles declaration);
  void confirm_file(InodeId inode, bool has_data_leases);
  void resume_waiters(InodeId inode);
  void fail_waiters(File& file, const Error& error);

  Runtime& runtime_;
  ManagerLink& link_;
  ManagerCalls& calls_;
  Session* session_ = nullptr;
  bool is_set_sent_ = false;  // On the current connection.
  uint64_t generation_ = 1;
  std::map<InodeId, File> files_;
  std::map<uint64_t, std::vector<InodeId>> requests_;  // The opened files, by request ID.
};

}  // namespace seamfs
