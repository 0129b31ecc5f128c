#include "tools/admin/loss_report.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/escape.h"
#include "shared/placement/loss_planner.h"
#include "tools/admin/affected_files.h"
#include "tools/admin/stripe_report.h"
#include "tools/command/text_output.h"

namespace seamfs {
namespace {

using Disk = wire::WaitingGroup::Disk;

constexpr const char* kLossEffect =
    "In the affected files, stat fails with EIO, and so do reads of bytes that may be missing or "
    "outdated. `seamfs salvage ADMIN_FILE PATH...` serves what remains of a file; its holes and "
    "reads past its end still fail. Write the missing bytes again and truncate the file to its "
    "correct size, or delete it.";

std::string format_groups(const std::vector<GroupId>& groups) {
  constexpr size_t kMaxRangeCount = 16;
  return format_number_ranges({groups.begin(), groups.end()}, kMaxRangeCount);
}

const char* describe_condition(Disk::Condition condition) {
  switch (condition) {
    case Disk::REPLACED:
      return "is missing: the server runs with an empty, damaged or different data directory";
    case Disk::OUTDATED:
      return "is an old copy that lacks saved data";
    case Disk::CORRUPT:
      return "has a corrupt chunk that no other replica can repair";
    case Disk::CONFLICTING:
      return "has saved data that was left out when the groups recovered from older disks";
    default:
      return "is missing: the server or the disk is down";
  }
}

void report_disks(const wire::ClusterStatus& status, Health& health) {
  std::map<std::pair<TargetId, std::string>, std::vector<GroupId>> groups_by_disk;
  for (const wire::WaitingGroup& group : status.waiting_groups()) {
    for (const Disk& disk : group.disks()) {
      groups_by_disk[{disk.target(), describe_disk(status, disk)}].push_back(group.group());
    }
  }
  for (const auto& [disk, groups] : groups_by_disk) {
    health.problems.push_back(fmt::format("{} Groups: {}.", disk.second, format_groups(groups)));
  }
}

// The waiting groups, by what `seamfs accept-loss` does with them.
struct Outcomes {
  std::vector<GroupId> complete;
  std::vector<GroupId> incomplete;
  std::vector<GroupId> without_target;
  // Of `incomplete`, by the target of a conflicting copy.
  std::map<TargetId, std::vector<GroupId>> restored;
  std::map<TargetId, std::vector<GroupId>> discarded;
};

Outcomes classify_groups(const google::protobuf::RepeatedPtrField<wire::WaitingGroup>& groups) {
  Outcomes outcomes;
  for (const wire::WaitingGroup& group : groups) {
    if (!group.has_best_target()) {
      outcomes.without_target.push_back(group.group());
    } else {
      (group.is_best_complete() ? outcomes.complete : outcomes.incomplete).push_back(group.group());
    }
    for (const Disk& disk : group.disks()) {
      if (disk.condition() == Disk::CONFLICTING && disk.target() == group.best_target()) {
        outcomes.restored[disk.target()].push_back(group.group());
      }
    }
    for (const TargetId target : group.discarded_targets()) {
      outcomes.discarded[target].push_back(group.group());
    }
  }
  return outcomes;
}

std::string describe_outcomes(const Outcomes& outcomes) {
  std::vector<std::string> sentences;
  if (!outcomes.complete.empty()) {
    sentences.push_back(fmt::format(
        "Groups {} continue from one in-sync copy, which has all saved data unless it is an old "
        "copy of its disk.",
        format_groups(outcomes.complete)));
  }
  if (!outcomes.incomplete.empty()) {
    sentences.push_back(fmt::format(
        "Groups {} LOSE SAVED DATA: they continue from the copy with the newest write, and the "
        "other copies that are present are overwritten. A disk that returns later with newer data "
        "is kept, and its groups wait for this command again. {}",
        format_groups(outcomes.incomplete), kLossEffect));
  }
  for (const auto& [target, groups] : outcomes.restored) {
    sentences.push_back(fmt::format(
        "Groups {} continue from disk {} of server-{}, and keep the saved data that only it has.",
        format_groups(groups), get_disk_index(target), get_server_id(target)));
  }
  for (const auto& [target, groups] : outcomes.discarded) {
    sentences.push_back(
        fmt::format("Groups {} ERASE the saved data that only disk {} of server-{} has, because "
                    "they have changed "
                    "without it. To keep that disk as it is, stop its server first.",
                    format_groups(groups), get_disk_index(target), get_server_id(target)));
  }
  if (!outcomes.without_target.empty()) {
    sentences.push_back(
        fmt::format("Groups {} keep waiting until one of their servers runs or has been replaced.",
                    format_groups(outcomes.without_target)));
  }
  return fmt::format("{}", fmt::join(sentences, " "));
}

void print_missing_disk_effect(const wire::AcceptLossReply& effect) {
  if (const auto& groups = effect.rewriting_groups(); !groups.empty()) {
    fmt::print(
        "Groups {} let repair rewrite their stripes without a missing disk. Until a client writes "
        "to such a group, it also keeps the old stripes, so that the disk's saved data survives if "
        "the disk returns. Running this command again gives that up.\n",
        format_groups({groups.begin(), groups.end()}));
  }
  if (const auto& groups = effect.abandoning_groups(); !groups.empty()) {
    fmt::print(
        "Groups {} GIVE UP the missing disks with disk_id {:016x}, and delete the stripes to which "
        "only these may refer. If one of them has saved writes that the others lack, those may be "
        "lost even if it returns.\n",
        format_groups({groups.begin(), groups.end()}), fmt::join(effect.abandoned_disks(), ", "));
  }
}

// Returns the exit status.
int print_effect(const wire::AcceptLossReply& effect) {
  const auto& groups = effect.groups();
  const Outcomes outcomes = classify_groups(groups);
  fmt::print("{}\n", groups.empty() ? "No group waits for a disk." : describe_outcomes(outcomes));
  print_missing_disk_effect(effect);
  bool is_complete = outcomes.without_target.empty();
  for (const wire::DegradedStripeSet& set : effect.stripe_sets()) {
    fmt::print("{}\n", describe_accepted_loss(set));
    is_complete &= set.progress().is_complete();
  }
  return is_complete ? 0 : 1;
}

// Waits as long as the command itself. The result may still have a pending assessment.
Result<wire::ClusterStatus> wait_for_assessment(AdminConnection& admin) {
  const auto deadline = std::chrono::steady_clock::now() + AdminConnection::kRetryTimeout;
  for (;; std::this_thread::sleep_for(AdminConnection::kRetryInterval)) {
    auto status = admin.get_status();
    if (!status || !find_pending_assessment(*status) ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
  }
}

}  // namespace

std::optional<std::string> find_pending_assessment(const wire::ClusterStatus& status) {
  if (!status.silent_servers().empty()) {
    return fmt::format("server-{} is silent, but does not count as down", status.silent_servers(0));
  }
  ClusterMap map;
  map.apply_update(status.map());
  // Only a serving manager lists the directories.
  if (map.groups.empty() || status.target_directories().empty()) {
    return "the manager does not serve yet";
  }
  if (status.has_unassessed_group()) {
    return fmt::format("not all servers have described group {} yet", status.unassessed_group());
  }
  std::set<GroupId> waiting_groups;
  for (const auto& group : status.waiting_groups()) waiting_groups.insert(group.group());
  for (const auto& [id, group] : map.groups) {
    if (group.lease_epoch() != 0 || waiting_groups.contains(id)) continue;
    return fmt::format("group {} has no primary, and its disks have not been assessed", id);
  }
  for (const wire::DegradedStripeSet& degraded : status.degraded_stripe_sets()) {
    const auto set = map.stripe_sets.find(degraded.progress().set());
    if (set == map.stripe_sets.end() || degraded.has_loss()) continue;
    if (may_hide_stripes(map, set->second) ||
        (may_have_lost_stripes(map, set->second) && !degraded.progress().is_complete())) {
      return fmt::format("the repair of stripe set {} may still find a loss", set->first);
    }
  }
  return std::nullopt;
}

std::string describe_disk(const wire::ClusterStatus& status, const Disk& disk) {
  const auto& directories = status.target_directories();
  const auto directory = directories.find(disk.target());
  return fmt::format(
      "The disk {} of server-{}{} {}.",
      disk.disk_id() == 0 ? "of format 1" : fmt::format("with disk_id {:016x}", disk.disk_id()),
      get_server_id(disk.target()),
      directory == directories.end() ? "" : fmt::format(" ({})", quote_bytes(directory->second)),
      describe_condition(disk.condition()));
}

void assess_losses(const wire::ClusterStatus& status, Health& health) {
  if (!status.waiting_groups().empty()) {
    report_disks(status, health);
    health.problems.push_back(fmt::format(
        "{} groups wait, because the disks present cannot prove that they have all saved data. "
        "Mount the missing disks and restart their servers. Only if these disks are lost for good, "
        "run `seamfs accept-loss ADMIN_FILE`, with this effect: {}",
        status.waiting_groups_size(), describe_outcomes(classify_groups(status.waiting_groups()))));
  }
  std::vector<GroupId> lossy_groups;
  std::vector<GroupId> retaining_groups;
  std::vector<GroupId> rewriting_groups;
  std::map<TargetId, std::vector<GroupId>> retained_copies;
  for (const wire::Group& group : status.map().groups()) {
    if (group.has_loss()) lossy_groups.push_back(group.id());
    for (const wire::HistoryGap& gap : group.gaps()) {
      if (!retains_stripes(group, gap)) continue;
      (gap.permits_rewrites() ? rewriting_groups : retaining_groups).push_back(group.id());
    }
    for (const TargetId id : group.retained_targets()) retained_copies[id].push_back(group.id());
  }
  for (const auto& [target, groups] : retained_copies) {
    health.notes.push_back(fmt::format(
        "Disk {} of server-{} keeps its former copy of groups {}, because they have corrupt or "
        "differing replicas. Do not erase it. The copy is deleted once the affected files are "
        "repaired, rewritten or deleted, and `seamfs scrub ADMIN_FILE` has found them intact.",
        get_disk_index(target), get_server_id(target), format_groups(groups)));
  }
  if (!rewriting_groups.empty()) {
    health.notes.push_back(fmt::format(
        "Groups {} keep their rewritten stripes for a missing disk, until it returns or a client "
        "writes to them. If it is lost for good, `seamfs accept-loss ADMIN_FILE` frees their "
        "space.",
        format_groups(rewriting_groups)));
  }
  if (!retaining_groups.empty() && !status.map().stripe_sets().empty()) {
    health.notes.push_back(
        fmt::format("Groups {} restarted without one of their disks, and keep unreferenced stripes "
                    "that only this disk may refer to. If it is lost for good, `seamfs accept-loss "
                    "ADMIN_FILE` frees their space.",
                    format_groups(retaining_groups)));
  }
  const bool has_files = !status.affected_files().empty() || status.has_more_affected_files();
  if (lossy_groups.empty() || !has_files) return;
  health.notes.push_back(fmt::format("A loss was accepted in groups {}. {}",
                                     format_groups(lossy_groups), kLossEffect));
}

Result<int> preview_accept_loss(AdminConnection& admin, const std::filesystem::path& cluster_file) {
  const auto status = wait_for_assessment(admin);
  SEAMFS_RETURN_IF_ERROR(status);
  if (const auto reason = find_pending_assessment(*status)) {
    return make_error(EAGAIN,
                      "the effect is not known yet, because {}: see `seamfs status`, and repeat "
                      "the dry run",
                      *reason);
  }
  wire::AcceptLossReply effect;
  *effect.mutable_groups() = status->waiting_groups();
  bool is_repair_blocked = false;
  for (const wire::DegradedStripeSet& set : status->degraded_stripe_sets()) {
    if (set.has_loss()) *effect.add_stripe_sets() = set;
    is_repair_blocked |= set.progress().awaits_absent_disk();
  }
  if (effect.groups().empty()) {
    ClusterMap map;
    for (const wire::Group& group : status->map().groups()) map.groups[group.id()] = group;
    give_up_missing_disks(map, is_repair_blocked, effect);
  }
  fmt::print("Dry run: nothing is changed. The command would have this effect.\n");
  Health health;
  report_disks(*status, health);
  for (const std::string& disk : health.problems) fmt::print("{}\n", disk);
  const int exit_status = print_effect(effect);
  const AffectedFiles files = find_affected_files(cluster_file, *status);
  for (const std::string& path : files.paths) fmt::print("Affected: {}\n", quote_bytes(path));
  if (!files.is_complete) fmt::print("Further files may be affected.\n");
  return exit_status;
}

Result<int> run_accept_loss(AdminConnection& admin) {
  wire::ManagerRequest request;
  request.mutable_accept_loss();
  const auto response = admin.apply_durable_change(request);
  SEAMFS_RETURN_IF_ERROR(response);
  return print_effect(response->accepted_loss());
}

}  // namespace seamfs
