#pragma once

#include "shared/common/types.h"

namespace seamfs {

// Limits for the committed mutations that a target keeps in memory for the groups that it leads.
struct TailLimits {
  // Beyond this, commits wait for the slowest member.
  uint64_t max_bytes = 128 * kMiB;
  // Beyond this, members that have left the in-sync set need a resync.
  uint64_t max_bytes_for_absent_members = 64 * kMiB;
};

}  // namespace seamfs
