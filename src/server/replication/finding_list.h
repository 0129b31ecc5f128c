#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "shared/cluster/cluster_map.h"
#include "shared/common/disk_id.h"
#include "shared/common/range_set.h"
#include "shared/protocol/peer.pb.h"

namespace seamfs::replication {

inline constexpr size_t kMaxFindingFileCount = 256;  // Of each kind.

using WireFindings = google::protobuf::RepeatedPtrField<wire::Finding>;

// The bytes of a group in which scrubs and resyncs have found damage (D4). To stay small it may
// cover more than was found. Once it is full, it covers further files whole, as ranges of inodes.
class FindingList {
 public:
  using Kind = wire::Finding::Kind;

  void add_range(Kind kind, InodeId inode, ByteRange range);
  // Adds MISSING_BYTES that were found on `source_disks`.
  void add_missing_bytes(InodeId inode, ByteRange range, const std::set<DiskId>& source_disks);
  void add_findings(const WireFindings& findings);
  // Gives `disks` to the missing bytes that have no source, as all that 0.4.0 has stored.
  void fill_unknown_sources(const std::set<DiskId>& disks);
  void erase_range(InodeId inode, ByteRange range);
  void erase_range(Kind kind, InodeId inode, ByteRange range);
  // Moves files with missing bytes from the inode ranges to the list, whole, while it has room.
  void list_unlisted_files(const ClusterMap& map);
  // Erases the files of `inodes` that the full list could not take. The last of them stays covered
  // from `unchecked_offset` on.
  void erase_unlisted_files(ByteRange inodes, uint64_t unchecked_offset);
  [[nodiscard]] WireFindings encode() const;

  [[nodiscard]] std::set<InodeId> list_inodes() const;
  // True if the list now has room for files that it could not take.
  [[nodiscard]] bool can_list_more_files() const;
  [[nodiscard]] bool covers_file(InodeId inode) const;
  [[nodiscard]] bool has_differing_replicas(InodeId inode) const;
  // True if the replicas of any file differ, unless it is deleted.
  [[nodiscard]] bool has_differing_file(const ClusterMap& map) const;
  [[nodiscard]] bool overlaps(Kind kind, InodeId inode, ByteRange range) const;
  // True if missing bytes of `inode`, or of an unlisted file if that is 0, were found on a disk
  // that is not among `disks`.
  [[nodiscard]] bool has_source_outside(InodeId inode, const std::set<DiskId>& disks) const;
  // True if a replica may lack bytes of `range`.
  [[nodiscard]] bool has_missing_bytes(InodeId inode, ByteRange range) const;
  // Returns the ranges in which missing bytes were found, without those that are covered only
  // because they have not been examined.
  [[nodiscard]] RangeSet list_found_missing_ranges(InodeId inode) const;
  // Returns the lowest inode with missing bytes, and their lowest offset.
  [[nodiscard]] std::optional<std::pair<InodeId, uint64_t>> find_first_missing_byte() const;
  bool operator==(const FindingList&) const = default;

 private:
  using FileRanges = std::map<InodeId, RangeSet>;

  void add_unlisted_files(Kind kind, ByteRange inodes);
  void add_source_disks(InodeId inode, const std::set<DiskId>& disks);
  void inherit_unlisted_sources(InodeId inode);
  void erase_unused_sources(InodeId inode);

  std::array<FileRanges, wire::Finding::Kind_ARRAYSIZE> files_by_kind_;
  std::array<RangeSet, wire::Finding::Kind_ARRAYSIZE> unlisted_inodes_by_kind_;
  std::map<InodeId, std::set<DiskId>> source_disks_;  // Of MISSING_BYTES. 0 for unlisted files.
};

}  // namespace seamfs::replication
