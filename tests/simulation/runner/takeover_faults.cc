// The faults of FaultInjector that replace a primary or a manager without its knowledge, while some
// clients keep using it.
#include "simulation/runner/fault_injector.h"

namespace seamfs::simulation {

void FaultInjector::inject_stale_primary() {
  const size_t server = draw_server();
  const std::string client_name = get_client_name(draw_client());
  const Duration duration = draw_long_duration();
  for (size_t index = 0; index < kManagerCount; ++index) {
    partition_nodes(get_server_name(server), get_manager_name(index), duration);
    partition_nodes(client_name, get_manager_name(index), duration);
  }
  if (cluster_.get_server_count() - draining_servers_.size() <= kReplicaCount)
    inject_server_addition();
  drain_server(server);
}

void FaultInjector::inject_stale_manager() {
  const size_t manager = draw_manager();
  const std::string client_name = get_client_name(draw_client());
  // The takeover needs 1.5 s, and a client closes a connection after 4 s without an answer.
  const Duration duration = random_.draw_duration(std::chrono::seconds(2), std::chrono::seconds(4));
  SimulatedNode& node = cluster_.get_manager_node(manager);
  node.pause();
  schedule_recovery(duration, [&node] { node.resume(); });
  for (size_t index = 0; index < kManagerCount; ++index) {
    if (index != manager) partition_nodes(client_name, get_manager_name(index), duration);
  }
}

}  // namespace seamfs::simulation
