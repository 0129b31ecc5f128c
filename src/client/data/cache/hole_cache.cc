#include "client/data/cache/hole_cache.h"

#include <algorithm>
#include <utility>

#include "client/data/extent_listing.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kListedBytes = 256 * kMiB;
constexpr size_t kMaxHoleCount = 65'536;
// Several stdio buffers: a seek reads the block that contains the new position.
constexpr size_t kMaxRetainedExtentCount = 16;
// A client that only follows the end of the file must not hold a lease that its writers need.
constexpr Duration kIdleTimeout = std::chrono::seconds(1);
// A snapshot that answered fewer reads doubles the backoff.
constexpr uint64_t kSuccessfulHitCount = 16;
constexpr int kMaxFailureCount = 12;

}  // namespace

std::optional<ReadResult> HoleCache::try_read(ByteRange range) {
  if (!snapshot_ || !snapshot_->is_complete || cache_.overlaps_append(kWholeFile)) {
    return std::nullopt;
  }
  Snapshot& snapshot = *snapshot_;
  uint64_t end = range.end;
  if (snapshot.has_tail_lease) {
    const uint64_t size = std::max(snapshot.saved_size, cache_.get_unsaved_end());
    // Another client may have extended the file up to the lease.
    end = std::clamp(std::max(size, snapshot.offset), range.begin, range.end);
  }
  ReadResult result{.length = end - range.begin};
  RangeSet missing;
  if (end > range.begin) {
    missing.insert({range.begin, end});
    cache_.read(missing, result.extents);
  }
  // One renewal covers the whole tail lease: no group drops it until all renewals end (L5).
  if (!has_holes(missing) ||
      (!context_.gate.try_pass(layout_, {range.begin, std::min(end + 1, range.end)}) &&
       SEAMFS_RULE("C8.renewal"))) {
    return std::nullopt;
  }
  if (!missing.empty()) SEAMFS_COVER("client.cached_hole_read");
  if (end < range.end) SEAMFS_COVER("client.cached_end_read");
  ++snapshot.hit_count;
  snapshot.is_recently_read = true;
  context_.statistics.read_bytes += result.length;
  context_.statistics.cache_hit_bytes += result.length;
  std::ranges::sort(result.extents, {}, &Extent::offset);
  return result;
}

// The zeros below an unsaved write would never have existed if that write were lost.
bool HoleCache::has_holes(const RangeSet& ranges) const {
  const auto is_hole = [this](ByteRange range) {
    return range.end <= snapshot_->saved_size && snapshot_->holes.contains(range);
  };
  return std::ranges::all_of(ranges.list_ranges(), is_hole) &&
         is_leased(ranges, SEAMFS_RULE("C8.lease") ? snapshot_->grant_count : UINT64_MAX);
}

bool HoleCache::is_leased(const RangeSet& ranges, uint64_t grant_count) const {
  for (ByteRange rest : ranges.list_ranges()) {
    for (; !rest.empty(); rest.begin = get_first_piece(rest).end) {
      if (!leases_.is_readable(get_first_piece(rest), grant_count)) return false;
    }
  }
  return true;
}

bool HoleCache::is_writing() const {
  return cache_.get_unsaved_byte_count() > 0 ||
         context_.runtime.get_time() < last_flush_time_ + kIdleTimeout;
}

void HoleCache::observe_read(ByteRange range, const ReadResult& result) {
  if (snapshot_ && !snapshot_->is_complete) return;
  const uint64_t end = range.begin + result.length;
  RangeSet holes(range);
  for (const Extent& extent : result.extents) holes.erase(extent.get_range());
  if (holes.empty()) return;
  const uint64_t offset = holes.get_bounds().begin;
  const bool needs_tail_lease = end < range.end;
  if (needs_tail_lease) {
    if (snapshot_ && snapshot_->has_tail_lease && snapshot_->offset <= offset) return;
  } else if (!is_leased(holes, leases_.get_grant_count()) || (snapshot_ && has_holes(holes))) {
    return;  // In the second case only a renewal was missing.
  }
  drop_snapshot();
  if (backoff_read_count_ > 0) {
    --backoff_read_count_;
    return;
  }
  snapshot_ = std::make_unique<Snapshot>();
  snapshot_->offset = offset;
  snapshot_->holes.insert({offset, kMaxFileBytes});
  if (needs_tail_lease) return request_tail_lease();
  query_size();
}

// The requests are speculative, so they cause no revoke.
void HoleCache::request_tail_lease() {
  const auto groups = layout_.list_all_groups();
  snapshot_->has_tail_lease = true;
  snapshot_->missing_grant_count = groups.size();
  const auto pattern = StridedRange::from_range({snapshot_->offset, kMaxFileBytes});
  for (const GroupId group : groups) {
    auto request = make_lease_request(layout_, group, pattern);
    request.mutable_lease()->set_is_shared(true);
    context_.router.submit(
        snapshot_->scope, std::move(request),
        [this, group](const Result<Reply>& reply) { handle_grant(group, reply); });
  }
}

void HoleCache::handle_grant(GroupId group, const Result<Reply>& reply) {
  const bool is_whole = reply && reply->response->has_lease() &&
                        leases_.add_lease(group, reply->response->lease(), kTailStream)
                            .windows.contains({snapshot_->offset, kMaxFileBytes});
  if (!is_whole && SEAMFS_RULE("C8.crop")) {
    SEAMFS_COVER("client.tail_lease_cropped");
    return drop_snapshot(/*has_conflict=*/true);
  }
  if (--snapshot_->missing_grant_count == 0) query_size();
}

void HoleCache::query_size() {
  snapshot_->grant_count = leases_.get_grant_count();
  snapshot_->saved_size = 0;  // A truncation may have come between a flush and the tail lease.
  sizes_.query_size(layout_, snapshot_->scope.bind([this](const Result<SizeSample>& size) {
    if (!size || size->has_accepted_loss) return drop_snapshot();
    snapshot_->saved_size = std::max(snapshot_->saved_size, size->size);
    list_holes(std::max(size->size, snapshot_->offset));
  }));
}

void HoleCache::list_holes(uint64_t size) {
  const ByteRange range{snapshot_->offset, std::min(snapshot_->offset + kListedBytes, size)};
  list_file_extents(context_.router, snapshot_->scope, layout_, range, {.ignores_writers = true},
                    [this, size](const Result<ExtentListing>& listing) {
                      if (!listing || listing->has_accepted_loss) return drop_snapshot();
                      for (const auto& entry : listing->entries) {
                        snapshot_->holes.erase(decode_range(entry.range()));
                      }
                      if (listing->listed_end < size) {
                        snapshot_->holes.erase({listing->listed_end, size});
                      }
                      snapshot_->is_complete = true;
                      drop_if_idle();
                    });
}

void HoleCache::record_flush(ByteRange range, bool is_saved) {
  last_flush_time_ = context_.runtime.get_time();
  if (!snapshot_) return;
  if (!is_saved || snapshot_->holes.get_range_count() > kMaxHoleCount) return drop_snapshot();
  if (SEAMFS_RULE("C8.flush")) snapshot_->holes.erase(range);
  snapshot_->saved_size = std::max(snapshot_->saved_size, range.end);
  cache_.erase_clean(range);  // An earlier flush of these bytes may have been retained.
  if (snapshot_->is_complete && snapshot_->has_tail_lease && range.begin >= snapshot_->offset) {
    retain_bytes(range);
  }
}

void HoleCache::retain_bytes(ByteRange range) {
  if (!context_.budget.make_space(0)) return;  // A write waits for this memory.
  cache_.copy_flush_to_clean(range);
  retained_ranges_.push_back(range);
  if (retained_ranges_.size() > kMaxRetainedExtentCount) {
    cache_.erase_clean(retained_ranges_.front());
    retained_ranges_.pop_front();
  }
  if (!eviction_id_)
    eviction_id_ = context_.budget.add_evictable([this] { drop_retained_bytes(); });
}

void HoleCache::drop_retained_bytes() {
  for (const ByteRange range : retained_ranges_) cache_.erase_clean(range);
  retained_ranges_.clear();
  if (eviction_id_) context_.budget.remove_evictable(*eviction_id_);
  eviction_id_.reset();
}

void HoleCache::handle_revoke() {
  if (!snapshot_ || !SEAMFS_RULE("C8")) return;
  SEAMFS_COVER("client.hole_snapshot_revoked");
  drop_snapshot(/*has_conflict=*/true);
}

void HoleCache::drop_if_idle() {
  if (!std::exchange(snapshot_->is_recently_read, false) || !is_writing()) return drop_snapshot();
  idle_timer_.start(kIdleTimeout, [this] { drop_if_idle(); });
}

void HoleCache::drop_snapshot(bool has_conflict) {
  const auto snapshot = std::exchange(snapshot_, nullptr);
  if (!snapshot) return;
  idle_timer_.cancel();
  drop_retained_bytes();
  const bool was_successful = !has_conflict && snapshot->hit_count >= kSuccessfulHitCount;
  failure_count_ = was_successful ? 0 : std::min(failure_count_ + 1, kMaxFailureCount);
  backoff_read_count_ = (uint64_t{1} << failure_count_) - 1;
  if (!snapshot->has_tail_lease) return;
  leases_.release_in_all_groups([](GroupId, const LeaseCache::Lease& lease) {
    return lease.stream == kTailStream ? std::vector{kWholeFile} : std::vector<ByteRange>{};
  });
}

}  // namespace seamfs::client
