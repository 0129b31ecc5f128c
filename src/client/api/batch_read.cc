#include "client/api/batch_read.h"

#include <array>
#include <cstring>

#include "client/data/saved_read_errors.h"

namespace seamfs {
namespace {

constexpr uint64_t kMaxPieceBytes = 4 * kMiB;
constexpr uint64_t kMaxRoundBytes = 24 * kMiB;
constexpr size_t kMaxRoundPieces = 4096;

// The part of a request that one Client call reads.
struct Piece {
  seamfs_read_request* request = nullptr;
  ByteRange range;
  Result<ReadResult> result;
  bool is_copied = false;

  // Copies a successful result to the request's buffer, once, and frees its extents.
  void copy_result() {
    if (!result || std::exchange(is_copied, true)) return;
    auto* position = static_cast<std::byte*>(request->buffer) + (range.begin - request->offset);
    visit_read_result(*result, range.begin, [&](std::span<const std::byte> bytes) {
      std::memcpy(position, bytes.data(), bytes.size());
      position += bytes.size();
    });
    result->extents.clear();
  }
};

class BatchReader {
 public:
  BatchReader(BlockingClient& client, HandleId handle, std::optional<Duration> timeout)
      : client_(client), handle_(handle), timeout_(timeout) {}

  void add_request(seamfs_read_request& request) {
    request.result = 0;
    const ByteRange range = get_read_range(request.offset, request.length);
    if (timeout_ && range.size() != request.length) {
      return fail_request(request,
                          {EINVAL, fmt::format("offset={} length={} exceeds the size limit",
                                               request.offset, request.length)});
    }
    for (uint64_t begin = range.begin; begin < range.end; begin += kMaxPieceBytes) {
      const ByteRange piece = range.intersect({begin, begin + kMaxPieceBytes});
      if (round_bytes_ + piece.size() > kMaxRoundBytes || pieces_.size() == kMaxRoundPieces) {
        run_round();
        if (!is_next_piece(request, piece)) return;
      }
      if (has_missed_reply_) return fail_request(request, make_no_reply_error(piece).error());
      pieces_.push_back({.request = &request, .range = piece});
      round_bytes_ += piece.size();
    }
  }

  Status finish() {
    if (!pieces_.empty()) run_round();
    return std::move(status_);
  }

 private:
  // False once an earlier piece of the request has failed or has reached the end of the file.
  static bool is_next_piece(const seamfs_read_request& request, ByteRange range) {
    return request.result >= 0 && request.offset + request.result == range.begin;
  }

  void run_round() {
    const auto start_time = std::chrono::steady_clock::now();
    Completion<void> completion;
    size_t pending_count = pieces_.size();
    client_.run_exclusive([&](Client& client) {
      for (Piece& piece : pieces_) {
        start_read(client, piece.range, [&](Result<ReadResult> result) {
          piece.result = std::move(result);
          if (--pending_count == 0) return completion.complete({});
          // The other pieces may wait long for their writers. Freeing the frame now lets the next
          // one reuse its memory, which is still in the CPU cache.
          if (timeout_) piece.copy_result();
        });
      }
    });
    std::ignore = completion.wait();
    for (Piece& piece : pieces_) finish_piece(piece);
    pieces_.clear();
    round_bytes_ = 0;
    // A round with a timeout of 0 still returns what is saved.
    if (timeout_) {
      timeout_ = std::max(*timeout_ - (std::chrono::steady_clock::now() - start_time), Duration{});
    }
  }

  void start_read(Client& client, ByteRange range, Callback<ReadResult> callback) const {
    if (timeout_) return client.read_when_saved(handle_, range, *timeout_, std::move(callback));
    client.read(handle_, range, std::move(callback));
  }

  void finish_piece(Piece& piece) {
    seamfs_read_request& request = *piece.request;
    if (!is_next_piece(request, piece.range)) return;
    piece.result = confirm_short_read(client_, handle_, piece.range,
                                      get_read_range(request.offset, request.length).end,
                                      std::move(piece.result));
    if (!piece.result) return fail_request(request, std::move(piece.result.error()));
    piece.copy_result();
    request.result += static_cast<ssize_t>(piece.result->length);
  }

  void fail_request(seamfs_read_request& request, Error error) {
    request.result = -error.code;
    has_missed_reply_ |= timeout_ && is_no_reply_error(error);
    status_ = std::unexpected(std::move(error));
  }

  BlockingClient& client_;
  HandleId handle_;
  std::optional<Duration> timeout_;
  std::vector<Piece> pieces_;
  uint64_t round_bytes_ = 0;
  // The deadline has passed, and each further round could wait for the same server again.
  bool has_missed_reply_ = false;
  Status status_;
};

bool has_several_pieces(const seamfs_read_request& request) {
  return request.length > kMaxPieceBytes;
}

// The pieces of a request wait separately, so one can be older than the wait of another. A request
// of several pieces therefore succeeds only in a pass with a timeout of 0.
Status read_large_saved_ranges(BlockingClient& client, HandleId handle,
                               std::span<seamfs_read_request> requests, Duration timeout) {
  using RequestList = std::vector<seamfs_read_request*>;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  Status last_error;
  const auto run_pass = [&](const RequestList& pass_requests, Duration pass_timeout) {
    BatchReader reader(client, handle, pass_timeout);
    for (seamfs_read_request* request : pass_requests) reader.add_request(*request);
    if (Status status = reader.finish(); !status) last_error = std::move(status);
  };
  RequestList large_requests;
  RequestList waiting_requests;
  for (seamfs_read_request& request : requests) {
    (has_several_pieces(request) ? large_requests : waiting_requests).push_back(&request);
  }
  while (!large_requests.empty()) {
    run_pass(large_requests, Duration{});
    std::erase_if(large_requests,
                  [](const auto* request) { return request->result != -ETIMEDOUT; });
    const Duration remaining = deadline - std::chrono::steady_clock::now();
    if (remaining <= Duration{}) large_requests.clear();
    waiting_requests.insert(waiting_requests.end(), large_requests.begin(), large_requests.end());
    run_pass(std::exchange(waiting_requests, {}), std::max(remaining, Duration{}));
    std::erase_if(large_requests, [](const auto* request) { return request->result < 0; });
  }
  const bool has_failed =
      std::ranges::any_of(requests, [](const auto& request) { return request.result < 0; });
  return has_failed ? last_error : Status{};
}

}  // namespace

Status read_batch(BlockingClient& client, HandleId handle, std::span<seamfs_read_request> requests,
                  std::optional<Duration> timeout) {
  if (timeout && std::ranges::any_of(requests, has_several_pieces)) {
    return read_large_saved_ranges(client, handle, requests, *timeout);
  }
  BatchReader reader(client, handle, timeout);
  for (seamfs_read_request& request : requests) reader.add_request(request);
  return reader.finish();
}

Result<ReadResult> confirm_short_read(BlockingClient& client, HandleId handle, ByteRange range,
                                      uint64_t call_end, Result<ReadResult> result) {
  if (!result || result->length == range.size() || range.end >= call_end) return result;
  const auto listing = client.call(&Client::list_extents, handle, ByteRange{range.end, call_end},
                                   /*is_coherent=*/true);
  SEAMFS_RETURN_IF_ERROR(listing);
  if (listing->entries.empty() && listing->listed_end >= call_end) return result;
  return client.call(&Client::read, handle, range);
}

ByteRange get_read_range(uint64_t offset, uint64_t length) {
  const uint64_t begin = std::min(offset, kMaxFileBytes);
  return {begin, begin + std::min(length, kMaxFileBytes - begin)};
}

void visit_read_result(const ReadResult& result, uint64_t offset,
                       const std::function<void(std::span<const std::byte>)>& visit) {
  static constexpr std::array<std::byte, 64 * kKiB> kZeros{};
  const ByteRange range{offset, offset + result.length};
  const auto visit_hole = [&](uint64_t end) {
    for (; offset < end; offset = std::min(end, offset + kZeros.size())) {
      visit(std::span(kZeros).first(std::min(kZeros.size(), end - offset)));
    }
  };
  for (const Extent& extent : result.extents) {
    const ByteRange part = extent.get_range().intersect(range);
    if (part.empty()) continue;
    SEAMFS_CHECK(part.begin >= offset, "extent at {} overlaps its predecessor", part.begin);
    visit_hole(part.begin);
    visit(extent.data.get_bytes().subspan(part.begin - extent.offset, part.size()));
    offset = part.end;
  }
  visit_hole(range.end);
}

}  // namespace seamfs
