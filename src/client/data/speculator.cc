#include "client/data/speculator.h"

#include <bit>

namespace seamfs::client {
namespace {

constexpr size_t kMaxStreamCount = 8;
// A strided lease costs the same for any slot count and conflicts with no other writer of the
// same stride, so its horizon starts large. A sequential one may cover another writer's region.
constexpr uint64_t kInitialStridedSlotCount = 4096;
constexpr uint64_t kInitialSequentialWriteCount = 32;
constexpr uint64_t kHorizonGrowthFactor = 4;
constexpr uint64_t kMaxHorizonBytes = uint64_t{1} << 50;
constexpr uint64_t kReorderSlotCount = 64;
// A stream with this many writes has paid for its requests.
constexpr uint64_t kSuccessfulWriteCount = 256;
constexpr int kMaxFailureCount = 12;

uint64_t scale_horizon(uint64_t byte_count, uint64_t factor) {
  return std::min(byte_count, kMaxHorizonBytes / factor) * factor;
}

}  // namespace

uint64_t Speculator::Stream::get_reorder_bytes() const {
  return scale_horizon(pattern.stride, kReorderSlotCount);
}

bool Speculator::Stream::expects_write(ByteRange range) const {
  if (range.begin < pattern.offset || range.begin + get_reorder_bytes() < progress ||
      range.begin > requested_end || range.end > limit) {
    return false;
  }
  if (pattern.is_sequential()) return range.begin <= progress + get_reorder_bytes();
  return (range.begin - pattern.offset) % pattern.stride + range.size() <= pattern.length;
}

// Returns the slots that end in `window`, or the window itself for a sequential stream.
std::optional<StridedRange> Speculator::Stream::get_slots(ByteRange window) const {
  window = window.intersect({pattern.offset, limit});
  if (window.empty()) return std::nullopt;
  if (pattern.is_sequential()) return StridedRange::from_range(window);
  const auto count_slots_below = [this](uint64_t end) -> uint64_t {
    const uint64_t first_end = pattern.offset + pattern.length;
    return end < first_end ? 0 : (end - first_end) / pattern.stride + 1;
  };
  const uint64_t first_index = count_slots_below(window.begin);
  const uint64_t count = count_slots_below(window.end) - first_index;
  if (count == 0) return std::nullopt;
  return StridedRange{pattern.offset + first_index * pattern.stride, pattern.length, pattern.stride,
                      count};
}

bool Speculator::observe_write(ByteRange range, bool is_leased) {
  Stream* stream = find_stream(range);
  if (stream == nullptr || stream->pattern.is_sequential()) detector_.record_write(range);
  if (!is_leased) stream = detect_stream(stream);
  if (stream == nullptr) return false;
  if (!is_leased) repair_leases(*stream);
  advance_stream(*stream, range);
  return true;
}

void Speculator::add_hint(const StridedRange& pattern) {
  if (!pattern.is_valid()) return;
  Stream& stream = start_stream({pattern.offset, pattern.length, pattern.stride},
                                std::min(pattern.get_bounds().size(), kMaxHorizonBytes));
  stream.limit = pattern.get_bounds().end;
  extend_leases(stream);
}

void Speculator::handle_revoke(ByteRange range) {
  for (size_t index = streams_.size(); index-- > 0;) {
    const Stream& stream = streams_[index];
    const auto slots = stream.get_slots({stream.progress, stream.requested_end});
    if (!slots || !slots->find_first(range)) continue;
    SEAMFS_COVER("client.speculation_revoked");
    end_stream(index, true);
  }
}

void Speculator::add_skipped_ranges(ByteRange range, RangeSet& ranges) const {
  for (const Stream& stream : streams_) {
    for (const ByteRange skipped : stream.skipped.list_ranges(range)) ranges.insert(skipped);
  }
}

// Prefers a strided stream, because the parts of a large record also look sequential.
Speculator::Stream* Speculator::find_stream(ByteRange range) {
  auto found = streams_.end();
  for (auto stream = streams_.begin(); stream != streams_.end(); ++stream) {
    if (stream->expects_write(range) &&
        (found == streams_.end() || found->pattern.is_sequential())) {
      found = stream;
    }
  }
  if (found == streams_.end()) return nullptr;
  std::rotate(found, found + 1, streams_.end());
  return &streams_.back();
}

// Returns the stream of the last write: `current`, which may be null, or a new one.
Speculator::Stream* Speculator::detect_stream(Stream* current) {
  if (current != nullptr && !current->pattern.is_sequential()) return current;
  if (backoff_write_count_ > 0) {
    --backoff_write_count_;
    return current;
  }
  if (const auto pattern = detector_.find_strided_pattern()) {
    return &start_stream(*pattern, scale_horizon(pattern->stride, kInitialStridedSlotCount));
  }
  if (current != nullptr) return current;
  if (const auto pattern = detector_.find_sequential_pattern()) {
    return &start_stream(*pattern, scale_horizon(pattern->length, kInitialSequentialWriteCount));
  }
  return nullptr;
}

Speculator::Stream& Speculator::start_stream(WritePattern pattern, uint64_t horizon_bytes) {
  if (streams_.size() == kMaxStreamCount) {
    end_stream(0, streams_.front().write_count < kInitialSequentialWriteCount);
  }
  return streams_.emplace_back(Stream{.id = next_stream_id_++,
                                      .pattern = pattern,
                                      .progress = pattern.offset,
                                      .requested_end = pattern.offset,
                                      .horizon_bytes = horizon_bytes});
}

void Speculator::end_stream(size_t index, bool is_failure) {
  const StreamId id = streams_[index].id;
  if (streams_[index].write_count >= kSuccessfulWriteCount) failure_count_ = 0;
  if (is_failure) {
    failure_count_ = std::min(failure_count_ + 1, kMaxFailureCount);
    backoff_write_count_ = uint64_t{2} << failure_count_;
  }
  streams_.erase(streams_.begin() + static_cast<ptrdiff_t>(index));
  listener_.release_stream(id);
}

void Speculator::advance_stream(Stream& stream, ByteRange range) {
  ++stream.write_count;
  if (const auto slots = stream.get_slots({stream.progress, range.begin})) {
    stream.skipped.insert(slots->get_bounds());
  }
  stream.progress = std::max(stream.progress, range.end);
  if (!stream.skipped.empty()) {
    stream.skipped.erase(range);
    stream.skipped.erase(
        {0, stream.progress - std::min(stream.progress, stream.get_reorder_bytes())});
  }
  if (stream.requested_end < stream.limit &&
      stream.progress + stream.horizon_bytes / 2 > stream.requested_end) {
    extend_leases(stream);
  }
}

void Speculator::extend_leases(Stream& stream) {
  if (stream.requested_end > stream.pattern.offset) {
    stream.horizon_bytes = scale_horizon(stream.horizon_bytes, kHorizonGrowthFactor);
  }
  const uint64_t end = std::min(stream.progress + stream.horizon_bytes, stream.limit);
  const auto slots = stream.get_slots({std::exchange(stream.requested_end, end), end});
  if (slots) send_requests(stream.id, *slots, list_groups(layout_, *slots));
}

// Asks again where a grant was cropped, at exponentially growing intervals: the conflicting
// lease may be gone by now.
void Speculator::repair_leases(Stream& stream) {
  if (stream.cropped_groups.empty() || !std::has_single_bit(++stream.miss_count)) return;
  const auto slots = stream.get_slots({stream.progress, stream.requested_end});
  if (!slots) return;
  SEAMFS_COVER("client.speculation_repaired");
  const auto groups = std::exchange(stream.cropped_groups, {});
  send_requests(stream.id, *slots, {groups.begin(), groups.end()});
}

void Speculator::send_requests(StreamId stream, const StridedRange& slots,
                               const std::vector<GroupId>& groups) {
  ++context_.statistics.lease_round_trips;
  for (const GroupId group : groups) {
    ++pending_counts_[group];
    context_.router.submit(
        scope_, make_lease_request(layout_, group, slots),
        [this, stream, group, end = slots.get_bounds().end](const Result<Reply>& reply) {
          handle_reply(stream, group, end, reply);
        });
  }
}

void Speculator::handle_reply(StreamId id, GroupId group, uint64_t expected_end,
                              const Result<Reply>& reply) {
  if (--pending_counts_[group] == 0) pending_counts_.erase(group);
  const auto stream = std::ranges::find(streams_, id, &Stream::id);
  uint64_t granted_end = 0;
  if (reply && reply->response->has_lease()) {
    const wire::Lease& grant = reply->response->lease();
    if (stream == streams_.end()) {
      context_.router.send_release(group, layout_.inode, grant.id(), kWholeFile, false);
    } else {
      granted_end = leases_.add_lease(group, grant, id).windows.get_bounds().end;
    }
  }
  if (stream != streams_.end() && granted_end < expected_end) stream->cropped_groups.insert(group);
  listener_.handle_speculative_reply();
}

}  // namespace seamfs::client
