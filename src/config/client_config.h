#pragma once

#include <filesystem>

#include "client/options.h"
#include "common/result.h"
#include "rpc/options.h"

namespace seamfs {

inline constexpr uint64_t kMinCacheBytes = 8 * kMiB;

// The contents of a cluster file (client.toml or admin.toml).
struct ClientConfig {
  ClientOptions client;
  TransportOptions transport;
};

Result<ClientConfig> load_client_config(const std::filesystem::path& path);

}  // namespace seamfs
