#include "client/data/pattern_detector.h"

namespace seamfs::client {
namespace {

constexpr size_t kMaxRunCount = 12;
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
    runs_.push_back({.range = range, .last_write_bytes = range.size()});
    return;
  }
  if (run->range.end == range.begin) {
    ++run->write_count;
    run->equal_write_count = run->last_write_bytes == range.size() ? run->equal_write_count + 1 : 1;
    run->last_write_bytes = range.size();
    run->range.end = range.end;
  } else {
    *run = {.range = {std::min(run->range.begin, range.begin), run->range.end},
            .last_write_bytes = range.size()};
  }
  std::rotate(run, run + 1, runs_.end());
}

std::optional<WritePattern> PatternDetector::find_strided_pattern() const {
  if (runs_.empty()) return std::nullopt;
  const ByteRange last = runs_.back().range;
  std::optional<WritePattern> best;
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

std::optional<WritePattern> PatternDetector::find_sequential_pattern() const {
  if (runs_.empty()) return std::nullopt;
  const Run& run = runs_.back();
  if (run.equal_write_count < kSequentialEqualWriteCount &&
      run.write_count < kSequentialWriteCount) {
    return std::nullopt;
  }
  const uint64_t length = run.last_write_bytes;
  return WritePattern{run.range.end - length, length, length};
}

}  // namespace seamfs::client
