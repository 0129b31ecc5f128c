#include "server/fragments/maintenance/holder_delay_table.h"

#include <algorithm>

namespace seamfs::fragments {
namespace {

constexpr int kAveragedSampleCount = 8;

}  // namespace

void HolderDelayTable::record_chain(std::span<const TargetId> holders,
                                    std::span<const Duration> elapsed_times) {
  if (holders.size() != elapsed_times.size()) return;
  for (size_t index = 0; index < holders.size(); ++index) {
    // Either end may delay a hop, so a holder's sample is the mean of its one or two hops.
    const size_t end_index = std::min(index + 2, holders.size());
    const Duration rest = end_index < holders.size() ? elapsed_times[end_index] : Duration();
    const Duration sample =
        std::max(elapsed_times[index] - rest, Duration()) / static_cast<int>(end_index - index);
    Duration& delay = delays_.try_emplace(holders[index], sample).first->second;
    delay += (sample - delay) / kAveragedSampleCount;
  }
}

Duration HolderDelayTable::get_delay(TargetId holder) const {
  const auto entry = delays_.find(holder);
  return entry != delays_.end() ? entry->second : Duration();
}

}  // namespace seamfs::fragments
