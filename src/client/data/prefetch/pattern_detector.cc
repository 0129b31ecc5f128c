#include "client/data/prefetch/pattern_detector.h"

#include <algorithm>

namespace seamfs::client {
namespace {

constexpr size_t kMaxRunCount = 12;
constexpr uint64_t kMaxRecordBytes = 4 * kMiB;
// A file header, a trace header and samples in a row must not look sequential: the speculation
// would cover the records of other writers.
constexpr uint64_t kSequentialEqualWriteCount = 3;
constexpr uint64_t kSequentialWriteCount = 8;

}  // namespace

void PatternDetector::record_write(ByteRange range) {
  const auto run = std::ranges::find_if(runs_, [range](const Run& candidate) {
    return candidate.range.end == range.begin || candidate.range.begin == range.end ||
           candidate.range.contains(range);
  });
  if (run == runs_.end()) {
    if (runs_.size() == kMaxRunCount) runs_.erase(runs_.begin());
    runs_.push_back({.range = range, .first_write = range, .last_write_bytes = range.size()});
    return;
  }
  if (run->range.end == range.begin) {
    ++run->write_count;
    run->equal_write_count = run->last_write_bytes == range.size() ? run->equal_write_count + 1 : 1;
    run->last_write_bytes = range.size();
    run->range.end = range.end;
  } else {
    *run = {.range = {std::min(run->range.begin, range.begin), run->range.end},
            .first_write = run->first_write,
            .last_write_bytes = range.size()};
  }
  std::rotate(run, run + 1, runs_.end());

  // The write may have filled the gap between two runs.
  ByteRange& merged = runs_.back().range;
  const auto neighbor = std::ranges::find_if(runs_, [merged](const Run& candidate) {
    return candidate.range.end == merged.begin || candidate.range.begin == merged.end;
  });
  if (neighbor == runs_.end()) return;
  merged = {std::min(merged.begin, neighbor->range.begin),
            std::max(merged.end, neighbor->range.end)};
  runs_.erase(neighbor);
}

std::optional<SlotPattern> PatternDetector::find_strided_pattern() const {
  if (runs_.empty()) return std::nullopt;
  const ByteRange last = runs_.back().range;
  std::optional<SlotPattern> best;
  for (const Run& lowest : runs_) {
    const uint64_t length = lowest.range.size();
    if (lowest.range.begin >= last.begin || length < last.size()) continue;
    for (const Run& other : runs_) {
      if (other.range.size() != length || other.range.begin <= lowest.range.begin) continue;
      const uint64_t middle = std::min(other.range.begin, last.begin);
      const uint64_t stride = middle - lowest.range.begin;
      if (stride <= length || std::max(other.range.begin, last.begin) - middle != stride) continue;
      if (!best || stride < best->stride) best = {last.begin, length, stride};
    }
  }
  return best;
}

std::optional<SlotPattern> PatternDetector::find_sequential_pattern() const {
  if (runs_.empty()) return std::nullopt;
  const Run& run = runs_.back();
  if (run.equal_write_count < kSequentialEqualWriteCount &&
      run.write_count < kSequentialWriteCount) {
    return std::nullopt;
  }
  const uint64_t length = run.last_write_bytes;
  return SlotPattern{run.range.end - length, length, length};
}

ByteRange PatternDetector::predict_record(ByteRange last_write, bool may_overestimate) const {
  std::vector<const Run*> records;
  for (const Run& run : runs_) {
    if (&run != &runs_.back() && run.first_write.size() == last_write.size() &&
        run.range.size() <= kMaxRecordBytes) {
      records.push_back(&run);
    }
  }
  if (records.size() < 2) return last_write;
  std::ranges::stable_sort(records, {}, [](const Run* run) { return run->range.size(); });
  // Adjacent records form one run, so longer runs do not disprove a fixed length.
  const uint64_t min_length = records[0]->range.size();
  const bool is_fixed = records[1]->range.size() % min_length == 0;
  const Run& model = *(is_fixed || !may_overestimate ? records.front() : records.back());
  const uint64_t lead_bytes = model.first_write.begin - model.range.begin;
  const uint64_t tail_bytes = model.range.end - model.first_write.end;
  return {last_write.begin - std::min(lead_bytes, last_write.begin),
          std::min(last_write.end + tail_bytes, kMaxFileBytes)};
}

}  // namespace seamfs::client
