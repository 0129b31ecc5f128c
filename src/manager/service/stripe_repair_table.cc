#include "manager/service/stripe_repair_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/service/stripe_set_table.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using Disk = wire::WaitingGroup::Disk;
using Member = wire::StripeSet::Member;

bool is_accepted(const wire::LostStripes& lost, const wire::LostStripes& accepted) {
  return lost.stripe_count() <= accepted.stripe_count() &&
         std::ranges::all_of(lost.files(), [&](const wire::LostStripes::File& file) {
           const auto found =
               std::ranges::find(accepted.files(), file.inode(), &wire::LostStripes::File::inode);
           return found != accepted.files().end() && file.stripe_count() <= found->stripe_count();
         });
}

}  // namespace

bool StripeRepairTable::handle_report(TargetId sender, const wire::StripeReport& report) {
  const auto& sets = state_.map.stripe_sets;
  bool has_new_members = false;
  for (const StripeSetId id : report.foreign_sets()) {
    if (!sets.contains(id) ||
        std::ranges::count(sets.at(id).members(), sender, &Member::target) > 0)
      continue;
    SEAMFS_COVER("manager.stripe_set_rejoined");
    const wire::Target& target = state_.map.targets.at(sender);
    wire::StripeSet set = sets.at(id);
    Member& member = *set.add_members();
    member.set_target(sender);
    member.set_incarnation(target.incarnation());
    member.set_is_leaving(target.is_draining());
    set.set_epoch(state_.get_next_revision());
    save_stripe_set(state_, std::move(set));
    has_new_members = true;
  }
  for (const wire::RepairProgress& progress : report.repairs()) {
    const auto set = sets.find(progress.set());
    if (set == sets.end() || set->second.epoch() != progress.epoch() ||
        set->second.coordinator() != sender) {
      continue;
    }
    reports_[progress.set()] = progress;
    if (progress.is_complete() && !assess_set(set->second).has_loss()) {
      has_new_members |= complete_repair(progress);
    }
  }
  return has_new_members;
}

void StripeRepairTable::accept_loss(wire::AcceptLossReply& reply) {
  for (wire::DegradedStripeSet& set : list_degraded_sets()) {
    if (!set.has_loss()) continue;
    if (set.progress().is_complete()) {
      SEAMFS_COVER("manager.stripe_loss_accepted");
      spdlog::warn("an operator accepts the loss in set={}: stripe_count={}", set.progress().set(),
                   set.progress().lost().stripe_count());
      complete_repair(set.progress());
    }
    *reply.add_stripe_sets() = std::move(set);
  }
}

std::vector<wire::DegradedStripeSet> StripeRepairTable::list_degraded_sets() const {
  std::vector<wire::DegradedStripeSet> degraded_sets;
  for (const auto& [id, set] : state_.map.stripe_sets) {
    wire::DegradedStripeSet degraded = assess_set(set);
    if (set.repaired_epoch() != set.epoch() || !degraded.disks().empty() || degraded.has_loss() ||
        degraded.progress().incomplete_count() > 0) {
      degraded_sets.push_back(std::move(degraded));
    }
  }
  return degraded_sets;
}

wire::DegradedStripeSet StripeRepairTable::assess_set(const wire::StripeSet& set) const {
  wire::DegradedStripeSet result;
  wire::RepairProgress& progress = *result.mutable_progress();
  const auto report = reports_.find(set.id());
  if (report != reports_.end() && report->second.epoch() == set.epoch()) progress = report->second;
  progress.set_set(set.id());
  for (const Member& member : set.members()) {
    const wire::Target& target = state_.map.targets.at(member.target());
    if (target.is_up() && !is_disk_replaced(member, target)) continue;
    Disk& disk = *result.add_disks();
    disk.set_target(member.target());
    disk.set_disk_id(member.disk_id());
    disk.set_condition(target.is_up() ? Disk::REPLACED : Disk::DOWN);
  }
  result.set_may_have_unlisted_loss(has_more_losses_than_parity(state_.map, set) &&
                                    SEAMFS_RULE("S4.unlisted"));
  result.set_has_loss(result.may_have_unlisted_loss() ||
                      !is_accepted(progress.lost(), set.accepted_loss()));
  return result;
}

bool StripeRepairTable::complete_repair(const wire::RepairProgress& progress) {
  const wire::StripeSet& old_set = state_.map.stripe_sets.at(progress.set());
  wire::StripeSet set = old_set;
  set.set_repaired_epoch(set.epoch());
  set.clear_accepted_loss();
  if (progress.lost().stripe_count() > 0) *set.mutable_accepted_loss() = progress.lost();
  set.clear_members();
  for (Member member : old_set.members()) {
    const wire::Target& target = state_.map.targets.at(member.target());
    // The set gets a new epoch at the end of this transaction.
    if (target.incarnation() != member.incarnation()) return false;
    if (member.is_leaving() && member.target() != set.coordinator()) continue;
    member.set_disk_id(target.disk_id());
    *set.add_members() = std::move(member);
  }
  if (set.SerializeAsString() == old_set.SerializeAsString()) return false;
  const bool has_fewer_members = set.members_size() < old_set.members_size();
  spdlog::info("set={} is repaired: epoch={} repaired_count={}", set.id(), set.epoch(),
               progress.repaired_count());
  save_stripe_set(state_, std::move(set));
  return has_fewer_members;
}

}  // namespace seamfs
