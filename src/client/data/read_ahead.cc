#include "client/data/read_ahead.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kMaxWindowBytes = 64 * kMiB;
// The window is this multiple of what has been read sequentially.
constexpr uint64_t kWindowFactor = 4;
// Concurrent reads of one stream may arrive out of order by this many read sizes.
constexpr uint64_t kReorderReadCount = 8;
constexpr uint64_t kMaxStridedSlotCount = 256;
constexpr size_t kMaxStreamCount = 64;
constexpr size_t kMaxUnmatchedReadCount = 32;

}  // namespace

bool ReadAhead::Stream::predicts_range(ByteRange range) const {
  const ByteRange last = last_read.range;
  if (stride != 0) {
    // Concurrent reads, as in a batch, already name their slots, which read-ahead would duplicate.
    return range == ByteRange{last.begin + stride, last.end + stride} &&
           last_read.operation.expired();
  }
  const uint64_t distance = std::max(range.begin, last.end) - std::min(range.begin, last.end);
  const uint64_t reorder_bytes = kReorderReadCount * range.size();
  return distance == 0 || (range.end <= requested_end && distance <= reorder_bytes &&
                           predicted_bytes >= reorder_bytes);
}

void ReadAhead::observe_read(ObservedRead read, bool is_cache_miss) {
  const ByteRange range = read.range;
  const auto stream = std::ranges::find_if(streams_, [range](const Stream& candidate) {
    return candidate.last_read.range == range || candidate.predicts_range(range);
  });
  if (stream == streams_.end()) return detect_stream(std::move(read));
  streams_.splice(streams_.begin(), streams_, stream);
  if (range.end > stream->last_read.range.end) {
    advance_stream(*stream, std::move(read), is_cache_miss);
  }
}

void ReadAhead::detect_stream(ObservedRead read) {
  const ByteRange range = read.range;
  if (std::ranges::count(unmatched_reads_, range, &ObservedRead::range) > 0) return;
  if (const ObservedRead* predecessor = find_predecessor(range)) {
    const ByteRange previous = predecessor->range;
    if (streams_.size() == kMaxStreamCount) streams_.pop_back();
    streams_.push_front(
        {.last_read = read, .stride = previous.end == range.begin ? 0 : range.end - previous.end});
    // Other matches may be a coincidence, or a header and its samples, so they need one more read.
    if (predecessor == &unmatched_reads_.back() && previous.size() == range.size()) {
      advance_stream(streams_.front(), read, false);
    }
  }
  if (unmatched_reads_.size() == kMaxUnmatchedReadCount) {
    unmatched_reads_.erase(unmatched_reads_.begin());
  }
  unmatched_reads_.push_back(std::move(read));
}

const ReadAhead::ObservedRead* ReadAhead::find_predecessor(ByteRange range) const {
  for (const ObservedRead& read : unmatched_reads_) {
    if (read.range.end == range.begin) return &read;
  }
  for (auto second = unmatched_reads_.rbegin(); second != unmatched_reads_.rend(); ++second) {
    const ByteRange slot = second->range;
    if (slot.size() != range.size() || slot.end > range.begin || !second->operation.expired()) {
      continue;
    }
    const uint64_t stride = range.begin - slot.begin;
    const ByteRange first{slot.begin - stride, slot.end - stride};
    if (std::ranges::count(second, unmatched_reads_.rend(), first, &ObservedRead::range) > 0) {
      return &*second;
    }
  }
  return nullptr;
}

void ReadAhead::advance_stream(Stream& stream, ObservedRead read, bool is_cache_miss) {
  const ByteRange range = read.range;
  stream.last_read = std::move(read);
  // Read-ahead met the end of the file, a hole or a write lease, or its bytes were evicted.
  const bool has_failed = is_cache_miss && range.end <= stream.requested_end;
  stream.predicted_bytes = has_failed ? 0 : stream.predicted_bytes + range.size();
  stream.requested_end = std::max(stream.requested_end, range.end);

  const size_t stream_count =
      context_.read_streams.renew_token(stream.token, context_.runtime.get_time());
  const uint64_t max_window_bytes =
      std::min(kMaxWindowBytes, context_.budget.get_limit_bytes() / 4 / stream_count);
  if (stream.stride == 0) {
    request_window(stream, max_window_bytes);
  } else {
    request_slots(stream, max_window_bytes);
  }
}

void ReadAhead::request_window(Stream& stream, uint64_t max_window_bytes) {
  const uint64_t window_bytes = std::min(stream.predicted_bytes * kWindowFactor, max_window_bytes);
  const uint64_t end = std::min(stream.last_read.range.end + window_bytes, kMaxFileBytes);
  while (stream.requested_end < end) {
    const ByteRange piece = get_first_piece({stream.requested_end, end});
    // Waiting until the window has moved on keeps the requests large.
    if (piece.end % kChunkBytes != 0 && piece.size() < window_bytes / 2) return;
    if (!send_request(piece)) return;
    stream.requested_end = piece.end;
  }
}

void ReadAhead::request_slots(Stream& stream, uint64_t max_window_bytes) {
  const ByteRange range = stream.last_read.range;
  const uint64_t slot_count =
      std::min({stream.predicted_bytes / range.size() * kWindowFactor, kMaxStridedSlotCount,
                max_window_bytes / (range.size() + 2 * kExtentOverheadBytes),
                (kMaxFileBytes - range.end) / stream.stride});
  const uint64_t requested_count = (stream.requested_end - range.end) / stream.stride;
  // Waiting until half of the slots have been read keeps the batches large.
  if (requested_count > slot_count / 2) return;
  while (stream.requested_end < range.end + slot_count * stream.stride) {
    stream.requested_end += stream.stride;
    for_each_piece({stream.requested_end - range.size(), stream.requested_end},
                   [this](ByteRange piece) { send_request(piece); });
  }
}

bool ReadAhead::send_request(ByteRange piece) {
  if (read_cache_.is_cached(piece)) return true;
  auto charge = context_.budget.try_charge(piece.size());
  if (!charge) return false;
  const auto request = requests_.insert(requests_.end(), {piece, std::move(charge)});
  read_cache_.fetch(piece, wire::ReadRequest::READ_AHEAD, [this, request](const auto& /*reply*/) {
    std::vector<Task> waiters = std::move(request->waiters);
    requests_.erase(request);
    for (Task& waiter : waiters) waiter();
  });
  return true;
}

void ReadAhead::wait_for_requests(ByteRange range, Task task) {
  const auto request = std::ranges::find_if(
      requests_, [range](const Request& candidate) { return candidate.range.overlaps(range); });
  if (request == requests_.end()) {
    task();
    return;
  }
  const ByteRange rest{request->range.end, range.end};
  request->waiters.emplace_back(
      [this, rest, task = std::move(task)]() mutable { wait_for_requests(rest, std::move(task)); });
}

}  // namespace seamfs::client
