#include "client/data/leases/lease_prefetcher.h"

#include <bit>
#include <tuple>
#include <utility>

namespace seamfs::client {
namespace {

constexpr size_t kMaxGuessedStreamCount = 8;
constexpr size_t kMaxBacklogStreamCount = 64;
constexpr size_t kMaxConfirmedStreamCount = 256;
// Among more unpredicted writes, three records are often equally spaced by chance.
constexpr uint64_t kMaxWritesBeforeStridedGuess = 12;
// File headers may precede the first record.
constexpr uint64_t kMaxWritesBeforeLearnedPattern = 8;
// A strided lease costs the same for any slot count and conflicts with no other writer of the
// same stride, so its horizon starts large. A sequential one may cover another writer's region.
constexpr uint64_t kInitialStridedSlotCount = 4096;
constexpr uint64_t kInitialSequentialWriteCount = 32;
// Beyond a backlog of unknown length lie saved records, whose readers a write lease delays.
constexpr uint64_t kInitialBacklogSlotCount = 32;
constexpr uint64_t kHorizonGrowthFactor = 4;
constexpr uint64_t kMaxHorizonBytes = uint64_t{1} << 50;
constexpr uint64_t kReorderSlotCount = 64;
// A stream with this many writes is no accident. With one more for each group, it has paid for its
// requests.
constexpr uint64_t kEstablishedWriteCount = 8;
// A longer period cannot explain a stream with this many writes.
constexpr uint64_t kProvenWriteCount = 256;
constexpr int kMaxFailureCount = 12;
// A stream ends after this many writes outside it.
constexpr uint64_t kMaxIdleWriteCount = 2 * AccessHistory::kMaxAccessCount;
constexpr uint64_t kMaxIdleBacklogWriteCount = 256;
constexpr uint64_t kIdleCheckInterval = 64;
constexpr size_t kMaxGapCount = 256;
constexpr size_t kMaxLateSlotCount = kMaxBacklogStreamCount;
// After this many searches without a result, only one unleased write in kSearchInterval searches.
constexpr uint64_t kMaxFailedSearchCount = AccessHistory::kMaxAccessCount / 2;
constexpr uint64_t kSearchInterval = 17;  // Prime, so that it selects every part of a record.

uint64_t scale_horizon(uint64_t byte_count, uint64_t factor) {
  return std::min(byte_count, kMaxHorizonBytes / factor) * factor;
}

}  // namespace

uint64_t LeasePrefetcher::Stream::get_reorder_bytes() const {
  return scale_horizon(pattern.stride, kReorderSlotCount);
}

bool LeasePrefetcher::Stream::is_established() const {
  return !pattern.is_sequential() && evidence != Evidence::kBacklog &&
         write_count >= kEstablishedWriteCount;
}

std::optional<ByteRange> LeasePrefetcher::Stream::find_slot(ByteRange range) const {
  const uint64_t phase =
      (range.begin + pattern.stride - pattern.offset % pattern.stride) % pattern.stride;
  if (phase > range.begin || phase + range.size() > pattern.length) return std::nullopt;
  return ByteRange{range.begin - phase, range.begin - phase + pattern.length};
}

bool LeasePrefetcher::Stream::expects_write(ByteRange range) const {
  if (range.begin < pattern.offset || range.begin + get_reorder_bytes() < progress ||
      range.begin > requested_end + (is_tentative ? pattern.stride : 0) || range.end > limit) {
    return false;
  }
  if (pattern.is_sequential()) return range.begin <= progress + get_reorder_bytes();
  return find_slot(range).has_value();
}

// Returns the slots that end in `window`, or the window itself for a sequential stream.
std::optional<StridedRange> LeasePrefetcher::Stream::get_slots(ByteRange window) const {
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

bool LeasePrefetcher::Stream::has_unwritten_slot(ByteRange range) const {
  const auto slots = get_slots({pattern.offset, requested_end});
  if (!slots) return false;
  const auto has_slot = [&](ByteRange part) { return slots->find_first(part).has_value(); };
  return has_slot(range.intersect({progress, kMaxFileBytes})) ||
         std::ranges::any_of(skipped.list_ranges(range), has_slot);
}

bool LeasePrefetcher::observe_write(ByteRange range, bool is_leased) {
  ++write_count_;
  written_bytes_ += range.size();
  history_.record_access(range);
  Stream* stream = find_stream(range);
  if (stream == nullptr || stream->pattern.is_sequential()) detector_.record_write(range);
  if (!is_leased) {
    ++unleased_write_count_;
    start_streams(range);
    stream = find_stream(range);
  }
  const bool is_in_stream = stream != nullptr;
  if (is_in_stream) {
    if (is_leased) {
      ++stream->hit_count;
    } else {
      repair_leases(*stream);
    }
    advance_stream(*stream, range);
  }
  // A late write goes to the column of the stream that has passed its slot.
  if (!is_in_stream || stream->evidence == Evidence::kBacklog) {
    stream = find_passed_stream(range);
    if (stream != nullptr) stream->written_bytes += range.size();
  }
  bands_.observe_write(range, describe_stream(stream));
  if (write_count_ % kIdleCheckInterval == 0) end_idle_streams();
  return is_in_stream;
}

StrideEvidence LeasePrefetcher::get_stride_evidence(ByteRange range) {
  const Stream* passed = find_passed_stream(range);
  return describe_stream(passed != nullptr ? passed : find_stream(range));
}

ByteRange LeasePrefetcher::lease_record(ByteRange range, bool may_overestimate) {
  const ByteRange record = detector_.predict_record(range, may_overestimate);
  for_each_piece(record, [&](ByteRange piece) {
    if (piece.overlaps(range) || !layout_.is_band_known(piece.begin) ||
        leases_.is_writable(piece)) {
      return;
    }
    send_requests(0, StridedRange::from_range(piece), {layout_.get_group(piece.begin)});
  });
  return record;
}

void LeasePrefetcher::add_hint(const StridedRange& pattern) {
  if (!pattern.is_valid()) return;
  Stream& stream =
      start_stream({pattern.offset, pattern.length, pattern.stride}, Evidence::kConfirmed);
  stream.horizon_bytes = std::min(pattern.get_bounds().size(), kMaxHorizonBytes);
  stream.limit = pattern.get_bounds().end;
  stream.is_hinted = true;
  stream.is_tentative = false;
  extend_leases(stream);
}

void LeasePrefetcher::handle_revoke(ByteRange range) {
  if (range == kWholeFile && !streams_.empty())
    save_learned_patterns(streams_.back().pattern.stride);
  for (size_t index = streams_.size(); index-- > 0;) {
    Stream& stream = streams_[index];
    if (!stream.has_unwritten_slot(range)) continue;
    SEAMFS_COVER("client.speculation_revoked");
    // A truncation does not disprove a pattern. One that presizes the file leaves the next slots.
    const bool is_truncation = range.end == kMaxFileBytes;
    if (is_truncation && range.begin > stream.progress) {
      const std::vector<GroupId> groups = layout_.list_all_groups();
      stream.cropped_groups.insert(groups.begin(), groups.end());
    } else if (stream.is_established() && range.begin > stream.progress + stream.pattern.stride) {
      // A faster writer has reached a change of the stride. The slots before it may still be right.
      SEAMFS_COVER("client.speculation_shortened");
      stream.limit = range.begin;
      listener_.release_stream(stream.id, stream.limit);
    } else {
      end_stream(index, /*is_failure=*/!is_truncation);
    }
  }
}

void LeasePrefetcher::add_skipped_ranges(ByteRange range, RangeSet& ranges) const {
  for (const Stream& stream : streams_) {
    for (const ByteRange skipped : stream.skipped.list_ranges(range)) ranges.insert(skipped);
  }
}

uint64_t LeasePrefetcher::get_release_limit(StreamId stream) const {
  const auto found = std::ranges::find(streams_, stream, &Stream::id);
  const bool is_active = found != streams_.end() && found->evidence != Evidence::kGuessed &&
                         write_count_ - found->last_write_index < AccessHistory::kMaxAccessCount;
  return is_active ? found->progress : kMaxFileBytes;
}

bool LeasePrefetcher::is_dominant(const Stream& stream, uint64_t recent_bytes) const {
  return 4 * stream.written_bytes >=
         3 * (written_bytes_ - recent_bytes - stream.earlier_file_bytes);
}

StrideEvidence LeasePrefetcher::describe_stream(const Stream* stream) const {
  if (stream == nullptr || stream->pattern.is_sequential()) return {};
  // A writer with several slots in each row would commit to a column for each.
  if (!is_dominant(*stream)) return {};
  return {stream->pattern.stride, {stream->pattern.offset, stream->progress}, stream->start_time};
}

// Prefers a strided stream, because the parts of a large record also look sequential, then a
// one that is no guess, then one that has not passed `range`.
LeasePrefetcher::Stream* LeasePrefetcher::find_stream(ByteRange range) {
  const auto get_rank = [range](const Stream& stream) {
    return std::tuple(!stream.pattern.is_sequential(), stream.evidence != Evidence::kGuessed,
                      stream.progress <= range.begin, stream.progress);
  };
  Stream* found = nullptr;
  for (Stream& stream : streams_) {
    if (stream.expects_write(range) && (found == nullptr || get_rank(stream) > get_rank(*found))) {
      found = &stream;
    }
  }
  return found;
}

LeasePrefetcher::Stream* LeasePrefetcher::find_passed_stream(ByteRange range) {
  Stream* found = nullptr;
  for (Stream& stream : streams_) {
    if (!stream.is_established() || (found != nullptr && found->progress >= stream.progress)) {
      continue;
    }
    const auto slot = stream.find_slot(range);
    if (slot && slot->end + stream.pattern.length < stream.progress) found = &stream;
  }
  return found;
}

bool LeasePrefetcher::is_successful(const Stream& stream) const {
  return stream.write_count >= kEstablishedWriteCount + layout_.group_count;
}

// Late writes lie at multiples of the stride from each other, so chance would make them look like
// patterns of ever new strides. Only an exact repetition or a backlog starts a stream for them.
void LeasePrefetcher::start_streams(ByteRange range) {
  const bool is_late = find_passed_stream(range) != nullptr;
  if (!is_late) {
    end_abandoned_stream(range);
    start_learned_streams(range);
  }
  start_confirmed_streams(range, is_late);
  if (!is_late) return start_guessed_stream(range);
  if (Stream* passed = find_passed_stream(range)) start_backlog_stream(range, *passed);
}

// A backlog is a gap that the stream has left, or three late writes to consecutive slots.
void LeasePrefetcher::start_backlog_stream(ByteRange range, Stream& passed) {
  const auto is_running = [range](const Stream& stream) {
    return stream.evidence == Evidence::kBacklog && stream.expects_write(range);
  };
  if (is_backing_off(Evidence::kBacklog) || std::ranges::any_of(streams_, is_running)) return;
  const ByteRange slot = passed.find_slot(range).value_or(range);
  const SlotPattern pattern{slot.begin, slot.size(), passed.pattern.stride};
  const auto gap = passed.gaps.find_first({slot.begin, kMaxFileBytes});
  const bool is_in_gap = gap && gap->begin == slot.begin && gap->size() > pattern.stride;
  const bool is_run = std::ranges::count(late_slots_, slot.begin - pattern.stride) > 0 &&
                      std::ranges::count(late_slots_, slot.begin - 2 * pattern.stride) > 0;
  if (late_slots_.size() == kMaxLateSlotCount) late_slots_.pop_front();
  late_slots_.push_back(slot.begin);
  if (!is_in_gap && !is_run) return;
  SEAMFS_COVER("client.backlog_leased");
  const uint64_t limit = is_in_gap ? gap->end : passed.progress - pattern.length;
  if (is_in_gap) passed.gaps.erase(*gap);
  Stream& stream = start_stream(pattern, Evidence::kBacklog);
  stream.limit = limit;
  stream.horizon_bytes = scale_horizon(
      pattern.stride, is_in_gap ? kInitialStridedSlotCount : kInitialBacklogSlotCount);
}

// Continues the patterns of the previous file, if one of the first writes lies in their slots.
// They serve a further file only if they prove right in this one.
void LeasePrefetcher::start_learned_streams(ByteRange range) {
  if (!streams_.empty() || unleased_write_count_ > kMaxWritesBeforeLearnedPattern ||
      is_backing_off(Evidence::kGuessed) || is_backing_off(Evidence::kConfirmed)) {
    return;
  }
  std::vector<SlotPattern> patterns = context_.learned_patterns;
  bool is_expected = false;
  for (SlotPattern& pattern : patterns) {
    if (pattern.is_sequential() && range.begin != 0) return;
    // Move to the first slot that begins less than one stride below `range`.
    pattern.offset %= pattern.stride;
    if (pattern.offset < range.begin) {
      pattern.offset += (range.begin - pattern.offset) / pattern.stride * pattern.stride;
    }
    is_expected = is_expected || pattern.get_first_slot().contains(range);
  }
  if (!is_expected) return;
  context_.learned_patterns.clear();
  start_missing_streams(patterns);
}

void LeasePrefetcher::start_confirmed_streams(ByteRange range, bool is_late) {
  if (is_backing_off(Evidence::kConfirmed)) return;
  if (failed_search_count_ >= kMaxFailedSearchCount &&
      unleased_write_count_ % kSearchInterval != 0) {
    return;
  }
  const Stream* current = find_stream(range);
  const bool is_confirmed = current != nullptr && current->evidence == Evidence::kConfirmed;
  if (is_confirmed && has_pending_request(layout_.get_group(range.begin))) return;
  std::vector<SlotPattern> patterns = history_.find_periodic_patterns();
  if (!patterns.empty()) {
    end_disproved_streams(patterns);
  } else if (!is_confirmed && !is_late) {
    if (const auto pattern = history_.find_slot_pattern()) patterns.push_back(*pattern);
  }
  failed_search_count_ = patterns.empty() ? failed_search_count_ + 1 : 0;
  start_missing_streams(patterns);
}

void LeasePrefetcher::start_guessed_stream(ByteRange range) {
  const Stream* current = find_stream(range);
  if (current != nullptr && !current->pattern.is_sequential()) return;
  if (is_backing_off(Evidence::kGuessed) || is_backing_off(Evidence::kConfirmed)) return;
  std::optional<SlotPattern> pattern;
  if (unleased_write_count_ - last_success_index_ <= kMaxWritesBeforeStridedGuess) {
    pattern = detector_.find_strided_pattern();
  }
  if (!pattern && current == nullptr) pattern = detector_.find_sequential_pattern();
  if (pattern) start_stream(*pattern, Evidence::kGuessed);
}

void LeasePrefetcher::start_missing_streams(const std::vector<SlotPattern>& patterns) {
  for (const SlotPattern& pattern : patterns) {
    const auto existing = std::ranges::find_if(streams_, [&](const Stream& stream) {
      return (pattern.is_sequential()
                  ? stream.pattern.is_sequential()
                  : stream.pattern.stride == pattern.stride && stream.progress <= pattern.offset) &&
             stream.expects_write(pattern.get_first_slot());
    });
    if (pattern.is_sequential()) {
      // No repetition tells where another writer's region begins, so this remains a guess.
      if (existing != streams_.end() || is_backing_off(Evidence::kGuessed)) continue;
      extend_leases(start_stream(pattern, Evidence::kGuessed));
    } else if (existing == streams_.end()) {
      extend_leases(start_stream(pattern, Evidence::kConfirmed));
    } else {
      existing->evidence = Evidence::kConfirmed;
    }
  }
}

// Ends the detected streams that took a part of one period of `patterns` for a shorter period.
// Their leases cover the slots of other writers.
void LeasePrefetcher::end_disproved_streams(const std::vector<SlotPattern>& patterns) {
  const SlotPattern& first = patterns.front();
  if (std::ranges::any_of(patterns, &SlotPattern::is_sequential)) return;
  for (size_t index = streams_.size(); index-- > 0;) {
    const Stream& stream = streams_[index];
    if (stream.pattern.stride < first.stride && !stream.is_hinted &&
        stream.write_count < kProvenWriteCount) {
      end_stream(index, false);
    }
  }
}

// If a writer with one slot in each row writes a record between its future slots, the stride has
// changed. Its leases would crop the other writers' new ones, and cost each a revoke.
void LeasePrefetcher::end_abandoned_stream(ByteRange range) {
  if (find_stream(range) != nullptr) return;
  for (size_t index = streams_.size(); index-- > 0;) {
    Stream& stream = streams_[index];
    if (stream.pattern.is_sequential() || stream.evidence == Evidence::kBacklog ||
        stream.write_count < 2 || stream.is_hinted || range.begin < stream.progress ||
        (range.begin - stream.progress) / stream.pattern.stride >= kInitialStridedSlotCount ||
        !is_dominant(stream, stream.foreign_bytes + range.size())) {
      continue;
    }
    stream.foreign_bytes += range.size();
    if (stream.foreign_bytes < stream.pattern.length) continue;
    SEAMFS_COVER("client.speculation_abandoned");
    if (stream.is_established()) {
      stride_slot_counts_ = {(stream.progress - stream.pattern.offset) / stream.pattern.stride + 1,
                             stride_slot_counts_[0]};
    }
    end_stream(index, /*is_failure=*/true);
  }
}

void LeasePrefetcher::end_idle_streams() {
  for (size_t index = streams_.size(); index-- > 0;) {
    const Stream& stream = streams_[index];
    const uint64_t max_count =
        stream.evidence == Evidence::kBacklog ? kMaxIdleBacklogWriteCount : kMaxIdleWriteCount;
    if (stream.is_hinted || write_count_ - stream.last_write_index <= max_count) continue;
    SEAMFS_COVER("client.speculation_expired");
    end_stream(index, /*is_failure=*/stream.progress < stream.limit);
  }
}

void LeasePrefetcher::save_learned_patterns(uint64_t stride) {
  std::vector<SlotPattern> patterns;
  for (const Stream& stream : streams_) {
    if (stream.pattern.stride == stride && !stream.pattern.is_sequential()) {
      patterns.push_back(stream.pattern);
    }
  }
  if (!patterns.empty()) context_.learned_patterns = std::move(patterns);
}

LeasePrefetcher::Stream& LeasePrefetcher::start_stream(SlotPattern pattern, Evidence evidence) {
  const size_t max_count =
      std::array{kMaxBacklogStreamCount, kMaxGuessedStreamCount, kMaxConfirmedStreamCount}.at(
          std::to_underlying(evidence));
  if (std::cmp_greater_equal(std::ranges::count(streams_, evidence, &Stream::evidence),
                             max_count)) {
    const auto oldest = std::ranges::min_element(streams_, {}, [evidence](const Stream& stream) {
      return std::pair(stream.evidence != evidence, stream.last_write_index);
    });
    end_stream(oldest - streams_.begin(), /*is_failure=*/oldest->progress < oldest->limit);
  }
  uint64_t slot_count =
      pattern.is_sequential() ? kInitialSequentialWriteCount : kInitialStridedSlotCount;
  // Slots beyond the next change of the stride would cost revokes.
  const uint64_t expected_count = std::ranges::max(stride_slot_counts_);
  const bool is_tentative = !pattern.is_sequential() && evidence != Evidence::kBacklog &&
                            expected_count > 1 && expected_count < slot_count;
  if (is_tentative) slot_count = expected_count - 1;  // The horizon follows the first write.
  return streams_.emplace_back(Stream{.id = next_stream_id_++,
                                      .pattern = pattern,
                                      .evidence = evidence,
                                      .is_tentative = is_tentative,
                                      .start_time = context_.runtime.get_time(),
                                      .last_write_index = write_count_,
                                      .progress = pattern.offset,
                                      .requested_end = pattern.offset,
                                      .horizon_bytes = scale_horizon(pattern.stride, slot_count),
                                      .earlier_file_bytes = written_bytes_});
}

void LeasePrefetcher::end_stream(size_t index, bool is_failure) {
  const StreamId id = streams_[index].id;
  Backoff& backoff = get_backoff(streams_[index].evidence);
  if (is_successful(streams_[index])) {
    backoff.failure_count = 0;
  } else if (is_failure && unleased_write_count_ >= backoff.end_write_count) {
    // The streams of one period fail together, which counts once.
    backoff.failure_count = std::min(backoff.failure_count + 1, kMaxFailureCount);
    backoff.end_write_count = unleased_write_count_ + (uint64_t{2} << backoff.failure_count);
  }
  streams_.erase(streams_.begin() + static_cast<ptrdiff_t>(index));
  listener_.release_stream(id, 0);
}

void LeasePrefetcher::advance_stream(Stream& stream, ByteRange range) {
  stream.written_bytes += range.size();
  stream.last_write_index = write_count_;
  stream.foreign_bytes = 0;
  if (stream.is_established() && is_successful(stream)) last_success_index_ = unleased_write_count_;
  const uint64_t second_slot_begin = stream.pattern.offset + stream.pattern.stride;
  if (stream.progress <= second_slot_begin && range.end > second_slot_begin) {
    save_learned_patterns(stream.pattern.stride);
  }
  // A program that writes this file from its start, as tar does, writes its next one so too.
  if (stream.pattern.is_sequential() && range.begin > 0 && range.end == written_bytes_ &&
      context_.learned_patterns.empty()) {
    context_.learned_patterns = {{0, stream.pattern.length, stream.pattern.length}};
  }
  if (const auto slots = stream.get_slots({stream.progress, range.begin})) {
    stream.skipped.insert(slots->get_bounds());
    if (slots->count > 1) stream.gaps.insert(slots->get_bounds());
    if (stream.gaps.get_range_count() > kMaxGapCount) {
      stream.gaps.erase(stream.gaps.find_first(kWholeFile).value_or(ByteRange{}));
    }
  } else if (range.end > stream.progress || stream.skipped.overlaps(range)) {
    ++stream.write_count;
  }
  stream.progress = std::max(stream.progress, range.end);
  if (!stream.skipped.empty()) {
    stream.gaps.erase({range.begin, range.begin + stream.pattern.stride});
    stream.skipped.erase(range);
    stream.skipped.erase(
        {0, stream.progress - std::min(stream.progress, stream.get_reorder_bytes())});
  }
  const uint64_t margin_bytes = stream.is_tentative ? 0 : stream.horizon_bytes / 2;
  if (stream.requested_end < stream.limit &&
      stream.progress + margin_bytes > stream.requested_end) {
    extend_leases(stream);
  }
}

void LeasePrefetcher::extend_leases(Stream& stream) {
  if (stream.requested_end > stream.pattern.offset) {
    stream.is_tentative = false;
    stream.horizon_bytes = scale_horizon(stream.horizon_bytes, kHorizonGrowthFactor);
  }
  const uint64_t end = std::min(stream.progress + stream.horizon_bytes, stream.limit);
  const auto slots = stream.get_slots({std::exchange(stream.requested_end, end), end});
  if (slots) send_requests(stream.id, *slots, list_groups(layout_, *slots));
}

// Asks again where a grant was cropped, at exponentially growing intervals: the conflicting
// lease may be gone by now. The other streams of the period share that round trip.
void LeasePrefetcher::repair_leases(Stream& stream) {
  if (std::exchange(stream.hit_count, 0) >= kEstablishedWriteCount) stream.miss_count = 0;
  if (stream.cropped_groups.empty() || !std::has_single_bit(++stream.miss_count)) return;
  for (Stream& cropped : streams_) {
    if (cropped.pattern.stride != stream.pattern.stride || cropped.cropped_groups.empty()) continue;
    const auto slots = cropped.get_slots({cropped.progress, cropped.requested_end});
    if (!slots) continue;
    SEAMFS_COVER("client.speculation_repaired");
    const auto groups = std::exchange(cropped.cropped_groups, {});
    send_requests(cropped.id, *slots, {groups.begin(), groups.end()});
  }
}

void LeasePrefetcher::send_requests(StreamId stream, const StridedRange& slots,
                                    const std::vector<GroupId>& groups) {
  listener_.count_round_trip();
  for (const GroupId group : groups) {
    ++pending_counts_[group];
    context_.router.submit(
        scope_, make_lease_request(layout_, group, slots),
        [this, stream, group, end = slots.get_bounds().end](const Result<Reply>& reply) {
          handle_reply(stream, group, end, reply);
        });
  }
}

void LeasePrefetcher::handle_reply(StreamId id, GroupId group, uint64_t expected_end,
                                   const Result<Reply>& reply) {
  if (--pending_counts_[group] == 0) pending_counts_.erase(group);
  const auto stream = std::ranges::find(streams_, id, &Stream::id);
  uint64_t granted_end = 0;
  if (reply && reply->response->has_lease()) {
    const wire::Lease& grant = reply->response->lease();
    if (id != 0 && stream == streams_.end()) {
      context_.router.send_release(group, layout_.inode, grant.id(), kWholeFile, false);
    } else {
      granted_end = leases_.add_lease(group, grant, id).windows.get_bounds().end;
      // A revoke may have lowered the limit since the request.
      if (id != 0 && granted_end > stream->limit) listener_.release_stream(id, stream->limit);
    }
  }
  if (stream != streams_.end() && granted_end < expected_end) stream->cropped_groups.insert(group);
  listener_.handle_speculative_reply(group);
}

}  // namespace seamfs::client
