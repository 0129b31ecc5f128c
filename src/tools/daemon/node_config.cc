#include "tools/daemon/node_config.h"

#include <thread>

#include "shared/common/address.h"
#include "shared/config/failure_settings.h"
#include "shared/config/manager_counts.h"
#include "shared/config/setting_bounds.h"
#include "shared/config/transport_settings.h"

namespace seamfs {
namespace {

constexpr int64_t kDefaultServerMemoryMiB = 2048;

void read_server_config(SettingsReader& settings, ServerConfig& config) {
  ServerOptions& server = config.server;
  server.id = settings.get_integer("id", setting_bounds::kServerId);
  server.listen_address = settings.get_address("listen_address");
  server.advertised_address = settings.get_address("address");
  server.host = settings.get_string("failure_domain");
  server.manager_addresses = settings.get_addresses("managers");

  config.data_directories = settings.get_paths("data_directories");
  const size_t disk_count =
      std::clamp<size_t>(config.data_directories.size(), 1, kMaxDisksPerServer);
  if (disk_count != config.data_directories.size()) {
    settings.reject("data_directories",
                    fmt::format("must have 1 to {} entries", kMaxDisksPerServer));
  }
  server.failure_timeouts = read_failure_timeouts(settings);

  StoreOptions& store = config.store;
  store.cluster_id = settings.get_string("cluster_id");
  store.server_id = server.id;
  const int64_t capacity_mib =
      settings.get_integer("capacity_mib", setting_bounds::kCapacityMiB, 0);
  if (capacity_mib != 0) store.capacity_limit_bytes = capacity_mib * kMiB;

  // An eighth of the budget admits requests as a primary. The rest of the half that the store
  // does not get covers mutations as a backup, connections and allocator overhead.
  const uint64_t memory_bytes =
      settings.get_integer("memory_mib", setting_bounds::kMemoryMiB, kDefaultServerMemoryMiB) *
      kMiB;
  store.memory_budget_bytes = memory_bytes / 2 / disk_count;
  server.max_pending_bytes = memory_bytes / 8 / disk_count;

  const auto max_thread_count = std::max<unsigned>(8, 4 * disk_count);
  // For the task thread, the disk threads and the kernel (journal/measurements/fleet-spans.md).
  constexpr int kReservedCoreCount = 3;
  const int core_count = static_cast<int>(std::thread::hardware_concurrency());
  config.transport = read_transport_options(
      settings, std::clamp<int>(core_count - kReservedCoreCount, 1, max_thread_count));
  // The server's own transport has only the connection to the manager.
  config.network_thread_count = std::exchange(config.transport.data_thread_count, 0);
  config.metrics_address = settings.get_address("metrics_address");
}

void read_etcd_options(SettingsReader& settings, EtcdOptions& etcd) {
  const auto client_addresses = settings.get_addresses("etcd_client_addresses");
  const auto peer_addresses = settings.get_addresses("etcd_peer_addresses");
  if (client_addresses.size() != peer_addresses.size()) {
    settings.reject("etcd_peer_addresses", "must have as many entries as etcd_client_addresses");
  }
  for (size_t index = 0; index < std::min(client_addresses.size(), peer_addresses.size());
       ++index) {
    etcd.members.push_back(
        {fmt::format("etcd-{}", index), client_addresses[index], peer_addresses[index]});
  }
  etcd.tls = read_tls_files(settings, "etcd_tls");
  const auto directory = settings.get_path("etcd_directory").lexically_normal();
  etcd.data_directory = directory / "data";
  etcd.pid_file = directory / "pid";
  etcd.log_file = directory / "log";
}

void read_manager_config(SettingsReader& settings, ManagerConfig& config) {
  ManagerOptions& manager = config.manager;
  manager.index = settings.get_integer("index", {0, kManagerCounts.back() - 1});
  manager.listen_address = settings.get_address("listen_address");
  manager.manager_addresses = settings.get_strings("managers", std::vector<std::string>());
  manager.cluster_id = settings.get_string("cluster_id");
  manager.initial_server_count = settings.get_integer("initial_server_count", {3, 65536});
  manager.group_count = settings.get_integer("group_count", setting_bounds::kGroupCount);
  manager.session_timeout = std::chrono::seconds(
      settings.get_integer("session_timeout_s", setting_bounds::kSessionTimeoutSeconds));
  manager.session_hard_timeout = std::chrono::seconds(
      settings.get_integer("session_hard_timeout_s", setting_bounds::kSessionHardTimeoutSeconds,
                           manager.session_hard_timeout / std::chrono::seconds(1)));
  manager.replacement_timeout = std::chrono::seconds(
      settings.get_integer("replacement_timeout_s", setting_bounds::kReplacementTimeoutSeconds));
  manager.failure_timeouts = read_failure_timeouts(settings);
  manager.trash_retention = std::chrono::seconds(
      settings.get_integer("trash_retention_s", setting_bounds::kTrashRetentionSeconds,
                           setting_bounds::kDefaultTrashRetentionSeconds));
  manager.root_reserve_percent = settings.get_integer(
      "root_reserve_percent", setting_bounds::kRootReservePercent, manager.root_reserve_percent);
  manager.stripes.is_enabled = settings.get_boolean("stripes", manager.stripes.is_enabled);
  manager.stripes.parity_count =
      settings.get_integer("parity_count", setting_bounds::kParityCount, 0);
  if (const int64_t count =
          settings.get_integer("spare_domain_count", setting_bounds::kSpareDomainCount, -1);
      count >= 0) {
    manager.stripes.spare_domain_count = count;
  }
  manager.stripes.min_stripe_bytes =
      settings.get_integer("min_stripe_kib", setting_bounds::kMinStripeKiB,
                           static_cast<int64_t>(manager.stripes.min_stripe_bytes / kKiB)) *
      kKiB;
  manager.stripes.min_fragment_bytes =
      std::min(manager.stripes.min_fragment_bytes, manager.stripes.min_stripe_bytes / 3);
  manager.stripes.span_bytes =
      settings.get_integer("span_mib", setting_bounds::kSpanMiB,
                           static_cast<int64_t>(manager.stripes.span_bytes / kMiB)) *
      kMiB;
  manager.stripes.index_group_count =
      settings.get_integer("index_group_count", setting_bounds::kGroupCount, 0);

  read_etcd_options(settings, config.etcd);
  config.etcd.member_index = manager.index;
  if (const auto address = parse_address(manager.listen_address)) {
    config.etcd.listen_host = address->host;
  }
  config.etcd.cluster_id = manager.cluster_id;
  config.transport.tls = read_tls_files(settings, "tls");
  config.metrics_address = settings.get_address("metrics_address");
}

}  // namespace

Result<ServerConfig> load_server_config(const std::filesystem::path& path) {
  ServerConfig config;
  SEAMFS_RETURN_IF_ERROR(SettingsReader::read_file(
      path, [&](SettingsReader& settings) { read_server_config(settings, config); }));
  return config;
}

Result<ManagerConfig> load_manager_config(const std::filesystem::path& path) {
  ManagerConfig config;
  SEAMFS_RETURN_IF_ERROR(SettingsReader::read_file(
      path, [&](SettingsReader& settings) { read_manager_config(settings, config); }));
  return config;
}

}  // namespace seamfs
