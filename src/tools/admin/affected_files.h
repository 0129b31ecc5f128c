#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "shared/common/types.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

// The regular files that depend on a waiting group, or that an accepted loss covers.
struct AffectedFiles {
  std::vector<std::string> paths;
  // False if the search ended at a limit or an error, or another file may have lost stripes.
  bool is_complete = true;
};

// True if `status` does not exclude that `inode` has stripes that a repair has found or accepted as
// lost. It names only 256 files, and none whose stripes have lost all fragments.
bool may_have_lost_stripes(const wire::ClusterStatus& status, InodeId inode);

// Searches the namespace, unless no group waits or has a loss. Blocks for a few seconds at most
// while a manager answers.
AffectedFiles find_affected_files(const std::filesystem::path& cluster_file,
                                  const wire::ClusterStatus& status);

}  // namespace seamfs
