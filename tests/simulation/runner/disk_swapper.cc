#include "simulation/runner/disk_swapper.h"

#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "simulation/cluster/scripted_file.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxOperatorStepCount = 60;

std::vector<Version> read_group_versions(const DiskImage& image, const ClusterOptions& options) {
  SimulatedDisk disk(0, options.disk);
  Simulation simulation(0, {});
  disk.restore_image(image);
  SimulatedNode& node = simulation.add_node("reader", Role::kServer);
  const auto store = disk.create_store(node.get_runtime());
  const PendingCall<void> opening(simulation);
  node.get_runtime().run_exclusive(
      [&] { store->open({[](const Error&) {}, [](ChunkId) {}}, opening.make_callback()); });
  SEAMFS_CHECK(opening.wait_for_result().has_value());
  std::vector<Version> versions;
  node.get_runtime().run_exclusive([&] {
    for (GroupId group = 0; group < options.manager.group_count; ++group) {
      versions.push_back(store->get_group_version(group));
    }
  });
  node.crash();
  disk.crash();
  return versions;
}

}  // namespace

std::vector<TargetId> list_targets(const SimulatedCluster& cluster, std::optional<size_t> server) {
  std::vector<TargetId> targets;
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    if (server && server != index) continue;
    for (uint32_t disk = 0; disk < cluster.get_disk_count(index); ++disk) {
      targets.push_back(make_target_id(index, disk));
    }
  }
  return targets;
}

void DiskSwapper::start_swaps(Duration mean_interval) {
  for (const TargetId target : list_targets(cluster_)) {
    if (random_.draw_boolean(0.5)) store_disk(target);
  }
  schedule_swap(mean_interval);
}

void DiskSwapper::stop_swaps() {
  is_stopped_ = true;
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) start_server(index);
}

void DiskSwapper::schedule_swap(Duration mean_interval) {
  cluster_.schedule(random_.draw_duration(0s, 2 * mean_interval), [this, mean_interval] {
    if (is_stopped_) return;
    if (random_.draw_boolean(0.6)) {
      swap_disks();
    } else {
      for (const TargetId target : list_targets(cluster_)) store_disk(target);
    }
    schedule_swap(mean_interval);
  });
}

void DiskSwapper::swap_disks() {
  if (cluster_.is_fully_replicated()) {
    old_targets_.clear();
    swapped_servers_.clear();
  }
  const double stop_probability = random_.choose_value({0.3, 0.7, 1.0});
  const double swap_probability = random_.choose_value({0.3, 0.7, 1.0});
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    if (!random_.draw_boolean(stop_probability)) continue;
    cluster_.stop_server(index, random_.choose_value({StopMode::kCrash, StopMode::kPowerLoss}));
    for (const TargetId target : list_targets(cluster_, index)) {
      if (random_.draw_boolean(swap_probability)) swap_disk(target);
    }
    const auto max_delay = random_.choose_value<Duration>({20ms, 300ms, 300ms, 4s});
    cluster_.schedule(random_.draw_duration(0s, max_delay), [this, index] {
      if (!is_stopped_) start_server(index);
    });
  }
}

void DiskSwapper::swap_disk(TargetId target) {
  const StripeOptions& stripes = cluster_.get_options().manager.stripes;
  if (stripes.is_enabled && swapped_servers_.size() == stripes.parity_count &&
      !swapped_servers_.contains(get_server_id(target))) {
    return;
  }
  swapped_servers_.insert(get_server_id(target));
  store_disk(target);
  const std::vector<StoredDisk>& disks = stored_disks_.at(target);
  if (disks.size() == 1 || random_.draw_boolean(0.35)) {
    SEAMFS_COVER("fault.beyond_blank_disk");
    cluster_.print_trace("FAULT blank disk target={}", target);
    return cluster_.get_disk(target).restore_image({});
  }
  const size_t index = random_.draw_index(disks.size() - 1);
  if (const Age age = get_age(target, disks[index]); age != Age::kCurrent) {
    for (const auto& [other_target, other_age] : old_targets_) {
      if (other_target != target && std::max(age, other_age) == Age::kUndetectablyOld) return;
    }
    old_targets_[target] = std::max(old_targets_[target], age);
  }
  SEAMFS_COVER("fault.beyond_earlier_disk");
  cluster_.print_trace("FAULT earlier disk target={} index={}", target, index);
  cluster_.get_disk(target).restore_image(disks[index].image);
}

void DiskSwapper::store_disk(TargetId target) {
  const DiskImage& image = cluster_.get_disk(target).get_image();
  stored_disks_[target].push_back({image, read_group_versions(image, cluster_.get_options())});
}

DiskSwapper::Age DiskSwapper::get_age(TargetId target, const StoredDisk& disk) const {
  Age age = Age::kCurrent;
  for (const auto& [id, group] : cluster_.get_map().groups) {
    for (const StoredDisk& other : stored_disks_.at(target)) {
      if (other.image.disk_id != disk.image.disk_id || other.versions[id] <= disk.versions[id])
        continue;
      if (disk.versions[id] >= decode_version(group.committed_version()))
        return Age::kUndetectablyOld;
      age = Age::kDetectablyOld;
    }
  }
  return age;
}

void DiskSwapper::return_missing_disks() {
  GroupId last_group = 0;
  for (int step = 0; step < kMaxOperatorStepCount; ++step) {
    if (cluster_.wait_for_full_replication(4s)) return;
    std::vector<wire::WaitingGroup> groups = operator_.list_waiting_groups();
    if (groups.empty()) continue;
    // Two groups may need different disks in one server, so one recovers before the next.
    const auto found = std::ranges::find(groups, last_group, &wire::WaitingGroup::group);
    const wire::WaitingGroup& group = found == groups.end() ? groups.front() : *found;
    last_group = group.group();
    for (const auto& disk : group.disks()) {
      if (return_disk(group.group(), disk)) break;
    }
  }
}

// Returns false if the target is down, so that its disk is unknown.
bool DiskSwapper::return_disk(GroupId group, const wire::WaitingGroup::Disk& missing) {
  if (missing.condition() == wire::WaitingGroup::Disk::DOWN) return false;
  const TargetId target = missing.target();
  cluster_.stop_server(get_server_id(target));
  store_disk(target);
  const std::vector<StoredDisk>& disks = stored_disks_.at(target);
  const auto newest =
      std::ranges::max_element(disks.rbegin(), disks.rend(), {}, [&](const auto& disk) {
        return std::pair(disk.image.disk_id == missing.disk_id(), disk.versions[group]);
      });
  SEAMFS_COVER("fault.beyond_disk_returned");
  cluster_.print_trace("OPERATOR returns a disk: target={} group={}", target, group);
  cluster_.get_disk(target).restore_image(newest->image);
  start_server(get_server_id(target));
  return true;
}

void DiskSwapper::start_server(size_t index) {
  if (cluster_.get_server_node(index).is_crashed()) cluster_.start_server(index);
}

}  // namespace seamfs::simulation
