#include "server/fragments/maintenance/collection_scan.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxCandidateCount = 32'768;
// Further suspects are merged, or left to the sweep.
constexpr size_t kMaxSuspectFileCount = 4096;
constexpr size_t kMaxSuspectRangeCount = 4096;  // For each file.
constexpr uint64_t kMaxListedGap = 256;         // Between two suspects of one listing.
constexpr double kMaxIdleCredit = 32;
constexpr double kMaxCredit = 16'384;
// A sweep sustains its rate while one sampled stripe in this many wastes space.
constexpr double kCreditPerFind = 16;
// The checked stripes that are kept have at most this many dead bytes for each live byte.
constexpr double kDeadByteRatio = 0.08;
constexpr double kMaxDeadByteBudget = 64 * kMiB;
constexpr Duration kReclamationTimeout = 20s;
constexpr Duration kSpaceReportDelay = 3s;  // Until the weights show the space of a deletion.

}  // namespace

void CollectionScan::add_suspects(InodeId inode, ByteRange stripes) {
  if (stripes.empty() || (suspects_.size() >= kMaxSuspectFileCount && !suspects_.contains(inode))) {
    return;
  }
  RangeSet& ranges = suspects_[inode];
  if (ranges.get_range_count() >= kMaxSuspectRangeCount) {
    const auto next = ranges.find_first({stripes.end, UINT64_MAX});
    stripes = next ? ByteRange{stripes.begin, next->begin}
                   : ByteRange{std::min(stripes.begin, ranges.get_bounds().end), stripes.end};
  }
  ranges.insert(stripes);
}

void CollectionScan::record_crop(InodeId inode, ByteRange stripes, TimePoint now) {
  add_suspects(inode, stripes);
  // Writers wait for the reclamation, so a series of crops that frees nothing must not prolong it.
  if (!first_crop_time_ || now - last_crop_time_ > kReclamationTimeout) first_crop_time_ = now;
  last_crop_time_ = now;
  if (now - *first_crop_time_ < kReclamationTimeout) last_reclamation_time_ = now;
}

bool CollectionScan::is_reclaiming(TimePoint now) const {
  const bool has_suspects =
      !suspects_.empty() || !suspect_queue_.empty() || running_count_ > running_samples_.size();
  return last_reclamation_time_ &&
         now < *last_reclamation_time_ + (has_suspects ? kReclamationTimeout : kSpaceReportDelay);
}

std::optional<ListingRange> CollectionScan::select_range(const MemberTable& /*members*/,
                                                         TimePoint now) {
  suspect_range_.reset();
  const bool is_between_sweeps = sweep_cursor_ == StripeKey{};
  if (is_between_sweeps
          ? now >= next_sweep_time_ && sample_queue_.empty() && running_samples_.empty()
          : static_cast<double>(sample_queue_.size()) < std::max(check_credit_, kMaxIdleCredit)) {
    if (is_between_sweeps && !std::exchange(has_found_waste_, false)) {
      check_credit_ = std::min(check_credit_, kMaxIdleCredit);
    }
    sweep_skipped_buckets_ = get_skipped_buckets();
    return ListingRange{.first = sweep_cursor_, .skipped_buckets = sweep_skipped_buckets_};
  }
  if (!suspects_.empty() && suspect_queue_.size() < kMaxCandidateCount) {
    suspect_range_ = select_suspects();
  }
  return suspect_range_;
}

ListingRange CollectionScan::select_suspects() {
  auto file = suspects_.lower_bound(suspect_cursor_.first);
  uint64_t first = 0;
  if (file != suspects_.end() && file->first == suspect_cursor_.first) {
    if (file->second.get_bounds().end > suspect_cursor_.second) {
      first = suspect_cursor_.second;
    } else {
      ++file;
    }
  }
  const auto& [inode, ranges] = file == suspects_.end() ? *suspects_.begin() : *file;
  ByteRange range = ranges.find_first({first, UINT64_MAX}).value();
  while (range.size() < kMaxExaminedCount) {
    const auto next = ranges.find_first({range.end, UINT64_MAX});
    if (!next || next->begin - range.end > kMaxListedGap) break;
    range.end = next->end;
  }
  return {.first = {inode, range.begin}, .end = {inode, range.end}};
}

uint64_t CollectionScan::get_skipped_buckets() const {
  // Each stripe is sampled once in `stride` consecutive sweeps.
  const auto check_count = static_cast<uint64_t>(std::max(check_credit_, kMaxIdleCredit));
  const uint64_t stride = std::bit_ceil(std::min<uint64_t>(
      std::max(stripe_count_, previous_stripe_count_) / check_count, kBucketCount));
  uint64_t buckets = 0;
  for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket) {
    if ((bucket + sweep_index_) % stride != 0) buckets |= uint64_t{1} << bucket;
  }
  return buckets;
}

void CollectionScan::add_candidate(std::deque<Candidate>& queue, ListedStripe stripe,
                                   TimePoint now) {
  queue.push_back({std::move(stripe), now + options_.grace_time});
}

void CollectionScan::add_page(StripePage page, const MemberTable& /*members*/, TimePoint now) {
  if (suspect_range_) {
    const auto [inode, first_stripe] = suspect_range_->first;
    RangeSet& ranges = suspects_.at(inode);
    for (ListedStripe& stripe : page.stripes) {
      if (!ranges.contains_value(stripe.address.stripe)) continue;
      bool& is_sample = queued_stripes_.try_emplace(stripe.get_key(), true).first->second;
      if (std::exchange(is_sample, false)) add_candidate(suspect_queue_, std::move(stripe), now);
    }
    ranges.erase({first_stripe, page.next_key.second});
    if (ranges.empty()) suspects_.erase(inode);
    suspect_cursor_ = page.next_key;
    return;
  }
  const int listed_bucket_count = std::popcount(~sweep_skipped_buckets_);
  stripe_count_ += page.stripes.size() * kBucketCount / listed_bucket_count;
  const uint64_t skipped_buckets = get_skipped_buckets();
  for (ListedStripe& stripe : page.stripes) {
    if ((skipped_buckets >> get_stripe_bucket(stripe.address.stripe) & 1) == 0 &&
        queued_stripes_.try_emplace(stripe.get_key(), true).second) {
      add_candidate(sample_queue_, std::move(stripe), now);
    }
  }
  sweep_cursor_ = page.next_key;
  if (sweep_cursor_ != kEndKey) return;
  sweep_cursor_ = {};
  ++sweep_index_;
  previous_stripe_count_ = std::exchange(stripe_count_, 0);
  next_sweep_time_ = now + std::max(options_.grace_time, options_.check_interval);
}

std::optional<StripeState> CollectionScan::take_stripe(TimePoint now) {
  const double idle_credit = std::chrono::duration<double>(now - std::exchange(credit_time_, now)) /
                             options_.check_interval;
  check_credit_ = std::max(check_credit_, std::min(check_credit_ + idle_credit, kMaxIdleCredit));
  const auto is_due = [this, now](std::deque<Candidate>& queue) {
    for (; !queue.empty(); queue.pop_front()) {
      const auto entry = queued_stripes_.find(queue.front().stripe.get_key());
      if (entry != queued_stripes_.end() && entry->second == (&queue == &sample_queue_)) {
        return queue.front().check_time <= now;
      }
    }
    return false;
  };
  const bool is_sample = check_credit_ >= 1 && is_due(sample_queue_);
  auto& queue = is_sample ? sample_queue_ : suspect_queue_;
  if (!is_due(queue)) return std::nullopt;
  // The threshold rises with the unused budget, so that the emptiest stripes are rewritten.
  StripeState state{
      std::move(queue.front().stripe), wire::MaintenanceTask::COLLECT,
      static_cast<float>(std::lerp(kDeadByteRatio, 1.0, dead_byte_budget_ / kMaxDeadByteBudget))};
  queue.pop_front();
  ++running_count_;
  if (is_sample) {
    --check_credit_;
    running_samples_.insert(state.stripe.get_key());
  }
  queued_stripes_.erase(state.stripe.get_key());
  return state;
}

void CollectionScan::record_result(const StripeState& state,
                                   const Result<wire::MaintenanceResult>& result, TimePoint now) {
  --running_count_;
  const auto [inode, stripe] = state.stripe.get_key();
  const bool is_sample = !running_samples_.extract({inode, stripe}).empty();
  if (!result) {
    const int code = result.error().code;
    const bool is_transient = code == EAGAIN || code == EHOSTUNREACH || code == ECANCELED;
    const bool is_permanent = code == ENOENT || code == EBADMSG;
    if (!is_sample && (is_transient || (!is_permanent && is_reclaiming(now)))) {
      add_suspects(inode, {stripe, stripe + 1});
    }
    return;
  }
  const auto live = static_cast<double>(result->live_bytes());
  const double dead = static_cast<double>(result->total_bytes()) - live;
  // Concurrent tasks may have kept more dead bytes than the budget allows.
  const bool exceeds_budget = !result->is_deleted() && dead <= live * state.max_dead_ratio &&
                              dead > dead_byte_budget_ + kDeadByteRatio * live;
  if (exceeds_budget) add_suspects(inode, {stripe, stripe + 1});
  dead_byte_budget_ =
      std::clamp(dead_byte_budget_ + kDeadByteRatio * live - (result->is_deleted() ? 0 : dead), 0.0,
                 kMaxDeadByteBudget);
  if (!result->is_deleted()) return;
  queued_stripes_.erase({inode, stripe});
  // A writer abandons stripes on full disks too, and must not wait for their space in a loop.
  if (state.stripe.fragments.size() >= state.stripe.get_width()) {
    last_reclamation_time_ = now;
    first_crop_time_.reset();
  }
  if (!is_sample) return;
  has_found_waste_ = true;
  check_credit_ = std::min(check_credit_ + kCreditPerFind, kMaxCredit);
  constexpr uint64_t kDistance = kBucketCount / 4;
  add_suspects(inode, {stripe - std::min(stripe, kDistance), stripe + kDistance});
}

}  // namespace seamfs::fragments
