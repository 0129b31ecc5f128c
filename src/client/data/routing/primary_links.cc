#include "client/data/routing/primary_links.h"

#include <algorithm>
#include <set>

#include "shared/common/test_hooks.h"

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
constexpr int kFailingIntervalCount = 2;
constexpr int kIsolatedIntervalCount = 5;
constexpr size_t kFurtherRelayCount = 2;
constexpr Duration kReleaseInterval = std::chrono::seconds(5);
// The first delivers the releases, and the second the replies to callbacks that crossed them.
constexpr int kReleaseRoundTripCount = 2;
// Half of what the manager lists for a session. Otherwise every new primary needs a report.
constexpr size_t kMaxListedFileCount = 8192;
// A primary that has taken over within this time may lack the list when the manager falls silent.
constexpr Duration kListDelay = std::chrono::seconds(10);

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
  for (const auto& [id, group] : session_.get_map().groups) {
    if (id >= routes_.size()) routes_.resize(id + 1);
    Route& route = routes_[id];
    if (route.lease_epoch == group.lease_epoch()) continue;
    route = {group.lease_epoch(), group.primary(), route.version + 1};
    changed_groups.push_back(id);
    if (route.lease_epoch > session_.get_creation_revision()) {
      takeover_times_[id] = runtime_.get_time();
    }
  }
  if (changed_groups.empty()) return false;
  if (file_count_ >= kMaxListedFileCount) use_new_primaries(TimePoint::min());
  update_links(changed_groups);
  return true;
}

void PrimaryLinks::acquire_file_groups(const std::vector<GroupId>& groups) {
  if (++file_count_ == kMaxListedFileCount) use_new_primaries(TimePoint::min());
  const size_t old_count = used_groups_.size();
  for (const GroupId group : groups) ++used_groups_[group].file_count;
  if (used_groups_.size() != old_count) update_links({});
}

void PrimaryLinks::release_file_groups(const std::vector<GroupId>& groups) {
  --file_count_;
  for (const GroupId group : groups) {
    GroupUse& use = used_groups_.at(group);
    --use.file_count;
    use.is_recent = true;
  }
  start_release_timer();
}

void PrimaryLinks::use_group(GroupId group) {
  const auto [entry, is_new] = used_groups_.try_emplace(group);
  entry->second.is_recent = true;
  if (!is_new) return;
  link_task_.request();
  start_release_timer();
}

void PrimaryLinks::use_new_primaries(TimePoint start_time) {
  for (const auto& [group, time] : takeover_times_) {
    if (time >= start_time && SEAMFS_RULE("L7.unlisted")) use_group(group);
  }
}

void PrimaryLinks::start_release_timer() {
  if (release_timer_.is_pending()) return;
  release_timer_.start(kReleaseInterval, [this] { release_idle_groups(); });
}

void PrimaryLinks::release_idle_groups() {
  if (is_stopped_) return;
  const absl::btree_set<GroupId> busy_groups = listener_.list_busy_groups();
  std::vector<GroupId> idle_groups;
  for (auto& [group, use] : used_groups_) {
    if (use.file_count > 0) continue;
    start_release_timer();
    if (use.is_releasing || busy_groups.contains(group) || std::exchange(use.is_recent, false)) {
      continue;
    }
    use.is_releasing = true;
    idle_groups.push_back(group);
  }
  for (const GroupId group : idle_groups) {
    release_group(group, SEAMFS_RULE("L7.release") ? kReleaseRoundTripCount : 0);
  }
}

// A primary cannot revoke a lease whose release was lost with the link.
void PrimaryLinks::release_group(GroupId group, int round_trip_count) {
  GroupUse& use = used_groups_.at(group);
  if (use.is_recent || use.file_count > 0) {
    use.is_releasing = false;
  } else if (round_trip_count == 0) {
    SEAMFS_COVER("client.group_released");
    used_groups_.erase(group);
    link_task_.request();
  } else {
    listener_.confirm_delivery(group, [=, this](const Status& status) {
      if (!status) used_groups_.at(group).is_recent = true;
      release_group(group, round_trip_count - 1);
    });
  }
}

void PrimaryLinks::update_links(const std::vector<GroupId>& changed_groups) {
  if (is_stopped_) return;
  absl::btree_set<TargetId> primaries;
  for (const auto& [group, use] : used_groups_) {
    if (const Route route = get_route(group); route.lease_epoch != 0) {
      primaries.insert(route.primary);
    }
  }
  primary_count_ = primaries.size();
  // These are the evidence of an isolation.
  primaries.insert(failing_targets_.begin(), failing_targets_.end());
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
  use_new_primaries(runtime_.get_time() - kListDelay);
  for (const TargetId target : keepalive_targets_.select_targets(runtime_, session_.get_map())) {
    if (ServerLink* link = connect_link(target)) link->send_keepalive();
  }
}

// An idle link of a large cluster would be probed much later.
void PrimaryLinks::handle_waiting_target(TargetId target) {
  if (is_stopped_) return;
  for (GroupId group = 0; group < routes_.size(); ++group) {
    if (routes_[group].lease_epoch != 0 && routes_[group].primary == target) use_group(group);
  }
  if (ServerLink* link = connect_link(target)) link->send_probe();
  start_liveness_timer();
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
  auto relays = select_relay_targets(session_.get_map(), failing_targets_);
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
  if (liveness_timer_.is_pending() ||
      (!listener_.has_pending_requests() && !is_idle_probing_ && failing_targets_.empty())) {
    return;
  }
  liveness_timer_.start(ServerLink::kLivenessInterval, [this] { check_liveness(); });
}

void PrimaryLinks::check_liveness() {
  absl::btree_set<TargetId> busy_servers;
  for (const GroupId group : listener_.list_busy_groups()) {
    busy_servers.insert(get_route(group).primary);
  }
  // Without a manager, request_relays() must precede the primaries' callback timeout.
  const int idle_delay =
      std::exchange(has_sent_keepalive_, false)
          ? kMinIdleProbeDelay
          : std::max<int>(kMinIdleProbeDelay, primary_count_ / kMaxIdleProbesPerInterval);
  for (auto& [server, link] : links_) {
    const bool is_busy = busy_servers.contains(server) || !failing_targets_.empty();
    if (is_busy || is_idle_probing_) link.check_liveness(is_busy ? kBusyProbeDelay : idle_delay);
  }
  check_isolation();
  request_relays();
  start_liveness_timer();
}

// If no link works, it probes the other servers, any of which could forward the connections.
void PrimaryLinks::check_isolation() {
  const ClusterMap& map = session_.get_map();
  std::set<ServerId> servers;
  bool has_working_link = false;
  int max_interval_count = 0;
  failing_targets_.clear();
  for (const auto& [target, link] : links_) {
    const auto entry = map.targets.find(target);
    if (!link.is_in_use() || entry == map.targets.end() || !entry->second.is_up()) continue;
    servers.insert(get_server_id(target));
    max_interval_count = std::max(max_interval_count, link.get_unanswered_interval_count());
    if (link.get_unanswered_interval_count() >= kFailingIntervalCount) {
      failing_targets_.insert(target);
    } else {
      has_working_link = true;
    }
  }
  if (has_working_link || failing_targets_.empty()) {
    // The back-off has grown during the isolation.
    if (!std::exchange(is_isolated_, false)) return;
    for (const TargetId target : failing_targets_) links_.at(target).connect();
    return;
  }
  is_isolated_ = max_interval_count >= kIsolatedIntervalCount;
  for (const auto& [id, target] : map.targets) {
    if (!target.is_up() || !servers.insert(get_server_id(id)).second) continue;
    is_isolated_ = false;
    if (ServerLink* link = connect_link(id)) link->send_probe();
  }
}

}  // namespace seamfs::client
