#include "client/read_ahead.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kMaxWindowBytes = 64 * kMiB;
// The window is this multiple of what has been read sequentially.
constexpr uint64_t kWindowFactor = 4;
// Concurrent reads of one stream may arrive out of order by this many read sizes.
constexpr uint64_t kReorderReadCount = 8;

}  // namespace

void ReadAhead::observe_read(ReadStream& stream, ByteRange range) {
  if (range.begin != stream.next_offset) {
    const uint64_t distance =
        std::max(range.begin, stream.next_offset) - std::min(range.begin, stream.next_offset);
    if (range.end > stream.requested_end || distance > kReorderReadCount * range.size() ||
        stream.sequential_bytes < kReorderReadCount * range.size()) {
      stream = {.next_offset = range.end};
      return;
    }
  }
  stream.next_offset = std::max(stream.next_offset, range.end);
  stream.sequential_bytes += range.size();
  if (range.overlaps(incomplete_range_)) stream.sequential_bytes = 0;

  const uint64_t window_bytes = std::min({stream.sequential_bytes * kWindowFactor, kMaxWindowBytes,
                                          context_.budget.get_limit_bytes() / 4});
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

bool ReadAhead::send_request(ByteRange piece) {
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
