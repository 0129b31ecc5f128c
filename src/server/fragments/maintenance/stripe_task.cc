#include "server/fragments/maintenance/stripe_task.h"

#include <algorithm>
#include <memory>

#include "server/fragments/maintenance/conflict_resolution.h"
#include "server/fragments/maintenance/parity_check.h"
#include "server/fragments/maintenance/reference_search.h"
#include "server/fragments/service/fragment_chunks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

// Owned by the callbacks of its unanswered requests.
class StripeTask : public std::enable_shared_from_this<StripeTask> {
 public:
  StripeTask(const FragmentContext& context, stripe::FragmentClient& client,
             ReferenceClient& references, const HolderDelayTable& holder_delays, StripeState state,
             MemberTable members, Callback<wire::MaintenanceResult> callback)
      : context_(context),
        client_(client),
        references_(references),
        holder_delays_(holder_delays),
        state_(std::move(state)),
        members_(std::move(members)),
        callback_(std::move(callback)) {}

  void start() {
    if (state_.goal == wire::MaintenanceTask::SCRUB && !stripe_.fragments.empty() &&
        SEAMFS_RULE("scrub.signatures")) {
      return check_parity(client_, stripe_, members_.epoch,
                          [this, self = shared_from_this()](const Result<bool>& is_consistent) {
                            if (!is_consistent) status_ = std::unexpected(is_consistent.error());
                            state_.has_written = is_consistent.value_or(false);
                            run_step();
                          });
    }
    if (state_.goal != wire::MaintenanceTask::COMPLETE) return run_step();
    const auto [inode, stripe] = stripe_.get_key();
    const ListingRange range{.first = {inode, stripe}, .end = {inode, stripe + 1}};
    list_stripes(client_, members_, range,
                 [this, self = shared_from_this(), range](Result<StripePage> page) {
                   if (!page) return callback_(std::unexpected(page.error()));
                   if (page->next_key != range.end) {
                     return callback_(make_error(EAGAIN, "the listing of stripe {} is partial",
                                                 range.first.second));
                   }
                   if (!page->stripes.empty()) stripe_ = std::move(page->stripes.front());
                   run_step();
                 });
  }

 private:
  using Reply = Result<stripe::FragmentReply>;

  void run_step() {
    if (context_.map.is_deleted(stripe_.address.inode)) return callback_(wire::MaintenanceResult());
    if (status_) status_ = context_.check_membership(members_.set, members_.epoch);
    if (!status_) return callback_(std::unexpected(status_.error()));
    const StripeAction action =
        plan_stripe_action(state_, members_, context_.runtime.generate_random());
    if (needs_conflict_check(action)) return check_conflicts();
    is_first_step_ = false;
    using enum StripeAction::Kind;
    switch (action.kind) {
      case kKeep:
        if (action.needs_leaving_member) {
          return callback_(make_error(kDrainBlocked, "retained stripe {} needs a leaving member",
                                      stripe_.address.stripe));
        }
        [[fallthrough]];
      case kReportLoss:
      case kWaitForDisk:
        result_.set_is_unfinished(action.is_unfinished);
        result_.set_is_lost(action.kind == kReportLoss);
        result_.set_awaits_absent_disk(action.kind == kWaitForDisk || action.needs_leaving_member);
        return finish_task();
      case kWaitForMember:
        return callback_(make_error(EHOSTUNREACH, "a server or disk is down"));
      case kClose:
        return close_stripe();
      case kRebuild:
        return rebuild_fragments(action.rebuilds);
      case kDeleteDuplicate:
        return delete_duplicate(action.duplicate_holder, action.kept_holder);
      case kDeleteCorruptFragments:
        return delete_corrupt_fragments();
      case kRewrite:
        return rewrite_stripe();
      case kDeleteStripe:
        return delete_stripe();
    }
  }

  // A fragment that a client adds to a stripe causes a completion. Other goals would trust it if it
  // is a duplicate, or if its manifest makes the stripe look unreferenced or lost (M14).
  [[nodiscard]] bool needs_conflict_check(const StripeAction& action) const {
    if (has_checked_conflicts_ || stripe_.fragments.empty() ||
        !has_immutable_bytes(context_.map, stripe_.address.inode) || !SEAMFS_RULE("M14.conflict")) {
      return false;
    }
    return state_.goal == wire::MaintenanceTask::COMPLETE ||
           (is_first_step_ && has_duplicate_fragments(stripe_)) ||
           action.kind == StripeAction::Kind::kDeleteStripe ||
           action.kind == StripeAction::Kind::kReportLoss;
  }

  void check_conflicts() {
    has_checked_conflicts_ = true;
    resolve_conflicts(context_, client_, references_, stripe_, members_.epoch,
                      [this, self = shared_from_this()](const Result<bool>& is_unreferenced) {
                        if (!is_unreferenced) {
                          status_ = std::unexpected(is_unreferenced.error());
                        } else if (*is_unreferenced) {
                          state_.liveness = Liveness();
                          live_extents_ = {};
                        }
                        run_step();
                      });
  }

  [[nodiscard]] bool is_repair() const {
    return state_.goal == wire::MaintenanceTask::REPAIR ||
           state_.goal == wire::MaintenanceTask::COMPLETE;
  }
  [[nodiscard]] wire::FragmentRequest make_request() const {
    return stripe::make_fragment_request(stripe_.address, members_.epoch);
  }

  // An error fails the task, unless `handle_reply` returns true.
  void send_request(TargetId target, wire::FragmentRequest request,
                    std::function<bool(const Reply&)> handle_reply) {
    ++unanswered_count_;
    client_.submit(target, std::move(request),
                   [this, self = shared_from_this(),
                    handle_reply = std::move(handle_reply)](const Reply& reply) {
                     if (!handle_reply(reply)) status_ = std::unexpected(reply.error());
                     if (--unanswered_count_ == 0) run_step();
                   });
  }

  void erase_fragment(TargetId holder) {
    std::erase_if(stripe_.fragments,
                  [&](const auto& fragment) { return fragment.holder == holder; });
  }

  // The data_count fastest sources form the chain of partial sums. In the order of their failure
  // domains, it enters each rack once.
  [[nodiscard]] std::vector<TargetId> order_sources(std::vector<TargetId> sources) const {
    const auto first_index =
        static_cast<ptrdiff_t>(context_.runtime.generate_random() % sources.size());
    std::ranges::rotate(sources, sources.begin() + first_index);
    const TargetId first_source = sources.front();
    std::ranges::stable_sort(sources, {}, [this](TargetId source) {
      return std::pair(
          context_.map.targets.at(source).is_slow(),
          SEAMFS_RULE("repair.fastest_holders") ? holder_delays_.get_delay(source) : Duration());
    });
    const auto get_domain = [this](TargetId source) {
      return members_.running_members.at(source).domain;
    };
    const size_t first_domain = get_domain(first_source);
    std::ranges::stable_sort(
        std::span(sources).first(std::min<size_t>(sources.size(), stripe_.data_count)), {},
        [&](TargetId source) { return get_domain(source) - first_domain; });
    return sources;
  }

  // Without another destination the stripe is rewritten, which takes more of the holders' space.
  [[nodiscard]] bool have_holders_space() const {
    return std::ranges::all_of(stripe_.fragments, [this](const ListedFragment& fragment) {
      const MemberTable::Member& member = members_.running_members.at(fragment.holder);
      return member.is_leaving || member.weight > 0;
    });
  }

  // Returns false if the target has refused this task before.
  bool add_full_target(TargetId target) {
    state_.full_targets.push_back(target);
    return std::ranges::count(state_.full_targets, target) == 1;
  }

  void rebuild_fragments(const std::vector<StripeAction::Rebuild>& rebuilds) {
    state_.has_written |= !is_repair();
    if (state_.goal == wire::MaintenanceTask::COMPLETE) SEAMFS_COVER("repair.stripe_completed");
    const bool has_corrupt_sources = count_missing_fragments(stripe_) > stripe_.parity_count;
    for (const StripeAction::Rebuild& rebuild : rebuilds) {
      wire::FragmentRequest request = make_request();
      auto& body = *request.mutable_rebuild();
      stripe::encode_shape({rebuild.index, stripe_.data_count, stripe_.parity_count},
                           body.mutable_shape());
      body.set_write_epoch(stripe_.write_epoch);
      for (const TargetId source : order_sources(rebuild.sources)) {
        body.add_sources(source);
        body.add_source_indexes(
            std::ranges::find(stripe_.fragments, source, &ListedFragment::holder)->index);
      }
      const ListedFragment fragment{rebuild.destination, rebuild.index};
      send_request(fragment.holder, std::move(request), [=, this](const Reply& reply) {
        if (!reply && reply.error().code == ENOSPC && is_repair() && have_holders_space()) {
          SEAMFS_COVER("repair.full_destination");
          return add_full_target(fragment.holder);
        }
        if (!reply) {
          const bool is_undecodable = has_corrupt_sources && is_missing_or_corrupt(reply.error());
          state_.has_failed_decoding |= is_undecodable;
          return is_undecodable;
        }
        erase_fragment(fragment.holder);
        stripe_.fragments.push_back(fragment);
        add_written_bytes(reply->response->maintenance().written_bytes());
        return true;
      });
    }
  }

  void delete_duplicate(TargetId holder, TargetId kept_holder) {
    wire::FragmentRequest request = make_request();
    request.mutable_delete_duplicate()->set_kept_holder(kept_holder);
    send_request(holder, std::move(request), [=, this](const Reply& reply) {
      if (reply) {
        erase_fragment(holder);
        return true;
      }
      if (reply.error().code != EBADMSG) return false;
      SEAMFS_COVER("repair.kept_copy_corrupt");
      std::ranges::find(stripe_.fragments, kept_holder, &ListedFragment::holder)->is_corrupt = true;
      return true;
    });
  }

  void delete_corrupt_fragments() {
    SEAMFS_CHECK(
        state_.liveness && state_.liveness->live_bytes == 0 && live_extents_.references.empty(),
        "stripe={}", stripe_.address.stripe);
    SEAMFS_COVER("repair.irreparable_fragment_deleted");
    wire::FragmentRequest request = make_request();
    request.mutable_delete_fragment();
    for (const ListedFragment& fragment : stripe_.fragments) {
      if (!fragment.is_corrupt) continue;
      send_request(fragment.holder, request, [](const Reply& reply) { return reply.has_value(); });
    }
    std::erase_if(stripe_.fragments, std::mem_fn(&ListedFragment::is_corrupt));
  }

  void close_stripe() {
    references_.close_stripe(stripe_, [this, self = shared_from_this()](Result<LiveExtents> live) {
      if (live || live.error().code != EBADMSG || !is_repair()) {
        return handle_references(std::move(live));
      }
      SEAMFS_COVER("repair.no_manifest");
      search_references(client_, context_.map, stripe_,
                        std::bind_front(&StripeTask::handle_references, self));
    });
  }

  void handle_references(Result<LiveExtents> live) {
    if (!live) {
      status_ = std::unexpected(live.error());
      return run_step();
    }
    if (!state_.liveness) {
      wire::TargetStatistics& counters = context_.counters;
      counters.set_checked_stripes_total(counters.checked_stripes_total() + 1);
      if (live->liveness.may_have_lost_references) {
        SEAMFS_COVER("collection.stripe_retained");
        counters.set_retained_stripes_total(counters.retained_stripes_total() + 1);
      }
      result_.set_total_bytes(live->liveness.total_bytes);
      result_.set_live_bytes(live->liveness.live_bytes);
    }
    state_.liveness = live->liveness;
    live_extents_ = *std::move(live);
    run_step();
  }

  void rewrite_stripe() {
    if (is_repair()) SEAMFS_COVER("repair.too_wide");
    const Liveness liveness = live_extents_.liveness;
    if (liveness.total_bytes == 0) {
      return callback_(
          make_error(EBADMSG, "stripe {} has no intact manifest", stripe_.address.stripe));
    }
    state_.has_written = true;
    auto handle_status = [this, self = shared_from_this(), liveness](const Status& status) {
      if (!status) {
        if (!is_repair() || !is_missing_or_corrupt(status.error())) status_ = status;
        return run_step();
      }
      SEAMFS_COVER("collection.stripe_rewritten");
      wire::TargetStatistics& counters = context_.counters;
      counters.set_rewritten_stripe_bytes_total(counters.rewritten_stripe_bytes_total() +
                                                liveness.live_bytes);
      add_written_bytes(liveness.live_bytes);
      close_stripe();
    };
    const bool allows_inline =
        is_repair() || kReplicaCount * liveness.live_bytes <= liveness.total_bytes;
    references_.rewrite_extents(stripe_.address, members_.epoch,
                                context_.get_cleaner_session(members_.set, members_.epoch),
                                std::move(live_extents_), allows_inline, std::move(handle_status));
  }

  void delete_stripe() {
    SEAMFS_CHECK(
        (state_.liveness && live_extents_.references.empty() && state_.liveness->live_bytes == 0) ||
            !SEAMFS_RULE("S4.keep"),
        "stripe={}", stripe_.address.stripe);
    if (is_repair()) SEAMFS_COVER("repair.garbage_deleted");
    result_.set_is_deleted(true);
    // The writer may have added fragments since the listing.
    const bool may_have_more = state_.goal != wire::MaintenanceTask::REPAIR &&
                               stripe_.fragments.size() < stripe_.get_width();
    const std::vector<ListedFragment> fragments = std::exchange(stripe_.fragments, {});
    wire::FragmentRequest request = make_request();
    request.mutable_delete_fragment();
    for (const TargetId target : members_.list_running_targets()) {
      if (may_have_more || std::ranges::count(fragments, target, &ListedFragment::holder) > 0) {
        send_request(target, request, [](const Reply& reply) { return reply.has_value(); });
      }
    }
  }

  void finish_task() {
    if (result_.is_deleted()) {
      SEAMFS_COVER("collection.stripe_deleted");
      wire::TargetStatistics& counters = context_.counters;
      counters.set_collected_stripes_total(counters.collected_stripes_total() + 1);
      counters.set_collected_stripe_bytes_total(counters.collected_stripe_bytes_total() +
                                                result_.total_bytes());
    }
    callback_(result_);
  }

  void add_written_bytes(uint64_t byte_count) {
    result_.set_written_bytes(result_.written_bytes() + byte_count);
  }

  static bool is_missing_or_corrupt(const Error& error) {
    return error.code == ENOENT || error.code == EBADMSG;
  }

  const FragmentContext& context_;
  stripe::FragmentClient& client_;
  ReferenceClient& references_;
  const HolderDelayTable& holder_delays_;
  StripeState state_;
  ListedStripe& stripe_ = state_.stripe;
  const MemberTable members_;
  Callback<wire::MaintenanceResult> callback_;
  LiveExtents live_extents_;
  wire::MaintenanceResult result_;
  size_t unanswered_count_ = 0;
  bool is_first_step_ = true;
  bool has_checked_conflicts_ = false;
  Status status_;
};

}  // namespace

wire::FragmentRequest encode_task(const StripeState& state, const MemberTable& members) {
  const ListedStripe& stripe = state.stripe;
  wire::FragmentRequest request = stripe::make_fragment_request(stripe.address, members.epoch);
  wire::MaintenanceTask& task = *request.mutable_maintain();
  task.set_goal(state.goal);
  task.set_max_dead_ratio(state.max_dead_ratio);
  stripe::encode_shape({0, stripe.data_count, stripe.parity_count}, task.mutable_shape());
  task.set_write_epoch(stripe.write_epoch);
  for (const ListedFragment& fragment : stripe.fragments) {
    wire::MaintenanceTask::Fragment& entry = *task.add_fragments();
    entry.set_holder(fragment.holder);
    entry.set_index(fragment.index);
    entry.set_is_corrupt(fragment.is_corrupt);
  }
  for (const auto& [target, member] : members.running_members) {
    task.add_targets(target);
    task.add_utilizations(member.utilization);
  }
  return request;
}

Status start_task(const FragmentContext& context, stripe::FragmentClient& client,
                  ReferenceClient& references, const HolderDelayTable& holder_delays,
                  const wire::FragmentRequest& request,
                  Callback<wire::MaintenanceResult> callback) {
  SEAMFS_RETURN_IF_ERROR(context.check_membership(request.set(), request.epoch()));
  const wire::MaintenanceTask& task = request.maintain();
  const auto address = decode_address(request);
  SEAMFS_RETURN_IF_ERROR(address);
  const auto shape = stripe::decode_shape(task.shape());
  SEAMFS_RETURN_IF_ERROR(shape);
  MemberTable members(context.map, context.map.stripe_sets.at(request.set()));
  // A member that the coordinator has not listed would seem to have no fragment.
  if (!std::ranges::equal(members.list_running_targets(), task.targets()) ||
      task.utilizations_size() != task.targets_size()) {
    return make_error(EAGAIN, "the running members of set {} have changed", request.set());
  }
  for (int index = 0; index < task.targets_size(); ++index) {
    members.running_members.at(task.targets(index)).utilization = task.utilizations(index);
  }
  StripeState state{{*address, task.write_epoch(), shape->data_count, shape->parity_count},
                    task.goal(),
                    task.max_dead_ratio()};
  state.worker = context.target;
  for (const auto& fragment : task.fragments()) {
    if (fragment.index() >= shape->get_width()) {
      return make_error(EINVAL, "fragment index {} exceeds the stripe", fragment.index());
    }
    if (!members.running_members.contains(fragment.holder())) continue;
    state.stripe.fragments.push_back({fragment.holder(), fragment.index(), fragment.is_corrupt()});
  }
  context.runtime.defer([operation = std::make_shared<StripeTask>(
                             context, client, references, holder_delays, std::move(state),
                             std::move(members), std::move(callback))] { operation->start(); });
  return {};
}

}  // namespace seamfs::fragments
