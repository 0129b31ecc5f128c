// The faults of FaultInjector that replace a primary or a manager without its knowledge, while some
// clients keep using it.
#include "simulation/runner/fault_injector.h"

namespace seamfs::simulation {
namespace {

constexpr Duration kMapUpdateDelay = std::chrono::seconds(1);
constexpr Duration kRelayCheckInterval = std::chrono::milliseconds(100);

}  // namespace

void FaultInjector::inject_stale_primary() {
  const auto& groups = cluster_.get_map().groups;
  const size_t server = get_server_id(groups.at(random_.draw_index(groups.size())).primary());
  const std::string client_name = get_client_name(draw_client());
  const Duration duration = draw_long_duration();
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index) {
    partition_nodes(get_server_name(server), get_manager_name(index), duration);
    partition_nodes(client_name, get_manager_name(index), duration);
  }
  record_manager_partition(server, client_name, duration);
  if (cluster_.get_server_count() - draining_servers_.size() <= kReplicaCount)
    inject_server_addition();
  drain_server(server);
}

void FaultInjector::record_manager_partition(size_t server, const std::string& client_name,
                                             Duration duration) {
  const Duration now = cluster_.get_time();
  Duration& server_end_time = server_partition_end_times_[server];
  server_end_time = std::max(server_end_time, now + duration);
  TimeInterval& client_partition = client_partitions_[client_name];
  if (client_partition.end <= now) client_partition.begin = now;
  client_partition.end = std::max(client_partition.end, now + duration);
  for (Duration delay{}; delay < duration; delay += kRelayCheckInterval) {
    cluster_.schedule(delay, [this] { record_relay_losses(); });
  }
}

// No keepalive reaches a manager while the client is partitioned from the managers, and each server
// in its map is too, or is overloaded and does not read its connections. Servers that were added
// later can form the majority that counts this silence (L11).
void FaultInjector::record_relay_losses() {
  const Duration now = cluster_.get_time();
  for (const auto& [name, partition] : client_partitions_) {
    Duration end_time = std::min(partition.end, now + kRelayCheckInterval);
    bool has_unknown_server = false;
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      const auto addition = server_addition_times_.find(index);
      if (addition != server_addition_times_.end() &&
          addition->second + kMapUpdateDelay > partition.begin) {
        has_unknown_server = true;
      } else if (!cluster_.get_fabric().is_receive_paused(name, get_server_name(index))) {
        end_time = std::min(end_time, server_partition_end_times_[index]);
      }
    }
    if (has_unknown_server && end_time > now) {
      workload_.get_history().record_contact_loss(name, {now, end_time});
    }
  }
}

void FaultInjector::inject_stale_manager() {
  const size_t manager = draw_manager();
  const std::string client_name = get_client_name(draw_client());
  // The takeover needs 1.5 s, and a client closes a connection after 4 s without an answer.
  const Duration duration = random_.draw_duration(std::chrono::seconds(2), std::chrono::seconds(4));
  SimulatedNode& node = cluster_.get_manager_node(manager);
  node.pause();
  schedule_recovery(duration, [&node] { node.resume(); });
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index) {
    if (index != manager) partition_nodes(client_name, get_manager_name(index), duration);
  }
}

}  // namespace seamfs::simulation
