#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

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
  void add_findings(const WireFindings& findings);
  void erase_range(InodeId inode, ByteRange range);
  // Erases the files of `inodes` that the full list could not take. The last of them stays covered
  // from `unchecked_offset` on.
  void erase_unlisted_files(ByteRange inodes, uint64_t unchecked_offset);
  [[nodiscard]] WireFindings encode() const;

  [[nodiscard]] std::set<InodeId> list_inodes() const;
  // True if the list now has room for files that it could not take.
  [[nodiscard]] bool can_list_more_files() const;
  [[nodiscard]] bool covers_file(InodeId inode) const;
  [[nodiscard]] bool has_differing_replicas(InodeId inode) const;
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
  [[nodiscard]] bool overlaps(Kind kind, InodeId inode, ByteRange range) const;

  std::array<FileRanges, wire::Finding::Kind_ARRAYSIZE> files_by_kind_;
  std::array<RangeSet, wire::Finding::Kind_ARRAYSIZE> unlisted_inodes_by_kind_;
};

}  // namespace seamfs::replication
