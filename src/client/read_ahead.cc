#include "client/read_ahead.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kMaxWindowBytes = 64 * kMiB;
// The window is this multiple of what has been read sequentially.
constexpr uint64_t kWindowFactor = 4;
// Concurrent reads of one stream may arrive out of order by this many read sizes.
constexpr uint64_t kReorderReadCount = 8;
constexpr uint64_t kMaxStridedSlotCount = 256;

}  // namespace

void ReadAhead::observe_read(ReadStream& stream, ByteRange range) {
  advance_sequential(stream.sequential, range);
  advance_strided(stream.strided, range);
}

uint64_t ReadAhead::get_max_window_bytes() const {
  return std::min(kMaxWindowBytes, context_.budget.get_limit_bytes() / 4);
}

void ReadAhead::advance_sequential(ReadStream::Sequential& stream, ByteRange range) {
  if (range.begin != stream.next_offset) {
    const uint64_t distance =
        std::max(range.begin, stream.next_offset) - std::min(range.begin, stream.next_offset);
    if (range.end > stream.requested_end || distance > kReorderReadCount * range.size() ||
        stream.byte_count < kReorderReadCount * range.size()) {
      stream = {.next_offset = range.end};
      return;
    }
  }
  stream.next_offset = std::max(stream.next_offset, range.end);
  stream.byte_count += range.size();
  if (range.overlaps(incomplete_range_)) stream.byte_count = 0;

  const uint64_t window_bytes = std::min(stream.byte_count * kWindowFactor, get_max_window_bytes());
  stream.requested_end = std::max(stream.requested_end, range.end);
  const uint64_t end = std::min(range.end + window_bytes, kMaxFileBytes);
  while (stream.requested_end < end) {
    const ByteRange piece = get_first_piece({stream.requested_end, end});
    // Waiting until the window has moved on keeps the requests large.
    if (piece.end % kChunkBytes != 0 && piece.size() < window_bytes / 2) return;
    if (!send_request(piece)) return;
    stream.requested_end = piece.end;
  }
}

void ReadAhead::advance_strided(ReadStream::Strided& stream, ByteRange range) {
  const ByteRange previous = std::exchange(stream.last_read, range);
  const bool is_forward = range.size() == previous.size() && range.begin > previous.end;
  const uint64_t stride = is_forward ? range.begin - previous.begin : 0;
  if (stride == 0 || stride != stream.stride || range.overlaps(incomplete_range_)) {
    stream = {.last_read = range, .stride = stride};
    return;
  }
  if (stream.requested_count > 0) --stream.requested_count;
  const uint64_t slot_count =
      std::min({++stream.read_count * kWindowFactor, kMaxStridedSlotCount,
                get_max_window_bytes() / (range.size() + 2 * kExtentOverheadBytes),
                (kMaxFileBytes - range.end) / stride});
  // Waiting until half of the slots have been read keeps the batches large.
  if (stream.requested_count > slot_count / 2) return;
  while (stream.requested_count < slot_count) {
    const uint64_t distance = ++stream.requested_count * stride;
    for_each_piece({range.begin + distance, range.end + distance},
                   [this](ByteRange piece) { send_request(piece); });
  }
}

bool ReadAhead::send_request(ByteRange piece) {
  if (read_cache_.is_cached(piece)) return true;
  auto charge = context_.budget.try_charge(piece.size());
  if (!charge) return false;
  const auto request = requests_.insert(requests_.end(), {piece, std::move(charge)});
  read_cache_.fetch(piece, wire::ReadRequest::READ_AHEAD, [this, request](Result<Reply> reply) {
    uint64_t byte_count = 0;
    if (reply) {
      for (const Extent& extent : reply->extents) byte_count += extent.data.size();
    }
    if (byte_count < request->range.size()) incomplete_range_ = request->range;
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
