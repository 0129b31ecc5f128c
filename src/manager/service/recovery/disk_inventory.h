#pragma once

#include "manager/service/disk_client.h"
#include "manager/service/recovery/metadata_image.h"
#include "shared/common/disk_id.h"

namespace seamfs {

// More than any cold start skips.
inline constexpr uint64_t kRecoverySkippedRevisions = uint64_t{1} << 40;

// What the disks that are present have told a recovery.
struct DiskInventory {
  using SectionKey = std::pair<uint32_t, uint64_t>;  // The index and the digest.

  struct Entry {
    DiskClient::Disk disk;
    wire::DiskDescription description;

    // Returns the sections of the disk's FileStateTable that are not empty.
    [[nodiscard]] std::vector<SectionKey> list_section_keys() const;
  };

  std::map<TargetId, Entry> disks;
  std::map<SectionKey, wire::FileSection> file_sections;  // Of all disks.
  std::map<InodeId, std::vector<wire::StoredFile>> files;
  // The result of list_damaged_states() for the image, and if that is not empty, the groups in
  // which each disk has listed each file.
  std::set<TargetId> damaged_states;
  std::map<InodeId, std::set<std::pair<TargetId, GroupId>>> file_holders;
  // Revisions from this one on belong to a history that started from an old store and saved no
  // data. Its maps and backups are not used.
  Revision revision_limit = UINT64_MAX;

  // Sets revision_limit. `store_head` is that of the current store. Returns the disks that have
  // seen a lost history although a later history has served data.
  std::vector<TargetId> compare_histories(const metadata::Head& store_head);
  // Returns the revision key that most disks have, or 0.
  [[nodiscard]] uint64_t find_revision_key() const;
  // Returns the disks that have data without a revision key, and that neither one of `maps` nor the
  // map of a disk with the key names (M12).
  [[nodiscard]] std::vector<TargetId> list_unidentified_disks(
      const std::vector<ClusterMap>& maps) const;
  // Returns the disks whose damaged state may have had tombstones that `map` and the others lack.
  [[nodiscard]] std::set<TargetId> list_damaged_states(const ClusterMap& map) const;
  // True if one of `damaged_states` may have deleted its part of the file.
  [[nodiscard]] bool may_have_deleted(InodeId inode) const;
  [[nodiscard]] Revision get_seen_revision() const;
  // Returns the newest of the image's map and the disks' maps.
  [[nodiscard]] ClusterMap find_newest_map(const MetadataImage& image) const;
  // True if no disk can have applied a later map than `map`.
  [[nodiscard]] bool is_map_current(const ClusterMap& map) const;
  // True if the member's target is present, with the disk that the member had.
  [[nodiscard]] bool has_disk(const wire::Member& member) const;
  // Returns the in-sync targets whose disks are not present.
  [[nodiscard]] std::map<TargetId, DiskId> list_missing_disks(const ClusterMap& map) const;
  // Returns all targets that are not removed and whose disks are not present.
  [[nodiscard]] std::map<TargetId, DiskId> list_missing_targets(const ClusterMap& map) const;
};

// True if the disks are in two servers, and so may have all copies of a committed mutation.
bool may_hide_changes(const std::map<TargetId, DiskId>& missing_disks);

}  // namespace seamfs
