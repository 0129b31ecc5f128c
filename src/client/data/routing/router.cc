#include "client/data/routing/router.h"

#include <absl/container/btree_set.h>

#include "shared/common/test_hooks.h"
#include "shared/protocol/packed_references.h"

namespace seamfs::client {
namespace {

// Half of the server's limit of unanswered requests, so that reads cannot starve flushes.
constexpr size_t kMaxActiveReadCount = 32768;
constexpr int kMaxChecksumRetryCount = 2;
// With more servers, the next flush to the same server, which carries the release, is later.
constexpr Duration kLazyDelayPerServer = std::chrono::milliseconds(5);
constexpr Duration kMinLazyDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxLazyDelay = std::chrono::milliseconds(1500);
// In units of ServerLink::kLivenessInterval. The idle delay grows with the number of servers.
constexpr int kBusyProbeDelay = 2;
constexpr int kMinIdleProbeDelay = 4;
constexpr int kMaxIdleProbesPerInterval = 5;
constexpr size_t kFurtherRelayCount = 2;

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

// Returns targets of up to kFurtherRelayCount servers, whose links have no unanswered probe.
std::set<TargetId> select_responsive_targets(const std::map<TargetId, ServerLink>& links) {
  std::set<TargetId> targets;
  std::set<ServerId> servers;
  for (const auto& [target, link] : links) {
    if (!link.is_connected() || link.get_unanswered_interval_count() > 0) continue;
    if (servers.insert(get_server_id(target)).second) targets.insert(target);
    if (targets.size() == kFurtherRelayCount) break;
  }
  return targets;
}

}  // namespace

Router::Router(Runtime& runtime, Network& network, SessionView& session, Router::Listener& listener)
    : runtime_(runtime),
      network_(network),
      session_(session),
      listener_(listener),
      lazy_timer_(runtime),
      liveness_timer_(runtime),
      link_task_(runtime, [this] { update_links({}); }),
      refusal_task_(runtime, [&session] { session.handle_refusal(); }) {}

bool Router::apply_map() {
  fragment_client_.handle_map_change();
  std::vector<GroupId> changed_groups;
  std::vector<GroupId> newly_unreported_groups;
  for (const auto& [id, group] : session_.get_map().groups) {
    if (id >= routes_.size()) routes_.resize(id + 1);
    Route& route = routes_[id];
    if (route.lease_epoch == group.lease_epoch()) continue;
    route = {group.lease_epoch(), group.primary(), route.version + 1};
    changed_groups.push_back(id);
    if (route.lease_epoch > session_.get_creation_revision() && !used_groups_.contains(id) &&
        unreported_groups_.insert(id).second) {
      newly_unreported_groups.push_back(id);
    }
  }
  if (changed_groups.empty()) return false;
  update_links(changed_groups);
  for (const GroupId group : newly_unreported_groups) confirm_report(group);
  return true;
}

// A report has no response. The response to a later request shows that the primary has it.
void Router::confirm_report(GroupId group) {
  wire::DataRequest request = make_request(group, 0);
  request.mutable_renewal();
  add_request(report_scope_, std::move(request),
              [this, group](const Result<Reply>& reply) {
                if (!reply) used_groups_.insert(group);
                unreported_groups_.erase(group);
                link_task_.request();
              },
              {});
}

void Router::use_groups(const std::vector<GroupId>& groups) {
  const size_t old_count = used_groups_.size();
  used_groups_.insert(groups.begin(), groups.end());
  if (used_groups_.size() != old_count) update_links({});
}

void Router::update_links(const std::vector<GroupId>& changed_groups) {
  if (is_stopped_) return;
  absl::btree_set<TargetId> primaries;
  for (const auto* groups : {&used_groups_, &unreported_groups_}) {
    for (const GroupId group : *groups) {
      if (const Route route = get_route(group); route.lease_epoch != 0)
        primaries.insert(route.primary);
    }
  }
  primary_count_ = primaries.size();
  // Such a target leads groups again once no client reports it (L14).
  for (const auto& [id, target] : session_.get_map().targets) {
    if (target.is_unreachable() && target.is_up()) primaries.insert(id);
  }
  // These are the evidence of an isolation.
  for (const TargetId target : reachability_.get_failing_targets()) primaries.insert(target);
  ServerLink::Listener& link_listener = *this;
  for (const TargetId server : primaries) {
    links_.try_emplace(server, runtime_, network_, session_, link_listener, server);
  }
  for (auto& [server, link] : links_) {
    if (!primaries.contains(server) || link.has_server_restarted()) link.disconnect();
  }
  // A link that connects below reports for all of its groups.
  restart_groups(changed_groups);
  for (const TargetId server : primaries) {
    if (ServerLink& link = links_.at(server); !link.is_connected()) link.connect();
  }
}

void Router::stop() {
  is_stopped_ = true;
  fragment_client_.stop();
  for (auto& [server, link] : links_) link.disconnect();
}

Route Router::get_route(GroupId group) const {
  return group < routes_.size() ? routes_[group] : Route{};
}

void Router::set_idle_probing(bool is_enabled) {
  is_idle_probing_ = is_enabled;
  if (is_enabled) fragment_client_.preconnect_targets();
  start_liveness_timer();
}

void Router::send_keepalive() {
  has_sent_keepalive_ = true;
  wire::DataPathReport report;
  reachability_.fill_report(report);
  for (const TargetId target : keepalive_targets_.select_targets(runtime_, session_.get_map())) {
    if (ServerLink* link = connect_link(target)) link->send_keepalive(report.is_isolated());
  }
}

ServerLink* Router::connect_link(TargetId target) {
  ServerLink::Listener& link_listener = *this;
  ServerLink& link =
      links_.try_emplace(target, runtime_, network_, session_, link_listener, target).first->second;
  if (!link.is_connected()) link.connect();
  return link.is_connected() ? &link : nullptr;
}

// A primary without a manager would otherwise let reads skip this client's unsaved writes (L9).
void Router::request_relays() {
  if (is_stopped_ || !is_idle_probing_) return;
  auto relays = select_relay_targets(session_.get_map(), reachability_.get_failing_targets());
  for (auto& [primary, peers] : relays) {
    peers.merge(select_responsive_targets(links_));  // The client may miss all of those peers too.
    for (const TargetId peer : peers) {
      if (ServerLink* link = connect_link(peer)) link->request_relay(primary);
    }
  }
}

RequestId Router::submit(const CallbackScope& scope, wire::DataRequest request,
                         Callback<Reply> callback, BufferList payload) {
  if (used_groups_.insert(request.group()).second) link_task_.request();
  return add_request(scope, std::move(request), std::move(callback), std::move(payload));
}

RequestId Router::add_request(const CallbackScope& scope, wire::DataRequest request,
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
  start_liveness_timer();
  return id;
}

void Router::cancel(RequestId id) {
  const auto entry = pending_.find(id);
  if (entry == pending_.end()) return;
  entry->second.is_cancelled = true;
  if (address_request(entry->second.request) != nullptr) {
    send_cancel(entry->second);
  } else {
    fail_cancelled_request(id);
  }
}

void Router::cancel_wait(RequestId id) {
  PendingRequest& pending = pending_.at(id);
  if (std::exchange(pending.is_wait_cancelled, true)) return;
  if (!pending.is_throttled && !pending.fetched_response)
    send_cancel(pending, /*is_wait_only=*/true);
}

bool Router::is_transferring(RequestId id, TimePoint start_time) const {
  const PendingRequest& pending = pending_.at(id);
  if (pending.fetched_response || pending.is_throttled) return true;
  const Route route = get_route(pending.request.group());
  const auto link = links_.find(route.primary);
  return route.lease_epoch != 0 && link != links_.end() &&
         link->second.get_last_payload_time() >= start_time;
}

void Router::abandon(RequestId id) {
  const auto entry = pending_.find(id);
  if (entry == pending_.end()) return;
  if (entry->second.request.has_read() && !entry->second.is_throttled) send_cancel(entry->second);
  remove_request(entry);
}

void Router::notify(wire::DataRequest request) {
  if (ServerLink* link = address_request(request)) link->send(std::move(request));
}

void Router::send_release(GroupId group, InodeId inode, uint64_t lease_id, ByteRange range,
                          bool is_lazy) {
  wire::DataRequest request = make_request(group, inode);
  request.mutable_release()->set_lease_id(lease_id);
  encode_range(range, request.mutable_release()->mutable_range());
  if (!is_lazy) {
    notify(std::move(request));
  } else if (ServerLink* link = address_request(request)) {
    link->send_lazily(std::move(request));
    start_lazy_timer();
  }
}

void Router::send_lazy_releases(TimePoint deadline) {
  for (auto& [server, link] : links_) {
    if (link.send_overdue_batch(deadline)) start_lazy_timer();
  }
}

void Router::handle_connect(TargetId server) {
  std::vector<GroupId> groups;
  for (GroupId group = 0; group < routes_.size(); ++group) {
    if (routes_[group].lease_epoch == 0 || routes_[group].primary != server) continue;
    ++routes_[group].version;
    groups.push_back(group);
  }
  restart_groups(groups);
}

// `groups` is ascending.
void Router::restart_groups(const std::vector<GroupId>& groups) {
  for (const GroupId group : groups) {
    wire::DataRequest request = make_request(group, 0);
    if (ServerLink* link = address_request(request)) {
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

void Router::handle_batch(TargetId server, const wire::ServerBatch& batch, Buffer payload) {
  const uint64_t frame_bytes = payload.get_allocation_size();
  ++frame_sequence_;
  keepalive_targets_.record_batch(server, batch.is_keepalive_relayed());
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

void Router::handle_response(const wire::DataResponse& response, Result<Reply> result) {
  const auto entry = pending_.find(response.request_id());
  if (entry == pending_.end()) return;
  const bool is_orphaned = entry->second.scope.expired();
  if (response.is_deferred()) {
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
  PendingRequest pending = remove_request(entry);
  const auto phase = pending.fetched_response
                         ? Phase::kFragmentRead
                         : get_phase(pending.request, !pending.payload.empty());
  if (phase) session_.record_latency(*phase, pending.phase_start_time);
  if (!is_orphaned) pending.callback(std::move(result));
}

// Sets the lease epoch and returns the link to the primary, or null if there is no connection.
ServerLink* Router::address_request(wire::DataRequest& request) {
  const Route route = get_route(request.group());
  if (route.lease_epoch == 0) return nullptr;
  request.set_lease_epoch(route.lease_epoch);
  const auto link = links_.find(route.primary);
  return link != links_.end() && link->second.is_connected() ? &link->second : nullptr;
}

void Router::transmit_request(PendingRequest& pending) {
  pending.fetched_response.reset();
  if (pending.is_throttled) return;
  wire::DataRequest request = pending.request;
  ServerLink* link = address_request(request);
  // A size request names its lease epochs itself. Its owner replaces it when they change.
  if (request.has_size() && request.size().lease_epochs(0) != request.lease_epoch()) return;
  if (link == nullptr) return;
  if (request.renewal().is_lazy()) {
    link->send_lazily(std::move(request));
    start_lazy_timer();
  } else {
    link->send(std::move(request), pending.payload);
    if (pending.is_wait_cancelled) send_cancel(pending, /*is_wait_only=*/true);
  }
}

void Router::send_cancel(const PendingRequest& pending, bool is_wait_only) {
  wire::DataRequest request = make_request(pending.request.group(), pending.request.inode());
  request.mutable_cancel()->set_request_id(pending.request.request_id());
  request.mutable_cancel()->set_is_wait_only(is_wait_only);
  notify(std::move(request));
}

Router::PendingRequest Router::remove_request(PendingMap::iterator entry) {
  PendingRequest pending = std::move(entry->second);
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
void Router::fail_cancelled_request(RequestId id) {
  const auto entry = pending_.find(id);
  if (entry == pending_.end()) return;
  PendingRequest pending = remove_request(entry);
  if (!pending.scope.expired()) pending.callback(make_error(ECANCELED, "request cancelled"));
}

void Router::start_lazy_timer() {
  if (lazy_timer_.is_pending()) return;
  const Duration delay =
      std::clamp<Duration>(kLazyDelayPerServer * primary_count_, kMinLazyDelay, kMaxLazyDelay);
  lazy_timer_.start(delay / 2, [this, delay] { send_lazy_releases(runtime_.get_time() - delay); });
}

void Router::start_liveness_timer() {
  if (liveness_timer_.is_pending() ||
      (pending_.empty() && !is_idle_probing_ && !reachability_.has_failing_link())) {
    return;
  }
  liveness_timer_.start(ServerLink::kLivenessInterval, [this] {
    absl::btree_set<TargetId> busy_servers;
    for (const auto& [id, pending] : pending_) {
      busy_servers.insert(get_route(pending.request.group()).primary);
    }
    // Without a manager, request_relays() must precede the primaries' callback timeout.
    const int idle_delay =
        std::exchange(has_sent_keepalive_, false)
            ? kMinIdleProbeDelay
            : std::max<int>(kMinIdleProbeDelay, primary_count_ / kMaxIdleProbesPerInterval);
    for (auto& [server, link] : links_) {
      const bool is_busy = busy_servers.contains(server) || reachability_.has_failing_link();
      if (is_busy || is_idle_probing_) link.check_liveness(is_busy ? kBusyProbeDelay : idle_delay);
    }
    reachability_.check_links(links_, session_.get_map());
    for (const TargetId target : reachability_.get_unprobed_targets()) {
      if (ServerLink* link = connect_link(target)) link->send_probe();
    }
    request_relays();
    start_liveness_timer();
  });
}

}  // namespace seamfs::client
