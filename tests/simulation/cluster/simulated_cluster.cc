#include "simulation/cluster/simulated_cluster.h"

#include "shared/cluster/manager_link.h"
#include "simulation/cluster/page_padding_fault.h"
#include "simulation/cluster/scripted_file.h"

namespace seamfs::simulation {
namespace {

void stop_node(SimulatedNode* node, StopMode mode) {
  if (node == nullptr) return;
  if (mode == StopMode::kPowerLoss) {
    node->lose_power();
  } else {
    node->crash();
  }
}

}  // namespace

// Holds requests until it has a connection to the leading manager.
class SimulatedCluster::Administrator : private ManagerLink::Listener {
 public:
  Administrator(SimulatedNode& node, const std::vector<std::string>& manager_addresses)
      : runtime_(node.get_runtime()),
        link_(runtime_, node.get_network(), manager_addresses, *this) {
    runtime_.run_exclusive([this] { link_.start(); });
  }

  void send_request(wire::ManagerRequest request) {
    request.set_request_id(next_request_id_++);
    unsent_requests_.push_back(std::move(request));
    if (link_.is_connected()) runtime_.run_exclusive([this] { handle_manager_connect(); });
  }

 private:
  void handle_manager_connect() override {
    for (auto& request : std::exchange(unsent_requests_, {})) link_.send(std::move(request));
  }
  void handle_manager_response(wire::ManagerResponse /*response*/) override {}

  Runtime& runtime_;
  ManagerLink link_;
  std::vector<wire::ManagerRequest> unsent_requests_;
  uint64_t next_request_id_ = 1;
};

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : Simulation(options.seed, options.network),
      options_(std::move(options)),
      metadata_(add_node("metadata", Role::kManager).get_runtime()),
      managers_(options_.manager_count) {
  install_page_padding_fault();
  for (size_t index = 0; index < managers_.size(); ++index) {
    options_.server.manager_addresses.push_back(get_manager_name(index));
  }
  options_.client.manager_addresses = options_.server.manager_addresses;
  options_.manager.cluster_id = "simulation";
  options_.manager.initial_server_count = options_.server_count;
  get_fabric().set_observer([this](const MessageView& message) { observe_message(message); });
  for (size_t index = 0; index < managers_.size(); ++index) start_manager(index);
  for (size_t index = 0; index < options_.server_count; ++index) start_server(index);
}

SimulatedCluster::~SimulatedCluster() {
  set_tracing(false);
  for (size_t index = 0; index < clients_.size(); ++index) stop_client(index);
  for (size_t index = 0; index < servers_.size(); ++index) stop_server(index);
  for (size_t index = 0; index < managers_.size(); ++index) stop_manager(index);
}

SimulatedNode& SimulatedCluster::add_process_node(std::string name, Role role) {
  print_trace("START {}", name);
  Random& random = get_random();
  const int64_t max_drift_ppm = options_.max_drift_ppm;
  const ClockOptions clock{
      .offset = random.draw_duration(std::chrono::seconds(1), std::chrono::hours(1000)),
      .drift_ppm = random.choose_value({-max_drift_ppm, int64_t{0}, max_drift_ppm}),
      .max_output_delay = options_.max_output_delay};
  return add_node(std::move(name), role, clock);
}

void SimulatedCluster::start_manager(size_t index) {
  stop_manager(index);
  ManagerProcess& process = managers_.at(index);
  ManagerOptions options = options_.manager;
  options.index = index;
  options.listen_address = get_manager_name(index);
  options.manager_addresses = options_.server.manager_addresses;
  process.node = &add_process_node(options.listen_address, Role::kManager);
  Runtime& runtime = process.node->get_runtime();
  process.store = metadata_.create_store(runtime, index);
  process.manager =
      std::make_unique<Manager>(runtime, process.node->get_network(), *process.store, options);
  runtime.run_exclusive([&] {
    const Status status = process.manager->start();
    SEAMFS_CHECK(status.has_value(), "{}", status.error().message);
  });
}

void SimulatedCluster::add_disk(size_t index) {
  servers_.at(index).disks.emplace_back(get_random().generate(), options_.disk);
}

std::string SimulatedCluster::get_failure_domain(size_t server) const {
  const std::vector<std::string>& domains = options_.failure_domains;
  return domains.empty() ? get_server_name(server) : domains[server % domains.size()];
}

void SimulatedCluster::start_server(size_t index) {
  if (index == servers_.size()) {
    servers_.emplace_back();
    const uint32_t disk_count = options_.disk_counts[index % options_.disk_counts.size()];
    while (get_disk_count(index) < disk_count) add_disk(index);
  }
  stop_server(index);
  ServerProcess& process = servers_.at(index);
  ServerOptions options = options_.server;
  options.id = index;
  options.host = get_failure_domain(index);
  options.listen_address = options.advertised_address = get_server_name(index);
  process.node = &add_process_node(options.listen_address, Role::kServer);
  process.error.reset();
  Runtime& runtime = process.node->get_runtime();
  std::vector<Disk> disks;
  disks.reserve(process.disks.size());
  for (SimulatedDisk& disk : process.disks) {
    disks.push_back(process.targets.emplace_back(*process.node, disk).describe_disk(disks.size()));
  }
  process.server = std::make_unique<StorageServer>(
      runtime, process.node->get_network(), std::move(disks), options,
      [this, index](const Error& error) { exit_server(index, error); });
  runtime.run_exclusive([&] { process.server->start(); });
}

bool SimulatedCluster::is_target_ready(TargetId id) const {
  const auto& server = servers_.at(get_server_id(id)).server;
  return server != nullptr &&
         server->list_reports().at(get_disk_index(id)).state() == wire::TargetReport::RUNNING;
}

bool SimulatedCluster::has_failed_target(size_t index) const {
  return std::ranges::any_of(servers_.at(index).targets, [](const SimulatedTarget& target) {
    return target.node.is_crashed();
  });
}

void SimulatedCluster::exit_server(size_t index, const Error& error) {
  print_trace("EXIT {}: {}", get_server_name(index), error.message);
  servers_[index].error = error;
  schedule(Duration(0), [this, index, node = servers_[index].node] {
    if (servers_[index].node == node) stop_server(index);
  });
}

void SimulatedCluster::start_client(size_t index, Callback<void> on_connected) {
  if (index == clients_.size()) clients_.emplace_back();
  stop_client(index);
  ClientProcess& process = clients_.at(index);
  ClientOptions options = options_.client;
  options.node_name = get_client_name(index);
  process.node = &add_process_node(
      options.node_name, index == options_.admin_client_index ? Role::kAdmin : Role::kClient);
  Runtime& runtime = process.node->get_runtime();
  process.client = std::make_unique<Client>(runtime, process.node->get_network(), options);
  runtime.run_exclusive([&] { process.client->connect(std::move(on_connected)); });
}

Status SimulatedCluster::connect_client(size_t index) {
  const PendingCall<void> call(*this);
  start_client(index, call.make_callback());
  return call.wait_for_result();
}

Status SimulatedCluster::connect_clients() {
  if (!wait_for_full_replication()) return make_error(ETIME, "the groups are not replicated");
  std::vector<PendingCall<void>> calls;
  for (size_t index = 0; index < options_.client_count; ++index) {
    start_client(index, calls.emplace_back(*this).make_callback());
  }
  for (const auto& call : calls) SEAMFS_RETURN_IF_ERROR(call.wait_for_result());
  return {};
}

void SimulatedCluster::stop_manager(size_t index, StopMode mode) {
  ManagerProcess& process = managers_.at(index);
  stop_node(process.node, mode);
  process.manager.reset();
  process.store.reset();
}

void SimulatedCluster::stop_server(size_t index, StopMode mode) {
  ServerProcess& process = servers_.at(index);
  stop_node(process.node, mode);
  for (SimulatedDisk& disk : process.disks) disk.crash();
  process.server.reset();
  process.targets.clear();
  process.incarnation = 0;
}

void SimulatedCluster::stop_client(size_t index, StopMode mode) {
  stop_node(clients_.at(index).node, mode);
  clients_[index].client.reset();
}

void SimulatedCluster::send_admin_request(wire::ManagerRequest request) {
  if (administrator_ == nullptr) {
    administrator_ = std::make_unique<Administrator>(add_node("admin", Role::kAdmin),
                                                     options_.client.manager_addresses);
  }
  administrator_->send_request(std::move(request));
}

void SimulatedCluster::remove_backups() {
  for (ServerProcess& server : servers_) {
    for (SimulatedDisk& disk : server.disks) disk.remove_metadata_file("backup");
  }
}

void SimulatedCluster::observe_message(const MessageView& message) {
  // The simulated network has no certificates, with which a real server compares the sender.
  const wire::PeerMessage& peer_message = message.header.peer_message();
  const TargetId sender = peer_message.sender().target();
  const bool must_name_sender = peer_message.has_sender() || peer_message.has_heartbeat();
  SEAMFS_CHECK(!must_name_sender || message.source == get_server_name(get_server_id(sender)),
               "source={} sender={} body_case={}", message.source, sender,
               static_cast<int>(peer_message.body_case()));
  const wire::ManagerResponse& response = message.header.manager_response();
  if (response.body_case() != wire::ManagerResponse::BODY_NOT_SET &&
      message.destination.starts_with("server")) {
    wire::MapUpdate update = response.map_update();
    if (response.has_encoded_map_update()) update.ParseFromString(response.encoded_map_update());
    // The receiver's placement is older than `map_` if it has missed an update.
    if (update.keeps_placement()) {
      const auto known = placements_.find(offered_hashes_.at(std::string(message.destination)));
      wire::MapUpdate placement =
          known != placements_.end() ? known->second : map_.make_client_snapshot();
      placement.clear_revision();
      update.MergeFrom(placement);
    }
    const FileStateObserver::Link link{message.source, message.destination};
    if (response.has_staged_files())
      file_observer_.record_staged_files(link, response.staged_files());
    if (update.is_snapshot()) {
      auto files = file_observer_.take_snapshot_files(link, update.file_digest());
      if (files && update.revision() > map_.revision) map_.files = *std::move(files);
    }
    if (update.revision() > map_.revision) {
      map_.apply_update(update);
      if (has_file_changes(update)) file_observer_.record_table(map_.files);
      if (!update.targets().empty() || !update.groups().empty() || !update.stripe_sets().empty()) {
        placements_[map_.hash_placement()] = map_.make_client_snapshot();
      }
    }
  }
  if (const uint64_t hash = message.header.manager_request().placement_hash()) {
    offered_hashes_[std::string(message.source)] = hash;
  }
  if (message.header.manager_request().has_heartbeat()) {
    const wire::ServerHeartbeat& heartbeat = message.header.manager_request().heartbeat();
    // The first snapshot that a process applies has its incarnation.
    ServerProcess& process = servers_.at(heartbeat.server());
    const auto entry = map_.targets.find(heartbeat.server());
    if (heartbeat.applied_revision() != 0 && entry != map_.targets.end()) {
      process.incarnation = entry->second.incarnation();
    }
  }
  for (const wire::DataRequest& request : message.header.client_batch().requests()) {
    record_bands(request.layout());
  }
  for (const auto& observer : observers_) observer(message);
}

void SimulatedCluster::record_bands(const wire::FileLayout& layout) {
  for (int index = 0; index < layout.band_indexes_size(); ++index) {
    auto& strides = band_strides_[layout.inode()];
    if (!strides) strides = std::make_shared<BandStrides>();
    (*strides)[layout.band_indexes(index)] = layout.band_strides(index);
  }
}

FileLayout SimulatedCluster::get_layout(const wire::Inode& file) {
  FileLayout layout = get_file_layout(file);
  layout.band_strides = band_strides_[layout.inode];
  return layout;
}

bool SimulatedCluster::is_fully_replicated() const {
  const auto is_running = [this](const auto& member) {
    const ServerProcess& process = servers_.at(get_server_id(member.target()));
    return process.incarnation == member.incarnation() &&
           map_.targets.at(member.target()).is_up() &&
           !process.targets.at(get_disk_index(member.target())).node.is_crashed();
  };
  const auto is_complete = [&](const auto& entry) {
    const wire::Group& group = entry.second;
    return map_.is_fully_replicated(group) && group.in_sync_size() == group.targets_size() &&
           std::ranges::all_of(group.in_sync(), [&](const wire::Member& member) {
             return is_running(member) && std::ranges::count(group.targets(), member.target()) == 1;
           });
  };
  const auto is_repaired = [&](const auto& entry) {
    const wire::StripeSet& set = entry.second;
    return set.repaired_epoch() == set.epoch() && std::ranges::all_of(set.members(), is_running);
  };
  return !map_.groups.empty() && std::ranges::all_of(map_.groups, is_complete) &&
         std::ranges::all_of(map_.stripe_sets, is_repaired);
}

bool SimulatedCluster::wait_for_full_replication(Duration timeout) {
  const Duration deadline = get_time() + timeout;
  while (!is_fully_replicated() && get_time() < deadline) run_for(std::chrono::milliseconds(20));
  return is_fully_replicated();
}

std::optional<size_t> SimulatedCluster::find_leader() const {
  for (size_t index = 0; index < managers_.size(); ++index) {
    const auto& manager = managers_[index].manager;
    if (manager != nullptr && manager->get_statistics().is_leader() != 0) return index;
  }
  return std::nullopt;
}

}  // namespace seamfs::simulation
