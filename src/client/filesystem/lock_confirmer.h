#pragma once

#include <map>

#include "client/filesystem/inode_reader.h"
#include "client/filesystem/session_manager.h"

namespace seamfs {

// Passes lock requests to the data path, and reports a grant only once the client knows whether the
// previous holder has deleted or changed the open files (M11).
class LockConfirmer {
 public:
  using LockCallback = Callback<std::optional<wire::FileLock>>;
  // Sends the request, and returns the ID for DataClient::cancel_lock().
  using Sender = std::move_only_function<OperationId(LockCallback)>;

  LockConfirmer(SessionManager& sessions, InodeCache& inodes, InodeReader& reader)
      : sessions_(sessions), inodes_(inodes), reader_(reader) {}

  // For a request of the current session. `callback` must defer its work.
  OperationId request_lock(InodeId inode, const wire::LockRequest& request, Sender sender,
                           LockCallback callback);
  // As DataClient::cancel_lock().
  void cancel_lock(OperationId id);
  // As Client::abandon_lock().
  void abandon_lock(OperationId id);

 private:
  struct Operation {
    InodeId inode = 0;
    SessionId session = 0;
    bool needs_confirmation = false;
    Sender send_request;  // Null once it has been called.
    OperationId data_operation = 0;
    LockCallback callback;
    bool is_granted = false;
  };

  void send_request(OperationId id);
  void handle_result(OperationId id, const Result<std::optional<wire::FileLock>>& result);
  void report_grant(OperationId id);
  void finish_operation(OperationId id, Result<std::optional<wire::FileLock>> result);
  [[nodiscard]] bool is_current(SessionId session) const;

  SessionManager& sessions_;
  InodeCache& inodes_;
  InodeReader& reader_;
  std::map<OperationId, Operation> operations_;
  OperationId next_id_ = 1;
};

}  // namespace seamfs
