#pragma once

#include <cstdint>

namespace seamfs {

// Names the contents of one data directory. A directory gets a new ID when it is formatted and
// when it loses data. Records of format 1 name no disk, and have the ID 0.
using DiskId = uint64_t;

// Part of the disk format. The lowest bit marks a directory that was migrated from format 1.
constexpr DiskId make_disk_id(uint64_t random_value, bool is_migrated) {
  return (random_value << 2) | 2 | (is_migrated ? 1 : 0);
}

// True if a record with the ID `recorded` may refer to the disk `actual`.
constexpr bool matches_disk(DiskId recorded, DiskId actual) {
  return recorded == actual || (recorded == 0 && actual % 2 == 1);
}

}  // namespace seamfs
