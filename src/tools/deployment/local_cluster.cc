#include "tools/deployment/local_cluster.h"
#include "shared/common/numbered_name.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <csignal>
#include <random>
#include <thread>

#include "shared/common/escape.h"
#include "tools/admin/admin_connection.h"
#include "tools/admin/health.h"
#include "tools/deployment/cluster_files.h"
#include "tools/deployment/node_process.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kDefaultServerCount = 6;
constexpr int kDefaultManagerCount = 3;
constexpr int kPortsPerNode = 4;
constexpr auto kStartTimeout = 120s;
// A cluster that serves, and still copies data or lacks an etcd member after this long, counts as
// started.
constexpr auto kReplicationTimeout = 20s;
constexpr auto kStopTimeout = 5s;

bool wait_until(Duration timeout, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(50ms);
  }
  return true;
}

// Finds blocks of free ports below Linux's ephemeral range, so that no outgoing connection takes
// the port of a node that is down. The ports stay bound while this object exists.
class PortAllocator {
 public:
  int allocate_block() {
    while (true) {
      const int first_port = kPortsPerNode * block_distribution_(random_);
      asio::error_code error;
      for (int port = first_port; port < first_port + kPortsPerNode && !error; ++port) {
        auto& socket = sockets_.emplace_back(context_, asio::ip::tcp::v4());
        error = socket.bind({asio::ip::address_v4::loopback(), static_cast<uint16_t>(port)}, error);
      }
      if (!error) return first_port;
    }
  }

 private:
  asio::io_context context_;
  std::vector<asio::ip::tcp::socket> sockets_;
  std::random_device random_;
  std::uniform_int_distribution<int> block_distribution_{10000 / kPortsPerNode,
                                                         32000 / kPortsPerNode};
};

// Creates cluster.toml, or adds nodes to it. Its paths are relative to the node directories.
Status write_spec_file(const fs::path& path, const LocalClusterOptions& options) {
  PortAllocator ports;
  toml::table spec{{"listen_host", "127.0.0.1"}, {"encrypt_payload", options.encrypt_payload}};
  const bool is_new = !fs::exists(path);
  if (!is_new) {
    SEAMFS_RETURN_IF_ERROR(load_cluster_spec(path));
    if (!options.server_count && !options.manager_count) return {};
    spec = toml::parse_file(path.string());
  } else {
    spec.insert("manager", toml::array{});
    spec.insert("server", toml::array{});
  }

  toml::array& servers = *spec["server"].as_array();
  toml::array& managers = *spec["manager"].as_array();
  const int server_count =
      options.server_count.value_or(is_new ? kDefaultServerCount : std::ssize(servers));
  const int manager_count =
      options.manager_count.value_or(is_new ? kDefaultManagerCount : std::ssize(managers));
  for (const auto& [kind, count, current_count] :
       {std::tuple("servers", server_count, std::ssize(servers)),
        std::tuple("managers", manager_count, std::ssize(managers))}) {
    if (count >= current_count) continue;
    return make_error(EINVAL, "--{0} is {1}, but the cluster in {2} has {3} {0}", kind, count,
                      path.parent_path().string(), current_count);
  }
  // A node reads the list of managers when it starts.
  if (!is_new && manager_count > std::ssize(managers)) {
    SEAMFS_RETURN_IF_ERROR(stop_local_cluster(path.parent_path()));
  }
  for (int64_t index = std::ssize(managers); index < manager_count; ++index) {
    managers.push_back(toml::table{{"host", "127.0.0.1"},
                                   {"port", ports.allocate_block()},
                                   {"etcd_directory", fmt::format("../etcd-{}", index)}});
  }
  const int cores_per_server = static_cast<int>(std::thread::hardware_concurrency()) / server_count;
  // With few cores, a second thread only makes the batches smaller.
  const int network_threads = cores_per_server < 4 ? 1 : std::min(cores_per_server, 8);
  toml::array data_directories{"data"};
  for (uint32_t index = 1; index < options.disk_count; ++index) {
    data_directories.push_back(fmt::format("data-{}", index));
  }
  for (int64_t id = std::ssize(servers); id < server_count; ++id) {
    toml::table server{{"id", id},
                       {"host", "127.0.0.1"},
                       {"port", ports.allocate_block()},
                       {"failure_domain", fmt::format("server-{}", id)},
                       {"data_directories", data_directories},
                       {"network_threads", network_threads}};
    if (options.memory_mib != 0) server.insert("memory_mib", options.memory_mib);
    if (options.capacity_mib != 0) server.insert("capacity_mib", options.capacity_mib);
    servers.push_back(std::move(server));
  }
  return write_toml_file(path, spec);
}

// Leaves cluster.toml unchanged if a setting is invalid.
Status apply_settings(const fs::path& path, const std::vector<std::string>& settings) {
  const toml::table old_spec = toml::parse_file(path.string());
  toml::table spec = old_spec;
  for (const std::string& setting : settings) {
    try {
      for (const auto& [key, value] : toml::parse(setting)) spec.insert_or_assign(key, value);
    } catch (const toml::parse_error& error) {
      return make_error(EINVAL, "--set expects KEY=VALUE in TOML syntax: {}", error.description());
    }
  }
  if (spec == old_spec) return {};
  const fs::path new_path = path.string() + ".new";
  SEAMFS_RETURN_IF_ERROR(write_toml_file(new_path, spec));
  const auto loaded_spec = load_cluster_spec(new_path);
  fs::remove(new_path);
  SEAMFS_RETURN_IF_ERROR(loaded_spec);
  return write_toml_file(path, spec);
}

// Returns the nodes whose name begins with one of `prefixes`.
Result<std::vector<NodeProcess>> list_nodes(const fs::path& directory,
                                            const std::vector<std::string>& prefixes) {
  if (!fs::exists(directory / "cluster.toml")) {
    return make_error(ENOENT, "{} is not a local cluster: it has no cluster.toml",
                      directory.string());
  }
  std::vector<NodeProcess> nodes;
  for (const auto& entry : fs::directory_iterator(fs::canonical(directory))) {
    const NodeProcess node(entry.path());
    for (const auto& prefix : prefixes) {
      if (entry.is_directory() && is_numbered_name(node.get_name(), prefix)) nodes.push_back(node);
    }
  }
  return nodes;
}

Status wait_until_serving(const fs::path& directory, const std::vector<NodeProcess>& nodes) {
  auto admin = AdminConnection::create(directory / "admin.toml");
  SEAMFS_RETURN_IF_ERROR(admin);
  const auto replication_deadline = std::chrono::steady_clock::now() + kReplicationTimeout;
  Status exit_status;
  std::string problem;
  const bool has_ended = wait_until(kStartTimeout, [&] {
    for (const NodeProcess& node : nodes) {
      exit_status = node.check_running();
      if (!exit_status) return true;
    }
    const auto status = (*admin)->get_status(500ms);
    if (!status) {
      problem = status.error().message;
      return false;
    }
    const Health health = assess_health(*status);
    const auto member_warning = std::ranges::find_if(
        health.warnings, [](const std::string& warning) { return warning.starts_with("etcd-"); });
    if (health.problems.empty() && member_warning == health.warnings.end()) return true;
    problem = health.problems.empty() ? *member_warning : health.problems.front();
    return health.is_serving && std::chrono::steady_clock::now() > replication_deadline;
  });
  if (has_ended) return exit_status;
  return make_error(ETIMEDOUT, "the cluster does not serve after {} s: {}", kStartTimeout.count(),
                    problem);
}

Status stop_nodes(const std::vector<NodeProcess>& nodes, int signal_number) {
  for (const NodeProcess& node : nodes) {
    node.send_signal(signal_number);
    node.send_signal(SIGCONT);
  }
  const auto is_running = [](const NodeProcess& node) { return node.find_process().has_value(); };
  if (wait_until(kStopTimeout, [&] { return std::ranges::none_of(nodes, is_running); })) return {};
  if (signal_number != SIGKILL) return stop_nodes(nodes, SIGKILL);
  return make_error(ETIMEDOUT, "a node still runs {} s after SIGKILL", kStopTimeout.count());
}

}  // namespace

Status start_local_cluster(const fs::path& directory, const LocalClusterOptions& options) {
  fs::create_directories(directory);
  SEAMFS_RETURN_IF_ERROR(write_spec_file(directory / "cluster.toml", options));
  SEAMFS_RETURN_IF_ERROR(apply_settings(directory / "cluster.toml", options.settings));
  const auto spec = load_cluster_spec(directory / "cluster.toml");
  SEAMFS_RETURN_IF_ERROR(spec);
  SEAMFS_RETURN_IF_ERROR(write_cluster_files(*spec, directory, {}));
  const auto nodes = list_nodes(directory, {"manager-", "server-"});
  SEAMFS_RETURN_IF_ERROR(nodes);
  for (const NodeProcess& node : *nodes) {
    fs::create_directories(directory / node.get_name() / "data");
    SEAMFS_RETURN_IF_ERROR(node.start());
  }
  return wait_until_serving(directory, *nodes);
}

Status start_local_node(const fs::path& directory, const std::string& node_name) {
  // An etcd member is started by the manager with the same index.
  const bool is_etcd = node_name.starts_with("etcd-");
  const std::string process_name = is_etcd ? "manager-" + node_name.substr(5) : node_name;
  const auto nodes = list_nodes(directory, {"manager-", "server-"});
  SEAMFS_RETURN_IF_ERROR(nodes);
  const auto node = std::ranges::find(*nodes, process_name, &NodeProcess::get_name);
  if (node == nodes->end()) {
    return make_error(ENOENT, "{} has no node {}; expected server-N, manager-N or etcd-N",
                      directory.string(), quote_bytes(node_name));
  }
  SEAMFS_RETURN_IF_ERROR(node->start());
  // A wrong setting, port or data directory ends the process at once.
  wait_until(300ms, [&] { return !node->find_process(); });
  if (is_etcd) {
    const NodeProcess member(fs::canonical(directory) / node_name);
    wait_until(30s, [&] { return member.find_process() || !node->find_process(); });
    SEAMFS_RETURN_IF_ERROR(member.check_running());
  }
  return node->check_running();
}

Status stop_local_cluster(const fs::path& directory) {
  const auto nodes = list_nodes(directory, {"manager-", "server-"});
  SEAMFS_RETURN_IF_ERROR(nodes);
  SEAMFS_RETURN_IF_ERROR(stop_nodes(*nodes, SIGTERM));
  // etcd has synced all that it acknowledged, and on SIGTERM it waits to transfer leadership.
  return stop_nodes(*list_nodes(directory, {"etcd-"}), SIGKILL);
}

}  // namespace seamfs
