#pragma once

#include <optional>

#include "server/store/store.h"
#include "shared/protocol/peer.pb.h"

namespace seamfs::replication {

inline constexpr int kMaxRecordedTruncateCount = 128;
// Applies instead while an absent holder may need the oldest entry.
inline constexpr int kMaxRetainedTruncateCount = 2 * kMaxRecordedTruncateCount;

// The truncates of one group's part of a file, which are stored in its FileState::metadata. They
// tell truncated bytes from lost ones (D2), and whether a truncation has been applied (M5).
class TruncateRecord {
 public:
  explicit TruncateRecord(const std::string& file_metadata);

  // `data_end` is that of the file before `truncate`. Every holder of the group has applied the
  // mutations up to `shared_version`.
  void add_truncate(const Mutation& truncate, uint64_t data_end, Version shared_version);
  // Adds those of `inode` that format 3 has stored for the group. The result is only for queries.
  void add_format3_truncates(const wire::Format3Truncates& truncates, InodeId inode);
  [[nodiscard]] std::string serialize() const { return metadata_.SerializeAsString(); }

  // Returns the offset from which a recorded truncate has dropped the bytes of `version`.
  [[nodiscard]] uint64_t find_truncated_offset(Version version) const;
  // Returns the minimum size of the truncations that began after `revision`, or kMaxFileBytes.
  // Returns nothing if one of them has been evicted.
  [[nodiscard]] std::optional<uint64_t> find_min_size(Revision revision) const;
  // The record has every truncate after this version.
  [[nodiscard]] Version get_evicted_version() const;
  [[nodiscard]] Revision get_last_revision() const;

 private:
  // Returns the index of the entry that makes room for another one, if one must.
  [[nodiscard]] std::optional<int> select_evicted_entry(Version shared_version) const;

  wire::FileMetadata metadata_;
};

}  // namespace seamfs::replication
