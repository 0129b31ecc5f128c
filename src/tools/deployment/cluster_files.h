#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>
#include <vector>

#include "tools/deployment/cluster_spec.h"

namespace seamfs {

struct ClusterFileOptions {
  std::vector<std::string> extra_clients;  // Each gets NAME.toml and a certificate in NAME/.
  std::vector<std::string> extra_readers;  // The same, with read-only certificates.
  bool renews_certificates = false;
};

// Writes the authorities, client.toml, admin.toml and NODE/node.toml, with their certificates,
// below `directory`. Rewrites the configuration files and keeps the authorities, the cluster ID
// and the certificates that exist. Throws std::filesystem::filesystem_error.
Status write_cluster_files(const ClusterSpec& spec, const std::filesystem::path& directory,
                           const ClusterFileOptions& options);

// Replaces the file atomically.
Status write_toml_file(const std::filesystem::path& path, const toml::table& table);

}  // namespace seamfs
