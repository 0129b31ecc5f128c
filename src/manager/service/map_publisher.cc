#include "manager/service/map_publisher.h"

#include <ranges>

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMinEncodedUpdateBytes = 4 * kKiB;
// The CPU time of a message, with its encryption and system calls.
constexpr Duration kMessageCost = 25us;
constexpr Duration kCostPerKibibyte = 2us;
constexpr int kBudgetDivisor = 3;  // The clients' updates take this fraction of a core.
// The budget that accumulates in this time suffices to tell 4,000 clients of a failover at once.
constexpr Duration kMaxBudgetAge = 450ms;
constexpr size_t kTypicalEntryBytes = 128;

// The bytes of a large message are much cheaper to copy than its fields.
wire::ManagerResponse make_update_response(wire::MapUpdate update) {
  wire::ManagerResponse response;
  if (update.ByteSizeLong() >= kMinEncodedUpdateBytes) {
    response.set_encoded_map_update(update.SerializeAsString());
  } else {
    *response.mutable_map_update() = std::move(update);
  }
  return response;
}

wire::MapUpdate omit_placement(wire::MapUpdate snapshot) {
  snapshot.clear_targets();
  snapshot.clear_groups();
  snapshot.clear_stripe_sets();
  return snapshot;
}

bool changes_placement(const wire::MapUpdate& update) {
  return !update.targets().empty() || !update.stripe_sets().empty() || !update.groups().empty();
}

}  // namespace

void MapPublisher::subscribe(ConnectionId connection, const ClusterMap& map) {
  const auto subscriber = connections_.find_subscriber(connection);
  if (!subscriber) return;
  if (clients_.size() > max_client_count_) erase_closed_clients();
  const bool is_server = subscriber->role == Role::kServer;
  const auto [entry, is_new] = (is_server ? servers_ : clients_).emplace(connection, map.revision);
  if (is_new) return send_snapshot(*subscriber, map);
  if (!is_server || entry->second >= map.revision) return;
  entry->second = map.revision;
  wire::ManagerResponse response;
  response.mutable_map_update()->set_revision(map.revision);
  connections_.send(connection, std::move(response));
}

size_t MapPublisher::estimate_snapshot_bytes(ConnectionId connection, const ClusterMap& map) const {
  if (clients_.contains(connection) || servers_.contains(connection)) return 0;
  const auto subscriber = connections_.find_subscriber(connection);
  if (!subscriber) return 0;
  const bool has_placement = placement_ && placement_->hash == subscriber->placement_hash;
  return kTypicalEntryBytes * ((has_placement ? 0 : map.targets.size() + map.groups.size()) +
                               (subscriber->role == Role::kServer ? map.sessions.size() : 0));
}

// Concatenated messages parse as their merger, in which the last revision wins.
void MapPublisher::send_snapshot(const ConnectionTable::Subscriber& subscriber,
                                 const ClusterMap& map) {
  if (!placement_) {
    placement_ = {map.make_client_snapshot().SerializeAsString(), map.hash_placement()};
  }
  if (group_count_ == 0) group_count_ = map.groups.size();
  wire::MapUpdate header;
  header.set_revision(map.revision);
  header.set_is_snapshot(true);
  header.set_scrub_generation(map.scrub_generation);
  header.set_keeps_placement(subscriber.placement_hash == placement_->hash);
  std::string encoded;
  if (!header.keeps_placement()) encoded = placement_->encoded_snapshot;
  if (subscriber.role == Role::kServer) {
    if (std::exchange(server_state_revision_, map.revision) != map.revision) {
      encoded_server_state_ = omit_placement(map.make_snapshot()).SerializeAsString();
    }
    encoded += encoded_server_state_;
  }
  encoded += header.SerializeAsString();
  wire::ManagerResponse response;
  if (encoded.size() >= kMinEncodedUpdateBytes) {
    response.set_encoded_map_update(std::move(encoded));
  } else {
    SEAMFS_CHECK(response.mutable_map_update()->ParseFromString(encoded));
  }
  connections_.send(subscriber.connection, std::move(response));
}

void MapPublisher::publish_update(const wire::MapUpdate& update, const ClusterMap& map) {
  const wire::ManagerResponse response = make_update_response(update);
  std::erase_if(servers_, [this](const auto& entry) { return !connections_.is_open(entry.first); });
  for (auto& [connection, sent_revision] : servers_) {
    sent_revision = update.revision();
    connections_.send(connection, response);
  }
  if (!changes_placement(update)) return;
  placement_.reset();
  wire::MapUpdate client_update;
  client_update.set_revision(update.revision());
  *client_update.mutable_targets() = update.targets();
  *client_update.mutable_groups() = update.groups();
  *client_update.mutable_stripe_sets() = update.stripe_sets();
  unsent_changes_.apply_update(client_update);
  // A client must know the groups of every layout that it gets.
  if (std::exchange(group_count_, map.groups.size()) != map.groups.size()) {
    while (has_client_updates()) send_next_client_update();
  }
  send_client_updates();
}

void MapPublisher::send_client_updates() {
  const TimePoint now = runtime_.get_time();
  budget_time_ = std::max(budget_time_, now - kMaxBudgetAge);
  while (has_client_updates() && budget_time_ <= now) {
    send_next_client_update();
    budget_time_ += kBudgetDivisor * round_send_cost_;
  }
}

void MapPublisher::erase_closed_clients() {
  std::erase_if(clients_, [this](const auto& entry) { return !connections_.is_open(entry.first); });
  max_client_count_ = 2 * clients_.size();
}

void MapPublisher::start_client_round() {
  wire::MapUpdate update = std::exchange(unsent_changes_, {}).make_client_snapshot();
  update.clear_is_snapshot();
  const Revision revision = update.revision();
  round_send_cost_ = kMessageCost + kCostPerKibibyte * (update.ByteSizeLong() / kKiB);
  round_response_ = make_update_response(std::move(update));
  erase_closed_clients();
  for (const auto& [connection, sent_revision] : std::views::reverse(clients_)) {
    if (sent_revision < revision) round_clients_.push_back(connection);
  }
}

void MapPublisher::send_next_client_update() {
  if (round_clients_.empty()) start_client_round();
  if (round_clients_.empty()) return;
  connections_.send(round_clients_.back(), round_response_);
  round_clients_.pop_back();
}

}  // namespace seamfs
