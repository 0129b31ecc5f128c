#include "manager/service/files/loss_table.h"

#include <spdlog/spdlog.h>

#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/loss_planner.h"

namespace seamfs {
namespace {

constexpr Duration kSaveInterval = std::chrono::seconds(5);
constexpr int kMaxSalvagedFilesPerRequest = 2000;
constexpr size_t kMaxUncertainFilesPerBatch = 1000;

wire::LossLimit get_limit(const ControlState& state, InodeId inode) {
  const wire::LossLimit* entry = state.map.files.find_loss_limit(inode);
  wire::LossLimit limit = entry != nullptr ? *entry : wire::LossLimit();
  limit.set_inode(inode);
  return limit;
}

void save_limit(ControlState& state, const wire::LossLimit& limit) {
  if (state.map.is_deleted(limit.inode())) return;
  state.put_record(keys::make_key(keys::kLossLimit, limit.inode()), limit);
  wire::MapUpdate change;
  *change.add_loss_limits() = limit;
  state.change_map(std::move(change));
}

std::set<std::pair<uint64_t, GroupId>> list_absent_disks(const ClusterMap& map) {
  std::set<std::pair<uint64_t, GroupId>> disks;
  for (const auto& [id, group] : map.groups) {
    for (const wire::HistoryGap& gap : group.gaps()) {
      for (const uint64_t disk_id : list_missing_disks(gap)) {
        if (awaits_disk(group, disk_id)) disks.emplace(disk_id, id);
      }
    }
  }
  return disks;
}

std::optional<GroupId> find_unassessed_group(const ClusterMap& map,
                                             const std::map<GroupId, CopyTable>& degraded_copies) {
  for (const auto& [id, group] : map.groups) {
    if (!degraded_copies.contains(id) && !map.is_fully_replicated(group)) return id;
  }
  return std::nullopt;
}

}  // namespace

void LossTable::handle_report(TargetId sender, const wire::GroupReport& report) {
  auto& groups = state_.map.groups;
  // Only a new primary needs the commit point, so it is published with the group's next change.
  for (const wire::GroupReport::Commit& commit : report.commits()) {
    const auto group = groups.find(commit.group());
    if (group == groups.end() || !is_report_of_primary(group->second, sender, report)) continue;
    const bool blocked_rewrites = may_supersede_absent_disk(group->second);
    const Version version = decode_version(commit.version());
    if (raise_committed_version(group->second, version)) unsaved_groups_.insert(commit.group());
    // The repair or the collection of stripes may be waiting for this write (S6).
    if (record_write_after_gaps(group->second, version) ||
        (blocked_rewrites && !may_supersede_absent_disk(group->second) &&
         SEAMFS_RULE("S6.first_write"))) {
      save_group(group->second);
    }
  }
  Report& entry = reports_[sender] = {report.incarnation(), report.revision()};
  for (const wire::GroupReport::Copy& copy : report.copies()) {
    const auto found = groups.find(copy.group());
    if (found == groups.end()) continue;
    const CopyState& copy_state = entry.copies[copy.group()] = decode_copy_state(copy.state());
    if (found->second.has_conflict() || !has_lost_history(found->second, copy_state)) continue;
    SEAMFS_COVER("manager.history_conflict");
    spdlog::error("group={} stops: target={} has saved data that it lacks; see `seamfs status`",
                  copy.group(), sender);
    wire::Group group = found->second;
    group.set_has_conflict(true);
    group.set_lease_epoch(0);
    group.set_epoch(state_.get_next_revision());
    save_group(group);
  }
  record_present_disk(sender, report);
  for (const wire::Group& group :
       surplus_copies_.handle_report(state_.map, sender, report, state_.get_next_revision())) {
    save_group(group);
  }
}

void LossTable::record_present_disk(TargetId sender, const wire::GroupReport& report) {
  const auto target = state_.map.targets.find(sender);
  if (target == state_.map.targets.end() || target->second.incarnation() != report.incarnation()) {
    return;
  }
  const uint64_t disk_id = target->second.disk_id();
  if (std::exchange(absent_disks_revision_, state_.head.revision()) != state_.head.revision()) {
    absent_disks_ = list_absent_disks(state_.map);
  }
  std::vector<wire::Group> changes;
  for (auto entry = absent_disks_.lower_bound({disk_id, 0});
       entry != absent_disks_.end() && entry->first == disk_id; ++entry) {
    wire::Group group = state_.map.groups.at(entry->second);
    // A sender that knows a gap which awaits its disk reports its copy, if it has one.
    if (group.has_conflict() || report.revision() < group.epoch()) continue;
    const auto& copies = reports_.at(sender).copies;
    const auto copy = copies.find(group.id());
    if (record_returned_disk(group, disk_id, copy == copies.end() ? CopyState() : copy->second)) {
      changes.push_back(std::move(group));
    }
  }
  for (const wire::Group& group : changes) save_group(group);
}

Result<wire::AcceptLossReply> LossTable::accept_loss(bool is_repair_blocked) {
  const ClusterMap& map = state_.map;
  wire::AcceptLossReply reply;
  std::vector<wire::Group> changes;
  const std::map<GroupId, CopyTable> degraded_copies = collect_degraded_copies();
  if (const auto id = find_unassessed_group(map, degraded_copies)) {
    return make_error(EAGAIN, "not all servers have described group={} yet", *id);
  }
  for (const auto& [id, copies] : degraded_copies) {
    const auto waiting = assess_group(map, map.groups.at(id), copies);
    if (!waiting) continue;
    *reply.add_groups() = *waiting;
    if (!waiting->has_best_target()) continue;
    changes.push_back(accept_group_loss(map, *waiting, copies, state_.head.last_inode(),
                                        state_.head.last_session(), state_.get_next_revision()));
  }
  // The command also lets collection continue, but not in the call that restarts groups.
  if (reply.groups().empty()) {
    for (wire::Group& group : give_up_missing_disks(map, is_repair_blocked, reply)) {
      // A coordinator rewrites nothing until the primary has this epoch too.
      group.set_epoch(state_.get_next_revision());
      save_group(group);
    }
  }
  for (const wire::Group& group : changes) {
    SEAMFS_COVER("manager.loss_accepted");
    spdlog::warn("an operator restarts group={} from target={}: is_loss_recorded={}", group.id(),
                 group.primary(), group.loss().revision() == group.epoch());
    save_group(group);
  }
  return reply;
}

Status LossTable::salvage_files(const wire::SalvageFiles& request) {
  if (request.inodes_size() > kMaxSalvagedFilesPerRequest) {
    return make_error(E2BIG, "file_count={} exceeds {}: name the files in several commands",
                      request.inodes_size(), kMaxSalvagedFilesPerRequest);
  }
  std::vector<InodeId> inodes;
  for (const wire::LossLimit& limit : state_.map.files.list_loss_limits()) {
    if (!request.includes_all_files() || inodes.size() == kMaxUncertainFilesPerBatch) break;
    if (limit.uncertain_layout_revision() > limit.salvage_revision())
      inodes.push_back(limit.inode());
  }
  const bool is_last_batch = inodes.size() < kMaxUncertainFilesPerBatch;
  if (is_last_batch) inodes.insert(inodes.end(), request.inodes().begin(), request.inodes().end());
  for (const InodeId inode : inodes) {
    wire::LossLimit limit = get_limit(state_, inode);
    limit.set_salvage_revision(state_.get_next_revision());
    save_limit(state_, limit);
  }
  // With this code, the leader executes the request again after the commit.
  if (!is_last_batch) return make_error(kCacheMiss, "the salvage continues in the next batch");
  for (GroupId id = 0; request.includes_all_files() && id < state_.map.groups.size(); ++id) {
    wire::Group group = state_.map.groups.at(id);
    if (!group.has_loss()) continue;
    group.mutable_loss()->clear_hides_sizes();
    group.mutable_loss()->clear_last_stale_session();
    save_group(group);
  }
  return {};
}

void LossTable::save_changes() {
  if (state_.get_active_time() < next_save_time_) return;
  next_save_time_ = state_.get_active_time() + kSaveInterval;
  for (const GroupId id : std::exchange(unsaved_groups_, {})) {
    state_.put_record(keys::make_key(keys::kGroup, id), state_.map.groups.at(id));
  }
}

void LossTable::fill_status(wire::ClusterStatus& status) const {
  const std::map<GroupId, CopyTable> degraded_copies = collect_degraded_copies();
  if (const auto id = find_unassessed_group(state_.map, degraded_copies);
      id && SEAMFS_RULE("R8.unassessed")) {
    status.set_unassessed_group(*id);
  }
  for (const auto& [id, copies] : degraded_copies) {
    const auto waiting = assess_group(state_.map, state_.map.groups.at(id), copies);
    if (waiting) *status.add_waiting_groups() = *waiting;
  }
  for (const wire::LossLimit& limit : state_.map.files.list_loss_limits()) {
    *status.mutable_map()->add_loss_limits() = limit;
  }
}

std::map<GroupId, CopyTable> LossTable::collect_degraded_copies() const {
  const ClusterMap& map = state_.map;
  std::map<GroupId, CopyTable> reported_copies;
  Revision min_revision = UINT64_MAX;
  for (const auto& [id, target] : map.targets) {
    if (!target.is_up()) continue;
    const auto report = reports_.find(id);
    if (report == reports_.end() || report->second.incarnation != target.incarnation()) return {};
    min_revision = std::min(min_revision, report->second.revision);
    for (const auto& [group, copy] : report->second.copies) reported_copies[group][id] = copy;
  }
  std::map<GroupId, CopyTable> degraded_copies;
  for (const auto& [id, group] : map.groups) {
    if (min_revision < group.epoch() || map.is_fully_replicated(group)) continue;
    CopyTable& copies = reported_copies[id];
    const auto is_described = [&](TargetId holder) {
      return copies.contains(holder) || !map.targets.at(holder).is_up();
    };
    if (std::ranges::all_of(list_holders(group), is_described)) {
      degraded_copies[id] = std::move(copies);
    }
  }
  return degraded_copies;
}

void LossTable::save_group(const wire::Group& group) {
  state_.put_record(keys::make_key(keys::kGroup, group.id()), group);
  wire::MapUpdate change;
  *change.add_groups() = group;
  state_.change_map(std::move(change));
}

void limit_file_loss(ControlState& state, InodeId inode, uint64_t size) {
  uint64_t lost_end = 0;
  for (const auto& [id, group] : state.map.groups) {
    lost_end = std::max(lost_end, state.map.get_lost_end(id, inode));
  }
  if (size >= lost_end) return;
  wire::LossLimit limit = get_limit(state, inode);
  limit.set_end(size);
  limit.set_revision(state.get_next_revision());
  save_limit(state, limit);
}

}  // namespace seamfs
