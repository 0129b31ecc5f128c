#include "server/fragments/set_collector.h"

#include <ranges>

#include "server/fragments/repair_plan.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

constexpr size_t kMaxCandidateCount = 16'384;
constexpr size_t kMaxRunningCount = 16;
constexpr int kLowSpaceSpeedup = 5;

// A replacement is a write. As the first one after a recovery, it would make `accept-loss` prefer
// the present history to that of a disk which returns with saved data (R7).
bool may_supersede_absent_disk(const ClusterMap& map, const LiveExtents& live) {
  return std::ranges::any_of(live.references, [&](const Extent& extent) {
    const wire::Group& group = map.groups.at(live.layout.get_group(extent.offset));
    return std::ranges::any_of(group.gaps(), [&](const wire::HistoryGap& gap) {
      return !gap.absent_disks().empty() && group.committed_version().epoch() < gap.lease_epoch();
    });
  });
}

}  // namespace

SetCollector::SetCollector(const FragmentContext& context, stripe::FragmentClient& client,
                           ReferenceClient& references, const wire::StripeSet& set)
    : context_(context),
      client_(client),
      references_(references),
      set_(set.id()),
      epoch_(set.epoch()),
      policy_(static_cast<uint32_t>(context.runtime.generate_random())),
      timer_(context.runtime) {
  timer_.start(context_.collection.check_interval, [this] { handle_tick(); });
}

void SetCollector::handle_tick() {
  timer_.start(context_.collection.check_interval, [this] { handle_tick(); });
  for (int count = is_space_low() ? kLowSpaceSpeedup : 1; count > 0; --count) {
    policy_.add_idle_credit();
  }
  const TimePoint now = context_.runtime.get_time();
  if (!iterator_ && candidates_.empty() && running_count_ == 0 && now >= next_sweep_time_) {
    next_sweep_time_ = now + context_.collection.grace_time;
    policy_.finish_sweep();
    const MemberTable members(context_.map, context_.map.stripe_sets.at(set_));
    has_absent_member_ = members.absent_domain_count > 0;
    const auto targets = std::views::keys(members.running_members);
    iterator_.emplace(client_, set_, epoch_, std::vector<TargetId>(targets.begin(), targets.end()));
    iterator_->seek_to(resume_address_);
  }
  advance_sweep();
}

bool SetCollector::is_space_low() const {
  const StoreStatistics statistics = context_.store.get_statistics();
  return statistics.free_bytes < statistics.capacity_bytes / 6;
}

void SetCollector::advance_sweep() {
  while (!candidates_.empty() && running_count_ < kMaxRunningCount && policy_.has_credit() &&
         candidates_.front().check_time <= context_.runtime.get_time()) {
    const ListedStripe stripe = std::move(candidates_.front().stripe);
    candidates_.pop_front();
    if (context_.map.is_deleted(stripe.address.inode) ||
        !policy_.sample_stripe(stripe.address.stripe)) {
      continue;
    }
    ++running_count_;
    context_.counters.set_checked_stripes_total(context_.counters.checked_stripes_total() + 1);
    check_stripe(stripe, /*is_rewritten=*/false);
  }
  if (iterator_ && !is_reading_page_ && candidates_.size() < kMaxCandidateCount) read_page();
}

void SetCollector::read_page() {
  is_reading_page_ = true;
  iterator_->read_page([this](Result<std::vector<ListedStripe>> stripes) {
    is_reading_page_ = false;
    if (!stripes) return iterator_.reset();
    const TimePoint check_time = context_.runtime.get_time() + context_.collection.grace_time;
    for (ListedStripe& stripe : *stripes) {
      resume_address_ = stripe.address;
      candidates_.push_back({std::move(stripe), check_time});
    }
    if (iterator_->is_finished()) {
      iterator_.reset();
      resume_address_ = {};
    }
    advance_sweep();
  });
}

void SetCollector::check_stripe(const ListedStripe& stripe, bool is_rewritten) {
  auto handle_extents = [this, stripe, is_rewritten](Result<LiveExtents> live) {
    if (!live) return finish_stripe();
    if (live->may_have_lost_references) {
      SEAMFS_COVER("collection.stripe_retained");
      context_.counters.set_retained_stripes_total(context_.counters.retained_stripes_total() + 1);
      return finish_stripe();
    }
    if (live->references.empty()) return delete_stripe(stripe, live->total_bytes, is_rewritten);
    // While a member is absent, the new stripe may be narrower and take more space.
    if (is_rewritten || has_absent_member_ || may_supersede_absent_disk(context_.map, *live) ||
        !policy_.select_for_reclamation(count_bytes(live->references), live->total_bytes)) {
      return finish_stripe();
    }
    rewrite_stripe(stripe, *std::move(live));
  };
  references_.close_stripe(stripe, lifetime_.guard(std::move(handle_extents)));
}

void SetCollector::rewrite_stripe(const ListedStripe& stripe, LiveExtents live) {
  const uint64_t live_bytes = count_bytes(live.references);
  const uint64_t total_bytes = live.total_bytes;
  auto handle_status = [this, stripe, live_bytes, total_bytes](const Status& status) {
    if (!status) return finish_stripe();
    SEAMFS_COVER("collection.stripe_rewritten");
    wire::TargetStatistics& counters = context_.counters;
    counters.set_rewritten_stripe_bytes_total(counters.rewritten_stripe_bytes_total() + live_bytes);
    policy_.record_reclamation(live_bytes, total_bytes);
    check_stripe(stripe, /*is_rewritten=*/true);
  };
  references_.rewrite_extents(stripe.address, std::move(live),
                              /*allows_inline=*/kReplicaCount * live_bytes <= total_bytes,
                              lifetime_.guard(std::move(handle_status)));
}

void SetCollector::delete_stripe(const ListedStripe& stripe, uint64_t total_bytes,
                                 bool is_rewritten) {
  auto handle_status = [this, total_bytes, is_rewritten](const Status& status) {
    if (status) {
      SEAMFS_COVER("collection.stripe_deleted");
      wire::TargetStatistics& counters = context_.counters;
      counters.set_collected_stripes_total(counters.collected_stripes_total() + 1);
      counters.set_collected_stripe_bytes_total(counters.collected_stripe_bytes_total() +
                                                total_bytes);
      if (!is_rewritten) policy_.record_reclamation(0, total_bytes);
    }
    finish_stripe();
  };
  references_.delete_stripe(stripe, epoch_, lifetime_.guard(handle_status));
}

void SetCollector::finish_stripe() {
  --running_count_;
  advance_sweep();
}

}  // namespace seamfs::fragments
