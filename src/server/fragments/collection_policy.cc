#include "server/fragments/collection_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seamfs::fragments {
namespace {

constexpr double kMaxIdleCredit = 32;
// A sweep sustains its rate while this many checks find one stripe's worth of dead bytes.
constexpr double kCreditPerDeadStripe = 48;
constexpr double kMaxCredit = 16'384;
constexpr uint64_t kMaxSamplingStride = 64;
constexpr uint64_t kExhaustiveCheckCount = 128;
// The stripes that a sweep keeps have at most this many dead bytes for each live byte.
constexpr double kDeadByteRatio = 0.08;
constexpr double kMaxDeadByteBudget = 64 * kMiB;

}  // namespace

void CollectionPolicy::add_idle_credit() {
  if (check_credit_ < kMaxIdleCredit) ++check_credit_;
}

bool CollectionPolicy::sample_stripe(StripeId stripe) {
  // Each stripe is selected once in `stride` consecutive sweeps.
  const uint64_t hash = stripe * 0x9e3779b97f4a7c15 >> 32;
  const uint64_t stripe_count = std::max(++stripe_count_, previous_stripe_count_);
  const auto check_count = static_cast<uint64_t>(std::max(check_credit_, kMaxIdleCredit));
  const auto stride = std::clamp<uint64_t>(stripe_count / check_count, 1, kMaxSamplingStride);
  if (exhaustive_check_count_ > 0) {
    --exhaustive_check_count_;
  } else if ((hash + sweep_index_) % stride != 0) {
    return false;
  }
  --check_credit_;
  if (!has_credit()) exhaustive_check_count_ = 0;
  return true;
}

bool CollectionPolicy::select_for_reclamation(uint64_t live_bytes, uint64_t total_bytes) {
  const auto live = static_cast<double>(live_bytes);
  const double dead = static_cast<double>(total_bytes) - live;
  // The threshold rises with the unused budget, so that the emptiest stripes are rewritten.
  const bool is_selected =
      dead > live * std::lerp(kDeadByteRatio, 1.0, dead_byte_budget_ / kMaxDeadByteBudget);
  dead_byte_budget_ =
      std::clamp(dead_byte_budget_ + kDeadByteRatio * live - (is_selected ? 0 : dead), 0.0,
                 kMaxDeadByteBudget);
  return is_selected;
}

void CollectionPolicy::record_reclamation(uint64_t live_bytes, uint64_t total_bytes) {
  const double dead_share = 1 - static_cast<double>(live_bytes) / static_cast<double>(total_bytes);
  check_credit_ = std::min(check_credit_ + kCreditPerDeadStripe * dead_share, kMaxCredit);
  exhaustive_check_count_ = kExhaustiveCheckCount;
  has_found_garbage_ = true;
}

void CollectionPolicy::finish_sweep() {
  ++sweep_index_;
  if (!std::exchange(has_found_garbage_, false)) {
    check_credit_ = std::min(check_credit_, kMaxIdleCredit);
  }
  previous_stripe_count_ = std::exchange(stripe_count_, 0);
}

}  // namespace seamfs::fragments
