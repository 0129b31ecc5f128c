// The part of Router that moves the session to a new lease generation (L12).
#include "client/data/routing/router.h"

namespace seamfs::client {

void Router::handle_resumed_session(const wire::Session& session) {
  runtime_.defer([this, session, scope = report_scope_.get_token()] {
    if (!scope.expired() && !is_suspended_ && session.lease_generation() > lease_generation_) {
      listener_.handle_suspension(session);
    }
  });
}

void Router::suspend_flushes() {
  is_suspended_ = true;
  // Either could still deliver a grant of the old lease generation.
  for (auto& [target, link] : links_) link.disconnect();
  for (auto& [id, pending] : pending_) pending.fetched_response.reset();
  flush_refusal_task_.request();
}

void Router::refuse_flushes() {
  if (!is_suspended_) return;
  std::vector<RequestId> flush_ids;
  for (const auto& [id, pending] : pending_) {
    if (pending.request.has_flush()) flush_ids.push_back(id);
  }
  for (const RequestId id : flush_ids) {
    PendingRequest pending = remove_request(pending_.find(id));
    if (!pending.scope.expired()) pending.callback(make_error(ENOLCK, "the session was suspended"));
  }
}

void Router::resume_session(uint64_t lease_generation) {
  SEAMFS_CHECK(std::ranges::none_of(
                   pending_, [](const auto& entry) { return entry.second.request.has_flush(); }),
               "a flush has outlived lease_generation={}", lease_generation_);
  is_suspended_ = false;
  lease_generation_ = lease_generation;
  for (auto& [target, link] : links_) link.disconnect();
  update_links({});
}

}  // namespace seamfs::client
