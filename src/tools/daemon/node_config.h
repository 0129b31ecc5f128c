#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "manager/etcd/options.h"
#include "manager/service/options.h"
#include "server/service/options.h"
#include "server/store/open_store.h"
#include "shared/rpc/options.h"

// The node.toml files that `seamfs init` writes.
namespace seamfs {

struct ServerConfig {
  ServerOptions server;
  std::vector<std::filesystem::path> data_directories;
  StoreOptions store;                 // For each directory.
  unsigned network_thread_count = 0;  // For all directories together.
  TransportOptions transport;
  std::string metrics_address;
};

struct ManagerConfig {
  ManagerOptions manager;
  EtcdOptions etcd;
  TransportOptions transport;
  std::string metrics_address;
};

Result<ServerConfig> load_server_config(const std::filesystem::path& path);
Result<ManagerConfig> load_manager_config(const std::filesystem::path& path);

}  // namespace seamfs
