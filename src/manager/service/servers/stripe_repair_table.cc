#include "manager/service/servers/stripe_repair_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <compare>

#include "manager/service/servers/stripe_set_table.h"
#include "manager/service/storage/keys.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"

namespace seamfs {
namespace {

using Disk = wire::WaitingGroup::Disk;
using Member = wire::StripeSet::Member;

constexpr Duration kSaveDelay = std::chrono::milliseconds(2500);

bool is_accepted(const wire::LostStripes& lost, const wire::LostStripes& accepted) {
  return lost.stripe_count() <= accepted.stripe_count() &&
         std::ranges::all_of(lost.files(), [&](const wire::LostStripes::File& file) {
           const auto found =
               std::ranges::find(accepted.files(), file.inode(), &wire::LostStripes::File::inode);
           return found != accepted.files().end() && file.stripe_count() <= found->stripe_count();
         });
}

// True if a leaving member may have fragments of lost or retained stripes that cannot be moved.
bool is_drain_blocked(const ClusterMap& map, const Member& member,
                      const wire::RepairProgress& progress) {
  const wire::Target& target = map.targets.at(member.target());
  return member.is_leaving() && !progress.last_error().empty() &&
         (target.is_up() || !target.is_out() || is_drain_interrupted(target));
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
    record_scrub_position(progress);
    record_watermarks(progress);
    const wire::DegradedStripeSet assessment = assess_set(set->second);
    if (assessment.progress().is_complete() && !assessment.has_loss()) {
      has_new_members |= complete_repair(progress);
    }
    update_maintenance_fields(progress);
  }
  return has_new_members;
}

// Only a new coordinator needs the position, so it is published with the set's next change.
void StripeRepairTable::record_scrub_position(const wire::RepairProgress& progress) {
  wire::StripeSet& set = state_.map.stripe_sets.at(progress.set());
  if (progress.scrub().SerializeAsString() == set.scrub().SerializeAsString()) return;
  *set.mutable_scrub() = progress.scrub();
  save_deadlines_.try_emplace(set.id(), state_.get_active_time() + kSaveDelay);
}

// Only a member that restarts needs its watermark, so it is published with the set's next change.
void StripeRepairTable::record_watermarks(const wire::RepairProgress& progress) {
  wire::StripeSet& set = state_.map.stripe_sets.at(progress.set());
  bool has_new_condition = false;
  for (const wire::RepairProgress::Watermark& reported : progress.watermarks()) {
    auto& members = *set.mutable_members();
    const auto member = std::ranges::find(members, reported.target(), &Member::target);
    if (member == members.end()) continue;
    const wire::Target& target = state_.map.targets.at(member->target());
    // A target that has restarted in this transaction may have another disk than the reported one.
    if (is_disk_replaced(*member, target) ||
        (target.incarnation() != member->incarnation() && SEAMFS_RULE("S4.watermark_disk"))) {
      continue;
    }
    const auto order = decode_version(reported.version()) <=> decode_version(member->watermark());
    if (std::is_gt(order)) {
      *member->mutable_watermark() = reported.version();
      save_deadlines_.try_emplace(set.id(), state_.get_active_time() + kSaveDelay);
    }
    const bool is_outdated = std::is_lt(order) && SEAMFS_RULE("S4.watermark");
    has_new_condition |= is_outdated != member->is_outdated();
    member->set_is_outdated(is_outdated);
  }
  if (has_new_condition) return save_stripe_set(state_, set);
  const auto deadline = save_deadlines_.find(set.id());
  if (deadline == save_deadlines_.end() || state_.get_active_time() < deadline->second) return;
  save_deadlines_.erase(deadline);
  state_.put_record(keys::make_key(keys::kStripeSet, set.id()), set);
}

void StripeRepairTable::update_maintenance_fields(const wire::RepairProgress& progress) {
  const wire::StripeSet& old_set = state_.map.stripe_sets.at(progress.set());
  // The flag reaches all clients, so it is set only where they may soon need it.
  const auto is_half_full = [this](const Member& member) {
    return member.weight() < state_.map.targets.at(member.target()).weight() / 2;
  };
  const bool is_reclaiming =
      progress.is_reclaiming() &&
      (old_set.is_reclaiming() || std::ranges::any_of(old_set.members(), is_half_full));
  // Format 2 stored no session for each member.
  const bool needs_sessions =
      std::ranges::count(old_set.members(), 0U, &Member::cleaner_session) > 0;
  // A coordinator reports no lost stripe before the end of its first pass.
  wire::LostStripes pending_loss = old_set.pending_loss();
  if (progress.is_complete() || progress.lost().stripe_count() > 0) pending_loss = progress.lost();
  if (is_accepted(pending_loss, old_set.accepted_loss())) pending_loss.Clear();
  if (is_reclaiming == old_set.is_reclaiming() && !needs_sessions &&
      pending_loss.SerializeAsString() == old_set.pending_loss().SerializeAsString()) {
    return;
  }
  wire::StripeSet set = old_set;
  set.clear_pending_loss();
  if (pending_loss.stripe_count() > 0) *set.mutable_pending_loss() = std::move(pending_loss);
  set.set_is_reclaiming(is_reclaiming);
  if (needs_sessions) set.set_epoch(state_.get_next_revision());
  save_stripe_set(state_, std::move(set));
}

bool StripeRepairTable::is_reclaiming() const {
  return std::ranges::any_of(reports_,
                             [](const auto& entry) { return entry.second.is_reclaiming(); });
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
    const bool has_blocked_drain = std::ranges::any_of(set.members(), [&](const Member& member) {
      return is_drain_blocked(state_.map, member, degraded.progress());
    });
    if (set.repaired_epoch() != set.epoch() || !degraded.disks().empty() || degraded.has_loss() ||
        !degraded.progress().is_complete() || degraded.progress().incomplete_count() > 0 ||
        has_blocked_drain) {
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
    const bool is_replaced = is_disk_replaced(member, target);
    if (target.is_up() && !is_replaced && !member.is_outdated()) continue;
    Disk& disk = *result.add_disks();
    disk.set_target(member.target());
    disk.set_disk_id(member.disk_id());
    if (target.is_up()) disk.set_condition(is_replaced ? Disk::REPLACED : Disk::OUTDATED);
  }
  result.set_may_have_unlisted_loss(has_more_losses_than_parity(state_.map, set) &&
                                    SEAMFS_RULE("S4.unlisted"));
  if (!result.may_have_unlisted_loss() && may_hide_stripes(state_.map, set) &&
      SEAMFS_RULE("S4.hidden")) {
    progress.set_is_complete(false);
  }
  result.set_has_loss(result.may_have_unlisted_loss() ||
                      !is_accepted(progress.lost(), set.accepted_loss()));
  return result;
}

bool StripeRepairTable::complete_repair(const wire::RepairProgress& progress) {
  const wire::StripeSet& old_set = state_.map.stripe_sets.at(progress.set());
  wire::StripeSet set = old_set;
  set.set_repaired_epoch(set.epoch());
  if (has_more_losses_than_parity(state_.map, old_set)) {
    set.set_last_inode_with_unlisted_loss(state_.head.last_inode());
  }
  set.clear_pending_loss();
  set.clear_accepted_loss();
  if (progress.lost().stripe_count() > 0) *set.mutable_accepted_loss() = progress.lost();
  set.clear_members();
  for (Member member : old_set.members()) {
    const wire::Target& target = state_.map.targets.at(member.target());
    // The set gets a new epoch at the end of this transaction.
    if (target.incarnation() != member.incarnation()) return false;
    if (member.is_leaving() && member.target() != set.coordinator() &&
        !is_drain_blocked(state_.map, member, progress)) {
      continue;
    }
    if (member.is_outdated() || is_disk_replaced(member, target)) member.clear_watermark();
    member.clear_is_outdated();
    member.set_disk_id(target.disk_id());
    member.set_host_checksum(compute_host_checksum(target));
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
