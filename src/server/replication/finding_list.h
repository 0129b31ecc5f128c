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
// cover more than was found, and once it is full it covers every file.
class FindingList {
 public:
  using Kind = wire::Finding::Kind;

  void add_range(Kind kind, InodeId inode, ByteRange range);
  void add_findings(const WireFindings& findings);
  void erase_range(InodeId inode, ByteRange range);
  [[nodiscard]] WireFindings encode() const;

  [[nodiscard]] std::set<InodeId> list_inodes() const;
  [[nodiscard]] bool covers_file(InodeId inode) const;
  [[nodiscard]] bool has_differing_replicas(InodeId inode) const;
  // True if a replica may lack bytes of `range`.
  [[nodiscard]] bool has_missing_bytes(InodeId inode, ByteRange range) const;
  // Returns the lowest inode with missing bytes, and their lowest offset.
  [[nodiscard]] std::optional<std::pair<InodeId, uint64_t>> find_first_missing_byte() const;
  bool operator==(const FindingList&) const = default;

 private:
  using FileRanges = std::map<InodeId, RangeSet>;

  [[nodiscard]] bool overlaps(Kind kind, InodeId inode, ByteRange range) const;

  std::array<FileRanges, wire::Finding::Kind_ARRAYSIZE> files_by_kind_;
};

}  // namespace seamfs::replication
