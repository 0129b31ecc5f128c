#include "server/fragments/stripe_repair.h"

#include <algorithm>

#include "server/fragments/reference_search.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

// Owned by the callbacks of its unanswered requests.
class RepairOperation : public std::enable_shared_from_this<RepairOperation> {
 public:
  RepairOperation(const RepairContext& context, StripeRepair repair,
                  Callback<RepairOutcome> callback)
      : context_(context), repair_(std::move(repair)), callback_(std::move(callback)) {}

  void run_step() {
    const auto members = repair_.members.lock();
    if (!members) return;
    if (stripe_.fragments.empty() || context_.map.is_deleted(stripe_.address.inode) ||
        context_.references.is_collected(stripe_.address)) {
      return callback_(RepairOutcome::kComplete);
    }
    if (!status_) return callback_(std::unexpected(status_.error()));
    const RepairPlan plan =
        plan_repair(stripe_, *members, repair_.epoch, context_.runtime.generate_random());
    if (execute_plan(plan)) return;
    switch (plan.condition) {
      case RepairPlan::Condition::kComplete:
        if (std::exchange(repair_.checks_parity, false) && execute_plan(plan_parity_check(stripe_)))
          return;
        return callback_(RepairOutcome::kComplete);
      case RepairPlan::Condition::kUnknown:
        if (!SEAMFS_RULE("S4.keep") && count_missing_fragments(stripe_) > stripe_.parity_count) {
          return delete_stripe();
        }
        return callback_(make_error(EHOSTUNREACH, "a server or disk is down"));
      case RepairPlan::Condition::kUndecodable:
        return delete_unless_referenced(RepairOutcome::kLost);
      case RepairPlan::Condition::kTooWide:
        return rewrite_stripe();
    }
  }

 private:
  // Returns false if the plan is empty.
  bool execute_plan(const RepairPlan& plan) {
    for (const RepairPlan::Rebuild& rebuild : plan.rebuilds) {
      wire::FragmentRequest request = stripe::make_fragment_request(stripe_.address, repair_.epoch);
      auto& body = *request.mutable_rebuild();
      stripe::encode_shape({rebuild.index, stripe_.data_count, stripe_.parity_count},
                           body.mutable_shape());
      body.set_write_epoch(stripe_.write_epoch);
      body.mutable_sources()->Assign(rebuild.sources.begin(), rebuild.sources.end());
      send_request(rebuild.destination, std::move(request), rebuild.index);
    }
    for (const TargetId holder : plan.deletions) {
      wire::FragmentRequest request = stripe::make_fragment_request(stripe_.address, repair_.epoch);
      request.mutable_delete_fragment();
      send_request(holder, std::move(request), std::nullopt);
    }
    return unanswered_count_ > 0;
  }

  // `index` is that of the fragment which `target` has after the request.
  void send_request(TargetId target, wire::FragmentRequest request, std::optional<uint32_t> index) {
    ++unanswered_count_;
    auto handle_reply = [this, self = shared_from_this(), target,
                         index](const Result<stripe::FragmentReply>& reply) {
      if (reply) {
        std::erase_if(stripe_.fragments,
                      [&](const ListedFragment& fragment) { return fragment.holder == target; });
        if (index) stripe_.fragments.push_back({target, *index});
      } else {
        status_ = std::unexpected(reply.error());
      }
      if (--unanswered_count_ == 0) run_step();
    };
    context_.client.submit(target, std::move(request), std::move(handle_reply));
  }

  void rewrite_stripe() {
    SEAMFS_COVER("repair.too_wide");
    context_.references.rewrite_stripe(stripe_, [self = shared_from_this()](const Status& status) {
      if (!status) return self->fail_step(status.error());
      self->delete_unless_referenced(make_error(EAGAIN, "a rewritten stripe is still referenced"));
    });
  }

  void delete_unless_referenced(Result<RepairOutcome> outcome_if_referenced) {
    context_.references.close_stripe(
        stripe_, [self = shared_from_this(),
                  outcome = std::move(outcome_if_referenced)](const Result<LiveExtents>& live) {
          if (live || live.error().code != EBADMSG) return self->handle_references(outcome, live);
          SEAMFS_COVER("repair.no_manifest");
          search_references(self->context_.client, self->context_.map, self->stripe_,
                            std::bind_front(&RepairOperation::handle_references, self, outcome));
        });
  }

  void handle_references(const Result<RepairOutcome>& outcome_if_referenced,
                         const Result<LiveExtents>& live) {
    if (!live) return fail_step(live.error());
    if (!live->references.empty()) return callback_(outcome_if_referenced);
    if (live->may_have_lost_references && !is_corrupt_leftover()) {
      return callback_(RepairOutcome::kComplete);
    }
    delete_stripe();
  }

  // True if the stripe has a corrupt fragment, and was incomplete even before the set lost disks.
  // Nothing can repair that fragment, so its disk would be reported as damaged without end.
  [[nodiscard]] bool is_corrupt_leftover() const {
    const auto set = context_.map.stripe_sets.find(stripe_.address.set);
    return stripe_.fragments.size() < stripe_.data_count &&
           std::ranges::any_of(stripe_.fragments, &ListedFragment::is_corrupt) &&
           set != context_.map.stripe_sets.end() && !set->second.has_accepted_loss() &&
           !has_more_losses_than_parity(context_.map, set->second);
  }

  void delete_stripe() {
    SEAMFS_COVER("repair.garbage_deleted");
    RepairPlan plan;
    for (const ListedFragment& fragment : stripe_.fragments) {
      plan.deletions.push_back(fragment.holder);
    }
    execute_plan(plan);
  }

  void fail_step(const Error& error) {
    status_ = std::unexpected(error);
    run_step();
  }

  const RepairContext& context_;
  StripeRepair repair_;
  ListedStripe& stripe_ = repair_.stripe;
  Callback<RepairOutcome> callback_;
  size_t unanswered_count_ = 0;
  Status status_;
};

}  // namespace

void repair_stripe(const RepairContext& context, StripeRepair repair,
                   Callback<RepairOutcome> callback) {
  context.runtime.defer(
      [operation = std::make_shared<RepairOperation>(
           context, std::move(repair), std::move(callback))] { operation->run_step(); });
}

}  // namespace seamfs::fragments
