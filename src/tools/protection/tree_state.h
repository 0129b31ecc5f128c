#pragma once

#include <cstdint>
#include <vector>

#include "shared/protocol/audit.pb.h"

// Selects entries of the trash whose files had their paths at the same time. Each function takes
// the entries of one directory tree, oldest first.
namespace seamfs {

// Returns the time at which the last series of deletions began. `entries` must not be empty.
// A series ends at a pause, and at a file that was deleted before one of the series got its path.
int64_t find_last_series_time_ns(const std::vector<wire::AuditEvent>& entries);

// Returns the files that had their paths just before `time_ns`, ordered by path.
std::vector<wire::AuditEvent> select_tree_state(const std::vector<wire::AuditEvent>& entries,
                                                int64_t time_ns);

}  // namespace seamfs
