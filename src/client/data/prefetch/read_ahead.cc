#include "client/data/prefetch/read_ahead.h"

#include <cmath>

#include "shared/protocol/lookup.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kMaxWindowBytes = 64 * kMiB;
// A window is this multiple of a stream's recent bytes. At a steady rate it therefore lasts for 0.4
// of a lookup lease.
constexpr double kWindowFactor = 4;
constexpr Duration kDecayTime = kLookupLeaseDuration / 10;
// Concurrent reads of one stream may arrive out of order by this many reads.
constexpr uint64_t kReorderReadCount = 8;
constexpr uint64_t kMaxSlotCount = 2048;
constexpr uint64_t kMinRefillSlotCount = 16;
// Fetching a gap of this size costs about as much as a lookup and a get.
constexpr uint64_t kMaxFetchedGapBytes = 8 * kKiB;
constexpr uint64_t kMinReadCountForGaps = 64;
// A shorter stream may be an accident, and must not shrink the windows of the others.
constexpr uint64_t kMinCountedReadCount = 4;
constexpr uint64_t kMinBatchRangeCount = 4;
constexpr uint64_t kMaxProbeBatchCount = 16;
constexpr size_t kMaxStreamCount = 512;
constexpr Duration kStreamTimeout = std::chrono::seconds(10);
constexpr size_t kMaxUnmatchedReadCount = 32;
constexpr uint32_t kMaxSearchInterval = 32;

}  // namespace

std::optional<ByteRange> ReadAhead::Stream::match_range(ByteRange range) const {
  if (slot.contains(range)) return slot;
  if (stride != 0) {
    const ByteRange next{slot.begin + stride, slot.end + stride};
    return next.contains(range) ? std::optional(next) : std::nullopt;
  }
  const uint64_t distance = std::max(range.begin, slot.end) - std::min(range.begin, slot.end);
  const bool is_reordered = range.end <= requested_end && read_count >= kReorderReadCount &&
                            distance <= kReorderReadCount * range.size();
  return distance == 0 || is_reordered ? std::optional(range) : std::nullopt;
}

bool ReadAhead::Stream::fetches_gaps() const {
  return stride != 0 && stride - slot.size() <= kMaxFetchedGapBytes && may_fetch_gaps &&
         read_count >= kMinReadCountForGaps;
}

void ReadAhead::Call::add_range(ByteRange next) {
  if (range_count == 1 && next.begin == range.end) {
    last_range.end = range.end = next.end;
    return;
  }
  is_strided &= next.size() == range.size() && next.begin > last_range.end &&
                (range_count == 1 || next.begin - last_range.begin == get_stride());
  last_range = next;
  ++range_count;
}

void ReadAhead::observe_read(ByteRange range) {
  if (call_) {
    call_->add_range(range);
    if (!call_->is_strided) return;
  } else {
    call_ = Call{range, range};
    call_task_.request();
  }
  if (cache_.is_available(range)) return;
  call_->is_available = false;
  call_->is_requested &= cache_.is_requested(range);
}

void ReadAhead::finish_call() {
  const Call call = std::exchange(call_, std::nullopt).value_or(Call{});
  if (call.range_count > 1) return finish_batch(call);
  if (std::exchange(last_range_, call.range) == call.range) return;
  // A program that polls reads the same slot again.
  if (std::ranges::count(streams_, call.range, &Stream::slot) > 0) return;
  history_.record_access(call.range);
  // Every match advances, so that an accidental stream takes no read from a real one.
  bool is_predicted = false;
  for (Stream& stream : streams_) {
    const auto slot = stream.match_range(call.range);
    is_predicted |= slot.has_value();
    if (slot && slot->end > stream.slot.end) advance_stream(stream, *slot, call);
  }
  if (!is_predicted && !search_history()) guess_stream(call);
}

// Near the writers, every prefetch would be deferred and then cancelled, which doubles the
// primary's work. So one slot is requested as a probe, and the window ends at the last probe that
// was granted.
void ReadAhead::finish_batch(const Call& call) {
  if (!call.is_strided || call.range_count < kMinBatchRangeCount) return;
  const uint64_t stride = call.get_stride();
  const auto stream = std::ranges::find_if(streams_, [&](const Stream& candidate) {
    return candidate.stride == stride && candidate.slot != call.range &&
           candidate.match_range(call.range) == call.range;
  });
  if (stream == streams_.end()) {
    add_stream(call.last_range, stride).batch_range_count = call.range_count;
    return;
  }
  const bool is_granted = !stream->probe.empty() && cache_.is_granted(stream->probe.begin);
  if (is_granted) stream->granted_end = std::max(stream->granted_end, stream->probe.end);
  advance_stream(*stream, call.last_range, call);
  if (stream->granted_end < call.range.end) stream->recent_bytes = 0;

  const bool is_in_flight =
      !is_granted && stream->probe.end > call.last_range.end && cache_.is_available(stream->probe);
  if (std::exchange(stream->batch_range_count, call.range_count) != call.range_count ||
      is_in_flight) {
    return;
  }
  stream->probe_batch_count =
      is_granted ? std::min(2 * stream->probe_batch_count, kMaxProbeBatchCount) : 2;
  const uint64_t distance = stream->probe_batch_count * call.range_count * stride;
  stream->probe = {call.last_range.begin + distance, call.last_range.end + distance};
  cache_.prefetch_range(stream->probe);
}

ReadAhead::Stream& ReadAhead::add_stream(ByteRange slot, uint64_t stride) {
  const TimePoint now = context_.runtime.get_time();
  std::erase_if(streams_, [&](const Stream& stream) {
    return now > stream.last_read_time + kStreamTimeout ||
           (slot.contains(stream.slot) &&
            (stream.stride == stride || stream.read_count < kMinCountedReadCount));
  });
  if (streams_.size() == kMaxStreamCount) {
    streams_.erase(std::ranges::min_element(streams_, {}, &Stream::last_read_time));
  }
  return streams_.emplace_back(Stream{.slot = slot, .stride = stride, .last_read_time = now});
}

void ReadAhead::guess_stream(const Call& call) {
  const ByteRange range = call.range;
  if (std::ranges::count(unmatched_reads_, range) > 0) return;
  if (const ByteRange* previous = find_predecessor(range)) {
    Stream& stream =
        add_stream(range, previous->end == range.begin ? 0 : range.end - previous->end);
    // Other matches may be a coincidence, or a header and its samples, so they need one more read.
    if (previous == &unmatched_reads_.back() && previous->size() == range.size()) {
      advance_stream(stream, range, call);
    }
  }
  if (unmatched_reads_.size() == kMaxUnmatchedReadCount) {
    unmatched_reads_.erase(unmatched_reads_.begin());
  }
  unmatched_reads_.push_back(range);
}

const ByteRange* ReadAhead::find_predecessor(ByteRange range) const {
  for (auto second = unmatched_reads_.rbegin(); second != unmatched_reads_.rend(); ++second) {
    if (second->end == range.begin) return &*second;
    if (second->size() != range.size() || second->end > range.begin) continue;
    const uint64_t stride = range.begin - second->begin;
    const ByteRange first{second->begin - stride, second->end - stride};
    if (std::count(second, unmatched_reads_.rend(), first) > 0) return &*second;
  }
  return nullptr;
}

bool ReadAhead::search_history() {
  if (++miss_count_ < search_interval_) return false;
  miss_count_ = 0;
  std::vector<SlotPattern> patterns = history_.find_periodic_patterns();
  if (patterns.empty()) {
    if (const auto pattern = history_.find_slot_pattern()) patterns.push_back(*pattern);
  }
  search_interval_ = patterns.empty() ? std::min(2 * search_interval_, kMaxSearchInterval) : 1;
  for (const SlotPattern& pattern : patterns) {
    const uint64_t max_slot_bytes = context_.budget.get_limit_bytes() / 4 / patterns.size();
    SEAMFS_COVER("client.read_pattern_found");
    const ByteRange slot = pattern.get_first_slot();
    // The other slots of the period have not been read yet.
    const uint64_t shift = slot.contains(last_range_) ? 0 : pattern.stride;
    add_stream({slot.begin - shift, slot.end - shift}, pattern.stride);
    cache_.prefetch_range({shift == 0 ? last_range_.end : slot.begin,
                           std::min(slot.end, slot.begin + max_slot_bytes)});
  }
  return !patterns.empty();
}

void ReadAhead::advance_stream(Stream& stream, ByteRange slot, const Call& call) {
  const TimePoint now = context_.runtime.get_time();
  const Duration elapsed = now - std::exchange(stream.last_read_time, now);
  stream.recent_bytes *= std::exp(-1.0 * elapsed / kDecayTime);
  if (slot.end <= stream.requested_end && !call.is_available) {
    const bool has_blocked_gap = call.is_requested && stream.fetches_gaps();
    if (has_blocked_gap) {
      stream.may_fetch_gaps = false;
      cache_.drop_range({slot.end, stream.requested_end});
    }
    // Without a blocked gap, the window has expired or was evicted or revoked.
    if (has_blocked_gap || !call.is_requested) {
      stream.requested_end = 0;
      stream.recent_bytes = 0;
    }
  }
  stream.slot = slot;
  const uint64_t call_bytes = call.range_count * slot.size();
  stream.recent_bytes += call_bytes;
  stream.requested_end = std::max(stream.requested_end, slot.end);
  ++stream.read_count;

  const size_t stream_count = context_.read_streams.renew_token(stream.token, now);
  if (stream.read_count < kMinCountedReadCount && slot.size() <= kMaxExtentBytes)
    stream.token.reset();
  const uint64_t max_window_bytes =
      std::min(kMaxWindowBytes, context_.budget.get_limit_bytes() / 2 / stream_count);
  // A slow program would let a larger window expire.
  const auto window_bytes = elapsed > kLookupLeaseDuration / kWindowFactor
                                ? call_bytes
                                : static_cast<uint64_t>(stream.recent_bytes * kWindowFactor);
  const bool is_batch = call.range_count > 1;
  if (stream.stride == 0) {
    request_span(stream, std::min(window_bytes, max_window_bytes));
  } else if (stream.fetches_gaps() && !is_batch) {
    request_span(stream, std::min(window_bytes / slot.size() * stream.stride, max_window_bytes));
  } else {
    const uint64_t end = is_batch ? stream.granted_end : kMaxFileBytes;
    request_slots(stream, std::min({window_bytes / slot.size(), kMaxSlotCount,
                                    max_window_bytes / (slot.size() + 2 * kExtentOverheadBytes),
                                    (end - std::min(slot.end, end)) / stream.stride}));
  }
}

// Both wait until the window has moved on, which keeps the lookups and the gets large.
void ReadAhead::request_span(Stream& stream, uint64_t window_bytes) {
  uint64_t end = std::min(stream.slot.end + window_bytes, kMaxFileBytes);
  if (end < stream.requested_end + window_bytes / 4) return;
  if (end - stream.requested_end >= kChunkBytes) end -= end % kChunkBytes;
  cache_.prefetch_range({std::exchange(stream.requested_end, end), end});
}

void ReadAhead::request_slots(Stream& stream, uint64_t slot_count) {
  const uint64_t requested_count = (stream.requested_end - stream.slot.end) / stream.stride;
  if (requested_count + std::max(std::min(slot_count / 2, kMinRefillSlotCount), slot_count / 4) >
      slot_count)
    return;
  for (uint64_t index = requested_count; index < slot_count; ++index) {
    stream.requested_end += stream.stride;
    cache_.prefetch_range({stream.requested_end - stream.slot.size(), stream.requested_end});
  }
}

}  // namespace seamfs::client
