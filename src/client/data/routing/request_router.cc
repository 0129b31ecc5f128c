#include "client/data/routing/request_router.h"

#include <algorithm>

#include "shared/common/test_hooks.h"
#include "shared/protocol/packed_references.h"

namespace seamfs::client {
namespace {

// Half of the server's limit of unanswered requests, so that reads cannot starve flushes.
constexpr size_t kMaxActiveReadCount = 32768;
constexpr int kMaxChecksumRetryCount = 2;

const wire::Lease* find_granted_lease(const wire::DataResponse& response) {
  if (response.has_lease()) return &response.lease();
  return response.read().has_lease() ? &response.read().lease() : nullptr;
}

std::optional<Phase> get_phase(const wire::DataRequest& request, bool has_payload) {
  if (request.has_flush()) return has_payload ? Phase::kInlineCommit : Phase::kReferenceCommit;
  if (request.has_read()) return Phase::kLookup;
  if (request.has_lease()) return Phase::kLeaseRequest;
  return std::nullopt;
}

}  // namespace

RequestRouter::RequestRouter(Runtime& runtime, Network& network, SessionView& session,
                             RequestRouter::Listener& listener)
    : runtime_(runtime),
      session_(session),
      listener_(listener),
      links_(runtime, network, session, *this),
      references_(runtime, network, session.get_map(), *this),
      refusal_task_(runtime, [&session] { session.handle_refusal(); }) {}

bool RequestRouter::apply_map() {
  get_fragment_client().handle_map_change();
  return links_.apply_map();
}

void RequestRouter::stop() {
  get_fragment_client().stop();
  links_.stop();
}

void RequestRouter::set_idle_probing(bool is_enabled) {
  if (is_enabled) get_fragment_client().preconnect_targets();
  links_.set_idle_probing(is_enabled);
}

// A report has no response. The response to a later request shows that the primary has it.
void RequestRouter::confirm_delivery(GroupId group, Callback<void> callback) {
  wire::DataRequest request = make_request(group, 0);
  request.mutable_renewal();
  add_request(scope_, std::move(request),
              [callback = std::move(callback)](const Result<Reply>& reply) mutable {
                callback(reply ? Status() : std::unexpected(reply.error()));
              },
              {});
}

RequestId RequestRouter::submit(const CallbackScope& scope, wire::DataRequest request,
                                Callback<Reply> callback, BufferList payload) {
  links_.use_group(request.group());
  return add_request(scope, std::move(request), std::move(callback), std::move(payload));
}

RequestId RequestRouter::add_request(const CallbackScope& scope, wire::DataRequest request,
                                     Callback<Reply> callback, BufferList payload) {
  const RequestId id = next_request_id_++;
  request.set_request_id(id);
  PendingRequest& pending =
      pending_
          .emplace_hint(pending_.end(), id,
                        PendingRequest{std::move(request), std::move(payload), scope.get_token(),
                                       std::move(callback), runtime_.get_time()})
          ->second;
  if (pending.request.has_read()) {
    pending.is_throttled = active_read_count_ >= kMaxActiveReadCount;
    if (pending.is_throttled) {
      throttled_reads_.push_back(id);
    } else {
      ++active_read_count_;
    }
  }
  if (is_suspended_) flush_refusal_task_.request();
  transmit_request(pending);
  links_.start_liveness_timer();
  return id;
}

void RequestRouter::cancel(RequestId id) {
  const auto entry = pending_.find(id);
  if (entry == pending_.end()) return;
  entry->second.is_cancelled = true;
  if (links_.address_request(entry->second.request) != nullptr) {
    send_cancel(entry->second);
  } else {
    fail_cancelled_request(id);
  }
}

void RequestRouter::cancel_wait(RequestId id) {
  PendingRequest& pending = pending_.at(id);
  if (std::exchange(pending.is_wait_cancelled, true)) return;
  if (!pending.is_throttled && !references_.is_fetching(id))
    send_cancel(pending, /*is_wait_only=*/true);
}

bool RequestRouter::is_transferring(RequestId id, TimePoint start_time) const {
  const PendingRequest& pending = pending_.at(id);
  return references_.is_fetching(id) || pending.is_throttled ||
         links_.has_received_payload(pending.request.group(), start_time);
}

void RequestRouter::abandon(RequestId id) {
  const auto entry = pending_.find(id);
  if (entry == pending_.end()) return;
  if (entry->second.request.has_read() && !entry->second.is_throttled) send_cancel(entry->second);
  remove_request(entry);
}

void RequestRouter::notify(wire::DataRequest request) {
  if (ServerLink* link = links_.address_request(request)) link->send(std::move(request));
}

void RequestRouter::send_release(GroupId group, InodeId inode, uint64_t lease_id, ByteRange range,
                                 bool is_lazy) {
  wire::DataRequest request = make_request(group, inode);
  request.mutable_release()->set_lease_id(lease_id);
  encode_range(range, request.mutable_release()->mutable_range());
  if (!is_lazy) {
    notify(std::move(request));
  } else if (ServerLink* link = links_.address_request(request)) {
    links_.send_lazily(*link, std::move(request));
  }
}

void RequestRouter::restart_groups(const std::vector<GroupId>& groups) {
  for (const GroupId group : groups) {
    wire::DataRequest request = make_request(group, 0);
    if (ServerLink* link = links_.address_request(request)) {
      listener_.fill_report(group, *request.mutable_report());
      link->send(std::move(request));
    }
  }
  std::vector<RequestId> cancelled_requests;
  for (auto& [id, pending] : pending_) {
    if (!std::ranges::binary_search(groups, pending.request.group())) continue;
    if (pending.is_cancelled) {
      cancelled_requests.push_back(id);
    } else {
      if (pending.request.has_flush()) SEAMFS_COVER("client.flush_resent");
      transmit_request(pending);
    }
  }
  for (const RequestId id : cancelled_requests) fail_cancelled_request(id);
}

void RequestRouter::handle_batch(TargetId server, const wire::ServerBatch& batch, Buffer payload) {
  const uint64_t frame_bytes = payload.get_allocation_size();
  ++frame_sequence_;
  PayloadReader payload_reader(std::move(payload));
  const auto dispatch_response = [&](const wire::DataResponse& response) {
    auto extents = payload_reader.read_extents(response.read().extents());
    const Route route = get_route(response.group());
    if (route.primary != server || route.lease_epoch != response.lease_epoch()) {
      SEAMFS_COVER("client.outdated_response");
      if (SEAMFS_RULE("L8")) return;
    }
    if (response.has_callback()) {
      listener_.handle_callback(response);
    } else if (response.has_lookup_revoke()) {
      listener_.handle_lookup_revoke(response.inode(),
                                     decode_range(response.lookup_revoke().range()));
      wire::DataRequest release = make_request(response.group(), response.inode());
      *release.mutable_lookup_release() = response.lookup_revoke();
      notify(std::move(release));
    } else if (response.has_error()) {
      handle_response(response, std::unexpected(decode_error(response.error())));
    } else if (!extents) {
      handle_response(response, std::unexpected(extents.error()));
    } else if (response.read().lookup_lease_ms() == 0 &&
               std::ranges::any_of(*extents, &Extent::is_reference)) {
      fetch_references(response, *std::move(extents));
    } else {
      handle_response(response,
                      Reply{&response, *std::move(extents), frame_sequence_, frame_bytes});
    }
  };
  for (const wire::DataResponse& response : batch.responses()) {
    visit_unpacked_responses(response, dispatch_response);
  }
  if (batch.has_map()) session_.handle_forwarded_map(batch.map());
  if (batch.is_session_refused()) refusal_task_.request();
  if (batch.has_resumed_session()) handle_resumed_session(batch.resumed_session());
}

void RequestRouter::handle_response(const wire::DataResponse& response, Result<Reply> result) {
  const auto entry = pending_.find(response.request_id());
  if (entry == pending_.end()) return;
  const bool is_orphaned = entry->second.scope.expired();
  // Only a PREFETCH read expects several responses, or the unresolved references of a lookup lease.
  if (entry->second.request.read().mode() != wire::ReadRequest::PREFETCH &&
      (response.is_deferred() || response.read().lookup_lease_ms() != 0)) {
    result = make_error(EPROTO, "request_id={} is no prefetch, but got the response to one",
                        response.request_id());
  } else if (response.is_deferred()) {
    if (!is_orphaned) entry->second.callback(std::move(result));
    return;
  }
  const wire::Lease* lease = find_granted_lease(response);
  if (lease != nullptr && (is_orphaned || !result)) {
    SEAMFS_COVER("client.unused_grant");
    send_release(response.group(), entry->second.request.inode(), lease->id(), kWholeFile, false);
  }
  if (!result && result.error().code == EBADMSG &&
      entry->second.retry_count++ < kMaxChecksumRetryCount) {
    transmit_request(entry->second);
    return;
  }
  for (const wire::Range& range : response.refused_ranges()) {
    listener_.handle_refused_overwrite(response.inode(), decode_range(range));
  }
  const bool is_fetched = entry->second.request.has_read() && references_.is_fetching(entry->first);
  PendingRequest pending = remove_request(entry);
  const auto phase =
      is_fetched ? Phase::kFragmentRead : get_phase(pending.request, !pending.payload.empty());
  if (phase) session_.record_latency(*phase, pending.phase_start_time);
  if (!is_orphaned) pending.callback(std::move(result));
}

absl::btree_set<GroupId> RequestRouter::list_busy_groups() const {
  absl::btree_set<GroupId> groups;
  for (const auto& [id, pending] : pending_) groups.insert(pending.request.group());
  return groups;
}

void RequestRouter::fetch_references(const wire::DataResponse& response, ExtentList extents) {
  const auto entry = pending_.find(response.request_id());
  if (entry == pending_.end()) return;
  session_.record_latency(Phase::kLookup,
                          std::exchange(entry->second.phase_start_time, runtime_.get_time()));
  references_.start_fetch(entry->second.request.inode(), response, std::move(extents));
}

bool RequestRouter::is_read_cancelled(RequestId id) const {
  const PendingRequest& pending = pending_.at(id);
  return pending.scope.expired() || pending.is_cancelled;
}

void RequestRouter::release_grant(const wire::DataResponse& response) {
  if (!response.read().has_lease()) return;
  send_release(response.group(), response.inode(), response.read().lease().id(), kWholeFile,
               /*is_lazy=*/false);
}

void RequestRouter::transmit_request(PendingRequest& pending) {
  if (pending.request.has_read()) references_.discard_fetch(pending.request.request_id());
  if (pending.is_throttled) return;
  wire::DataRequest request = pending.request;
  ServerLink* link = links_.address_request(request);
  // A size request names its lease epochs itself. Its owner replaces it when they change.
  if (request.has_size() && request.size().lease_epochs(0) != request.lease_epoch()) return;
  if (link == nullptr) return;
  if (request.renewal().is_lazy()) {
    links_.send_lazily(*link, std::move(request));
  } else {
    link->send(std::move(request), pending.payload);
    if (pending.is_wait_cancelled) send_cancel(pending, /*is_wait_only=*/true);
  }
}

void RequestRouter::send_cancel(const PendingRequest& pending, bool is_wait_only) {
  wire::DataRequest request = make_request(pending.request.group(), pending.request.inode());
  request.mutable_cancel()->set_request_id(pending.request.request_id());
  request.mutable_cancel()->set_is_wait_only(is_wait_only);
  notify(std::move(request));
}

RequestRouter::PendingRequest RequestRouter::remove_request(PendingMap::iterator entry) {
  PendingRequest pending = std::move(entry->second);
  if (pending.request.has_read()) references_.erase_read(entry->first);
  pending_.erase(entry);
  if (pending.request.has_read() && !pending.is_throttled) --active_read_count_;
  while (active_read_count_ < kMaxActiveReadCount && !throttled_reads_.empty()) {
    const auto next = pending_.find(throttled_reads_.front());
    throttled_reads_.pop_front();
    if (next == pending_.end()) continue;
    next->second.is_throttled = false;
    ++active_read_count_;
    transmit_request(next->second);
  }
  return pending;
}

// The next report undoes the request's effect, if it had any.
void RequestRouter::fail_cancelled_request(RequestId id) {
  const auto entry = pending_.find(id);
  if (entry == pending_.end()) return;
  PendingRequest pending = remove_request(entry);
  if (!pending.scope.expired()) pending.callback(make_error(ECANCELED, "request cancelled"));
}

void RequestRouter::handle_resumed_session(const wire::Session& session) {
  runtime_.defer(scope_.bind([this, session] {
    if (!is_suspended_ && session.lease_generation() > lease_generation_) {
      listener_.handle_suspension(session);
    }
  }));
}

void RequestRouter::suspend_flushes() {
  is_suspended_ = true;
  // Either could still deliver a grant of the old lease generation.
  links_.disconnect_all();
  references_.discard_all_fetches();
  flush_refusal_task_.request();
}

void RequestRouter::refuse_flushes() {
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

void RequestRouter::resume_session(uint64_t lease_generation) {
  SEAMFS_CHECK(std::ranges::none_of(
                   pending_, [](const auto& entry) { return entry.second.request.has_flush(); }),
               "a flush has outlived lease_generation={}", lease_generation_);
  is_suspended_ = false;
  lease_generation_ = lease_generation;
  links_.reconnect_all();
}

}  // namespace seamfs::client
