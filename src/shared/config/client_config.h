#pragma once

#include <filesystem>

#include "shared/common/result.h"
#include "shared/config/client_options.h"
#include "shared/rpc/options.h"

namespace seamfs {

inline constexpr uint64_t kMinCacheBytes = 8 * kMiB;

// The contents of a cluster file (client.toml or admin.toml).
struct ClientConfig {
  ClientOptions client;
  TransportOptions transport;
};

Result<ClientConfig> load_client_config(const std::filesystem::path& path);

}  // namespace seamfs
