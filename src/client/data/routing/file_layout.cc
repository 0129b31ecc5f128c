#include "client/data/routing/file_layout.h"

#include <algorithm>
#include <numeric>

namespace seamfs {

std::vector<GroupId> list_groups(const FileLayout& layout, const StridedRange& slots) {
  std::vector<GroupId> groups;
  ByteRange window = slots.get_bounds();
  while (const auto run = slots.find_first(window)) {
    if (groups.size() == layout.group_count) {
      std::iota(groups.begin(), groups.end(), 0);
      return groups;
    }
    groups.push_back(layout.get_group(run->begin));
    window.begin = get_chunk_range(get_chunk_index(run->begin)).end;
  }
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  return groups;
}

}  // namespace seamfs
