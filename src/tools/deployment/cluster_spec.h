#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "shared/common/failure_timeouts.h"
#include "shared/common/result.h"

namespace seamfs {

struct NodeSpec {
  std::string name;  // server-N or manager-N.
  std::string host;
  std::string listen_host;
  int64_t port = 0;
  int64_t metrics_port = 0;
  std::string metrics_host;
};

struct ManagerSpec : NodeSpec {
  int64_t etcd_client_port = 0;
  int64_t etcd_peer_port = 0;
  std::string etcd_directory;
};

// Numbers that are 0 are left to the server's defaults.
struct ServerSpec : NodeSpec {
  int64_t id = 0;
  std::string failure_domain;
  std::vector<std::string> data_directories;
  int64_t memory_mib = 0;
  int64_t capacity_mib = 0;
  int64_t network_threads = 0;
};

// The operator's description of a whole cluster: the input of `seamfs init`.
struct ClusterSpec {
  bool encrypt_payload = true;
  int64_t group_count = 0;
  int64_t session_timeout_s = 0;
  int64_t session_hard_timeout_s = 0;
  int64_t replacement_timeout_s = 0;
  FailureTimeouts failure_timeouts;
  int64_t parity_count = 0;         // 0: the manager chooses it.
  int64_t spare_domain_count = -1;  // -1: the manager's default.
  int64_t min_stripe_kib = 0;       // 0: the manager chooses it.
  int64_t span_mib = 0;             // 0: the manager chooses it.
  int64_t index_group_count = 0;    // 0: the manager chooses it.
  int64_t trash_retention_s = 0;
  int64_t root_reserve_percent = 0;
  bool has_stripes = false;
  int64_t certificate_days = 0;
  std::vector<ManagerSpec> managers;
  std::vector<ServerSpec> servers;
};

Result<ClusterSpec> load_cluster_spec(const std::filesystem::path& path);

}  // namespace seamfs
