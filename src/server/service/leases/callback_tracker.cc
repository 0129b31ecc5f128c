#include "server/service/leases/callback_tracker.h"

#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// For a session whose last write, if it has any, is already older than the callback timeout.
constexpr Duration kIdleSessionTimeout = std::chrono::seconds(1);

}  // namespace

void CallbackTracker::send(SessionId holder, InodeId inode, wire::Callback callback,
                           Task on_complete) {
  callback.set_id(++last_id_);
  Pending& pending = pending_[{holder, last_id_}];
  pending = {
      .inode = inode, .callback = std::move(callback), .on_complete = std::move(on_complete)};
  transmit(holder, pending);
}

void CallbackTracker::handle_receipt(SessionId holder, uint64_t id) {
  const auto entry = pending_.find({holder, id});
  if (entry == pending_.end()) return;
  entry->second.receipt_time = group_.server.runtime.get_time();
  entry->second.timeout = {};
}

void CallbackTracker::handle_completion(SessionId holder, uint64_t id) {
  auto entry = pending_.extract({holder, id});
  if (!entry.empty()) entry.mapped().on_complete();
}

void CallbackTracker::resend_all(SessionId holder, const LeaseTable& leases) {
  for (const Key& key : list_keys(holder)) {
    Pending& pending = pending_.at(key);
    if (pending.callback.kind() == wire::Callback::REVOKE &&
        leases.find({holder, pending.callback.lease_id()}) == nullptr) {
      handle_completion(holder, key.second);
    } else {
      SEAMFS_COVER("server.callback_resent");
      transmit(holder, pending);
    }
  }
}

void CallbackTracker::complete_session(SessionId holder) {
  // A completion may send the next callback.
  for (auto keys = list_keys(holder); !keys.empty(); keys = list_keys(holder)) complete(keys);
}

void CallbackTracker::complete_files(const RangeSet& inodes) {
  std::vector<Key> keys;
  for (const auto& [key, pending] : pending_) {
    if (inodes.contains_value(pending.inode)) keys.push_back(key);
  }
  complete(keys);
}

void CallbackTracker::check_timeouts(BlockingSessions& blocking_sessions) {
  const ServerContext& server = group_.server;
  SessionContacts& contacts = server.clients.get_contacts();
  const Duration timeout = server.options.callback_timeout;
  std::vector<Key> skipped_flushes;
  for (auto& [key, pending] : pending_) {
    const SessionId holder = key.first;
    if (pending.receipt_time) {
      // A poll's callback stays open for a whole batch, so a holder is usually cut off after its
      // receipt. The timeout then counts from the holder's last message.
      if (pending.callback.is_for_poll() && SEAMFS_RULE("C5.receipt")) {
        if (contacts.get_idle_time(holder) <= pending.timeout.get_waited_time()) {
          pending.timeout = {};
        }
        pending.timeout.count_interval(group_, holder);
      }
      if (server.runtime.get_time() - *pending.receipt_time <= timeout / 2) continue;
      // A new receipt distinguishes a busy holder from one that was cut off after the first
      // receipt.
      SEAMFS_COVER("server.callback_repeated");
      transmit(holder, pending);
      continue;
    }
    pending.timeout.count_interval(group_, holder);
    const Duration waited_time = pending.timeout.get_waited_time();
    const Duration renewal_bound = contacts.get_renewal_bound(holder);
    // Without managers, a reader would otherwise wait for a dead writer at each server in turn.
    if (waited_time > kIdleSessionTimeout &&
        contacts.get_idle_time(holder) > renewal_bound + timeout) {
      contacts.suspect_session(holder);
    }
    const bool is_revoke = pending.callback.kind() == wire::Callback::REVOKE;
    if (!is_revoke && group_.is_out_of_contact(holder)) {
      skipped_flushes.push_back(key);
      continue;
    }
    pending.timeout.collect_if_overdue(server, holder, blocking_sessions);
    if (is_revoke && contacts.is_marked_silent(holder)) {
      blocking_sessions.lease_holders.insert(holder);
    }
  }
  if (!skipped_flushes.empty()) SEAMFS_COVER("server.flush_callback_skipped");
  complete(skipped_flushes);
}

std::vector<CallbackTracker::Key> CallbackTracker::list_keys(SessionId holder) const {
  std::vector<Key> keys;
  for (auto entry = pending_.lower_bound({holder, 0});
       entry != pending_.end() && entry->first.first == holder; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

void CallbackTracker::transmit(SessionId holder, Pending& pending) {
  pending.receipt_time.reset();
  ClientConnection* connection = group_.server.clients.find_connection(holder);
  if (connection == nullptr || !connection->has_reported(group_.id, group_.lease_epoch)) return;
  wire::DataResponse response;
  response.set_group(group_.id);
  response.set_lease_epoch(group_.lease_epoch);
  response.set_inode(pending.inode);
  *response.mutable_callback() = pending.callback;
  const auto& truncations = group_.server.map.truncations;
  if (const auto entry = truncations.find(pending.inode);
      entry != truncations.end() && !entry->second.is_grow_only()) {
    encode_range({entry->second.size(), kMaxFileBytes},
                 response.mutable_callback()->mutable_truncated_range());
  }
  connection->send(std::move(response));
}

void CallbackTracker::complete(const std::vector<Key>& keys) {
  for (const auto& [holder, id] : keys) handle_completion(holder, id);
}

}  // namespace seamfs::server
