// The faults of FaultInjector that break some links between clients, servers and managers.
#include "simulation/model/checker.h"
#include "simulation/runner/fault_injector.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

// A primary's timeout for a reply, the manager's confirmation and the handover.
constexpr Duration kMaxHandoverDuration = 17s;

// True if the `silent` servers are, for a manager, a lost rack and a minority of the others (L11).
bool resembles_lost_rack(const SimulatedCluster& cluster, const std::set<std::string>& silent) {
  return std::ranges::any_of(cluster.get_options().failure_domains, [&](const std::string& rack) {
    std::multiset<std::string> heard_domains;
    size_t own_silent_count = 0;
    size_t other_silent_count = 0;
    for (size_t index = 0; index < cluster.get_server_count(); ++index) {
      const std::string domain = cluster.get_failure_domain(index);
      if (silent.contains(get_server_name(index))) {
        ++(domain == rack ? own_silent_count : other_silent_count);
      } else if (domain != rack) {
        heard_domains.insert(domain);
      }
    }
    return own_silent_count >= 2 && heard_domains.size() > other_silent_count &&
           *heard_domains.begin() != *heard_domains.rbegin();
  });
}

}  // namespace

void FaultInjector::block_links(const NodeNames& first_side, const NodeNames& second_side,
                                Duration duration) {
  Fabric& fabric = cluster_.get_fabric();
  const bool is_one_sided = random_.draw_boolean(0.5);
  for (const std::string& first : first_side) {
    for (const std::string& second : second_side) {
      if (first == second) continue;
      fabric.block_direction(first, second);
      if (!is_one_sided) fabric.block_direction(second, first);
      if (!is_single_fault_) record_contact_loss(first, second, duration);
      schedule_recovery(duration, [=, &fabric] { fabric.reconnect_nodes(first, second); });
    }
  }
  has_ended_ |= is_single_fault_;
}

// As the only fault, it permits no suspension and hides no write (L14).
void FaultInjector::inject_unreachable_server() {
  NodeNames clients{get_client_name(draw_client())};
  while (random_.draw_boolean(0.5)) clients.insert(get_client_name(draw_client()));
  const Duration duration = random_.draw_duration(5s, 2 * kMaxHandoverDuration);
  const NodeNames server{get_server_name(draw_server())};
  const bool are_requests_lost = random_.draw_boolean(0.5);
  block_links(are_requests_lost ? clients : server, are_requests_lost ? server : clients, duration);
  if (!is_single_fault_) return;
  schedule_recovery(duration, [this] {
    for (const Operation& call : workload_.get_history().operations) {
      if (call.finish == kNever && cluster_.get_time() - call.start_time > kMaxHandoverDuration &&
          call.kind == Operation::Kind::kSync && status_) {
        status_ = make_violation("a call waits for an unreachable primary\n  {}", call.describe());
      }
    }
  });
}

// As the only fault, it lets the managers mark nobody down (L11). If it resembles a lost rack, they
// may give up the servers and clients beyond the partition, and only those.
void FaultInjector::inject_manager_minority() {
  const auto& managers = cluster_.get_options().client.manager_addresses;
  NodeNames minority(managers.begin(), managers.end());
  for (size_t count = (cluster_.get_server_count() - 1) / 2; count > 0; --count) {
    minority.insert(get_server_name(draw_server()));
  }
  NodeNames majority;
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    if (!minority.contains(get_server_name(index))) majority.insert(get_server_name(index));
  }
  for (size_t index = 0; index < cluster_.get_options().client_count; ++index) {
    majority.insert(get_client_name(index));
  }
  const Duration duration = draw_long_duration() + 10s;
  block_links(majority, minority, duration);
  if (!is_single_fault_) return;
  const NodeNames lost_nodes = resembles_lost_rack(cluster_, majority) ? majority : NodeNames();
  for (const std::string& name : lost_nodes) record_contact_loss(name, "", duration);
  schedule_recovery(duration, [this, lost_nodes] {
    for (const auto& [id, target] : cluster_.get_map().targets) {
      if (target.is_up() || lost_nodes.contains(get_server_name(target.server())) || !status_) {
        continue;
      }
      status_ = make_violation("a manager that hears a minority marked target {} down", id);
    }
  });
}

void FaultInjector::inject_partial_partition() {
  NodeNames first_side;
  NodeNames second_side;
  for (NodeNames* side : {&first_side, &second_side}) {
    for (int count = random_.choose_value({1, 2, 4, 8}); count > 0; --count) {
      side->insert(draw_node_name());
    }
  }
  block_links(first_side, second_side,
              random_.draw_boolean(0.5) ? draw_duration() : draw_long_duration() + 10s);
}

}  // namespace seamfs::simulation
