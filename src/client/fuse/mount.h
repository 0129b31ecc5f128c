#pragma once

#include <filesystem>
#include <vector>

#include "shared/config/client_config.h"

namespace seamfs {

struct MountOptions {
  ClientConfig config;
  std::filesystem::path source;  // Shown in /proc/mounts.
  std::filesystem::path mount_point;
  std::string subdirectory = "/";  // Of the file system. The mount starts there.
  std::vector<std::string> fuse_options;
  std::string metrics_address;     // Empty for no metrics.
  bool waits_for_cluster = false;  // Mounts before a manager answers, and blocks calls until then.
  bool uses_page_cache = false;    // As PageCache::enable_file_leases().
};

// Connects, mounts and calls `on_mounted` after the reply to INIT. Serves until the file system is
// unmounted. On SIGINT, SIGTERM or SIGHUP it saves the open files, unmounts and returns. Fails
// if it may have lost an accepted write at any time. The process must have no other thread.
Status run_mount(const MountOptions& options, const std::function<void()>& on_mounted);

}  // namespace seamfs
