#include "manager/service/recovery/disk_inventory.h"

#include "manager/service/format_1_groups.h"
#include "manager/service/storage/map_records.h"
#include "shared/placement/evidence.h"
#include "shared/placement/membership.h"
#include "shared/protocol/conversions.h"

namespace seamfs {

std::vector<DiskInventory::SectionKey> DiskInventory::Entry::list_section_keys() const {
  std::vector<SectionKey> keys;
  for (int index = 0; index < description.file_digests_size(); ++index) {
    const uint64_t digest = description.file_digests(index);
    if (digest != 0) keys.emplace_back(index, digest);
  }
  return keys;
}

std::vector<TargetId> DiskInventory::compare_histories(const metadata::Head& store_head) {
  std::set<ByteRange> skipped_ranges;
  if (store_head.revision_key() == find_revision_key() || find_revision_key() == 0) {
    for (const auto& range : store_head.skipped_revisions()) {
      skipped_ranges.insert(decode_range(range));
    }
  }
  uint64_t newest_epoch = 0;
  for (const auto& [id, entry] : disks) {
    for (const auto& range : entry.description.state().skipped_revisions()) {
      skipped_ranges.insert(decode_range(range));
    }
    for (const auto& copy : entry.description.copies()) {
      newest_epoch = std::max(newest_epoch, copy.epoch());
    }
  }
  std::set<TargetId> diverged_disks;
  const uint64_t revision_key = find_revision_key();
  for (const auto& [id, entry] : disks) {
    // A blank disk that registered with an empty store has seen only that store's revisions.
    const uint64_t disk_key = entry.description.state().revision_key();
    if (revision_key != 0 && disk_key != 0 && disk_key != revision_key &&
        entry.description.copies().empty()) {
      continue;
    }
    const Revision seen = entry.description.seen_revision();
    for (const ByteRange range : skipped_ranges) {
      if (!range.contains({seen, seen + 1})) continue;
      if (newest_epoch >= range.end) {
        diverged_disks.insert(id);
      } else {
        revision_limit = std::min(revision_limit, range.end);
      }
    }
  }
  return {diverged_disks.begin(), diverged_disks.end()};
}

uint64_t DiskInventory::find_revision_key() const {
  std::map<uint64_t, size_t> disk_counts{{0, 0}};
  for (const auto& [id, entry] : disks) {
    const uint64_t key = entry.description.state().revision_key();
    if (key != 0 && !entry.description.state().map().groups().empty()) ++disk_counts[key];
  }
  return std::ranges::max_element(disk_counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

std::vector<TargetId> DiskInventory::list_unidentified_disks(
    const std::vector<ClusterMap>& maps) const {
  const auto has_key = [](const wire::SavedState& state) {
    return state.revision_key() != 0 && !state.map().groups().empty();
  };
  std::vector<TargetId> targets;
  for (const auto& [id, entry] : disks) {
    const wire::DiskDescription& description = entry.description;
    if (!has_key(description.state()) &&
        (!description.copies().empty() || !description.stripe_sets().empty())) {
      targets.push_back(id);
    }
  }
  const auto erase_named_targets = [&](const ClusterMap& map) {
    std::erase_if(targets, [&](TargetId id) {
      return may_refer_to_disk(map, get_server_id(id), disks.at(id).disk.target.disk_id());
    });
  };
  std::ranges::for_each(maps, erase_named_targets);
  for (const auto& [id, entry] : disks) {
    if (targets.empty() || !has_key(entry.description.state())) continue;
    ClusterMap map;
    map.apply_update(entry.description.state().map());
    erase_named_targets(map);
  }
  return targets;
}

std::set<TargetId> DiskInventory::list_damaged_states(const ClusterMap& map) const {
  Revision intact_revision = map.revision;
  for (const auto& [id, entry] : disks) {
    const wire::DiskDescription& description = entry.description;
    if (description.is_state_damaged() || description.state().map().groups().empty()) continue;
    intact_revision = std::max(intact_revision, description.seen_revision());
  }
  std::set<TargetId> targets;
  for (const auto& [id, entry] : disks) {
    if (entry.description.is_state_damaged() &&
        entry.description.seen_revision() > intact_revision) {
      targets.insert(id);
    }
  }
  return targets;
}

// A disk deletes a file in all its groups, so any part that it still has disproves a deletion. So
// does a file whose parts are all in other groups.
bool DiskInventory::may_have_deleted(InodeId inode) const {
  const auto holders = file_holders.find(inode);
  return std::ranges::any_of(damaged_states, [&](TargetId target) {
    if (holders == file_holders.end()) return true;
    const auto has_group = [&](GroupId group) {
      return std::ranges::count(disks.at(target).description.copies(), group,
                                &wire::DiskDescription::Copy::group) != 0;
    };
    return std::ranges::count(std::views::keys(holders->second), target) == 0 &&
           std::ranges::any_of(std::views::values(holders->second), has_group);
  });
}

Revision DiskInventory::get_seen_revision() const {
  Revision revision = 0;
  for (const auto& [id, entry] : disks) {
    revision = std::max(revision, entry.description.seen_revision());
  }
  return revision;
}

ClusterMap DiskInventory::find_newest_map(const MetadataImage& image) const {
  const Entry* newest = nullptr;
  Revision revision = image.head.revision();
  for (const auto& [id, entry] : disks) {
    const wire::SavedState& state = entry.description.state();
    if (state.revision_key() == image.head.revision_key() && state.map().revision() > revision &&
        state.map().revision() < revision_limit) {
      newest = &entry;
      revision = state.map().revision();
    }
  }
  if (newest == nullptr) return read_map_records(image);
  ClusterMap map;
  map.apply_update(newest->description.state().map());
  for (const SectionKey& key : newest->list_section_keys()) {
    map.files.replace_section(file_sections.at(key));
  }
  return map;
}

bool DiskInventory::is_map_current(const ClusterMap& map) const {
  return std::ranges::all_of(disks, [&map](const auto& entry) {
    const wire::DiskDescription& description = entry.second.description;
    return map.revision >= (description.is_state_live() ? description.state().map().revision()
                                                        : description.seen_revision());
  });
}

bool DiskInventory::has_disk(const wire::Member& member) const {
  const auto entry = disks.find(member.target());
  return entry != disks.end() &&
         matches_disk(member.disk_id(), entry->second.disk.target.disk_id());
}

std::map<TargetId, DiskId> DiskInventory::list_missing_disks(const ClusterMap& map) const {
  std::map<TargetId, DiskId> missing_disks;
  for (const auto& [id, group] : map.groups) {
    for (const wire::Member& member : group.in_sync()) {
      if (!has_disk(member)) missing_disks[member.target()] = member.disk_id();
    }
  }
  return missing_disks;
}

std::map<TargetId, DiskId> DiskInventory::list_missing_targets(const ClusterMap& map) const {
  std::map<TargetId, DiskId> missing_disks;
  for (const auto& [id, target] : map.targets) {
    const auto entry = disks.find(id);
    const bool is_present =
        entry != disks.end() && matches_disk(target.disk_id(), entry->second.disk.target.disk_id());
    if (!is_present && !target.is_removed()) missing_disks[id] = target.disk_id();
  }
  return missing_disks;
}

bool may_hide_changes(const std::map<TargetId, DiskId>& missing_disks) {
  return count_servers(std::views::keys(missing_disks)) >= kMinInSyncCount;
}

}  // namespace seamfs
