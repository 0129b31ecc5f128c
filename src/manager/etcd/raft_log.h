#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <string>

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// The last entry of a Raft log. Ordered as Raft orders logs in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  [[nodiscard]] bool empty() const { return index == 0; }
  auto operator<=>(const LogPosition&) const = default;
};

struct LogSummary {
  LogPosition position;
  // Head.revision after the last transaction, which etcd may not have committed. 0 if unknown.
  Revision last_revision = 0;
  // Head.revision in that transaction's guard, which the manager knew to be committed.
  Revision committed_revision = 0;
  // As in the head after that transaction. Empty and 0 if unknown. The key tells installations with
  // one cluster ID apart.
  std::string cluster_id;
  uint64_t revision_key = 0;

  bool operator==(const LogSummary&) const = default;
};

// The IDs that etcd has assigned.
struct RaftIdentity {
  uint64_t member_id = 0;
  uint64_t cluster_id = 0;
};

// Reads the write-ahead log in the directory "member" of a stopped etcd 3.4 member, up to its first
// damaged record. The position is empty if there is no log, or if the member never got beyond the
// entries that add the `member_count` initial members.
LogSummary read_log_summary(const std::filesystem::path& member_directory, size_t member_count);

// True if that log has bytes beyond its first damaged record, or an unreadable file. Its summary
// then understates its contents. A torn last record is no such damage.
bool has_unreadable_records(const std::filesystem::path& member_directory);

// Durably writes the log without entries that etcd creates when it joins a cluster. Does nothing if
// `member_directory` has a log file.
Status create_empty_log(const std::filesystem::path& member_directory, RaftIdentity identity);

}  // namespace seamfs
