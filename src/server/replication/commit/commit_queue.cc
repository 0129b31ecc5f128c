#include "server/replication/commit/commit_queue.h"

namespace seamfs::replication {

void CommitQueue::add_waiter(Version version, uint64_t byte_count, Callback<void> callback) {
  context_.uncommitted_bytes += byte_count;
  waiters_.insert(waiters_.end(), {version, Waiter{byte_count, std::move(callback)}});
  if (version <= committed_version_) release_waiters(committed_version_, {});
}

void CommitQueue::advance_commit(Version version) {
  committed_version_ = std::max(committed_version_, version);
  release_waiters(committed_version_, {});
}

void CommitQueue::cancel_waiters(const Error& error) {
  release_waiters({UINT64_MAX, UINT64_MAX}, std::unexpected(error));
}

void CommitQueue::release_waiters(Version limit, const Status& status) {
  std::vector<Callback<void>> callbacks;
  auto entry = waiters_.begin();
  for (; entry != waiters_.end() && entry->first <= limit; ++entry) {
    context_.uncommitted_bytes -= entry->second.byte_count;
    callbacks.push_back(std::move(entry->second.callback));
  }
  waiters_.erase(waiters_.begin(), entry);
  if (callbacks.empty()) return;
  context_.runtime.defer([callbacks = std::move(callbacks), status]() mutable {
    for (Callback<void>& callback : callbacks) callback(status);
  });
}

}  // namespace seamfs::replication
