#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "shared/protocol/audit.pb.h"

// Selects entries of the trash whose files had their paths at the same time. Each function takes
// the entries of one directory tree, oldest first.
namespace seamfs {

// The paths of files that can exist at the same time.
class FilePathSet {
 public:
  // Returns false, and has no effect, if the set has `path`, an ancestor or a descendant of it.
  bool insert_path(const std::string& path);

 private:
  std::set<std::string, std::less<>> paths_;
};

// Returns the time at which the last series of deletions began. `entries` must not be empty.
// A series ends at a pause, and at a file that was deleted before one of the series got its path.
int64_t find_last_series_time_ns(const std::vector<wire::AuditEvent>& entries);

// Returns the files that had their paths just before `time_ns`, ordered by path.
std::vector<wire::AuditEvent> select_tree_state(const std::vector<wire::AuditEvent>& entries,
                                                int64_t time_ns);

// Returns the files of the last series of deletions, ordered by path. A process of that series gets
// all its consecutive deletions undone, also those that precede a file which another has created.
std::vector<wire::AuditEvent> select_last_removal(const std::vector<wire::AuditEvent>& entries);

// Counts the files that `selection` omits although they may belong to the same removal: no pause
// follows their deletion, their creator did not delete them, and no selected path conflicts.
size_t count_adjacent_deletions(const std::vector<wire::AuditEvent>& entries,
                                const std::vector<wire::AuditEvent>& selection);

}  // namespace seamfs
