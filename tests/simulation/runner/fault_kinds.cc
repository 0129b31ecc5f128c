// The faults of FaultInjector. Each schedules its own recovery.
#include "shared/common/test_hooks.h"
#include "simulation/runner/fault_injector.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxServerCount = 7;

}  // namespace

void FaultInjector::pause_node(SimulatedNode& node) {
  node.pause();
  const Duration duration = draw_duration();
  if (node.get_name().starts_with("client")) record_contact_loss(node.get_name(), "", duration);
  schedule_recovery(duration, [&node] { node.resume(); });
}

// Blocks one direction or both. An empty `second` stands for all other nodes.
void FaultInjector::block_traffic(const std::string& first, const std::string& second) {
  Fabric& fabric = cluster_.get_fabric();
  const uint64_t choice = random_.draw_index(4);
  if (choice != 0) fabric.block_direction(first, second);
  if (choice != 1) fabric.block_direction(second, first);
  const Duration duration = draw_duration();
  record_contact_loss(first, second, duration);
  schedule_recovery(duration, [this, &fabric, first, second] {
    if (random_.draw_boolean(0.2)) fabric.reset_connections(first, second);
    fabric.reconnect_nodes(first, second);
  });
}

void FaultInjector::partition_nodes(const std::string& first, const std::string& second,
                                    Duration duration) {
  Fabric& fabric = cluster_.get_fabric();
  fabric.partition_nodes(first, second);
  record_contact_loss(first, second, duration);
  schedule_recovery(duration, [=, &fabric] { fabric.reconnect_nodes(first, second); });
}

void FaultInjector::stall_traffic(const std::string& source, const std::string& destination) {
  const Duration duration = draw_duration();
  cluster_.get_fabric().stall_connections(source, destination, duration);
  record_contact_loss(source, destination, duration);
  stall_end_time_ = std::max(stall_end_time_, cluster_.get_time() + duration);
  schedule_recovery(duration, [] {});
}

void FaultInjector::inject_server_crash() { crash_server(draw_server()); }

void FaultInjector::crash_server(size_t index) {
  cluster_.stop_server(index, draw_stop_mode());
  schedule_recovery([this, index] { restart_server(index); });
}

void FaultInjector::inject_server_pause() { pause_node(cluster_.get_server_node(draw_server())); }

void FaultInjector::inject_server_isolation() { block_traffic(get_server_name(draw_server()), ""); }

void FaultInjector::inject_all_servers_crash() {
  const StopMode mode = draw_stop_mode();
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    cluster_.stop_server(index, mode);
    schedule_recovery([this, index] { restart_server(index); });
  }
}

void FaultInjector::inject_cluster_power_loss() {
  stop_servers_and_managers();
  const size_t late_server = draw_server();
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    const Duration delay =
        index == late_server ? draw_duration() : random_.draw_duration(0s, 500ms);
    schedule_recovery(delay, [this, index] { restart_server(index); });
  }
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index) {
    schedule_recovery([this, index] { restart_manager(index); });
  }
  if (random_.draw_boolean(0.5)) inject_client_crash();
}

void FaultInjector::inject_partition() {
  const std::string first = draw_node_name();
  block_traffic(first, draw_node_name());
}

// Cuts off a server together with some clients, which then keep using it as their primary.
void FaultInjector::inject_split() {
  const size_t server = draw_server();
  std::vector<std::string> minority{get_server_name(server)};
  std::vector<std::string> majority = cluster_.get_options().client.manager_addresses;
  const bool is_from_managers_only = random_.draw_boolean(0.5);
  for (size_t index = 0; index < cluster_.get_options().client_count; ++index) {
    if (random_.draw_boolean(0.5)) {
      minority.push_back(get_client_name(index));
    } else if (!is_from_managers_only) {
      majority.push_back(get_client_name(index));
    }
  }
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    if (index != server && !is_from_managers_only) majority.push_back(get_server_name(index));
  }
  const Duration duration = draw_duration();
  for (const std::string& first : minority) {
    for (const std::string& second : majority) partition_nodes(first, second, duration);
  }
  // Both make another server the primary before this one can notice.
  if (random_.draw_boolean(0.4)) {
    pause_node(cluster_.get_server_node(server));
  } else if (is_from_managers_only) {
    drain_server(server);
  }
}

void FaultInjector::inject_connection_stall() {
  const std::string source = draw_node_name();
  stall_traffic(source,
                random_.draw_boolean(0.7) ? get_server_name(draw_server()) : draw_node_name());
}

void FaultInjector::inject_connection_reset() {
  const std::string name =
      random_.draw_boolean(0.5)
          ? get_client_name(random_.draw_index(cluster_.get_options().client_count))
          : get_server_name(draw_server());
  const std::string peer_name = get_server_name(draw_server());
  cluster_.get_fabric().reset_connections(name, random_.draw_boolean(0.5) ? peer_name : "");
}

void FaultInjector::inject_slow_network() {
  NetworkOptions& options = cluster_.get_fabric().get_options();
  options.stall_probability = random_.choose_value({0.01, 0.1, 0.3});
  options.max_stall = random_.choose_value<Duration>({100ms, 500ms, 2s});
  const Duration duration = draw_duration();
  // Shorter stalls cannot delay a renewal by a session timeout.
  if (options.max_stall >= 2s) record_contact_loss("", "", duration);
  schedule_recovery(duration, [this, &options] { options = cluster_.get_options().network; });
}

void FaultInjector::inject_old_disk() {
  const size_t index = choose_damaged_server();
  const TargetId target = draw_target(index);
  schedule_recovery([this, index, target, image = cluster_.get_disk(target).get_image()]() mutable {
    if (damaged_server_ != index) return;
    cluster_.print_trace("FAULT old disk {}", get_server_name(index));
    cluster_.stop_server(index, draw_stop_mode());
    cluster_.get_disk(target).restore_image(std::move(image));
    // With all servers restarted, no running member can tell which disk is old.
    if (random_.draw_boolean(0.4)) inject_all_servers_crash();
    schedule_recovery([this, index] { restart_server(index); });
  });
}

void FaultInjector::inject_empty_disk() {
  const size_t index = choose_damaged_server();
  cluster_.print_trace("FAULT empty disk {}", get_server_name(index));
  cluster_.stop_server(index, draw_stop_mode());
  cluster_.get_disk(draw_target(index)).restore_image({});
  if (random_.draw_boolean(0.3)) inject_all_servers_crash();
  schedule_recovery([this, index] { restart_server(index); });
}

void FaultInjector::inject_bit_rot() {
  const size_t index = choose_damaged_server();
  cluster_.print_trace("FAULT bit rot {}", get_server_name(index));
  has_bit_rot_ = true;
  SimulatedDisk& disk = cluster_.get_disk(draw_target(index));
  for (int count = random_.choose_value({1, 5, 30}); count > 0; --count) disk.corrupt_payload();
  if (random_.draw_boolean(0.15)) disk.corrupt_metadata();
  if (random_.draw_boolean(0.3)) {
    wire::ManagerRequest request;
    request.mutable_start_scrub();
    cluster_.send_admin_request(std::move(request));
  }
}

void FaultInjector::inject_failed_disk() {
  fail_disk(draw_target(draw_server()), [] {});
}

void FaultInjector::inject_hung_disk() {
  const TargetId target = draw_target(draw_server());
  cluster_.print_trace("FAULT hung disk, target={}", target);
  cluster_.get_disk(target).set_hung(true);
  schedule_recovery([this, target] { cluster_.get_disk(target).set_hung(false); });
}

void FaultInjector::inject_full_disk() {
  const size_t index = draw_server();
  cluster_.print_trace("FAULT full disk {}", get_server_name(index));
  const Duration duration = draw_duration();
  workload_.record_full_disk(cluster_.get_time() + duration);
  SimulatedDisk& disk = cluster_.get_disk(draw_target(index));
  disk.set_capacity(disk.get_used_bytes() + random_.choose_value({0UL, kMiB, 2 * kMiB}));
  schedule_recovery(
      duration, [this, &disk] { disk.set_capacity(cluster_.get_options().disk.capacity_bytes); });
}

void FaultInjector::inject_manager_crash() { crash_manager(draw_manager()); }

void FaultInjector::crash_manager(size_t index) {
  cluster_.stop_manager(index, draw_stop_mode());
  schedule_recovery([this, index] { restart_manager(index); });
}

void FaultInjector::inject_manager_pause() {
  pause_node(cluster_.get_manager_node(draw_manager()));
}

void FaultInjector::inject_manager_isolation() {
  block_traffic(get_manager_name(draw_manager()), "");
}

// All managers at once. It permits no expiry.
void FaultInjector::inject_manager_absence() {
  const Duration duration = draw_long_duration();
  schedule_recovery(duration, [this] { check_open_files_progress(); });
  const uint64_t choice = random_.draw_index(3);
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index) {
    if (choice == 0) {
      cluster_.stop_manager(index, draw_stop_mode());
      schedule_recovery(duration, [this, index] { restart_manager(index); });
    } else if (choice == 1) {
      SimulatedNode& node = cluster_.get_manager_node(index);
      node.pause();
      schedule_recovery(duration, [&node] { node.resume(); });
    } else {
      partition_nodes(get_manager_name(index), "", duration);
    }
  }
}

// The client still reaches the servers, so it must keep its session.
void FaultInjector::inject_client_manager_partition() {
  const std::string client_name =
      get_client_name(random_.draw_index(cluster_.get_options().client_count));
  const Duration duration = draw_long_duration();
  schedule_recovery(duration, [this] { check_open_files_progress(); });
  for (size_t index = 0; index < cluster_.get_manager_count(); ++index) {
    partition_nodes(client_name, get_manager_name(index), duration);
  }
}

void FaultInjector::inject_metadata_outage() {
  cluster_.get_metadata().set_outage(true);
  schedule_recovery([this] { cluster_.get_metadata().set_outage(false); });
}

void FaultInjector::inject_metadata_cut() {
  const size_t index = draw_manager();
  cluster_.get_metadata().set_cut_off(index, true);
  schedule_recovery([this, index] { cluster_.get_metadata().set_cut_off(index, false); });
}

void FaultInjector::inject_metadata_timeouts() {
  cluster_.get_metadata().set_faults({.max_latency = random_.choose_value<Duration>({2ms, 200ms}),
                                      .timeout_probability = random_.choose_value({0.05, 0.3}),
                                      .stale_read_probability = 0.3});
  schedule_recovery([this] { cluster_.get_metadata().set_faults({}); });
}

void FaultInjector::inject_client_eviction() {
  const size_t index = draw_client();
  if (cluster_.get_client_node(index).is_crashed()) return;
  wire::ManagerRequest request;
  request.mutable_evict_session()->set_session(cluster_.get_client(index).get_session_id());
  workload_.record_eviction(request.evict_session().session());
  cluster_.send_admin_request(std::move(request));
  // The client then trusts its leases for as long as its last renewal is valid.
  if (random_.draw_boolean(0.5)) block_traffic(get_client_name(index), "");
  schedule_recovery(cluster_.get_options().manager.session_timeout, [] {});
}

void FaultInjector::inject_client_crash() { crash_client(draw_client()); }

void FaultInjector::crash_client(size_t index) {
  workload_.crash_client(index, draw_stop_mode());
  schedule_recovery([this, index] { workload_.restart_client(index); });
}

void FaultInjector::inject_client_disconnect() { workload_.disconnect_client(draw_client()); }

void FaultInjector::inject_client_pause() { pause_node(cluster_.get_client_node(draw_client())); }

void FaultInjector::inject_client_isolation() { block_traffic(get_client_name(draw_client()), ""); }

void FaultInjector::inject_long_client_isolation() {
  const std::string client_name = get_client_name(draw_client());
  partition_nodes(client_name, "", draw_long_duration());
}

// The client's flushes stall while it keeps its session, and may arrive on a stale connection.
void FaultInjector::inject_client_server_partition() {
  const std::string client_name = get_client_name(draw_client());
  block_traffic(client_name, get_server_name(draw_server()));
}

void FaultInjector::inject_server_addition() {
  if (cluster_.get_server_count() < kMaxServerCount) {
    server_addition_times_[cluster_.get_server_count()] = cluster_.get_time();
    cluster_.start_server(cluster_.get_server_count());
  }
}

void FaultInjector::set_draining(size_t server, bool is_draining) {
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(server);
  request.mutable_set_draining()->set_is_draining(is_draining);
  cluster_.send_admin_request(std::move(request));
}

void FaultInjector::cancel_drains() {
  SEAMFS_COVER("fault.operator_cancelled_drains");
  for (const size_t server : draining_servers_) set_draining(server, false);
}

void FaultInjector::inject_server_drain() { drain_server(draw_server()); }

// Stops one rack, or all others. A drain then moves groups within the racks that still run.
void FaultInjector::inject_rack_outage() {
  const size_t server = draw_server();
  const bool stops_own_rack = random_.draw_boolean(0.4);
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    const bool is_in_rack =
        cluster_.get_failure_domain(index) == cluster_.get_failure_domain(server);
    if (is_in_rack == stops_own_rack) crash_server(index);
  }
  if (random_.draw_boolean(0.7)) drain_server(stops_own_rack ? draw_server() : server);
}

void FaultInjector::drain_server(size_t index) {
  // A request to stop draining may be lost, so enough servers are never drained at all.
  std::multiset<std::string> domains;
  for (size_t server = 0; server < cluster_.get_server_count(); ++server) {
    if (!draining_servers_.contains(server)) domains.insert(cluster_.get_failure_domain(server));
  }
  if (domains.count(cluster_.get_failure_domain(index)) < 2 &&
      std::set(domains.begin(), domains.end()).size() <= kReplicaCount) {
    return inject_server_addition();
  }
  draining_servers_.insert(index);
  set_draining(index, true);
  if (random_.draw_boolean(0.5)) schedule_recovery([this, index] { set_draining(index, false); });
}

}  // namespace seamfs::simulation
