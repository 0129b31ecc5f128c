#include "tools/deployment/cluster_spec.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <deque>
#include <map>
#include <set>

#include "manager/service/options.h"
#include "manager/service/servers/failure_domain_label.h"
#include "shared/cluster/cluster_map.h"
#include "shared/cluster/fragment_slots.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/escape.h"
#include "shared/config/failure_settings.h"
#include "shared/config/manager_counts.h"
#include "shared/config/setting_bounds.h"
#include "shared/config/settings_reader.h"

namespace seamfs {
namespace {

constexpr int64_t kGroupsPerDisk = 8;

class SpecParser {
 public:
  void read_cluster(SettingsReader& settings) {
    const ManagerOptions defaults;
    constexpr auto kSecond = std::chrono::seconds(1);
    spec_.encrypt_payload = settings.get_boolean("encrypt_payload", true);
    spec_.session_timeout_s =
        settings.get_integer("session_timeout_s", setting_bounds::kSessionTimeoutSeconds,
                             defaults.session_timeout / kSecond);
    spec_.session_hard_timeout_s =
        settings.get_integer("session_hard_timeout_s", setting_bounds::kSessionHardTimeoutSeconds,
                             defaults.session_hard_timeout / kSecond);
    spec_.trash_retention_s =
        settings.get_integer("trash_retention_s", setting_bounds::kTrashRetentionSeconds,
                             setting_bounds::kDefaultTrashRetentionSeconds);
    spec_.root_reserve_percent = settings.get_integer(
        "root_reserve_percent", setting_bounds::kRootReservePercent, defaults.root_reserve_percent);
    spec_.replacement_timeout_s =
        settings.get_integer("replacement_timeout_s", setting_bounds::kReplacementTimeoutSeconds,
                             defaults.replacement_timeout / kSecond);
    spec_.failure_timeouts = read_failure_timeouts(settings);
    spec_.has_stripes = settings.get_boolean("stripes", defaults.stripes.is_enabled);
    spec_.parity_count = settings.get_integer("parity_count", setting_bounds::kParityCount, 0);
    spec_.spare_domain_count =
        settings.get_integer("spare_domain_count", setting_bounds::kSpareDomainCount, -1);
    spec_.min_stripe_kib = settings.get_integer("min_stripe_kib", setting_bounds::kMinStripeKiB, 0);
    spec_.span_mib = settings.get_integer("span_mib", setting_bounds::kSpanMiB, 0);
    spec_.index_group_count =
        settings.get_integer("index_group_count", setting_bounds::kGroupCount, 0);
    spec_.certificate_days = settings.get_integer("certificate_days", {1, 3650}, 3650);
    listen_host_ = settings.get_string("listen_host", "0.0.0.0");
    settings.read_tables("manager", [this](SettingsReader& table) { read_manager(table); });
    settings.read_tables("server", [this](SettingsReader& table) { read_server(table); });
    int64_t disk_count = 0;
    for (const ServerSpec& server : spec_.servers)
      disk_count += std::ssize(server.data_directories);
    spec_.group_count =
        settings.get_integer("group_count", setting_bounds::kGroupCount,
                             std::clamp<int64_t>(kGroupsPerDisk * disk_count, defaults.group_count,
                                                 setting_bounds::kGroupCount.maximum));

    if (std::ranges::count(kManagerCounts, std::ssize(spec_.managers)) == 0) {
      settings.reject("manager", fmt::format("has {} entries; expected {}", spec_.managers.size(),
                                             fmt::join(kManagerCounts, " or ")));
    }
    if (std::ssize(failure_domains_) < kReplicaCount) {
      settings.reject("server", fmt::format("covers {} hosts; {} replicas need as many hosts",
                                            failure_domains_.size(), kReplicaCount));
    } else if (spec_.has_stripes && count_max_stripe_width() < spec_.parity_count + 2) {
      settings.reject("parity_count", fmt::format("is {}, which needs {} failure domains, or four "
                                                  "racks of two hosts; the servers cover {}",
                                                  spec_.parity_count, spec_.parity_count + 2,
                                                  failure_domains_.size()));
    }
  }

  [[nodiscard]] const ClusterSpec& get_spec() const { return spec_; }

 private:
  int64_t read_port(SettingsReader& table, const std::string& key, const std::string& host,
                    int64_t default_port) {
    const int64_t port = table.get_integer(key, {1, 65535}, default_port);
    if (!used_ports_.emplace(host, port).second) {
      table.reject(key, fmt::format("is {}, which is already used on {}", port, host));
    }
    return port;
  }

  void read_node(SettingsReader& table, int64_t default_port, NodeSpec& node) {
    node.host = table.get_string("host");
    if (node.host.find_first_of(":/ ,=") != std::string::npos) {
      table.reject("host", fmt::format("is {}; expected a host name or an IPv4 address",
                                       quote_bytes(node.host)));
    }
    node.listen_host = table.get_string("listen_host", listen_host_);
    node.metrics_host = table.get_string("metrics_host", "127.0.0.1");
    node.port = read_port(table, "port", node.host, default_port);
    node.metrics_port = read_port(table, "metrics_port", node.host, node.port + 1);
  }

  void read_manager(SettingsReader& table) {
    ManagerSpec manager;
    manager.name = fmt::format("manager-{}", spec_.managers.size());
    read_node(table, 7400, manager);
    if (in_addr address{}; inet_pton(AF_INET, manager.host.c_str(), &address) != 1 &&
                           inet_pton(AF_INET, manager.listen_host.c_str(), &address) != 1) {
      table.reject(
          "listen_host",
          fmt::format("is {}; a manager with a host name needs an IPv4 address for etcd to bind",
                      quote_bytes(manager.listen_host)));
    }
    manager.etcd_client_port = read_port(table, "etcd_client_port", manager.host, manager.port + 2);
    manager.etcd_peer_port = read_port(table, "etcd_peer_port", manager.host, manager.port + 3);
    manager.etcd_directory = table.get_string("etcd_directory", "/var/lib/seamfs/etcd");
    spec_.managers.push_back(manager);
  }

  // From four racks on, a stripe may use two hosts of each but one.
  [[nodiscard]] int64_t count_max_stripe_width() const {
    const int64_t domain_count = std::ssize(failure_domains_);
    if (domain_count <= kReplicaCount) return domain_count;
    std::deque<wire::Target> targets;
    FragmentSlots slots(kAcknowledgedParityCount);
    for (const ServerSpec& server : spec_.servers) {
      wire::Target& target = targets.emplace_back();
      target.set_host(server.failure_domain);
      target.set_address(fmt::format("{}:{}", server.host, server.port));
      slots.add_target(target);
    }
    return std::max(domain_count,
                    static_cast<int64_t>(slots.get_count() - kAcknowledgedParityCount));
  }

  void read_server(SettingsReader& table) {
    ServerSpec server;
    server.id = table.get_integer("id", setting_bounds::kServerId);
    server.name = fmt::format("server-{}", server.id);
    if (!server_ids_.insert(server.id).second) {
      table.reject("id", fmt::format("is {}, which another server has", server.id));
    }
    read_node(table, 7410, server);
    server.failure_domain = table.get_string("failure_domain", server.host);
    const std::string& spelling =
        failure_domains_
            .try_emplace(normalize_domain_label(server.failure_domain), server.failure_domain)
            .first->second;
    if (spelling != server.failure_domain) {
      table.reject(
          "failure_domain",
          fmt::format("is {}, which differs from another server's {} only in case, spacing, "
                      "script or Unicode encoding; use one spelling for one failure domain",
                      quote_bytes(server.failure_domain), quote_bytes(spelling)));
    }
    server.data_directories =
        table.get_strings("data_directories", std::vector{"/var/lib/seamfs/" + server.name});
    if (server.data_directories.size() > kMaxDisksPerServer) {
      table.reject("data_directories",
                   fmt::format("must have 1 to {} entries", kMaxDisksPerServer));
    }
    server.memory_mib = table.get_integer("memory_mib", setting_bounds::kMemoryMiB, 0);
    server.capacity_mib = table.get_integer("capacity_mib", setting_bounds::kCapacityMiB, 0);
    server.network_threads = table.get_integer("network_threads", {1, 64}, 0);
    spec_.servers.push_back(server);
  }

  ClusterSpec spec_;
  std::string listen_host_;
  std::set<std::pair<std::string, int64_t>> used_ports_;
  std::set<int64_t> server_ids_;
  std::map<std::string, std::string> failure_domains_;  // By normalized label.
};

}  // namespace

Result<ClusterSpec> load_cluster_spec(const std::filesystem::path& path) {
  SpecParser parser;
  SEAMFS_RETURN_IF_ERROR(SettingsReader::read_file(
      path, [&](SettingsReader& settings) { parser.read_cluster(settings); }));
  return parser.get_spec();
}

}  // namespace seamfs
