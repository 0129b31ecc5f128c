#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "shared/protocol/control.pb.h"

namespace seamfs {

// The regular files that depend on a waiting group, or that an accepted loss covers.
struct AffectedFiles {
  std::vector<std::string> paths;
  bool is_complete = true;  // False if the search ended at a limit or an error.
};

// Searches the namespace, unless no group waits or has a loss. Blocks for a few seconds at most
// while a manager answers.
AffectedFiles find_affected_files(const std::filesystem::path& cluster_file,
                                  const wire::ClusterStatus& status);

}  // namespace seamfs
