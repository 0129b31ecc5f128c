#include "server/replication/replicated_cluster.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "shared/placement/loss_planner.h"
#include "shared/placement/plan_all_groups.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportLifetime = 1200ms;

// Independent of how the bytes are divided into extents.
std::string describe_chunk(const ChunkData& data) {
  std::string text;
  uint64_t end = UINT64_MAX;
  uint32_t checksum = 0;
  for (const Extent& extent : data.extents) {
    if (extent.offset != end) text += fmt::format(" {}:{}", end, extent.offset);
    end = extent.get_range().end;
    checksum = extend_crc32c(checksum, extent.data.get_bytes());
  }
  return fmt::format("version={}.{}{} end={} checksum={}", data.version.epoch,
                     data.version.sequence, text, end, checksum);
}

// Returns the groups whose gaps `report` changes.
std::vector<wire::Group> list_groups_with_returned_disk(const ClusterMap& map, TargetId sender,
                                                        const wire::GroupReport& report) {
  const wire::Target& target = map.targets.at(sender);
  std::vector<wire::Group> changes;
  for (auto [id, group] : map.groups) {
    if (report.incarnation() != target.incarnation() || report.revision() < group.epoch()) continue;
    const auto entry = std::ranges::find(report.copies(), id, &wire::GroupReport::Copy::group);
    const CopyState copy =
        entry == report.copies().end() ? CopyState() : decode_copy_state(entry->state());
    if (!has_lost_history(group, copy) && record_returned_disk(group, target.disk_id(), copy)) {
      changes.push_back(group);
    }
  }
  return changes;
}

}  // namespace

void ReplicatedCluster::Process::handle_message(ReceivedMessage message) {
  replicator->handle_peer_message(std::move(message));
}

void ReplicatedCluster::Process::handle_close(ConnectionId connection, const Error& /*reason*/) {
  replicator->handle_peer_close(connection);
}

ReplicatedCluster::ReplicatedCluster(const Options& options)
    : simulation(options.seed, options.network), options_(options) {
  spdlog::set_level(simulation.is_tracing() ? spdlog::level::info : spdlog::level::off);
  for (ServerId server = 0; server < options.server_count; ++server) {
    servers_.emplace_back(simulation.get_random().generate());
    start_server(server);
  }
  check_servers();
}

void ReplicatedCluster::start_server(ServerId server) {
  auto& node = simulation.add_node(get_name(server), Role::kServer);
  Process& process = *(servers_[server].process = std::make_unique<Process>(node));
  process.store = servers_[server].disk.create_store(node.get_runtime());
  node.get_runtime().run_exclusive([&] {
    process.store->open(
        {.handle_failure = [](const Error& error) { SEAMFS_CHECK(false, "{}", error.message); },
         .handle_corruption =
             [&process](ChunkId chunk) { process.replicator->repair_chunk(chunk); }},
        [this, server, &process](const Status& status) {
          SEAMFS_CHECK(status, "{}", status.error().message);
          create_replicator(server, process);
        });
  });
}

void ReplicatedCluster::create_replicator(ServerId server, Process& process) {
  const auto send_to_manager = [this, server](wire::ManagerRequest request) {
    if (!servers_[server].reaches_manager) return;
    simulation.schedule(simulation.get_random().draw_duration(1ms, options_.max_map_delay),
                        [this, server, request] { handle_manager_request(server, request); });
  };
  process.replicator = Replicator::create(
      {.runtime = process.node.get_runtime(),
       .network = process.node.get_network(),
       .store = *process.store,
       .ledger = process.ledger,
       .map = process.map,
       .target = server,
       .tail_limits = options_.tail_limits,
       .send_to_manager = send_to_manager,
       .handle_group_serving = [](GroupId) {},
       .locate_stripe =
           [&process](InodeId, const StripeReference&, Callback<void> callback) {
             process.node.get_runtime().defer(std::bind_front(std::move(callback), Status()));
           }});
  SEAMFS_CHECK(process.node.get_network().listen(get_name(server), process));
}

void ReplicatedCluster::stop_server(ServerId server, bool is_power_loss) {
  simulation::SimulatedNode& node = servers_[server].process->node;
  is_power_loss ? node.lose_power() : node.crash();
  servers_[server].disk.crash();
  servers_[server].process.reset();
}

void ReplicatedCluster::set_paused(ServerId server, bool is_paused) {
  Process& process = *servers_[server].process;
  if (std::exchange(process.is_paused, is_paused) == is_paused) return;
  is_paused ? process.node.pause() : process.node.resume();
}

void ReplicatedCluster::change_map(const std::function<void(ClusterMap&)>& change) {
  ++map_.revision;
  change(map_);
  const uint32_t group_count = map_.targets.size() == servers_.size() ? options_.group_count : 0;
  for (const wire::Group& group : plan_all_groups(map_, group_count, map_.revision)) {
    map_.groups[group.id()] = group;
  }
  simulation.print_trace("map: {}", map_.make_snapshot().ShortDebugString());
  for (ServerId server = 0; server < servers_.size(); ++server) push_map(server);
}

bool ReplicatedCluster::accept_complete_copy(GroupId group) {
  CopyTable copies;
  for (ServerId server = 0; server < servers_.size(); ++server) {
    for (const auto& copy : servers_[server].group_report.copies()) {
      if (copy.group() == group) copies[server] = decode_copy_state(copy.state());
    }
  }
  const auto waiting = assess_group(map_, map_.groups.at(group), copies);
  if (!waiting || !waiting->is_best_complete()) return false;
  change_map([&](ClusterMap& map) {
    map.groups[group] = accept_group_loss(map, *waiting, copies, 0, 0, map.revision);
  });
  return true;
}

void ReplicatedCluster::handle_manager_request(ServerId sender,
                                               const wire::ManagerRequest& request) {
  if (request.has_in_sync()) {
    const auto group = apply_in_sync_request(map_, sender, request.in_sync(), map_.revision + 1);
    if (group) change_map([&](ClusterMap& map) { map.groups[group->id()] = *group; });
    return;
  }
  if (request.has_group_report()) {
    servers_[sender].group_report = request.group_report();
    const auto save_groups = [this](const std::vector<wire::Group>& changes) {
      if (changes.empty()) return;
      change_map([&](ClusterMap& map) {
        for (const wire::Group& group : changes) map.groups[group.id()] = group;
      });
    };
    save_groups(list_groups_with_returned_disk(map_, sender, request.group_report()));
    save_groups(
        surplus_copies_.handle_report(map_, sender, request.group_report(), map_.revision + 1));
    return;
  }
  const MemberId suspect = decode_member(request.failure_report().suspect());
  if (suspect.incarnation != map_.targets.at(suspect.target).incarnation()) return;
  servers_[suspect.target].report_times[sender] = simulation.get_time();
  check_server(suspect.target);
}

bool ReplicatedCluster::is_in_contact(ServerId server) const {
  const auto& process = servers_[server].process;
  return process && process->replicator && !process->is_paused && servers_[server].reaches_manager;
}

void ReplicatedCluster::check_servers() {
  for (ServerId server = 0; server < servers_.size(); ++server) {
    check_server(server);
    push_map(server);
  }
  simulation.schedule(100ms, [this] { check_servers(); });
}

void ReplicatedCluster::check_server(ServerId id) {
  Server& server = servers_[id];
  const Duration now = simulation.get_time();
  if (is_in_contact(id)) server.last_contact_time = now;
  if (is_in_contact(id) && !std::exchange(server.process->is_registered, true)) {
    server.report_times.clear();
    change_map([&](ClusterMap& map) {
      wire::Target& entry = map.targets[id];
      entry.set_id(id);
      entry.set_address(get_name(id));
      entry.set_host(get_name(id));
      entry.set_incarnation(map.revision);
      entry.set_disk_id(server.disk.get_disk_id());
      entry.set_is_up(true);
      entry.set_is_out(false);
    });
  }
  if (!map_.targets.contains(id)) return;

  std::erase_if(server.report_times,
                [&](auto& entry) { return now > entry.second + kReportLifetime; });
  const Duration silence = now - server.last_contact_time;
  const bool is_up = server.report_times.size() < 2 && !server.report_times.contains(id) &&
                     silence < (server.report_times.empty() ? 5s : 1s) &&
                     (map_.targets[id].is_up() || is_in_contact(id));
  if (is_up) server.last_up_time = now;
  const bool is_out = now > server.last_up_time + options_.replacement_timeout;
  if (is_up == map_.targets[id].is_up() && is_out == map_.targets[id].is_out()) return;
  change_map([&](ClusterMap& map) {
    map.targets[id].set_is_up(is_up);
    map.targets[id].set_is_out(is_out);
  });
}

// Delays differ, so a server may skip revisions, as it does when it reconnects to the manager.
void ReplicatedCluster::push_map(ServerId server) {
  Process* process = servers_[server].process.get();
  if (!is_in_contact(server) || !process->is_registered || process->map.revision == map_.revision) {
    return;
  }
  const Duration delay = simulation.get_random().draw_duration(1ms, options_.max_map_delay);
  process->node.get_runtime().schedule(delay, [process, map = map_] {
    if (map.revision <= process->map.revision) return;
    process->map = map;
    process->store->delete_files(map.files.list_deletions_absent_from({}));
    process->replicator->handle_map_change();
  });
}

void ReplicatedCluster::run_on_server(ServerId server, const std::function<void(Process&)>& task) {
  Process& process = *servers_[server].process;
  process.node.get_runtime().run_exclusive([&] { task(process); });
}

std::vector<ServerId> ReplicatedCluster::list_serving(GroupId group) {
  std::vector<ServerId> result;
  for (ServerId server = 0; server < servers_.size(); ++server) {
    const auto& process = servers_[server].process;
    if (process && process->replicator && !process->is_paused &&
        process->replicator->is_serving(group)) {
      result.push_back(server);
    }
  }
  return result;
}

bool ReplicatedCluster::is_converged() {
  for (const auto& [id, group] : map_.groups) {
    if (!map_.is_fully_replicated(group) || group.in_sync_size() != group.targets_size() ||
        std::ssize(list_holders(group)) != group.targets_size() ||
        list_serving(id) != std::vector{group.targets(0)}) {
      return false;
    }
  }
  for (ServerId server = 0; server < servers_.size(); ++server) {
    const auto& process = servers_[server].process;
    if (process && process->map.revision != map_.revision) return false;
    if (!process && map_.targets.at(server).is_up()) return false;
  }
  return !map_.groups.empty();
}

std::string ReplicatedCluster::dump_group(ServerId server, GroupId group) {
  std::string text;
  std::vector<ChunkId> chunks;
  run_on_server(server, [&](Process& process) {
    for (const FileState& file : process.store->list_files(group, 0, 100'000)) {
      text += fmt::format("inode={} size={} time={} layout={}\n", file.inode, file.get_size(),
                          file.modification_time_ns, file.stored_layout);
      for (const ChunkInfo& chunk : process.store->list_chunks({group, file.inode, 0}, 100'000)) {
        chunks.push_back({group, file.inode, chunk.index});
      }
    }
  });
  for (const ChunkId chunk : chunks) {
    std::optional<Result<ChunkData>> data;
    run_on_server(server, [&](Process& process) {
      process.store->read(chunk, get_chunk_range(chunk.index),
                          [&](Result<ChunkData> result) { data = std::move(result); });
    });
    SEAMFS_CHECK(simulation.run_until([&] { return data.has_value(); }));
    text += fmt::format("inode={} chunk={} {}\n", chunk.inode, chunk.index,
                        *data ? describe_chunk(**data) : "corrupt");
  }
  return text;
}

Mutation make_write(ChunkId chunk, uint64_t offset_in_chunk, uint64_t length, uint64_t value) {
  const std::vector<uint64_t> words(length / sizeof(value), value);
  ExtentList extents = copy_to_extents(get_chunk_range(chunk.index).begin + offset_in_chunk,
                                       std::as_bytes(std::span(words)));
  std::vector<SessionId> writers(extents.size(), 1);
  return {.group = chunk.group,
          .inode = chunk.inode,
          .chunk_index = chunk.index,
          .extents = std::move(extents),
          .writers = std::move(writers),
          .modification_time_ns = static_cast<int64_t>(value)};
}

uint64_t get_first_value(const ChunkData& data) {
  uint64_t value = 0;
  if (!data.extents.empty()) std::memcpy(&value, data.extents[0].data.data(), sizeof(value));
  return value;
}

}  // namespace seamfs
