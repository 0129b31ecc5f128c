#include "client/data/tail_lease.h"

#include <algorithm>
#include <utility>

namespace seamfs::client {
namespace {

// Several stdio buffers. A seek in a stream reads the block that contains the new position.
constexpr uint64_t kRetainedBytes = 64 * kKiB;
// An unused lease would only make other writers depend on this client.
constexpr Duration kIdleTimeout = std::chrono::seconds(1);
// A lease that answered fewer reads doubles the backoff.
constexpr uint64_t kSuccessfulHitCount = 16;
constexpr int kMaxFailureCount = 12;

}  // namespace

void TailLease::request_lease(uint64_t offset) {
  if (state_ != State::kReleased || offset >= kMaxFileBytes) return;
  if (backoff_request_count_ > 0) {
    --backoff_request_count_;
    return;
  }
  state_ = State::kLeasing;
  leased_range_ = {offset, kMaxFileBytes};
  const auto groups = layout_.list_all_groups();
  missing_grant_count_ = groups.size();
  for (const GroupId group : groups) {
    auto request = make_lease_request(layout_, group, StridedRange::from_range(leased_range_));
    request.mutable_lease()->set_is_shared(true);
    context_.router.submit(scope_, std::move(request),
                           [this, generation = *generation_, group](const Result<Reply>& reply) {
                             handle_grant(generation, group, reply);
                           });
  }
}

void TailLease::handle_grant(uint64_t generation, GroupId group, const Result<Reply>& reply) {
  const bool is_granted = reply && reply->response->has_lease();
  if (generation != *generation_) {
    if (is_granted) {
      context_.router.send_release(group, layout_.inode, reply->response->lease().id(), kWholeFile,
                                   false);
    }
    return;
  }
  if (!is_granted) return release_lease();
  const LeaseRegion region = leases_.add_lease(group, reply->response->lease(), kTailStream);
  if (!region.contains(leased_range_)) {
    SEAMFS_COVER("client.tail_lease_cropped");
    return release_lease();
  }
  if (--missing_grant_count_ > 0) return;
  state_ = State::kQueryingSize;
  saved_size_ = 0;
  sizes_.query_size(layout_, [this, generation, lifetime = std::weak_ptr(generation_)](
                                 const Result<SizeSample>& size) {
    if (!lifetime.expired() && generation == *generation_) handle_size(size);
  });
}

void TailLease::handle_size(const Result<SizeSample>& size) {
  if (!size || size->has_accepted_loss) return release_lease();
  state_ = State::kHeld;
  saved_size_ = std::max(saved_size_, size->size);
  known_begin_ = std::max(saved_size_, leased_range_.begin);
  is_recently_used_ = true;
  release_if_idle();
}

void TailLease::invalidate_range(ByteRange range) {
  if (state_ == State::kReleased || !leased_range_.overlaps(range)) return;
  SEAMFS_COVER("client.tail_lease_revoked");
  release_lease();
}

void TailLease::record_flush(ByteRange range) {
  saved_size_ = std::max(saved_size_, range.end);
  if (state_ != State::kHeld) return;
  known_begin_ = std::max(known_begin_, saved_size_ - std::min(saved_size_, kRetainedBytes));
  if (known_begin_ > 0) saved_bytes_.erase({0, known_begin_});
  if (range.end <= known_begin_) return;
  range.begin = std::max(range.begin, known_begin_);
  // A dirty rewrite may be copied too. It hides the copy until its own flush succeeds or fails.
  RangeSet missing(range);
  ExtentList extents;
  cache_.read(missing, extents);
  const auto charge =
      context_.budget.try_charge(range.size() + extents.size() * kExtentOverheadBytes);
  if (!charge) return drop_saved_bytes();
  for (const Extent& extent : extents) {
    saved_bytes_.insert({{extent.offset, Buffer::copy_from(extent.data.get_bytes())}, charge});
  }
  if (!eviction_id_) eviction_id_ = context_.budget.add_evictable([this] { drop_saved_bytes(); });
}

std::optional<uint64_t> TailLease::try_read(RangeSet missing, ExtentList& output) {
  const ByteRange bounds = missing.get_bounds();
  if (state_ != State::kHeld || bounds.begin < known_begin_ ||
      !context_.gate.try_pass(layout_, bounds)) {
    return std::nullopt;
  }
  // The zeros below an unsaved write would never have existed if that write were lost.
  const uint64_t size = std::max(saved_size_, cache_.get_unsaved_end());
  if (size > saved_size_ && missing.overlaps({saved_size_, size})) return std::nullopt;
  SEAMFS_COVER("client.tail_read");
  saved_bytes_.for_each_overlap(
      bounds, [&](const Extent& extent) { fill_missing_ranges(extent, missing, output); });
  is_recently_used_ = true;
  ++hit_count_;
  // Another client may have extended the file up to the lease, with bytes that are cached.
  return std::max(size, bounds.begin);
}

void TailLease::release_if_idle() {
  if (!std::exchange(is_recently_used_, false)) return release_lease();
  idle_timer_.start(kIdleTimeout, [this] { release_if_idle(); });
}

void TailLease::release_lease() {
  state_ = State::kReleased;
  ++*generation_;
  idle_timer_.cancel();
  drop_saved_bytes();
  const bool was_successful = std::exchange(hit_count_, 0) >= kSuccessfulHitCount;
  failure_count_ = was_successful ? 0 : std::min(failure_count_ + 1, kMaxFailureCount);
  backoff_request_count_ = (uint64_t{1} << failure_count_) - 1;
  leases_.release_in_all_groups([](GroupId, const LeaseCache::Lease& lease) {
    return lease.stream == kTailStream ? std::vector{kWholeFile} : std::vector<ByteRange>{};
  });
}

void TailLease::drop_saved_bytes() {
  saved_bytes_.erase(kWholeFile);
  known_begin_ = std::max(known_begin_, saved_size_);
  if (eviction_id_) context_.budget.remove_evictable(*eviction_id_);
  eviction_id_.reset();
}

}  // namespace seamfs::client
