#include "server/fragments/maintenance/conversion_queue.h"

#include <algorithm>

namespace seamfs::fragments {
namespace {

constexpr int kPeriodsPerDelay = 16;
// Together about 30 MiB.
constexpr size_t kMaxRangeCount = 1 << 20;
constexpr size_t kMaxEntryCount = 1 << 15;

size_t count_ranges(const ConversionCandidates& candidates) {
  return candidates.chunk_indexes.get_range_count() + candidates.narrow_ranges.get_range_count();
}

}  // namespace

void ConversionCandidates::merge(const ConversionCandidates& other) {
  for (const ByteRange range : other.chunk_indexes.list_ranges()) chunk_indexes.insert(range);
  for (const ByteRange range : other.narrow_ranges.list_ranges()) narrow_ranges.insert(range);
  max_version = std::max(max_version, other.max_version);
}

void ConversionQueue::merge_candidates(ConversionCandidates& destination,
                                       const ConversionCandidates& source) {
  range_count_ -= count_ranges(destination);
  destination.merge(source);
  range_count_ += count_ranges(destination);
}

bool ConversionQueue::add_delayed(GroupFile file, const ConversionCandidates& candidates,
                                  TimePoint now) {
  if (range_count_ >= kMaxRangeCount || periods_.size() + due_.size() >= kMaxEntryCount) {
    return false;
  }
  Period*& period = last_periods_[file];
  if (period == nullptr || now > period->start_time + delay_ / kPeriodsPerDelay) {
    period = &periods_.emplace_back(file, now);
  }
  merge_candidates(period->candidates, candidates);
  return true;
}

void ConversionQueue::add_due(GroupFile file, const ConversionCandidates& candidates) {
  merge_candidates(due_[file], candidates);
  ready_files_.insert(file);
}

void ConversionQueue::advance_time(TimePoint now) {
  for (; !periods_.empty() && periods_.front().start_time + delay_ <= now; periods_.pop_front()) {
    const Period& period = periods_.front();
    add_due(period.file, period.candidates);
    range_count_ -= count_ranges(period.candidates);
    if (last_periods_.at(period.file) == &period) last_periods_.erase(period.file);
  }
}

GroupFile ConversionQueue::take_ready_file() {
  const auto next = ready_files_.upper_bound(last_taken_file_);
  last_taken_file_ =
      ready_files_.extract(next != ready_files_.end() ? next : ready_files_.begin()).value();
  return last_taken_file_;
}

void ConversionQueue::mark_as_ready(GroupFile file) {
  if (due_.contains(file)) ready_files_.insert(file);
}

void ConversionQueue::erase_due(GroupFile file, ByteRange chunk_indexes) {
  const auto entry = due_.find(file);
  if (entry == due_.end()) return;
  ConversionCandidates& candidates = entry->second;
  range_count_ -= count_ranges(candidates);
  candidates.chunk_indexes.erase(chunk_indexes);
  if (candidates.chunk_indexes.empty()) {
    due_.erase(entry);
    ready_files_.erase(file);
    return;
  }
  candidates.narrow_ranges.erase(
      {chunk_indexes.begin * kChunkBytes, chunk_indexes.end * kChunkBytes});
  range_count_ += count_ranges(candidates);
}

}  // namespace seamfs::fragments
