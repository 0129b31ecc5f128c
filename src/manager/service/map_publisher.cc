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
// Sections are encoded for each server, which takes this many times as long as a copy.
constexpr size_t kFileByteCost = 8;
constexpr size_t kTransferStepBytes = 4 * kMiB;
constexpr Duration kTransferInterval = 40ms;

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

Status MapPublisher::prepare_server(ConnectionId connection, const SectionDigests& digests) {
  if (servers_.contains(connection)) return {};
  file_sender_.start_transfer(connection, digests);
  if (file_sender_.estimate_unsent_bytes(connection) <= max_snapshot_file_bytes_) return {};
  return make_error(EAGAIN, "the manager is still sending the state of the files");
}

void MapPublisher::subscribe(ConnectionId connection) {
  const auto subscriber = connections_.find_subscriber(connection);
  if (!subscriber) return;
  if (clients_.size() > max_client_count_) erase_closed_clients();
  const bool is_server = subscriber->role == Role::kServer;
  const auto [entry, is_new] = (is_server ? servers_ : clients_).emplace(connection, map_.revision);
  if (is_new) return send_snapshot(*subscriber);
  if (!is_server || entry->second >= map_.revision) return;
  entry->second = map_.revision;
  wire::ManagerResponse response;
  response.mutable_map_update()->set_revision(map_.revision);
  connections_.send(connection, std::move(response));
}

size_t MapPublisher::estimate_snapshot_bytes(ConnectionId connection) const {
  if (clients_.contains(connection) || servers_.contains(connection)) return 0;
  const auto subscriber = connections_.find_subscriber(connection);
  if (!subscriber) return 0;
  const bool has_placement = placement_ && placement_->hash == subscriber->placement_hash;
  return kFileByteCost * file_sender_.estimate_unsent_bytes(connection) +
         kTypicalEntryBytes * ((has_placement ? 0 : map_.targets.size() + map_.groups.size()) +
                               (subscriber->role == Role::kServer ? map_.sessions.size() : 0));
}

// Concatenated messages parse as their merger, in which the last revision wins.
void MapPublisher::send_snapshot(const ConnectionTable::Subscriber& subscriber) {
  if (!placement_) {
    placement_ = {map_.make_client_snapshot().SerializeAsString(), map_.hash_placement()};
  }
  if (group_count_ == 0) group_count_ = map_.groups.size();
  wire::MapUpdate header;
  header.set_revision(map_.revision);
  header.set_is_snapshot(true);
  header.set_scrub_generation(map_.scrub_generation);
  header.set_keeps_placement(subscriber.placement_hash == placement_->hash);
  std::string encoded;
  if (!header.keeps_placement()) encoded = placement_->encoded_snapshot;
  if (subscriber.role == Role::kServer) {
    file_sender_.finish_transfer(subscriber.connection);
    if (std::exchange(server_state_revision_, map_.revision) != map_.revision) {
      encoded_server_state_ = omit_placement(map_.make_snapshot()).SerializeAsString();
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

void MapPublisher::publish_update(const wire::MapUpdate& update) {
  const wire::ManagerResponse response = make_update_response(update);
  std::erase_if(servers_, [this](const auto& entry) { return !connections_.is_open(entry.first); });
  for (auto& [connection, sent_revision] : servers_) {
    sent_revision = update.revision();
    connections_.send(connection, response);
  }
  file_sender_.forward_changes(update);
  if (!changes_placement(update)) return;
  placement_.reset();
  wire::MapUpdate client_update;
  client_update.set_revision(update.revision());
  *client_update.mutable_targets() = update.targets();
  *client_update.mutable_groups() = update.groups();
  *client_update.mutable_stripe_sets() = update.stripe_sets();
  unsent_changes_.apply_update(client_update);
  // A client must know the groups of every layout that it gets.
  if (std::exchange(group_count_, map_.groups.size()) != map_.groups.size()) {
    while (has_client_updates()) send_next_client_update();
  }
  send_client_updates();
}

void MapPublisher::send_pending_updates() {
  send_client_updates();
  if (runtime_.get_time() < next_transfer_time_) return;
  next_transfer_time_ = runtime_.get_time() + kTransferInterval;
  file_sender_.advance_transfers(max_snapshot_file_bytes_, kTransferStepBytes);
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
