#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace seamfs {

// The last entry of a Raft log. Ordered as Raft orders logs in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  [[nodiscard]] bool empty() const { return index == 0; }
  auto operator<=>(const LogPosition&) const = default;
};

// Reads the write-ahead log of a stopped etcd 3.4 member, up to its first damaged record. The
// position is empty if there is no log, or if the member never got beyond the entries that add
// the `member_count` initial members.
LogPosition read_log_position(const std::filesystem::path& data_directory, size_t member_count);

}  // namespace seamfs
