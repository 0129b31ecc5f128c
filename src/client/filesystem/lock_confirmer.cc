#include "client/filesystem/lock_confirmer.h"

#include <utility>

#include "shared/common/test_hooks.h"

namespace seamfs {

OperationId LockConfirmer::request_lock(InodeId inode, const wire::LockRequest& request,
                                        Sender sender, LockCallback callback) {
  const OperationId id = next_id_++;
  const bool needs_confirmation = request.lock().kind() != wire::FileLock::APPEND &&
                                  request.lock().mode() != wire::FileLock::UNLOCKED &&
                                  !request.is_test() && SEAMFS_RULE("M11.lock");
  operations_[id] = {inode,
                     sessions_.get_session()->get_id(),
                     needs_confirmation,
                     std::move(sender),
                     0,
                     std::move(callback)};
  if (needs_confirmation && request.is_blocking() && !inodes_.is_valid()) {
    // A wait for the managers can be cancelled only until the lock is granted.
    reader_.fetch_inode(inode, wire::InodeLease::NAME,
                        [this, id](const Result<wire::Inode>& /*inode*/) { send_request(id); });
  } else {
    send_request(id);
  }
  return id;
}

void LockConfirmer::cancel_lock(OperationId id) {
  const auto operation = operations_.find(id);
  if (operation == operations_.end() || !is_current(operation->second.session)) return;
  if (operation->second.send_request) {
    return finish_operation(id, make_error(EINTR, "the lock request was interrupted"));
  }
  sessions_.get_session()->get_data_client().cancel_lock(operation->second.data_operation);
}

void LockConfirmer::abandon_lock(OperationId id) {
  const auto operation = operations_.find(id);
  if (operation == operations_.end()) return;
  operation->second.needs_confirmation = false;
  if (operation->second.is_granted) report_grant(id);
}

void LockConfirmer::send_request(OperationId id) {
  if (!operations_.contains(id)) return;
  const OperationId data_operation = std::exchange(operations_.at(id).send_request, nullptr)(
      [this, id](const auto& result) { handle_result(id, result); });
  if (const auto operation = operations_.find(id); operation != operations_.end()) {
    operation->second.data_operation = data_operation;
  }
}

void LockConfirmer::handle_result(OperationId id,
                                  const Result<std::optional<wire::FileLock>>& result) {
  Operation& operation = operations_.at(id);
  if (!result || !operation.needs_confirmation) return finish_operation(id, result);
  operation.is_granted = true;
  reader_.confirm_open_files(operation.inode, [this, id](const Status& /*status*/) {
    if (operations_.contains(id)) report_grant(id);
  });
}

void LockConfirmer::report_grant(OperationId id) {
  const SessionId session = operations_.at(id).session;
  if (is_current(session)) return finish_operation(id, std::nullopt);
  finish_operation(id, std::unexpected(make_expiry_error(session)));
}

void LockConfirmer::finish_operation(OperationId id, Result<std::optional<wire::FileLock>> result) {
  operations_.extract(id).mapped().callback(std::move(result));
}

bool LockConfirmer::is_current(SessionId session) const {
  return sessions_.get_session() != nullptr && sessions_.get_session()->get_id() == session;
}

}  // namespace seamfs
