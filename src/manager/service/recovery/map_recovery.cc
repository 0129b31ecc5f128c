#include "manager/service/recovery/map_recovery.h"

#include "manager/service/files/inode_table.h"
#include "manager/service/storage/map_records.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

// No process has this incarnation, so the member counts as restarted (R4).
constexpr uint64_t kUnknownIncarnation = uint64_t{1} << 52;
// A server may have restarted after the newest map that is known.
constexpr uint64_t kSkippedIncarnations = 1000;

struct Copy {
  std::pair<uint64_t, uint64_t> version;
  TargetId target = 0;
  auto operator<=>(const Copy&) const = default;
};

// A running process keeps its incarnation unless another history has used a higher one, which its
// peers may remember. It then stops, as after any change of its incarnation.
std::map<ServerId, uint64_t> choose_incarnations(const DiskInventory& inventory,
                                                 const ClusterMap& map) {
  std::map<ServerId, uint64_t> highest;
  std::map<ServerId, uint64_t> running;  // 0 for a process without a map.
  for (const auto& [id, target] : map.targets) highest[get_server_id(id)] = target.incarnation();
  for (const auto& [id, entry] : inventory.disks) {
    uint64_t& own = running[get_server_id(id)];
    for (const wire::Target& target : entry.description.state().map().targets()) {
      uint64_t& known = highest[get_server_id(target.id())];
      known = std::max(known, target.incarnation());
      if (target.id() == id && entry.description.is_state_live()) own = target.incarnation();
    }
  }
  for (const auto& [server, incarnation] : running) {
    if (incarnation == 0 || incarnation != highest[server]) highest[server] += kSkippedIncarnations;
  }
  return highest;
}

void recover_targets(const DiskInventory& inventory, ClusterMap& map) {
  const auto incarnations = choose_incarnations(inventory, map);
  for (auto& [id, target] : map.targets) target.set_is_up(false);
  for (const auto& [id, entry] : inventory.disks) {
    wire::Target& target = map.targets[id];
    target.MergeFrom(entry.disk.target);
    target.set_is_up(true);
    target.set_is_out(false);
    target.set_is_removed(false);
  }
  for (auto& [id, target] : map.targets) target.set_incarnation(incarnations.at(get_server_id(id)));
}

// Any witness quorum must include one with every committed mutation (R4). The set is kept
// unless another disk may have joined it later and has a newer copy. `copies` is newest first.
void recover_in_sync_set(const DiskInventory& inventory, const ClusterMap& map,
                         const std::vector<Copy>& copies, wire::Group& group) {
  std::vector<wire::Member> absent_members(group.in_sync().begin(), group.in_sync().end());
  std::vector<Copy> member_copies;
  std::vector<Copy> candidates;
  std::optional<Copy> newest_other;
  for (const Copy& copy : copies) {
    const auto is_holder = [&](const wire::Member& member) {
      return member.target() == copy.target && inventory.has_disk(member);
    };
    if (std::erase_if(absent_members, is_holder) != 0) {
      member_copies.push_back(copy);
    } else if (inventory.disks.at(copy.target).description.seen_revision() <= map.revision) {
      continue;
    } else if (!newest_other) {
      newest_other = copy;
    }
    if (candidates.empty() || get_server_id(copy.target) != get_server_id(candidates[0].target)) {
      candidates.push_back(copy);
    }
  }
  member_copies.resize(std::min<size_t>(member_copies.size(), 2));
  if (!newest_other ||
      (!member_copies.empty() && newest_other->version <= member_copies.back().version)) {
    return;
  }

  SEAMFS_COVER("recovery.in_sync_set_derived");
  // A committed mutation is on two disks. Unless the two newest copies had the same primary, one
  // of those may be absent.
  std::erase_if(absent_members, [&](const wire::Member& member) {
    return member.target() == candidates[0].target;
  });
  const bool has_missing_disk = std::ranges::any_of(
      absent_members, [&](const wire::Member& member) { return !inventory.has_disk(member); });
  const bool has_two_copies =
      candidates.size() >= 2 &&
      (!has_missing_disk || candidates[0].version.first == candidates[1].version.first);
  // A single member would recover alone.
  if (!has_two_copies && absent_members.empty()) return;
  group.clear_in_sync();
  for (const Copy& copy : std::views::take(candidates, has_two_copies ? 2 : 1)) {
    wire::Member& member = *group.add_in_sync();
    member.set_target(copy.target);
    member.set_disk_id(inventory.disks.at(copy.target).disk.target.disk_id());
  }
  if (has_two_copies) return group.clear_max_lagging_count();
  group.mutable_in_sync()->Add(absent_members.begin(), absent_members.end());
}

void recover_groups(const DiskInventory& inventory, Revision revision, ClusterMap& map) {
  std::map<GroupId, std::vector<Copy>> copies;
  for (const auto& [id, entry] : inventory.disks) {
    for (const auto& copy : entry.description.copies()) {
      // A copy from before its disk lost data is no evidence (R6).
      if (copy.epoch() == 0 || !matches_disk(copy.disk_id(), entry.disk.target.disk_id())) continue;
      copies[copy.group()].push_back({{copy.epoch(), copy.sequence()}, id});
    }
  }
  const bool is_map_current = inventory.is_map_current(map);
  for (auto& [id, group] : map.groups) {
    std::ranges::sort(copies[id], std::greater());
    if (!is_map_current) recover_in_sync_set(inventory, map, copies[id], group);
    for (wire::Member& member : *group.mutable_in_sync()) {
      member.set_incarnation(kUnknownIncarnation);
    }
    group.set_epoch(revision);
    group.set_lease_epoch(0);
  }
}

// A disk saves a tombstone before it deletes the file, so every file that lacks data has one.
void merge_tombstones(const DiskInventory& inventory, const MetadataImage& image,
                      FileStateTable& files) {
  // Most disks have equal sections. The values are the newest revisions of their maps.
  std::map<DiskInventory::SectionKey, Revision> revisions;
  for (const auto& [id, entry] : inventory.disks) {
    const wire::SavedState& state = entry.description.state();
    if (state.revision_key() != image.head.revision_key()) continue;
    for (const auto& key : entry.list_section_keys()) {
      revisions[key] = std::max(revisions[key], state.map().revision());
    }
  }
  for (const auto& [key, revision] : revisions) {
    FileStateTable saved_files;
    saved_files.replace_section(inventory.file_sections.at(key));
    // The disk's history may have given the number to another file.
    for (const ByteRange range : saved_files.list_deletions_absent_from(files).list_ranges()) {
      for (InodeId id = range.begin; id < range.end; ++id) {
        const auto record =
            image.get_record<metadata::InodeRecord>(keys::make_key(keys::kInode, id));
        if (get_stored_layout(record.inode()).creation_revision <= revision) {
          files.delete_inodes({id, id + 1});
        }
      }
    }
  }
}

}  // namespace

void recover_map(const DiskInventory& inventory, const MetadataImage& image, Revision revision,
                 Revision diverged_revision, ClusterMap& map) {
  const bool are_truncations_current =
      inventory.is_map_current(map) && inventory.list_missing_disks(map).empty();
  // A recovery since the map may have abandoned a truncation that a group has not recorded.
  const bool are_records_conclusive =
      inventory.get_seen_revision() < map.revision + kRecoverySkippedRevisions;
  for (auto& [inode, truncation] : map.truncations) {
    // The lost history may have finished it, at a revision below map.revision.
    if (!are_truncations_current || diverged_revision > truncation.start_revision()) {
      truncation.set_may_have_finished(true);
    }
  }
  // Repeating a finished truncation would drop later writes, unless the groups have recorded it.
  std::erase_if(map.truncations, [&](const auto& entry) {
    const wire::Truncation& truncation = entry.second;
    return truncation.phase() != wire::Truncation::APPLYING ||
           (truncation.may_have_finished() &&
            (truncation.resized_groups_size() < 2 || !are_records_conclusive));
  });
  // The lost history may have lifted a seal and changed the file, whose pages a mount has kept.
  map.files.set_seal_revisions(revision);
  recover_groups(inventory, revision, map);
  recover_targets(inventory, map);
  // The newest map may be of a history that branched off before the image.
  const RangeSet deletions = read_map_records(image).files.list_deletions_absent_from(map.files);
  for (const ByteRange inodes : deletions.list_ranges()) map.files.delete_inodes(inodes);
  merge_tombstones(inventory, image, map.files);
  for (const auto& [id, entry] : inventory.disks) {
    const wire::SavedState& state = entry.description.state();
    if (state.revision_key() == image.head.revision_key()) {
      map.scrub_generation = std::max(map.scrub_generation, state.map().scrub_generation());
      map.revoked_certificates.insert(state.map().revoked_certificates().begin(),
                                      state.map().revoked_certificates().end());
    }
  }
}

}  // namespace seamfs
