#include "server/replication/resync/change_table.h"

#include <algorithm>

namespace seamfs::replication {
namespace {

constexpr size_t kMaxRegionCount = 4096;
constexpr uint64_t kRegionBytes = kListingPageChunkCount * kChunkBytes;

}  // namespace

void ChangeTable::record_mutation(const Mutation& mutation) {
  if (mutation.kind == Mutation::Kind::kTruncate) {
    record_change(mutation.inode,
                  std::min(mutation.truncate_size, kMaxFileBytes - 1) / kRegionBytes,
                  mutation.version);
  }
  uint64_t last_region = UINT64_MAX;
  for (const Extent& extent : mutation.extents) {
    const uint64_t region = extent.offset / kRegionBytes;
    if (std::exchange(last_region, region) != region) {
      record_change(mutation.inode, region, mutation.version);
    }
  }
}

void ChangeTable::record_change(InodeId inode, uint64_t region, Version version) {
  versions_[{inode, region}] = version;
  if (versions_.size() <= kMaxRegionCount) return;
  std::vector<Version> versions;
  versions.reserve(versions_.size());
  for (const auto& entry : versions_) versions.push_back(entry.second);
  const auto limit = versions.begin() + kMaxRegionCount / 4;
  std::ranges::nth_element(versions, limit);
  absl::erase_if(versions_, [limit](const auto& entry) { return entry.second <= *limit; });
}

std::set<ListingKey> ChangeTable::list_regions_after(Version version) const {
  std::set<ListingKey> keys;
  for (const auto& [region, last_version] : versions_) {
    if (last_version <= version) continue;
    keys.insert({region.first, region.second * kListingPageChunkCount + 1});
  }
  return keys;
}

}  // namespace seamfs::replication
