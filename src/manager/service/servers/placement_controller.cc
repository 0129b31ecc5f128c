#include "manager/service/servers/placement_controller.h"

#include "manager/service/storage/keys.h"
#include "shared/placement/group_planner.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// The time that a new primary gets to report the inconsistent inodes of its predecessor.
constexpr Duration kPinDuration = 10s;

}  // namespace

void PlacementController::save_group(const wire::Group& group) {
  state_.put_record(keys::make_key(keys::kGroup, group.id()), group);
  wire::MapUpdate change;
  *change.add_groups() = group;
  state_.change_map(std::move(change));
}

void PlacementController::handle_in_sync_request(TargetId sender,
                                                 const wire::InSyncRequest& request) {
  const auto group = apply_in_sync_request(state_.map, sender, request, state_.get_next_revision());
  if (!group) return;
  save_group(*group);
  unchecked_groups_.insert({group->id(), group->id() + 1});
  needs_plan_ = true;
}

Status PlacementController::set_draining(const wire::SetDraining& request) {
  const auto server = registry_.find_server(request.server());
  SEAMFS_RETURN_IF_ERROR(server);
  for (auto& [id, target] : (*server)->targets) {
    if (request.has_disk_index() && request.disk_index() != get_disk_index(id)) continue;
    target.record.mutable_target()->set_is_draining(request.is_draining());
    registry_.save_target(target);
  }
  return {};
}

void PlacementController::check_timeouts() {
  update_pinned_targets();
  needs_update_ |= needs_new_plan(planned_space_, registry_.make_space_table());
  const TimePoint now = state_.get_active_time();
  if (state_.context.options.failure_timeouts.demotes_slow_servers) {
    demotions_.demote_slow_targets(now);
  }
  demotions_.restore_due_targets(now);
}

void PlacementController::update_groups() {
  const std::set<TargetId> changed_targets = registry_.take_changed_targets();
  planner_.record_changes(changed_targets);
  needs_update_ |= !changed_targets.empty();
  needs_plan_ |= needs_update_;
  const TargetPlan plan = take_plan();
  needs_update_ |= state_.map.groups.empty() && !plan.empty();
  if (needs_update_) unchecked_groups_.insert({0, state_.map.groups.size()});
  for (const auto& group : plan_group_changes(
           state_.map, plan, std::exchange(unchecked_groups_, {}), state_.get_next_revision())) {
    save_group(group);
  }
  if (std::exchange(needs_update_, false)) {
    planned_space_ = registry_.make_space_table();
    stripe_sets_.update_sets(planned_space_);
  }
  if (!needs_plan_ || plans_inline() || !planner_.is_ready()) return;
  update_pinned_targets();
  needs_plan_ = false;
  planner_.start_plan(state_.map, choose_group_count(), registry_.make_space_table(),
                      pinned_targets_);
}

bool PlacementController::plans_inline() const {
  const ManagerOptions& options = state_.context.options;
  return std::max<size_t>(options.group_count, state_.map.groups.size()) <=
         options.max_inline_plan_group_count;
}

// A plan is one step, so another follows unless it is empty.
TargetPlan PlacementController::take_plan() {
  if (plans_inline() ? !needs_plan_ : !planner_.has_result()) return {};
  update_pinned_targets();
  if (!plans_inline()) {
    needs_plan_ |= !planner_.is_result_empty();
    return planner_.take_result(state_.map, pinned_targets_);
  }
  TargetPlan plan =
      plan_targets(state_.map, choose_group_count(), registry_.make_space_table(), pinned_targets_);
  needs_plan_ = !plan.empty();
  return plan;
}

uint32_t PlacementController::choose_group_count() const {
  const ManagerOptions& options = state_.context.options;
  if (state_.map.groups.empty() && registry_.get_servers().size() < options.initial_server_count)
    return 0;
  // A process of format 1 has ended. Its successor would seem to have lost a new group.
  const bool has_format_1_process =
      std::ranges::any_of(registry_.get_servers(), [](const auto& entry) {
        const metadata::TargetRecord& record = entry.second.get_process_record();
        return record.target().is_up() &&
               record.target().incarnation() == record.last_whole_server_incarnation();
      });
  return std::max<uint32_t>(has_format_1_process ? 0 : options.group_count,
                            state_.map.groups.size());
}

// A move copies the primary's replica and deletes another, which may be the only intact one (P9).
// Pins the targets that report inconsistent inodes, or have sent no report in this term.
void PlacementController::update_pinned_targets() {
  const TimePoint now = state_.get_active_time();
  const auto is_deleted = [this](InodeId inode) { return state_.map.is_deleted(inode); };
  std::erase_if(pin_end_times_, [now](const auto& entry) { return now >= entry.second; });
  std::set<TargetId> pinned_targets;
  for (auto& [id, server] : registry_.get_servers()) {
    for (auto& [target_id, target] : server.targets) {
      if (!std::ranges::all_of(target.inconsistent_inodes, is_deleted)) {
        pin_end_times_[target_id] = now + kPinDuration;
      }
      if (pin_end_times_.contains(target_id) || (server.connection == 0 && server.is_up())) {
        pinned_targets.insert(target_id);
      }
    }
  }
  needs_plan_ |= !std::ranges::includes(pinned_targets, pinned_targets_);
  pinned_targets_ = std::move(pinned_targets);
}

void PlacementController::save_entry(const wire::Target& entry) {
  RegisteredTarget& target = *registry_.find_target(entry.id());
  *target.record.mutable_target() = entry;
  registry_.save_target(target);
}

}  // namespace seamfs
