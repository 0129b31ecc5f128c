#include "simulation/runner/replica_checker.h"

#include "simulation/cluster/cluster_operator.h"
#include "simulation/cluster/scripted_file.h"
#include "simulation/model/checker.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxListCount = 100'000;
constexpr int kMaxComparisonCount = 10;
constexpr Duration kRepairTimeout = 15s;

// Describes the contiguous runs of bytes, independently of how they are cut into extents.
std::string describe_extents(const ExtentList& extents) {
  std::string text;
  for (size_t index = 0; index < extents.size();) {
    ByteRange range{extents[index].offset, extents[index].offset};
    uint32_t checksum = 0;
    for (; index < extents.size() && extents[index].offset == range.end; ++index) {
      checksum = extend_crc32c(checksum, extents[index].data.get_bytes());
      if (extents[index].is_reference()) {
        const StripeReference& reference = extents[index].reference;
        const std::string location =
            fmt::format(" stripe={}.{} shift={}", reference.stripe, reference.fragment_index,
                        extents[index].offset - reference.get_visible_range().begin);
        if (!text.ends_with(location)) text += fmt::format(" at={}{}", range.end, location);
      }
      range.end = extents[index].get_range().end;
    }
    text += fmt::format(" [{}, {}) crc={:08x}", range.begin, range.end, checksum);
  }
  return text;
}

// Returns one line for each file and chunk that `target` stores for `group`, and adds the
// stripes that they refer to.
Result<std::vector<std::string>> describe_replica(SimulatedCluster& cluster, TargetId target,
                                                  GroupId group, StripeAddresses& stripes) {
  if (!cluster.is_target_ready(target)) return make_violation("target={} is not running", target);
  Store& store = cluster.get_store(target);
  std::vector<std::string> lines;
  std::vector<std::pair<ChunkId, PendingCall<ChunkData>>> reads;
  std::optional<InodeId> deleted_inode;
  cluster.get_target(target).node.get_runtime().run_exclusive([&] {
    for (const FileState& file : store.list_files(group, 0, kMaxListCount)) {
      if (cluster.get_map().is_deleted(file.inode)) deleted_inode = file.inode;
      if (file.get_size() == 0) continue;
      lines.push_back(fmt::format("inode={} data_end={} size_floor={} layout={:x}", file.inode,
                                  file.data_end, file.size_floor, file.stored_layout));
      for (const ChunkInfo& chunk : store.list_chunks({group, file.inode, 0}, kMaxListCount)) {
        const auto& [id, call] =
            reads.emplace_back(ChunkId{group, file.inode, chunk.index}, cluster);
        store.read(id, get_chunk_range(chunk.index), call.make_callback());
      }
    }
  });
  if (deleted_inode) {
    return make_violation("a deleted file is still stored\n  target={} group={} inode={}", target,
                          group, *deleted_inode);
  }
  for (const auto& [id, call] : reads) {
    const Result<ChunkData> data = call.wait_for_result(5s);
    if (!data) {
      return make_violation("a replica is unreadable\n  target={} group={} inode={} chunk={}: {}",
                            target, group, id.inode, id.index, data.error().message);
    }
    for (const Extent& extent : data->extents) {
      if (extent.is_reference())
        stripes.insert({extent.reference.set, id.inode, extent.reference.stripe});
    }
    lines.push_back(
        fmt::format("inode={} chunk={}{}", id.inode, id.index, describe_extents(data->extents)));
  }
  return lines;
}

Status compare_members(SimulatedCluster& cluster, const wire::Group& group,
                       StripeAddresses& stripes) {
  const TargetId first = group.in_sync(0).target();
  const auto expected = describe_replica(cluster, first, group.id(), stripes);
  SEAMFS_RETURN_IF_ERROR(expected);
  for (const wire::Member& member : group.in_sync()) {
    if (member.target() == first) continue;
    const auto actual = describe_replica(cluster, member.target(), group.id(), stripes);
    SEAMFS_RETURN_IF_ERROR(actual);
    if (*actual == *expected) continue;
    const auto [left, right] = std::ranges::mismatch(*expected, *actual);
    return make_violation("replicas differ\n  group={}\n  target={}: {}\n  target={}: {}",
                          group.id(), first, left == expected->end() ? "nothing" : *left,
                          member.target(), right == actual->end() ? "nothing" : *right);
  }
  return {};
}

std::vector<Version> list_member_versions(SimulatedCluster& cluster, const wire::Group& group) {
  std::vector<Version> versions;
  for (const wire::Member& member : group.in_sync()) {
    if (!cluster.is_target_ready(member.target())) continue;
    cluster.get_target(member.target()).node.get_runtime().run_exclusive([&] {
      versions.push_back(cluster.get_store(member.target()).get_group_version(group.id()));
    });
  }
  return versions;
}

// The members are read one after another, so the collector's rewrite of a stripe may lie between
// two of them. Such a comparison is repeated.
Status compare_unchanged_members(SimulatedCluster& cluster, const wire::Group& group,
                                 StripeAddresses& stripes) {
  for (int count = 1;; ++count) {
    const std::vector<Version> versions = list_member_versions(cluster, group);
    StripeAddresses group_stripes;
    Status status = compare_members(cluster, group, group_stripes);
    if (status || !status.error().message.starts_with("replicas differ") ||
        count == kMaxComparisonCount || versions == list_member_versions(cluster, group)) {
      stripes.merge(group_stripes);
      return status;
    }
  }
}

Status compare_all_groups(SimulatedCluster& cluster, const StripeAddresses& lost_stripes) {
  Status status;
  StripeAddresses stripes;
  // Every group is read even after a failure, because a read starts the repair of its chunk.
  for (GroupId id = 0; id < cluster.get_map().groups.size(); ++id) {
    const wire::Group group = cluster.get_map().groups.at(id);
    if (Status result = compare_unchanged_members(cluster, group, stripes); status)
      status = std::move(result);
  }
  if (Status result = check_stripes(cluster, stripes, lost_stripes); status)
    status = std::move(result);
  return status;
}

// A finding of differing replicas retains the file's stripes until the next scrub.
void repeat_scrub_with_findings(SimulatedCluster& cluster) {
  if (ClusterOperator(cluster).get_status().inconsistent_inodes().empty()) return;
  wire::ManagerRequest request;
  request.mutable_start_scrub();
  cluster.send_admin_request(std::move(request));
}

}  // namespace

Status check_replicas(SimulatedCluster& cluster, const StripeAddresses& lost_stripes,
                      bool is_beyond_fault_model) {
  Status status = compare_all_groups(cluster, lost_stripes);
  if (status) return {};
  // Only the sweep finds a dead stripe that no primary has reported. It checks one in each
  // interval, and may need a second pass because its sample rotates.
  const Duration timeout =
      kRepairTimeout + 2 * std::ssize(read_stored_stripes(cluster)) *
                           cluster.get_options().server.collection.check_interval;
  bool may_scrub = is_beyond_fault_model;
  for (Duration elapsed_time = 500ms; !status && elapsed_time < timeout; elapsed_time += 500ms) {
    const bool is_uncollected = status.error().message.starts_with(kUnreferencedStripeMessage);
    if (elapsed_time >= kRepairTimeout && !is_uncollected) break;
    // A scrub also repairs, so it must not run while another check fails.
    if (elapsed_time >= kRepairTimeout / 3 && is_uncollected && std::exchange(may_scrub, false)) {
      repeat_scrub_with_findings(cluster);
    }
    cluster.run_for(500ms);
    status = compare_all_groups(cluster, lost_stripes);
  }
  return status;
}

}  // namespace seamfs::simulation
