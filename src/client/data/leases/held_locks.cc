#include "client/data/leases/held_locks.h"
#include "shared/cluster/access_token.h"

namespace seamfs::client {
namespace {

// True if `request`, which has been sent, acquires no bytes, so that a report may treat it as done.
bool is_irrevocable(const wire::LockRequest& request) {
  return request.lock().mode() != wire::FileLock::EXCLUSIVE && !request.keeps_exclusive();
}

}  // namespace

OperationId HeldLocks::request_lock(const FileLayout& layout, wire::LockRequest request,
                                    LockCallback callback) {
  const OperationId id = next_operation_id_++;
  request.mutable_lock()->set_inode(layout.inode);
  const OwnerKey owner{layout.get_group(0), layout.inode, request.lock().kind(),
                       request.lock().owner()};
  operations_[id] = {owner, layout, std::move(request), std::move(callback)};
  start_operation(id);
  return id;
}

void HeldLocks::start_operation(OperationId id) {
  Operation& operation = operations_.at(id);
  const OwnerKey owner = operation.owner;
  if (is_reduction(operation) && operation.request.lock().kind() != wire::FileLock::APPEND) {
    operation.is_flushing = true;
    flusher_.flush_all_files([this, id, owner] {
      if (const auto entry = operations_.find(id); entry != operations_.end()) {
        entry->second.is_flushing = false;
      }
      send_requests(owner);
    });
  } else {
    send_requests(owner);
  }
}

void HeldLocks::cancel_request(OperationId operation) {
  const auto entry = operations_.find(operation);
  if (entry == operations_.end() || !entry->second.request.is_blocking() ||
      entry->second.request.lock().mode() == wire::FileLock::UNLOCKED) {
    return;
  }
  if (entry->second.request_id != 0) {
    if (!is_irrevocable(entry->second.request)) router_.cancel(entry->second.request_id);
  } else {
    handle_reply(operation, make_error(ECANCELED, "request cancelled"));
  }
}

void HeldLocks::fill_report(GroupId group, wire::LeaseReport& report) {
  for (const auto& [id, operation] : operations_) {
    if (operation.request_id != 0 && operation.owner.group == group &&
        is_irrevocable(operation.request)) {
      apply_reduction(operation);
    }
  }
  for (auto entry = holdings_.lower_bound({.group = group});
       entry != holdings_.end() && entry->first.group == group; ++entry) {
    const Holding& holding = entry->second;
    add_access_token(entry->first.inode, holding.access_token, report);
    for (const RangeSet* ranges : {&holding.shared, &holding.exclusive}) {
      for (const ByteRange range : ranges->list_ranges()) {
        wire::FileLock* lock = report.add_locks();
        lock->set_inode(entry->first.inode);
        lock->set_kind(entry->first.kind);
        lock->set_owner(entry->first.id);
        lock->set_mode(ranges == &holding.shared ? wire::FileLock::SHARED
                                                 : wire::FileLock::EXCLUSIVE);
        lock->set_process_id(holding.process_id);
        encode_range(range, lock->mutable_range());
      }
    }
  }
}

bool HeldLocks::has_locks(InodeId inode) const {
  SEAMFS_COVER("client.holding_checked");
  const auto entry = holdings_by_inode_.lower_bound({inode, {}});
  return entry != holdings_by_inode_.end() && entry->first == inode;
}

bool HeldLocks::is_reduction(const Operation& operation) const {
  const wire::FileLock& lock = operation.request.lock();
  const auto holding = holdings_.find(operation.owner);
  if (holding == holdings_.end() || operation.request.is_test()) return false;
  return lock.mode() == wire::FileLock::UNLOCKED ||
         (lock.mode() == wire::FileLock::SHARED &&
          holding->second.exclusive.overlaps(decode_range(lock.range())));
}

bool HeldLocks::holds_range(const Operation& operation) const {
  const auto holding = holdings_.find(operation.owner);
  if (holding == holdings_.end()) return false;
  return std::ranges::all_of(
      holding->second.exclusive.list_gaps(decode_range(operation.request.lock().range())),
      [&](ByteRange gap) { return holding->second.shared.contains(gap); });
}

// Sends the owner's requests in the order of their calls, up to one that waits for a flush.
void HeldLocks::send_requests(const OwnerKey& owner) {
  for (auto& [id, operation] : operations_) {
    if (operation.owner != owner || operation.request_id != 0) continue;
    if (operation.is_flushing) return;
    operation.request.set_keeps_exclusive(
        operation.request.lock().mode() == wire::FileLock::SHARED && !holds_range(operation));
    wire::DataRequest request = make_request(owner.group, operation.layout);
    *request.mutable_lock() = operation.request;
    operation.request_id =
        router_.submit(scope_, std::move(request),
                       [this, id = id](const Result<Reply>& reply) { handle_reply(id, reply); });
  }
}

void HeldLocks::handle_reply(OperationId id, const Result<Reply>& reply) {
  Operation operation = std::move(operations_.extract(id).mapped());
  if (!reply) {
    Error error = reply.error();
    if (error.code == ECANCELED) error = {EINTR, "the lock request was interrupted"};
    operation.callback(std::unexpected(std::move(error)));
  } else if (operation.request.is_test()) {
    operation.callback(reply->response->has_conflicting_lock()
                           ? std::optional(reply->response->conflicting_lock())
                           : std::nullopt);
  } else {
    apply_grant(operation);
    if (operation.request.keeps_exclusive() && is_reduction(operation)) {
      operation.request_id = 0;
      operations_[id] = std::move(operation);
      start_operation(id);
    } else {
      operation.callback(std::nullopt);
    }
  }
}

void HeldLocks::apply_reduction(const Operation& operation) {
  if (!is_reduction(operation)) return;
  SEAMFS_COVER("client.unlock_during_failover");
  if (operation.request.lock().mode() == wire::FileLock::UNLOCKED) {
    apply_grant(operation);
    return;
  }
  Holding& holding = holdings_.at(operation.owner);
  for (const ByteRange range :
       holding.exclusive.list_ranges(decode_range(operation.request.lock().range()))) {
    holding.exclusive.erase(range);
    holding.shared.insert(range);
  }
}

void HeldLocks::apply_grant(const Operation& operation) {
  const wire::FileLock& lock = operation.request.lock();
  const ByteRange range = decode_range(lock.range());
  Holding& holding = holdings_[operation.owner];
  holding.access_token = operation.layout.access_token;
  const std::vector<ByteRange> parts =
      operation.request.keeps_exclusive() ? holding.exclusive.list_gaps(range) : std::vector{range};
  for (const ByteRange part : parts) {
    holding.shared.erase(part);
    holding.exclusive.erase(part);
    if (lock.mode() == wire::FileLock::UNLOCKED) continue;
    (lock.mode() == wire::FileLock::SHARED ? holding.shared : holding.exclusive).insert(part);
    holding.process_id = lock.process_id();
  }
  if (holding.shared.empty() && holding.exclusive.empty()) {
    holdings_.erase(operation.owner);
    holdings_by_inode_.erase({operation.owner.inode, operation.owner});
  } else {
    holdings_by_inode_.emplace(operation.owner.inode, operation.owner);
  }
}

}  // namespace seamfs::client
