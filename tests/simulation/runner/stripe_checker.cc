#include "simulation/runner/stripe_checker.h"

#include "server/fragments/service/fragment_chunks.h"
#include "shared/cluster/file_layout.h"
#include "simulation/cluster/scripted_file.h"
#include "simulation/model/checker.h"
#include "simulation/runner/disk_swapper.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kMaxListCount = 100'000;

Status check_stripe(const SimulatedCluster& cluster, const wire::StripeSet& set,
                    const std::vector<StoredFragment>& fragments) {
  std::map<uint32_t, ExtentList> extents_by_index;
  std::multiset<std::string> domains;
  std::set<ServerId> servers;
  for (const auto& [holder, shape, data] : fragments) {
    if (std::ranges::count(set.members(), holder, &wire::StripeSet::Member::target) == 0) {
      return make_error(EIO, "target={} has a fragment and is no member", holder);
    }
    SEAMFS_RETURN_IF_ERROR(data);
    const std::string domain = cluster.get_failure_domain(get_server_id(holder));
    domains.insert(domain);
    if (domains.count(domain) > std::max(set.max_fragments_per_domain(), 1U) ||
        !servers.insert(get_server_id(holder)).second) {
      return make_error(EIO, "target={} is one holder too many for its host or failure_domain={}",
                        holder, domain);
    }
    extents_by_index[shape.index].assign(data->extents.begin(), data->extents.end() - 1);
  }
  if (fragments.empty() || extents_by_index.size() < fragments.front().shape.get_width()) {
    return make_error(EIO, "fragment_count={}", extents_by_index.size());
  }
  const stripe::FragmentShape shape = fragments.front().shape;
  std::vector<ExtentList> data(shape.data_count);
  for (uint32_t index = 0; index < shape.data_count; ++index) data[index] = extents_by_index[index];
  uint32_t index = shape.data_count;
  for (const Buffer& expected : stripe::compute_parity(data, shape.parity_count)) {
    const Buffer parity = concatenate_extents(extents_by_index[index++]);
    if (!std::ranges::equal(parity.get_bytes(), expected.get_bytes())) {
      return make_error(EIO, "wrong parity");
    }
  }
  return {};
}

// True if no manifest is readable, or if a missing disk may have references to the stripe.
bool is_retained(const ClusterMap& map, const std::vector<StoredFragment>& fragments) {
  for (const StoredFragment& fragment : fragments) {
    if (!fragment.data || fragment.data->extents.empty()) continue;
    const auto manifest = stripe::parse_manifest(fragment.data->extents.back().data).value();
    return std::ranges::any_of(manifest.offsets(), [&](uint64_t offset) {
      const wire::Group& group = map.groups.at(decode_layout(manifest.layout()).get_group(offset));
      return manifest.revision() < group.loss().revision() ||
             std::ranges::any_of(
                 group.gaps(),
                 [&](const wire::HistoryGap& gap) {
                   return !gap.absent_disks().empty() && manifest.revision() < gap.lease_epoch();
                 });
    });
  }
  return true;
}

}  // namespace

std::map<stripe::StripeAddress, stripe::FragmentShape> list_stored_fragments(Store& store) {
  std::map<stripe::StripeAddress, stripe::FragmentShape> shapes;
  for (const StripeSetId set : store.list_stripe_sets()) {
    const GroupId group = kFirstFragmentGroup + set;
    for (const FileState& file : store.list_files(group, 0, kMaxListCount)) {
      for (const ChunkInfo& chunk : store.list_chunks({group, file.inode, 0}, kMaxListCount)) {
        shapes[{set, file.inode, chunk.index}] =
            fragments::get_fragment_shape(chunk.version).value_or(stripe::FragmentShape());
      }
    }
  }
  return shapes;
}

StripeAddresses list_referenced_stripes(Store& store, GroupId group) {
  StripeAddresses addresses;
  for (const auto& [address, ranges] : list_referenced_ranges(store, group)) {
    addresses.insert(address);
  }
  return addresses;
}

ReferencedRanges list_referenced_ranges(Store& store, GroupId group) {
  ReferencedRanges ranges;
  for (const FileState& file : store.list_files(group, 0, kMaxListCount)) {
    for (const ChunkInfo& info : store.list_chunks({group, file.inode, 0}, kMaxListCount)) {
      const ChunkId chunk{group, file.inode, info.index};
      for (const Extent& extent : store.list_references(chunk, chunk.get_range()).extents) {
        ranges[{extent.reference.set, file.inode, extent.reference.stripe}].insert(
            extent.get_range());
      }
    }
  }
  return ranges;
}

StoredStripes read_stored_stripes(SimulatedCluster& cluster) {
  std::vector<std::tuple<stripe::StripeAddress, StoredFragment, PendingCall<ChunkData>>> reads;
  for (const TargetId target : list_targets(cluster)) {
    if (!cluster.is_target_ready(target)) continue;
    Store& store = cluster.get_store(target);
    cluster.get_target(target).node.get_runtime().run_exclusive([&] {
      for (const auto& [address, shape] : list_stored_fragments(store)) {
        const auto& call =
            std::get<2>(reads.emplace_back(address, StoredFragment{target, shape}, cluster));
        store.read(fragments::get_fragment_chunk(address), {0, kChunkBytes}, call.make_callback());
      }
    });
  }
  StoredStripes stripes;
  for (auto& [address, fragment, call] : reads) {
    fragment.data = call.wait_for_result(std::chrono::seconds(5));
    stripes[address].push_back(std::move(fragment));
  }
  return stripes;
}

bool has_stripe_without_free_server(SimulatedCluster& cluster) {
  struct Holders {
    std::set<ServerId> servers;
    std::set<uint32_t> indexes;
    uint32_t width = 0;
  };
  std::map<stripe::StripeAddress, Holders> stripes;
  for (const TargetId target : list_targets(cluster)) {
    // A listing of the running store would count as a blocking read.
    const StoredDisk disk =
        read_disk_image(cluster.get_disk(target).get_image(), cluster.get_options());
    for (const auto& [address, shape] : disk.fragments) {
      Holders& holders = stripes[address];
      holders.servers.insert(get_server_id(target));
      holders.indexes.insert(shape.index);
      holders.width = shape.get_width();
    }
  }
  return std::ranges::any_of(stripes, [&cluster](const auto& entry) {
    const Holders& holders = entry.second;
    return holders.servers.size() == cluster.get_server_count() &&
           holders.indexes.size() < holders.width;
  });
}

Status check_stripes(SimulatedCluster& cluster, const StripeAddresses& addresses,
                     const StripeAddresses& lost_stripes) {
  StoredStripes stripes = read_stored_stripes(cluster);
  for (const stripe::StripeAddress& address : addresses) {
    if (lost_stripes.contains(address)) continue;
    const Status status =
        check_stripe(cluster, cluster.get_map().stripe_sets.at(address.set), stripes[address]);
    if (status) continue;
    return make_violation("a referenced stripe is incomplete\n  set={} inode={} stripe={}: {}",
                          address.set, address.inode, address.stripe, status.error().message);
  }
  for (const auto& [address, fragments] : stripes) {
    // A drained disk may keep garbage until it joins the set again.
    const auto is_on_member = [&set = cluster.get_map().stripe_sets.at(address.set)](
                                  const StoredFragment& fragment) {
      return std::ranges::count(set.members(), fragment.holder, &wire::StripeSet::Member::target) >
             0;
    };
    if (addresses.contains(address) || std::ranges::none_of(fragments, is_on_member) ||
        is_retained(cluster.get_map(), fragments)) {
      continue;
    }
    return make_violation("{}\n  set={} inode={} stripe={} target={}", kUnreferencedStripeMessage,
                          address.set, address.inode, address.stripe, fragments.front().holder);
  }
  return {};
}

}  // namespace seamfs::simulation
