#include "server/fragments/maintenance/stripe_maintainer.h"

#include <algorithm>
#include <cmath>

#include "server/fragments/maintenance/conflict_resolution.h"
#include "server/fragments/maintenance/stripe_task.h"
#include "shared/cluster/stripe_set_share.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

constexpr Duration kListingRetryDelay = 50ms;
constexpr Duration kReportInterval = 1s;
constexpr Duration kRateTimeConstant = 3s;
constexpr Duration kPollInterval = 2s;
constexpr size_t kDestinationDrawCount = 6;
constexpr size_t kMaxUnpolledTasksPerMember = 4;
// After a pass that could move nothing, as between failure domains of unequal size.
constexpr Duration kFutileBalancingDelay = 10min;
constexpr Duration kRepairBalancingDelay = 5s;
// While a scan runs tasks, each of lower priority keeps this fraction of the limit.
constexpr size_t kBackgroundShareDivisor = 4;
// While collection rewrites nothing, its tasks move no bytes, and must keep up with overwrites.
// Nor do most completions, which must keep up with the duplicates of resent fragments.
constexpr size_t kMinChecksPerMember = 8;

// The sets that overlap divide the checks of their sweeps.
CollectionOptions divide_check_rate(CollectionOptions options, const wire::StripeSet& set) {
  options.check_interval *= std::max(set.overlap_count(), 1U);
  return options;
}

}  // namespace

StripeMaintainer::StripeMaintainer(const FragmentContext& context, stripe::FragmentClient& client,
                                   StripeSetId set)
    : context_(context),
      client_(client),
      completion_(set, random_id_),
      collection_(divide_check_rate(context.collection, context.map.stripe_sets.at(set)),
                  static_cast<uint32_t>(random_id_), context.runtime.get_time()),
      timer_(context.runtime) {
  members_.set = set;
  const wire::StripeScrubPosition& saved = context_.map.stripe_sets.at(set).scrub();
  scrub_generation_ = saved.generation();
  if (scrub_generation_ > 0 && !saved.is_finished() && SEAMFS_RULE("scrub.resume")) {
    scrub_.start_pass({saved.next_inode(), saved.next_stripe()});
  }
  timer_.start(context_.collection.check_interval, [this] { handle_tick(); });
}

void StripeMaintainer::handle_map_change() {
  const wire::StripeSet& set = context_.map.stripe_sets.at(members_.set);
  MemberTable members(context_.map, set);
  members.share = compute_set_share(context_.map, set);
  for (auto& [target, member] : members.running_members) {
    const auto old = members_.running_members.find(target);
    if (old != members_.running_members.end()) member.utilization = old->second.utilization;
  }
  const bool is_changed = members.epoch != members_.epoch ||
                          members.absent_domain_count != members_.absent_domain_count ||
                          members.list_running_targets() != members_.list_running_targets();
  members_ = std::move(members);
  const TimePoint now = context_.runtime.get_time();
  if (!is_changed) return;
  // The measurements of an earlier repair are outdated.
  if (repair_.get_progress().is_complete()) repair_pacer_ = {};
  member_scope_.cancel_callbacks();
  watermarks_.clear();
  unanswered_poll_count_ = 0;
  next_poll_time_ = next_balancing_time_ = now;
  for (ScanState& state : scans_) {
    state.is_listing = false;
    state.next_listing_time = now + kListingRetryDelay;  // The members may lack the new map.
    state.scan->handle_member_change(members_, now);
  }
}

void StripeMaintainer::handle_corruption_report() {
  repair_.request_pass(context_.runtime.get_time());
}

void StripeMaintainer::handle_crop_report(const wire::FragmentRequest& request) {
  if (request.inode() == 0 || request.inode() == UINT64_MAX) return;
  for (const wire::Range& stripes : request.report_crop().stripes()) {
    collection_.record_crop(request.inode(), decode_range(stripes), context_.runtime.get_time());
  }
}

Result<wire::RecentReceipt> StripeMaintainer::handle_recent_report(
    const wire::FragmentRequest& request) {
  return completion_.add_report(request.report_recent(), context_.runtime.get_time());
}

// Both scans may count the same stripes.
uint64_t StripeMaintainer::count_incomplete_stripes() const {
  const auto is_immutable = [this](InodeId inode) {
    return has_immutable_bytes(context_.map, inode);
  };
  return std::max(repair_.get_progress().incomplete_count(),
                  completion_.count_overdue_stripes(context_.runtime.get_time(), is_immutable));
}

void StripeMaintainer::collect_statistics(wire::TargetStatistics& statistics) const {
  const wire::RepairProgress& progress = repair_.get_progress();
  statistics.set_incomplete_stripes(statistics.incomplete_stripes() + count_incomplete_stripes());
  statistics.set_lost_stripes(statistics.lost_stripes() + progress.lost().stripe_count());
  if (!scrub_.is_finished()) statistics.set_scrubs_running(1);
}

void StripeMaintainer::handle_tick() {
  timer_.start(context_.collection.check_interval, [this] { handle_tick(); });
  for (const auto& keys :
       {repair_.take_unfinished_stripes(), completion_.take_unfinished_stripes()}) {
    for (const auto& [inode, stripe] : keys) collection_.add_suspects(inode, {stripe, stripe + 1});
  }
  poll_members();
  update_balancing();
  advance_scans();
  report_progress();
}

void StripeMaintainer::poll_members() {
  const TimePoint now = context_.runtime.get_time();
  if (unanswered_poll_count_ > 0 ||
      (now < next_poll_time_ && has_polled_all_members() &&
       unpolled_task_count_ < kMaxUnpolledTasksPerMember * members_.running_members.size())) {
    return;
  }
  next_poll_time_ = now + kPollInterval;
  unpolled_task_count_ = 0;
  wire::FragmentRequest request =
      stripe::make_fragment_request({members_.set, kEndKey.first - 1}, members_.epoch);
  request.mutable_list()->set_returns_watermark(true);
  for (const TargetId target : members_.list_running_targets()) {
    ++unanswered_poll_count_;
    auto handle_reply = [this, target](const Result<stripe::FragmentReply>& reply) {
      --unanswered_poll_count_;
      if (!reply) return;
      members_.running_members.at(target).utilization = reply->response->list().utilization();
      watermarks_[target] = reply->response->list().watermark();
    };
    client_.submit(target, request, member_scope_.bind(handle_reply));
  }
}

bool StripeMaintainer::has_polled_all_members() const {
  return watermarks_.size() == members_.running_members.size();
}

void StripeMaintainer::update_scrub() {
  if (scrub_generation_ < context_.map.scrub_generation) {
    scrub_generation_ = context_.map.scrub_generation;
    scrub_.start_pass();
  }
  // It would pass over the stripes that lack a fragment.
  scrub_.set_is_paused(
      (members_.absent_domain_count > 0 || !repair_.get_progress().is_complete()) &&
      SEAMFS_RULE("scrub.pause"));
}

void StripeMaintainer::update_balancing() {
  const TimePoint now = context_.runtime.get_time();
  const wire::StripeSet& set = context_.map.stripe_sets.at(members_.set);
  const bool has_waiting_writers =
      set.is_reclaiming() &&
      std::ranges::count(set.members(), 0U, &wire::StripeSet::Member::weight) > 0;
  // A move needs a complete stripe, so it can run beside the repair of the others.
  const bool is_needed = !members_.has_lost_disks && has_polled_all_members() &&
                         is_unbalanced(members_) && !has_waiting_writers;
  balancing_.set_is_paused(!is_needed);
  if (is_needed && balancing_.is_finished() &&
      (now >= next_balancing_time_ || balancing_.get_written_bytes() > 0)) {
    balancing_.start_pass();
  }
  is_balancing_ = is_needed && !balancing_.is_finished();
  if (!is_balancing_) return;
  // The stripes that a pass skips during a repair can be moved after it.
  next_balancing_time_ =
      now + (repair_.get_progress().is_complete() ? kFutileBalancingDelay : kRepairBalancingDelay);
}

double StripeMaintainer::count_paced_members() const {
  return members_.share * static_cast<double>(members_.running_members.size());
}

MaintenancePacer& StripeMaintainer::get_pacer(const ScanState& state) {
  return state.scan == &repair_ ? repair_pacer_ : background_pacer_;
}

size_t StripeMaintainer::get_task_limit(const ScanState& state, size_t prior_count) {
  const size_t max_count = get_pacer(state).get_max_task_count(count_paced_members());
  if (state.scan == &repair_) return max_count;
  // Scrubbing and balancing are never urgent.
  if (state.scan == &scrub_ || state.scan == &balancing_) prior_count = max_count;
  const size_t limit = std::max(max_count - std::min(max_count, prior_count),
                                max_count / kBackgroundShareDivisor + 1);
  const bool runs_checks =
      state.scan == &completion_
          ? SEAMFS_RULE("repair.completion_limit")
          : state.scan == &collection_ &&
                checks_since_rewrite_ > kMinChecksPerMember * members_.running_members.size();
  if (!runs_checks) return limit;
  return std::max(limit, static_cast<size_t>(kMinChecksPerMember * count_paced_members()));
}

void StripeMaintainer::advance_scans() {
  update_scrub();
  const TimePoint now = context_.runtime.get_time();
  completion_.set_is_overloaded(now < context_.overload_end_time);
  size_t prior_count = 0;
  for (ScanState& state : scans_) {
    const size_t limit = get_task_limit(state, prior_count);
    // Closing a stripe in progress would make its writer send it again (S9).
    const bool is_paused = state.scan == &collection_ && now < context_.overload_end_time;
    while (!is_paused && state.running_count < limit) {
      std::optional<StripeState> task = state.scan->take_stripe(now);
      if (!task) break;
      start_task(state, *std::move(task));
    }
    if (state.running_count >= limit) get_pacer(state).record_reached_limit();
    prior_count += state.running_count;
    if (!state.is_listing && now >= state.next_listing_time) start_listing(state);
  }
}

void StripeMaintainer::start_listing(ScanState& state) {
  const auto range = state.scan->select_range(members_, context_.runtime.get_time());
  if (!range) return;
  state.is_listing = true;
  auto handle_page = [this, &state](Result<StripePage> page) {
    state.is_listing = false;
    const TimePoint now = context_.runtime.get_time();
    if (page) {
      state.scan->add_page(*std::move(page), members_, now);
    } else {
      state.next_listing_time = now + kListingRetryDelay;
    }
    advance_scans();
  };
  list_stripes(client_, members_, *range, member_scope_.bind(handle_page));
}

void StripeMaintainer::start_task(ScanState& state, StripeState task) {
  const TimePoint now = context_.runtime.get_time();
  // Concurrent tasks are safe but may waste work. Repair never yields, or it could starve.
  if (!running_stripes_.insert(task.stripe.get_key()).second && state.scan != &repair_) {
    state.next_listing_time = now + kListingRetryDelay;
    return state.scan->record_result(task, make_error(EAGAIN, "the stripe has another task"), now);
  }
  const TargetId worker = select_worker(task);
  busy_workers_.insert(worker);
  ++state.running_count;
  wire::FragmentRequest request = encode_task(task, members_);
  auto handle_reply = [this, &state, worker, now,
                       task = std::move(task)](const Result<stripe::FragmentReply>& reply) {
    const TimePoint end_time = context_.runtime.get_time();
    --state.running_count;
    busy_workers_.extract(worker);
    running_stripes_.erase(task.stripe.get_key());
    if (reply) {
      if (state.scan == &repair_ || state.scan == &balancing_) ++unpolled_task_count_;
      if (state.scan == &collection_) {
        checks_since_rewrite_ =
            reply->response->maintenance().written_bytes() > 0 ? 0 : checks_since_rewrite_ + 1;
      }
      poll_members();
      get_pacer(state).record_task(task, reply->response->maintenance(), end_time - now,
                                   count_paced_members(), end_time);
      state.scan->record_result(task, reply->response->maintenance(), end_time);
    } else {
      if (state.running_count == 0) state.next_listing_time = end_time + kListingRetryDelay;
      state.scan->record_result(task, std::unexpected(reply.error()), end_time);
    }
    advance_scans();
  };
  client_.submit(worker, std::move(request), scope_.bind(std::move(handle_reply)));
}

TargetId StripeMaintainer::select_worker(const StripeState& task) const {
  // A rebuild loads its destination, so that is the least busy of several draws, and the worker.
  std::vector<TargetId> targets;
  while (task.goal != wire::MaintenanceTask::COLLECT && targets.size() < kDestinationDrawCount) {
    const StripeAction action =
        plan_stripe_action(task, members_, context_.runtime.generate_random());
    if (action.rebuilds.empty()) break;
    targets.push_back(action.rebuilds.front().destination);
  }
  if (targets.empty()) targets = members_.list_running_targets();
  const auto first_index =
      static_cast<ptrdiff_t>(context_.runtime.generate_random() % targets.size());
  std::ranges::rotate(targets, targets.begin() + first_index);
  return std::ranges::min(targets, {}, [this](TargetId target) {
    return std::pair(context_.map.targets.at(target).is_slow(), busy_workers_.count(target));
  });
}

void StripeMaintainer::report_progress() {
  const TimePoint now = context_.runtime.get_time();
  wire::RepairProgress repair = repair_.get_progress();
  if (!has_polled_all_members()) repair.set_is_complete(false);
  repair.set_incomplete_count(count_incomplete_stripes());
  if (now < last_report_time_ + kReportInterval && repair.epoch() == last_report_.epoch() &&
      repair.is_complete() == last_report_.is_complete() &&
      collection_.is_reclaiming(now) == last_report_.is_reclaiming()) {
    return;
  }
  const std::chrono::duration<double> elapsed = now - std::exchange(last_report_time_, now);
  const uint64_t byte_count =
      repair.repaired_bytes() - std::min(repair.repaired_bytes(), last_report_.repaired_bytes());
  const double old_weight =
      last_report_.repaired_bytes() == 0 ? 0 : std::exp(-elapsed / kRateTimeConstant);
  const double rate = std::lerp(static_cast<double>(byte_count) / elapsed.count(),
                                static_cast<double>(last_report_.bytes_per_second()), old_weight);
  last_report_ = repair;
  last_report_.set_bytes_per_second(static_cast<uint64_t>(rate));
  last_report_.set_is_reclaiming(collection_.is_reclaiming(now));
  last_report_.set_is_balancing(is_balancing_);
  if (scrub_generation_ > 0) {
    wire::StripeScrubPosition& position = *last_report_.mutable_scrub();
    position.set_generation(scrub_generation_);
    position.set_next_inode(scrub_.get_position().first);
    position.set_next_stripe(scrub_.get_position().second);
    position.set_is_finished(scrub_.is_finished());
  }
  for (const auto& [target, version] : watermarks_) {
    wire::RepairProgress::Watermark& watermark = *last_report_.add_watermarks();
    watermark.set_target(target);
    *watermark.mutable_version() = version;
  }
  wire::ManagerRequest request;
  *request.mutable_stripe_report()->add_repairs() = last_report_;
  context_.send_to_manager(std::move(request));
}

}  // namespace seamfs::fragments
