#include "simulation/cluster/page_padding_fault.h"

#include "client/data/cache/file_cache.h"
#include "shared/common/arithmetic.h"
#include "shared/common/test_hooks.h"

namespace seamfs::simulation {
namespace {

void pad_flush_to_page(client::FileCache& cache, uint64_t chunk_index) {
  if (SEAMFS_RULE("C2")) return;
  constexpr uint64_t kPageBytes = 4 * kKiB;
  RangeSet unsaved;
  cache.for_each_unsaved_range(get_chunk_range(chunk_index),
                               [&](ByteRange range) { unsaved.insert(range); });
  for (const ByteRange run : unsaved.list_ranges()) {
    const uint64_t page_end = round_up(run.end, kPageBytes);
    for (const ByteRange gap :
         unsaved.list_gaps({run.end, std::min(page_end, cache.get_unsaved_end())})) {
      const std::vector<std::byte> zeros(gap.size());
      cache.write({copy_to_extents(gap.begin, zeros).front()});
    }
  }
}

}  // namespace

void install_page_padding_fault() { client::before_flush_hook = pad_flush_to_page; }

}  // namespace seamfs::simulation
