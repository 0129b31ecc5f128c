#include "server/fragments/maintenance/repair_scan.h"

#include <algorithm>
#include <set>

#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
// Without a member, no digest matches and a pass lists the whole set. A restart is usually shorter.
constexpr Duration kAbsentMemberDelay = 5s;
// Passes without a cause delete the duplicates that resends leave.
constexpr Duration kMinIdleInterval = 10s;
constexpr Duration kMinDegradedIdleInterval = 60s;
constexpr Duration kMaxIdleInterval = 1h;
constexpr Duration kIdleIntervalPerPage = 2s;  // For all sets of a member together.
constexpr size_t kMaxQueuedCount = 2048;
// With this many irregular stripes in a page of entries, over a third of the digests differ.
constexpr size_t kMinDenseCount = kBucketCount * kMaxListedCount / kMaxExaminedCount / 2;
constexpr int kMaxLostFileCount = 256;
constexpr size_t kMinStripeWidth = 3;

// Returns the time from a pass of `page_count` pages to the next one that is not urgent.
Duration get_idle_interval(int page_count, double share) {
  return std::min(std::chrono::duration_cast<Duration>(page_count * kIdleIntervalPerPage / share),
                  kMaxIdleInterval);
}

bool has_shared_domain(const MemberTable& members) {
  std::set<size_t> domains;
  for (const auto& [target, member] : members.running_members) domains.insert(member.domain);
  return domains.size() < members.running_members.size();
}

void add_lost_stripe(InodeId inode, wire::LostStripes& lost) {
  SEAMFS_COVER("repair.lost_stripe");
  lost.set_stripe_count(lost.stripe_count() + 1);
  auto& files = *lost.mutable_files();
  const auto found = std::ranges::find(files, inode, &wire::LostStripes::File::inode);
  wire::LostStripes::File& file = found != files.end() ? *found : *files.Add();
  file.set_inode(inode);
  file.set_stripe_count(file.stripe_count() + 1);
  for (int index = files.size() - 1; index > 0 && files[index - 1].inode() > files[index].inode();
       --index) {
    files.SwapElements(index - 1, index);
  }
  if (files.size() > kMaxLostFileCount) files.RemoveLast();
}

std::string describe_blocked_drain(InodeId inode, bool is_interrupted) {
  return fmt::format(
      "{} fragment of a lost or retained stripe of inode={}: {}, cancel the drain, or delete the "
      "file and purge it from the trash; if a missing disk is lost for good, run `seamfs "
      "accept-loss` first",
      is_interrupted ? "a draining disk is down and may have a"
                     : "no server can take a draining disk's",
      inode, is_interrupted ? "start its server, remove it if the disk is lost" : "add a server");
}

}  // namespace

void RepairScan::handle_member_change(const MemberTable& members, TimePoint now) {
  const bool may_wait = progress_.is_complete() && members.absent_domain_count > 0;
  if (progress_.is_complete()) {
    progress_.clear_repaired_count();
    progress_.clear_repaired_bytes();
  }
  progress_.set_set(members.set);
  progress_.set_epoch(members.epoch);
  pass_.reset();
  is_first_pass_ = true;
  request_pass(now);
  if (may_wait) next_pass_time_ = now + kAbsentMemberDelay;
}

void RepairScan::request_pass(TimePoint now) {
  progress_.set_is_complete(false);
  needs_pass_ = true;
  retry_delay_ = {};
  next_pass_time_ = std::min(next_pass_time_, now + kMinRetryDelay);
}

std::optional<ListingRange> RepairScan::select_range(const MemberTable& members, TimePoint now) {
  if (!pass_) {
    if (now < next_pass_time_ || running_count_ > 0) return std::nullopt;
    needs_pass_ = false;
    full_pass_time_ = full_pass_time_.value_or(now);
    const bool is_full_pass_due =
        progress_.is_complete() || now >= *full_pass_time_ + kMaxIdleInterval;
    pass_ = Pass{.first_key = cursor_,
                 .may_postpone = std::exchange(is_first_pass_, false),
                 .has_absent_member = members.absent_domain_count > 0,
                 .has_interrupted_drain = members.has_interrupted_drain,
                 .may_miss_stripes = members.absent_domain_count >= kMinStripeWidth,
                 .may_use_digests = !may_have_domain_conflict_ || !has_shared_domain(members),
                 .may_skip_files = !is_full_pass_due && SEAMFS_RULE("repair.file_digests")};
  }
  if (pass_->is_listed || pass_->urgent_queue.size() >= kMaxQueuedCount ||
      (!pass_->may_postpone && pass_->queue.size() >= kMaxQueuedCount)) {
    return std::nullopt;
  }
  return ListingRange{.first = cursor_,
                      .end = pass_->has_wrapped ? pass_->first_key : kEndKey,
                      .skips_complete_buckets = pass_->may_use_digests && !pass_->has_dense_page,
                      .skips_complete_files = pass_->may_skip_files};
}

void RepairScan::add_page(StripePage page, const MemberTable& members, TimePoint now) {
  Pass& pass = pass_.value();
  ++pass.page_count;
  pass.share = members.share;
  size_t irregular_count = 0;
  for (ListedStripe& stripe : page.stripes) {
    const bool is_incomplete = needs_repair(stripe, members);
    const uint32_t missing_count = count_missing_fragments(stripe);
    if (is_incomplete) ++pass.incomplete_count;
    if (is_incomplete || stripe.fragments.size() != stripe.get_width()) ++irregular_count;
    if (!is_incomplete && missing_count > members.absent_domain_count)
      unfinished_stripes_.push_back(stripe.get_key());
    const StripeAction::Kind action = plan_stripe_action({stripe}, members, 0).kind;
    if (action == StripeAction::Kind::kKeep || action == StripeAction::Kind::kWaitForMember)
      continue;
    if (missing_count >= 2) {
      pass.urgent_queue.push_back({std::move(stripe), is_incomplete});
    } else if (!pass.may_postpone || pass.queue.size() < kMaxQueuedCount) {
      pass.queue.push_back({std::move(stripe), is_incomplete});
    } else {
      pass.needs_repetition = true;
    }
  }
  pass.has_dense_page = page.stripes.size() >= kMaxListedCount && irregular_count >= kMinDenseCount;
  progress_.set_incomplete_count(std::max(progress_.incomplete_count(), pass.incomplete_count));
  pass.has_wrapped |= page.next_key == kEndKey;
  cursor_ = page.next_key == kEndKey ? StripeKey{} : page.next_key;
  pass.is_listed = pass.has_wrapped && cursor_ >= pass.first_key;
  finish_pass_if_done(now);
}

std::optional<StripeState> RepairScan::take_stripe(TimePoint /*now*/) {
  if (!pass_) return std::nullopt;
  auto& queue = pass_->urgent_queue.empty() ? pass_->queue : pass_->urgent_queue;
  if (queue.empty()) return std::nullopt;
  // Neighboring stripes tend to avoid the same members, which would get all their rebuilds.
  std::swap(queue.front(), queue[order_generator_() % queue.size()]);
  Entry entry = std::move(queue.front());
  queue.pop_front();
  ++running_count_;
  may_have_domain_conflict_ |= entry.is_incomplete;
  pass_->running_stripes[entry.stripe.get_key()] = entry.is_incomplete;
  return StripeState{std::move(entry.stripe)};
}

void RepairScan::record_result(const StripeState& state,
                               const Result<wire::MaintenanceResult>& result, TimePoint now) {
  --running_count_;
  if (!pass_) return;
  const bool was_incomplete = pass_->running_stripes.extract(state.stripe.get_key()).mapped();
  if (result ? result->is_lost() && result->awaits_absent_disk()
             : result.error().code == kDrainBlocked) {
    // With `last_error`, the manager keeps the member whose fragment a returning disk needs.
    progress_.set_last_error(
        describe_blocked_drain(state.stripe.address.inode, pass_->has_interrupted_drain));
    if (was_incomplete) ++pass_->undrainable_count;
    pass_->needs_repetition = true;
  } else if (!result && !was_incomplete) {
    // Deleting a duplicate is no repair, and routinely fails if a completion deletes it first.
    pass_->has_kept_duplicate = true;
  } else if (!result) {
    progress_.set_last_error(result.error().message);
    pass_->needs_repetition = true;
  } else if (result->awaits_absent_disk()) {
    pass_->awaits_absent_disk = pass_->needs_repetition = true;
  } else if (was_incomplete) {
    --pass_->incomplete_count;
    progress_.set_incomplete_count(progress_.incomplete_count() - 1);
    progress_.set_repaired_count(progress_.repaired_count() + (result->is_lost() ? 0 : 1));
    progress_.set_repaired_bytes(progress_.repaired_bytes() + result->written_bytes());
  }
  if (result && result->is_lost()) add_lost_stripe(state.stripe.address.inode, pass_->lost);
  finish_pass_if_done(now);
}

void RepairScan::finish_pass_if_done(TimePoint now) {
  Pass& pass = pass_.value();
  if (!pass.is_listed || !pass.urgent_queue.empty() || !pass.queue.empty() || running_count_ > 0) {
    return;
  }
  progress_.set_is_complete(pass.incomplete_count == pass.undrainable_count && !needs_pass_ &&
                            !pass.may_miss_stripes);
  progress_.set_incomplete_count(pass.incomplete_count);
  progress_.set_awaits_absent_disk(pass.awaits_absent_disk);
  *progress_.mutable_lost() = std::move(pass.lost);
  if (progress_.is_complete() && pass.undrainable_count == 0) progress_.clear_last_error();
  const bool is_degraded = pass.has_absent_member || progress_.lost().stripe_count() > 0;
  if (pass.incomplete_count == 0 && !is_degraded) may_have_domain_conflict_ = false;
  // A pass that may skip files underestimates the cost of the next one.
  full_page_count_ = std::max(pass.page_count, pass.may_skip_files ? full_page_count_ : 0);
  if (!pass.may_skip_files) full_pass_time_ = now;
  // Nor may it postpone the next one, which alone finds the rows that an index has lost.
  Duration idle_interval = std::max(
      get_idle_interval(full_page_count_, pass.share) - (now - full_pass_time_.value_or(now)),
      is_degraded ? kMinDegradedIdleInterval : kMinIdleInterval);
  // Beside writers nearly every pass keeps a duplicate, so a prompt retry would list without end.
  if (pass.has_kept_duplicate) {
    idle_interval = std::min(idle_interval, get_idle_interval(pass.page_count, pass.share));
  }
  retry_delay_ = pass.needs_repetition || needs_pass_
                     ? std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay)
                     : Duration{};
  next_pass_time_ = now + (retry_delay_ > Duration{} ? retry_delay_ : idle_interval);
  pass_.reset();
}

}  // namespace seamfs::fragments
