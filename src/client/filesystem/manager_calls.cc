#include "client/filesystem/manager_calls.h"

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

bool changes_inodes(const wire::ManagerRequest& request) {
  return get_compatible_level(request.namespace_request()) != wire::InodeLease::DATA;
}

}  // namespace

uint64_t ManagerCalls::get_lowest_pending_id() const {
  return calls_.empty() ? next_request_id_ : calls_.begin()->first;
}

void ManagerCalls::add(wire::ManagerRequest request, CallPolicy policy,
                       Callback<wire::ManagerResponse> callback) {
  calls_.emplace(allocate_request_id(), Call{std::move(request), policy, std::move(callback)});
}

void ManagerCalls::send_queued(SessionId session) {
  if (!link_.is_connected()) return;
  for (auto entry = calls_.lower_bound(first_queued_id_); entry != calls_.end(); ++entry) {
    Call& call = entry->second;
    if (std::exchange(call.was_sent, true)) {
      SEAMFS_COVER("filesystem.call_resent");
    } else if (changes_inodes(call.request)) {
      inodes_.start_change(call.request.namespace_request());
    }
    call.request.set_request_id(entry->first);
    call.request.set_session(session);
    call.request.set_lowest_pending_request_id(get_lowest_pending_id());
    link_.send(call.request);
  }
  first_queued_id_ = next_request_id_;
}

void ManagerCalls::handle_response(wire::ManagerResponse response) {
  const uint64_t request_id = response.request_id();
  if (response.has_error()) {
    complete(request_id, std::unexpected(decode_error(response.error())));
  } else {
    complete(request_id, std::move(response));
  }
}

void ManagerCalls::handle_session_end(const Error& error) {
  // New IDs keep late responses to the ended session from matching.
  for (auto& [request_id, call] : std::exchange(calls_, {})) {
    const bool must_fail =
        call.policy.required_session != 0 || (call.was_sent && !call.policy.is_repeatable);
    const uint64_t new_request_id = allocate_request_id();
    calls_.emplace(new_request_id, std::move(call));
    if (must_fail) {
      SEAMFS_COVER("filesystem.call_failed_by_expiry");
      complete(new_request_id, std::unexpected(error));
    }
  }
}

void ManagerCalls::fail_all(const Error& error) {
  while (!calls_.empty()) complete(calls_.begin()->first, std::unexpected(error));
}

void ManagerCalls::complete(uint64_t request_id, Result<wire::ManagerResponse> result) {
  auto node = calls_.extract(request_id);
  if (!node) return;
  // The cache must see replies and revokes in the order of their arrival, so this is not deferred.
  if (const Call& call = node.mapped(); call.was_sent && changes_inodes(call.request)) {
    inodes_.finish_change(call.request.namespace_request());
  }
  if (result && result->has_namespace_reply()) inodes_.handle_reply(result->namespace_reply());
  runtime_.defer([callback = std::move(node.mapped().callback),
                  result = std::move(result)]() mutable { callback(std::move(result)); });
}

}  // namespace seamfs
