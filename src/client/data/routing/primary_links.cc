#include "client/data/routing/primary_links.h"

#include <algorithm>
#include <set>

namespace seamfs::client {
namespace {

// With more servers, the next flush to the same server, which carries the release, is later.
constexpr Duration kLazyDelayPerServer = std::chrono::milliseconds(5);
constexpr Duration kMinLazyDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxLazyDelay = std::chrono::milliseconds(1500);
// In units of ServerLink::kLivenessInterval. The idle delay grows with the number of servers.
constexpr int kBusyProbeDelay = 2;
constexpr int kMinIdleProbeDelay = 4;
constexpr int kMaxIdleProbesPerInterval = 5;
constexpr size_t kFurtherRelayCount = 2;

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

PrimaryLinks::PrimaryLinks(Runtime& runtime, Network& network, SessionView& session,
                           PrimaryLinks::Listener& listener)
    : runtime_(runtime),
      network_(network),
      session_(session),
      listener_(listener),
      lazy_timer_(runtime),
      liveness_timer_(runtime),
      link_task_(runtime, [this] { update_links({}); }) {}

bool PrimaryLinks::apply_map() {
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
  for (const GroupId group : newly_unreported_groups) listener_.confirm_report(group);
  return true;
}

void PrimaryLinks::use_groups(const std::vector<GroupId>& groups) {
  const size_t old_count = used_groups_.size();
  used_groups_.insert(groups.begin(), groups.end());
  if (used_groups_.size() != old_count) update_links({});
}

void PrimaryLinks::finish_report(GroupId group, bool is_confirmed) {
  if (!is_confirmed) used_groups_.insert(group);
  unreported_groups_.erase(group);
  link_task_.request();
}

void PrimaryLinks::update_links(const std::vector<GroupId>& changed_groups) {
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
  listener_.restart_groups(changed_groups);
  for (const TargetId server : primaries) {
    if (ServerLink& link = links_.at(server); !link.is_connected()) link.connect();
  }
}

void PrimaryLinks::disconnect_all() {
  for (auto& [target, link] : links_) link.disconnect();
}

void PrimaryLinks::reconnect_all() {
  disconnect_all();
  update_links({});
}

void PrimaryLinks::stop() {
  is_stopped_ = true;
  disconnect_all();
}

bool PrimaryLinks::has_received_payload(GroupId group, TimePoint start_time) const {
  const Route route = get_route(group);
  const auto link = links_.find(route.primary);
  return route.lease_epoch != 0 && link != links_.end() &&
         link->second.get_last_payload_time() >= start_time;
}

void PrimaryLinks::set_idle_probing(bool is_enabled) {
  is_idle_probing_ = is_enabled;
  start_liveness_timer();
}

void PrimaryLinks::send_keepalive() {
  has_sent_keepalive_ = true;
  wire::DataPathReport report;
  reachability_.fill_report(report);
  for (const TargetId target : keepalive_targets_.select_targets(runtime_, session_.get_map())) {
    if (ServerLink* link = connect_link(target)) link->send_keepalive(report.is_isolated());
  }
}

ServerLink* PrimaryLinks::connect_link(TargetId target) {
  ServerLink::Listener& link_listener = *this;
  ServerLink& link =
      links_.try_emplace(target, runtime_, network_, session_, link_listener, target).first->second;
  if (!link.is_connected()) link.connect();
  return link.is_connected() ? &link : nullptr;
}

// A primary without a manager would otherwise let reads skip this client's unsaved writes (L9).
void PrimaryLinks::request_relays() {
  if (is_stopped_ || !is_idle_probing_) return;
  auto relays = select_relay_targets(session_.get_map(), reachability_.get_failing_targets());
  for (auto& [primary, peers] : relays) {
    peers.merge(select_responsive_targets(links_));  // The client may miss all of those peers too.
    for (const TargetId peer : peers) {
      if (ServerLink* link = connect_link(peer)) link->request_relay(primary);
    }
  }
}

void PrimaryLinks::handle_connect(TargetId server) {
  std::vector<GroupId> groups;
  for (GroupId group = 0; group < routes_.size(); ++group) {
    if (routes_[group].lease_epoch == 0 || routes_[group].primary != server) continue;
    ++routes_[group].version;
    groups.push_back(group);
  }
  listener_.restart_groups(groups);
}

void PrimaryLinks::handle_batch(TargetId server, const wire::ServerBatch& batch, Buffer payload) {
  keepalive_targets_.record_batch(server, batch.is_keepalive_relayed());
  listener_.handle_batch(server, batch, std::move(payload));
}

ServerLink* PrimaryLinks::address_request(wire::DataRequest& request) {
  const Route route = get_route(request.group());
  if (route.lease_epoch == 0) return nullptr;
  request.set_lease_epoch(route.lease_epoch);
  const auto link = links_.find(route.primary);
  return link != links_.end() && link->second.is_connected() ? &link->second : nullptr;
}

void PrimaryLinks::send_lazily(ServerLink& link, wire::DataRequest request) {
  link.send_lazily(std::move(request));
  start_lazy_timer();
}

void PrimaryLinks::send_lazy_requests(TimePoint deadline) {
  for (auto& [server, link] : links_) {
    if (link.send_overdue_batch(deadline)) start_lazy_timer();
  }
}

void PrimaryLinks::start_lazy_timer() {
  if (lazy_timer_.is_pending()) return;
  const Duration delay =
      std::clamp<Duration>(kLazyDelayPerServer * primary_count_, kMinLazyDelay, kMaxLazyDelay);
  lazy_timer_.start(delay / 2, [this, delay] { send_lazy_requests(runtime_.get_time() - delay); });
}

void PrimaryLinks::start_liveness_timer() {
  if (liveness_timer_.is_pending() || (!listener_.has_pending_requests() && !is_idle_probing_ &&
                                       !reachability_.has_failing_link())) {
    return;
  }
  liveness_timer_.start(ServerLink::kLivenessInterval, [this] { check_liveness(); });
}

void PrimaryLinks::check_liveness() {
  const absl::btree_set<TargetId> busy_servers = listener_.list_busy_targets();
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
}

}  // namespace seamfs::client
