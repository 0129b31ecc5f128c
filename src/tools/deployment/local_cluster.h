#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "shared/common/result.h"

// A whole cluster on the loopback interface, with all its files in one directory. The functions
// throw std::filesystem::filesystem_error.
namespace seamfs {

// The counts of nodes and `settings` also change an existing cluster. The rest apply to a new one.
struct LocalClusterOptions {
  std::optional<int> server_count;
  std::optional<int> manager_count;
  std::vector<std::string> settings;  // Lines of cluster.toml, as KEY=VALUE.
  bool encrypt_payload = true;
  uint32_t disk_count = 1;   // Data directories of each server.
  int64_t memory_mib = 0;    // For each server. 0: the default.
  int64_t capacity_mib = 0;  // For each disk. 0: the free space of the file system.
};

// Creates the cluster if necessary, starts the nodes that are not running, and returns when
// every group is fully replicated.
Status start_local_cluster(const std::filesystem::path& directory,
                           const LocalClusterOptions& options);
// Starts one node, without waiting for the cluster.
Status start_local_node(const std::filesystem::path& directory, const std::string& node_name);
Status stop_local_cluster(const std::filesystem::path& directory);

}  // namespace seamfs
