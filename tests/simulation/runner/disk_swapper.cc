#include "simulation/runner/disk_swapper.h"

#include "manager/service/recovery/metadata_image.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "simulation/cluster/scripted_file.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxOperatorStepCount = 60;
// A drained disk with fragments joins its set within this time after its server has started.
constexpr Duration kRejoinTimeout = 2s;

}  // namespace

StoredDisk read_disk_image(const DiskImage& image, const ClusterOptions& options) {
  SimulatedDisk disk(0, options.disk);
  Simulation simulation(0, {});
  disk.restore_image(image);
  SimulatedNode& node = simulation.add_node("reader", Role::kServer);
  const auto store = disk.create_store(node.get_runtime());
  const PendingCall<void> opening(simulation);
  node.get_runtime().run_exclusive(
      [&] { store->open({[](const Error&) {}, [](ChunkId) {}}, opening.make_callback()); });
  SEAMFS_CHECK(opening.wait_for_result().has_value());
  StoredDisk result{image};
  node.get_runtime().run_exclusive([&] {
    for (GroupId group = 0; group < options.manager.group_count; ++group) {
      result.versions.push_back(store->get_group_version(group));
      result.referenced_stripes.push_back(list_referenced_ranges(*store, group));
    }
    result.fragments = list_stored_fragments(*store);
    for (const StripeSetId set : store->list_stripe_sets()) {
      result.watermarks[set] = store->get_group_version(kFirstFragmentGroup + set);
    }
  });
  node.crash();
  disk.crash();
  return result;
}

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
  swapped_servers_.insert(get_server_id(target));
  const uint32_t parity_count = cluster_.get_options().manager.stripes.parity_count;
  if (swapped_servers_.size() > parity_count && !parity_excess_time_) {
    parity_excess_time_ = cluster_.get_time();
  }
  if (swapped_servers_.size() == parity_count && parity_count >= 3) find_incomplete_stripes();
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

// With three or more parity fragments, a stripe is acknowledged before its last fragment. Until
// that one is stored, the stripe tolerates one swapped server less.
void DiskSwapper::find_incomplete_stripes() {
  ReferencedRanges referenced_ranges;
  std::map<stripe::StripeAddress, std::set<uint32_t>> fragment_indexes;
  std::map<stripe::StripeAddress, uint32_t> widths;
  const auto add_fragments = [&](const StoredDisk& disk) {
    for (const auto& [address, shape] : disk.fragments) {
      fragment_indexes[address].insert(shape.index);
      widths[address] = shape.get_width();
    }
  };
  const auto add_references = [&](const StoredDisk& disk) {
    for (const ReferencedRanges& stripes : disk.referenced_stripes) {
      for (const auto& [address, ranges] : stripes) {
        for (const ByteRange range : ranges.list_ranges()) referenced_ranges[address].insert(range);
      }
    }
  };
  for (const TargetId target : list_targets(cluster_)) {
    const StoredDisk disk =
        read_disk_image(cluster_.get_disk(target).get_image(), cluster_.get_options());
    add_fragments(disk);
    add_references(disk);
  }
  // A fragment on a removed disk is already counted in `swapped_servers_`.
  for (const auto& [target, disks] : stored_disks_) {
    if (!swapped_servers_.contains(get_server_id(target))) continue;
    add_fragments(disks.back());
    add_references(disks.back());
  }
  for (const auto& [address, ranges] : referenced_ranges) {
    if (fragment_indexes[address].size() + 1 != widths[address]) continue;
    incomplete_stripes_.push_back({address.inode, ranges, {.begin = cluster_.get_time()}});
  }
}

void DiskSwapper::record_missing_fragments(History& history) const {
  if (parity_excess_time_) history.missing_fragments = {*parity_excess_time_, cluster_.get_time()};
  history.incomplete_stripes = incomplete_stripes_;
  for (IncompleteStripe& stripe : history.incomplete_stripes) {
    stripe.interval.end = cluster_.get_time();
  }
}

void DiskSwapper::store_disk(TargetId target) {
  const DiskImage& image = cluster_.get_disk(target).get_image();
  stored_disks_[target].push_back(read_disk_image(image, cluster_.get_options()));
}

DiskSwapper::Age DiskSwapper::get_age(TargetId target, const StoredDisk& disk) const {
  Age age = Age::kCurrent;
  // The map may have newer commit points, which the leader has not saved and its successor lacks.
  const MetadataImage metadata{.records = cluster_.get_metadata().get_contents()};
  for (const wire::Group& group : metadata.parse_records<wire::Group>(keys::kGroup)) {
    const GroupId id = group.id();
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
  rejoin_deadline_ = cluster_.get_time() + kRejoinTimeout;  // FaultInjector starts servers too.
  for (int step = 0; step < kMaxOperatorStepCount; ++step) {
    if (cluster_.wait_for_full_replication(4s)) {
      return_disks_of_stripe(/*corrupt_count=*/0);
      if (cluster_.get_time() >= rejoin_deadline_) return;
      cluster_.run_for(rejoin_deadline_ - cluster_.get_time());
      continue;
    }
    std::vector<wire::WaitingGroup> groups = operator_.list_waiting_groups();
    if (groups.empty()) {
      if (!return_disks_of_stripe(/*corrupt_count=*/0)) return_disk_of_set();
      continue;
    }
    // Two groups may need different disks in one server, so one recovers before the next.
    std::ranges::rotate(groups, std::ranges::find(groups, last_group, &wire::WaitingGroup::group));
    std::optional<GroupId> group = return_disk_of_group(groups, Age::kDetectablyOld);
    if (!group) group = return_disk_of_group(groups, Age::kUndetectablyOld);
    last_group = group.value_or(last_group);
  }
}

// An old copy that has run since is the newest one for some groups, and still old for others.
std::optional<GroupId> DiskSwapper::return_disk_of_group(
    const std::vector<wire::WaitingGroup>& groups, Age max_age) {
  for (const wire::WaitingGroup& group : groups) {
    for (const auto& disk : group.disks()) {
      if (return_disk(group.group(), disk, max_age)) return group.group();
    }
  }
  return std::nullopt;
}

// Returns false if the target is down, so that its disk is unknown, or if the disk exceeds
// `max_age`.
bool DiskSwapper::return_disk(GroupId group, const wire::WaitingGroup::Disk& missing, Age max_age) {
  if (missing.condition() == wire::WaitingGroup::Disk::DOWN) return false;
  const TargetId target = missing.target();
  store_disk(target);
  const std::vector<StoredDisk>& disks = stored_disks_.at(target);
  const auto newest =
      std::ranges::max_element(disks.rbegin(), disks.rend(), {}, [&](const auto& disk) {
        return std::pair(disk.image.disk_id == missing.disk_id(), disk.versions[group]);
      });
  // A member that has lagged has no newer disk than the mounted one.
  if (get_age(target, *newest) > max_age ||
      (newest == disks.rbegin() && missing.condition() == wire::WaitingGroup::Disk::OUTDATED)) {
    return false;
  }
  SEAMFS_COVER("fault.beyond_disk_returned");
  cluster_.print_trace("OPERATOR returns a disk: target={} group={}", target, group);
  replace_disk(target, newest->image);
  return true;
}

// Returns false if no disk helps a referenced stripe that has fewer than `corrupt_count` spare
// fragments.
bool DiskSwapper::return_disks_of_stripe(uint32_t corrupt_count) {
  std::map<TargetId, StoredDisk> mounted_disks;
  for (const TargetId target : list_targets(cluster_)) {
    mounted_disks[target] =
        read_disk_image(cluster_.get_disk(target).get_image(), cluster_.get_options());
  }
  for (const auto& [id, group] : cluster_.get_map().groups) {
    for (const auto& [address, ranges] :
         mounted_disks.at(group.primary()).referenced_stripes.at(id)) {
      if (complete_stripe(address, mounted_disks, corrupt_count)) return true;
    }
  }
  return false;
}

bool DiskSwapper::complete_stripe(const stripe::StripeAddress& address,
                                  const std::map<TargetId, StoredDisk>& mounted_disks,
                                  uint32_t corrupt_count) {
  std::map<uint32_t, size_t> copy_counts;  // By fragment index.
  for (const auto& [target, disk] : mounted_disks) {
    if (disk.fragments.contains(address)) ++copy_counts[disk.fragments.at(address).index];
  }
  const size_t old_count = copy_counts.size();
  const auto is_needed = [&](const StoredDisk& disk) {
    const auto fragment = disk.fragments.find(address);
    return fragment != disk.fragments.end() && !copy_counts.contains(fragment->second.index) &&
           copy_counts.size() < fragment->second.data_count + corrupt_count;
  };
  for (const auto& [target, disks] : stored_disks_) {
    const auto disk = std::ranges::find_if(disks.rbegin(), disks.rend(), is_needed);
    if (disk == disks.rend()) continue;
    // Two such disks may be the only holders of a write, and no node could detect its loss.
    if (get_age(target, *disk) == Age::kUndetectablyOld &&
        has_other_undetectably_old_disk(target, mounted_disks)) {
      continue;
    }
    const auto& mounted_fragments = mounted_disks.at(target).fragments;
    if (const auto mounted = mounted_fragments.find(address); mounted != mounted_fragments.end()) {
      size_t& copy_count = copy_counts.at(mounted->second.index);
      if (copy_count == 1) continue;
      --copy_count;
    }
    ++copy_counts[disk->fragments.at(address).index];
    mount_disk(target, disk->image);
  }
  return copy_counts.size() > old_count;
}

bool DiskSwapper::has_other_undetectably_old_disk(
    TargetId target, const std::map<TargetId, StoredDisk>& mounted_disks) const {
  return std::ranges::any_of(mounted_disks, [&](const auto& entry) {
    return entry.first != target && stored_disks_.contains(entry.first) &&
           get_age(entry.first, entry.second) == Age::kUndetectablyOld;
  });
}

void DiskSwapper::return_disk_of_set() {
  const wire::ClusterStatus status = operator_.get_status();
  for (const wire::DegradedStripeSet& set : status.degraded_stripe_sets()) {
    if (!set.has_loss()) continue;
    if (set.progress().lost().stripe_count() > 0 && return_disks_of_stripe(/*corrupt_count=*/1))
      return;
    for (const wire::WaitingGroup::Disk& missing : set.disks()) {
      if (missing.condition() == wire::WaitingGroup::Disk::DOWN) continue;
      std::vector<StoredDisk>& disks = stored_disks_[missing.target()];
      const auto disk =
          std::ranges::max_element(disks.rbegin(), disks.rend(), {}, [&](StoredDisk& other) {
            return std::pair(other.image.disk_id == missing.disk_id(),
                             other.watermarks[set.progress().set()]);
          });
      if (disk == disks.rend() || disk->image.disk_id != missing.disk_id()) continue;
      return mount_disk(missing.target(), disk->image);
    }
  }
}

void DiskSwapper::mount_disk(TargetId target, DiskImage image) {
  SEAMFS_COVER("fault.beyond_stripe_disk_returned");
  cluster_.print_trace("OPERATOR returns a disk for a stripe set: target={}", target);
  replace_disk(target, std::move(image));
}

void DiskSwapper::replace_disk(TargetId target, DiskImage image) {
  cluster_.stop_server(get_server_id(target));
  store_disk(target);
  cluster_.get_disk(target).restore_image(std::move(image));
  start_server(get_server_id(target));
}

void DiskSwapper::start_server(size_t index) {
  if (cluster_.get_server_node(index).is_crashed()) cluster_.start_server(index);
  rejoin_deadline_ = cluster_.get_time() + kRejoinTimeout;
}

}  // namespace seamfs::simulation
