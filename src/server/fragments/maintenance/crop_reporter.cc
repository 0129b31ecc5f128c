#include "server/fragments/maintenance/crop_reporter.h"

#include <utility>

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::fragments {
namespace {

constexpr Duration kRotationInterval = std::chrono::minutes(5);
constexpr size_t kMaxRetainedFileCount = 1024;
constexpr size_t kMaxRetainedRangeCount = 4096;  // For each file.

}  // namespace

void CropReporter::record_write(const Mutation& mutation) {
  for (const Extent& extent : mutation.extents) {
    const ChunkId chunk{mutation.group, mutation.inode, get_chunk_index(extent.offset)};
    const auto old = context_.store.try_query(
        [&] { return context_.store.list_references(chunk, extent.get_range()); });
    if (!old) return;
    for (const Extent& overwritten : old->extents) {
      const StripeReference& reference = overwritten.reference;
      sets_[reference.set].unreported[chunk.inode].insert({reference.stripe, reference.stripe + 1});
    }
  }
}

void CropReporter::handle_map_change() {
  const std::set<uint64_t> old_truncations = std::exchange(known_truncations_, {});
  for (const auto& [truncated_inode, truncation] : context_.map.truncations) {
    known_truncations_.insert(truncation.id());
    if (truncation.is_grow_only() || old_truncations.contains(truncation.id())) continue;
    for (const auto& [id, group] : context_.map.groups) {
      if (group.primary() != context_.target) continue;
      const auto drops_bytes = [this, group_id = id, inode = truncated_inode,
                                size = truncation.size()] {
        return context_.store.get_file_state(group_id, inode).data_end > size;
      };
      const auto record_truncation = [this, drops_bytes, inode = truncated_inode,
                                      truncation_id = truncation.id()] {
        if (!drops_bytes()) return;
        record_file(inode);  // At once, so that writers on full disks wait for the space.
        if (SEAMFS_RULE("collection.truncation_end")) cropping_truncations_[truncation_id] = inode;
      };
      if (context_.store.query_or_load([drops_bytes] { drops_bytes(); }, record_truncation)) {
        record_truncation();
      }
    }
  }
}

void CropReporter::record_file(InodeId inode) {
  for (const auto& [id, set] : context_.map.stripe_sets) {
    sets_[id].unreported[inode].insert({0, UINT64_MAX});
  }
}

void CropReporter::send_reports() {
  std::erase_if(cropping_truncations_, [this](const auto& entry) {
    if (known_truncations_.contains(entry.first)) return false;
    record_file(entry.second);
    return true;
  });
  const TimePoint now = context_.runtime.get_time();
  const bool is_rotation_due = now >= next_rotation_time_;
  if (is_rotation_due) next_rotation_time_ = now + kRotationInterval;
  for (auto& [id, state] : sets_) {
    const auto set = context_.map.stripe_sets.find(id);
    if (set == context_.map.stripe_sets.end()) continue;
    const TargetId target = set->second.coordinator();
    const std::pair coordinator(target, context_.map.targets.at(target).incarnation());
    if (std::exchange(state.coordinator, coordinator) != coordinator &&
        SEAMFS_RULE("collection.repeated_report")) {
      for (const CropTable* table : {&state.older, &state.recent}) {
        for (const auto& [inode, stripes] : *table) send_report(set->second, inode, stripes);
      }
    }
    if (is_rotation_due) state.older = std::exchange(state.recent, {});
    for (const auto& [inode, stripes] : std::exchange(state.unreported, {})) {
      send_report(set->second, inode, stripes);
      if (state.recent.size() >= kMaxRetainedFileCount && !state.recent.contains(inode)) continue;
      RangeSet& retained = state.recent[inode];
      for (const ByteRange range : stripes.list_ranges()) {
        if (retained.get_range_count() < kMaxRetainedRangeCount) retained.insert(range);
      }
    }
  }
}

void CropReporter::send_report(const wire::StripeSet& set, InodeId inode, const RangeSet& stripes) {
  if (context_.map.is_deleted(inode)) return;
  wire::FragmentRequest request = stripe::make_fragment_request({set.id(), inode}, 0);
  for (const ByteRange range : stripes.list_ranges()) {
    encode_range(range, request.mutable_report_crop()->add_stripes());
  }
  client_.submit(set.coordinator(), std::move(request),
                 [this, id = set.id()](const Result<stripe::FragmentReply>& reply) {
                   if (!reply) sets_[id].coordinator = {};
                 });
}

}  // namespace seamfs::fragments
