#include "server/service/files/overwrite_table.h"

#include <algorithm>

#include "shared/placement/evidence.h"

namespace seamfs::server {
namespace {

constexpr size_t kMaxRangeCount = 65'536;
constexpr size_t kMaxListedRangeCount = 1024;

}  // namespace

void OverwriteTable::record_range(const wire::Group& group, const FileLayout& layout,
                                  ByteRange range) {
  if (range.empty() || std::ranges::none_of(group.gaps(), [&](const wire::HistoryGap& gap) {
        return retains_stripes(group, gap) && layout.creation_revision <= gap.lease_epoch();
      })) {
    return;
  }
  // The collector asks within seconds of an overwrite, so the latest ranges matter most.
  if (range_count_ >= kMaxRangeCount) *this = {};
  RangeSet& ranges = ranges_by_inode_[layout.inode];
  range_count_ -= ranges.get_range_count();
  ranges.insert(range);
  range_count_ += ranges.get_range_count();
}

std::vector<ByteRange> OverwriteTable::list_ranges(InodeId inode, ByteRange window) const {
  const auto entry = ranges_by_inode_.find(inode);
  if (entry == ranges_by_inode_.end()) return {};
  std::vector<ByteRange> ranges = entry->second.list_ranges(window);
  ranges.resize(std::min(ranges.size(), kMaxListedRangeCount));
  return ranges;
}

}  // namespace seamfs::server
