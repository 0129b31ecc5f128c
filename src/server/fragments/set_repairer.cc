#include "server/fragments/set_repairer.h"

#include <algorithm>
#include <ranges>

#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
// Passes without a cause delete the duplicates that resends leave.
constexpr Duration kIdlePassInterval = 60s;
constexpr int kIdlePassTimeRatio = 100;
// A saturated set has hundreds of client stripes in progress, which bounds the share of these.
constexpr size_t kLoadedRepairCount = 2;
constexpr size_t kIdleRepairCountPerMember = 4;
constexpr int kMaxLostFileCount = 256;

}  // namespace

SetRepairer::SetRepairer(const RepairContext& context, const wire::StripeSet& set, Task on_pass_end)
    : context_(context), on_pass_end_(std::move(on_pass_end)), timer_(context.runtime) {
  progress_.set_set(set.id());
  progress_.set_epoch(set.epoch());
}

void SetRepairer::handle_map_change() {
  decltype(member_states_) states;
  for (const auto& member : context_.map.stripe_sets.at(progress_.set()).members()) {
    const wire::Target& target = context_.map.targets.at(member.target());
    states.emplace_back(target.id(), target.is_up(), target.is_out());
  }
  if (states == member_states_) return;
  member_states_ = std::move(states);
  needs_scrub_ = is_scrubbing();
  pass_.reset();
  request_pass();
}

void SetRepairer::request_pass() {
  progress_.set_is_complete(false);
  retry_delay_ = {};
  const bool is_scheduled = std::exchange(needs_pass_, true) && timer_.is_pending();
  if (!pass_ && !is_scheduled) timer_.start(kMinRetryDelay, [this] { start_pass(); });
}

void SetRepairer::request_scrub() {
  needs_scrub_ = true;
  request_pass();
}

void SetRepairer::start_pass() {
  needs_pass_ = false;
  pass_.emplace(Pass{.members = std::make_shared<MemberTable>(
                         context_.map, context_.map.stripe_sets.at(progress_.set())),
                     .start_time = context_.runtime.get_time(),
                     .is_scrub = std::exchange(needs_scrub_, false)});
  start_listing();
}

void SetRepairer::start_listing() {
  const auto targets = std::views::keys(pass_->members->running_members);
  pass_->iterator.emplace(context_.client, progress_.set(), progress_.epoch(),
                          std::vector<TargetId>(targets.begin(), targets.end()));
  advance_pass();
}

void SetRepairer::advance_pass() {
  Pass& pass = *pass_;
  const size_t max_running_count =
      has_client_load_ ? kLoadedRepairCount
                       : kIdleRepairCountPerMember * pass.members->running_members.size();
  for (; !pass.queue.empty() && pass.running_count < max_running_count; pass.queue.pop_front()) {
    start_repair(std::move(pass.queue.front()));
  }
  if (!pass.queue.empty() || pass.is_reading_page) return;
  if (!pass.iterator->is_finished()) {
    pass.is_reading_page = true;
    return pass.iterator->read_page([this](Result<std::vector<ListedStripe>> stripes) {
      if (!stripes) return finish_pass(std::unexpected(stripes.error()));
      pass_->is_reading_page = false;
      queue_stripes(*std::move(stripes));
      advance_pass();
    });
  }
  if (pass.running_count > 0) return;
  if (!pass.has_postponed_stripes || !std::exchange(pass.is_first_listing, false)) {
    return finish_pass({});
  }
  progress_.set_incomplete_count(std::exchange(pass.incomplete_count, 0));
  pass.lost.Clear();
  start_listing();
}

bool SetRepairer::is_incomplete(const ListedStripe& stripe) const {
  return plan_repair(stripe, *pass_->members, progress_.epoch(), 0).condition !=
         RepairPlan::Condition::kComplete;
}

void SetRepairer::queue_stripes(std::vector<ListedStripe> stripes) {
  Pass& pass = *pass_;
  for (ListedStripe& stripe : stripes) {
    if (context_.references.is_collected(stripe.address)) continue;
    if (is_incomplete(stripe)) {
      ++pass.incomplete_count;
    } else if (!pass.is_scrub &&
               stripe.fragments.size() <= stripe.data_count + stripe.parity_count) {
      continue;
    }
    if (pass.is_first_listing && count_missing_fragments(stripe) < 2) {
      pass.has_postponed_stripes = true;
    } else {
      pass.queue.push_back(std::move(stripe));
    }
  }
  progress_.set_incomplete_count(std::max(progress_.incomplete_count(), pass.incomplete_count));
}

void SetRepairer::start_repair(ListedStripe stripe) {
  ++pass_->running_count;
  auto handle_outcome = [this, inode = stripe.address.inode,
                         was_incomplete = is_incomplete(stripe)](Result<RepairOutcome> outcome) {
    --pass_->running_count;
    if (!outcome) {
      progress_.set_last_error(outcome.error().message);
      needs_scrub_ |= pass_->is_scrub && !was_incomplete;
    } else if (was_incomplete) {
      --pass_->incomplete_count;
      progress_.set_incomplete_count(progress_.incomplete_count() - 1);
      if (*outcome == RepairOutcome::kLost) {
        record_lost_stripe(inode);
      } else {
        progress_.set_repaired_count(progress_.repaired_count() + 1);
      }
    }
    advance_pass();
  };
  repair_stripe(context_, {std::move(stripe), pass_->members, progress_.epoch(), pass_->is_scrub},
                pass_->lifetime.guard(std::move(handle_outcome)));
}

void SetRepairer::record_lost_stripe(InodeId inode) {
  SEAMFS_COVER("repair.lost_stripe");
  wire::LostStripes& lost = pass_->lost;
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

void SetRepairer::finish_pass(const Status& status) {
  // This many absent failure domains can hold a whole stripe, which no running member lists.
  constexpr size_t kMinStripeWidth = 3;
  const bool is_complete = status && pass_->incomplete_count == 0 &&
                           pass_->members->absent_domain_count < kMinStripeWidth;
  const Duration duration = context_.runtime.get_time() - pass_->start_time;
  progress_.set_is_complete(is_complete && !needs_pass_);
  if (status) {
    progress_.set_incomplete_count(pass_->incomplete_count);
    *progress_.mutable_lost() = std::move(pass_->lost);
  } else {
    progress_.set_last_error(status.error().message);
    needs_scrub_ = is_scrubbing();
  }
  if (is_complete) progress_.clear_last_error();
  const bool has_absent_member = pass_->members->absent_domain_count > 0;
  pass_.reset();
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  const bool is_idle =
      status && (is_complete || has_absent_member) && !needs_pass_ && !needs_scrub_;
  timer_.start(is_idle ? std::clamp<Duration>(kIdlePassTimeRatio * duration, kIdlePassInterval, 1h)
                       : retry_delay_,
               [this] { start_pass(); });
  on_pass_end_();
}

}  // namespace seamfs::fragments
