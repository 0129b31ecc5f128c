#include "tools/deployment/cluster_files.h"

#include <algorithm>
#include <map>
#include <random>
#include <sstream>

#include "shared/common/client_name.h"
#include "shared/common/durable_file.h"
#include "shared/common/escape.h"
#include "shared/config/settings_reader.h"
#include "shared/rpc/certificates.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

std::string format_address(const std::string& host, int64_t port) {
  return fmt::format("{}:{}", host, port);
}

class ClusterFileWriter {
 public:
  ClusterFileWriter(const ClusterSpec& spec, fs::path directory, const ClusterFileOptions& options)
      : spec_(spec), directory_(std::move(directory)), options_(options) {}

  Status write_all() {
    const auto clients = list_clients();
    SEAMFS_RETURN_IF_ERROR(clients);
    SEAMFS_RETURN_IF_ERROR(check_manager_count());
    SEAMFS_RETURN_IF_ERROR(load_or_create_identity());
    SEAMFS_RETURN_IF_ERROR(write_client({"admin", Role::kAdmin}));
    for (const auto& [name, is_read_only] : *clients) {
      SEAMFS_RETURN_IF_ERROR(write_client({.name = name, .is_read_only = is_read_only}));
    }
    for (const auto& server : spec_.servers) SEAMFS_RETURN_IF_ERROR(write_server(server));
    for (size_t index = 0; index < spec_.managers.size(); ++index) {
      SEAMFS_RETURN_IF_ERROR(write_manager(index));
    }
    return {};
  }

 private:
  // etcd would keep the members of the omitted managers, and count them for its quorum.
  [[nodiscard]] Status check_manager_count() const {
    const std::string name = fmt::format("manager-{}", spec_.managers.size());
    if (!fs::exists(directory_ / name / "node.toml")) return {};
    return make_error(
        EINVAL, "{} managers are listed, but the cluster in {} has {}: managers cannot be removed",
        spec_.managers.size(), directory_.string(), name);
  }

  // Returns the certificates of clients and admins that an earlier run has issued.
  [[nodiscard]] std::vector<fs::path> list_certificates() const {
    std::vector<fs::path> paths;
    if (!fs::exists(directory_)) return paths;
    for (const auto& entry : fs::directory_iterator(directory_)) {
      // Other directories may be mount points of the stopped cluster.
      const fs::path path = directory_ / entry.path().stem() / "seamfs.pem";
      if (entry.path().extension() == ".toml" && fs::exists(path)) paths.push_back(path);
    }
    return paths;
  }

  // Returns for each new and each existing client whether it is read-only.
  [[nodiscard]] Result<std::map<std::string, bool>> list_clients() const {
    std::map<std::string, bool> clients{{"client", false}};
    for (const fs::path& path : list_certificates()) {
      const std::string name = path.parent_path().filename();
      if (!validate_client_name(name) || clients.contains(name)) continue;
      const auto certificate = read_certificate_file(path);
      SEAMFS_RETURN_IF_ERROR(certificate);
      if (certificate->role == Role::kClient) clients[name] = certificate->info.is_read_only;
    }
    for (const bool is_read_only : {false, true}) {
      for (const auto& name : is_read_only ? options_.extra_readers : options_.extra_clients) {
        SEAMFS_RETURN_IF_ERROR(validate_client_name(name));
        if (clients.try_emplace(name, is_read_only).first->second != is_read_only) {
          return make_error(EEXIST, "client {} exists and {} read-only: choose another name",
                            quote_bytes(name), is_read_only ? "is not" : "is");
        }
      }
    }
    return clients;
  }

  // etcd has its own authority, so that only managers can connect to it.
  [[nodiscard]] AuthorityFiles get_authority(const std::string& name) const {
    return {directory_ / "authority" / (name + ".pem"), directory_ / "authority" / (name + ".key")};
  }

  Status load_or_create_identity() {
    const fs::path path = directory_ / "authority" / "identity.toml";
    if (fs::exists(path)) {
      return SettingsReader::read_file(path, [this](SettingsReader& settings) {
        cluster_id_ = settings.get_string("cluster_id");
      });
    }
    const auto has_files = [this](const NodeSpec& node) {
      return fs::exists(directory_ / node.name / "node.toml");
    };
    if (!list_certificates().empty() || std::ranges::any_of(spec_.servers, has_files) ||
        std::ranges::any_of(spec_.managers, has_files)) {
      return make_error(ENOENT,
                        "{} has the files of a cluster, but {} is missing: put authority/ back, or "
                        "use another directory for a new cluster",
                        directory_.string(), path.string());
    }
    std::random_device random;
    cluster_id_ = fmt::format("{:08x}{:08x}", random(), random());
    SEAMFS_RETURN_IF_ERROR(create_synced_directories(path.parent_path()));
    fs::permissions(path.parent_path(), fs::perms::owner_all);
    SEAMFS_RETURN_IF_ERROR(create_authority("seamfs " + cluster_id_, get_authority("seamfs")));
    SEAMFS_RETURN_IF_ERROR(create_authority("seamfs etcd " + cluster_id_, get_authority("etcd")));
    return write_toml_file(path, toml::table{{"cluster_id", cluster_id_}});
  }

  // Issues a certificate into the directory request.name, and sets `key` in `table` to the
  // paths, relative to `base_directory`.
  Status add_certificate(const std::string& authority, CertificateRequest request,
                         const fs::path& base_directory, const char* key, toml::table& table,
                         bool is_outdated = false) {
    const fs::path output = directory_ / request.name;
    const TlsFiles files{output / (authority + "-authority.pem"), output / (authority + ".pem"),
                         output / (authority + ".key")};
    // Deleting seamfs.pem renews all of a node's certificates, so that file is issued last.
    if (is_outdated || options_.renews_certificates || !fs::exists(files.certificate) ||
        !fs::exists(output / "seamfs.pem")) {
      request.validity_days = static_cast<int>(spec_.certificate_days);
      SEAMFS_RETURN_IF_ERROR(issue_certificate(get_authority(authority), request, files));
    }
    const auto make_relative = [&](const fs::path& path) {
      return path.lexically_relative(base_directory).string();
    };
    table.insert(key, toml::table{{"authority", make_relative(files.authority)},
                                  {"certificate", make_relative(files.certificate)},
                                  {"key", make_relative(files.key)}});
    return {};
  }

  [[nodiscard]] toml::array list_managers(int64_t ManagerSpec::* port) const {
    toml::array addresses;
    for (const auto& manager : spec_.managers) {
      addresses.push_back(format_address(manager.host, manager.*port));
    }
    return addresses;
  }

  Status write_client(const CertificateRequest& request) {
    toml::table table{{"managers", list_managers(&ManagerSpec::port)},
                      {"encrypt_payload", spec_.encrypt_payload}};
    SEAMFS_RETURN_IF_ERROR(add_certificate("seamfs", request, directory_, "tls", table));
    return write_toml_file(directory_ / (request.name + ".toml"), table);
  }

  Status write_node(const NodeSpec& node, Role role, toml::table table) {
    table.insert("cluster_id", cluster_id_);
    table.insert("listen_address", format_address(node.listen_host, node.port));
    table.insert("metrics_address", format_address(node.metrics_host, node.metrics_port));
    SEAMFS_RETURN_IF_ERROR(add_certificate("seamfs", {node.name, role, {node.host}},
                                           directory_ / node.name, "tls", table));
    table.insert("min_failure_timeout_s",
                 spec_.failure_timeouts.min_timeout / std::chrono::seconds(1));
    table.insert("demote_slow_servers", spec_.failure_timeouts.demotes_slow_servers);
    return write_toml_file(directory_ / node.name / "node.toml", table);
  }

  Status write_server(const ServerSpec& server) {
    toml::array data_directories;
    for (const auto& path : server.data_directories) data_directories.push_back(path);
    toml::table table{{"id", server.id},
                      {"address", format_address(server.host, server.port)},
                      {"failure_domain", server.failure_domain},
                      {"data_directories", data_directories},
                      {"managers", list_managers(&ManagerSpec::port)},
                      {"encrypt_payload", spec_.encrypt_payload}};
    if (server.memory_mib != 0) table.insert("memory_mib", server.memory_mib);
    if (server.capacity_mib != 0) table.insert("capacity_mib", server.capacity_mib);
    if (server.network_threads != 0) table.insert("network_threads", server.network_threads);
    return write_node(server, Role::kServer, std::move(table));
  }

  Status write_manager(size_t index) {
    const ManagerSpec& manager = spec_.managers[index];
    toml::table table{{"index", static_cast<int64_t>(index)},
                      {"initial_server_count", std::ssize(spec_.servers)},
                      {"group_count", spec_.group_count},
                      {"session_timeout_s", spec_.session_timeout_s},
                      {"session_hard_timeout_s", spec_.session_hard_timeout_s},
                      {"trash_retention_s", spec_.trash_retention_s},
                      {"root_reserve_percent", spec_.root_reserve_percent},
                      {"replacement_timeout_s", spec_.replacement_timeout_s},
                      {"stripes", spec_.has_stripes},
                      {"managers", list_managers(&ManagerSpec::port)},
                      {"etcd_directory", manager.etcd_directory},
                      {"etcd_client_addresses", list_managers(&ManagerSpec::etcd_client_port)},
                      {"etcd_peer_addresses", list_managers(&ManagerSpec::etcd_peer_port)}};
    if (spec_.parity_count != 0) table.insert("parity_count", spec_.parity_count);
    if (spec_.spare_domain_count >= 0) table.insert("spare_domain_count", spec_.spare_domain_count);
    if (spec_.min_stripe_kib != 0) table.insert("min_stripe_kib", spec_.min_stripe_kib);
    if (spec_.span_mib != 0) table.insert("span_mib", spec_.span_mib);
    if (spec_.index_group_count != 0) table.insert("index_group_count", spec_.index_group_count);
    // etcd's JSON gateway connects to its own member through the loopback address. Its peers dial
    // a previous host until a quorum has changed the membership.
    std::vector<std::string> hosts = read_certificate_hosts(directory_ / manager.name / "etcd.pem")
                                         .value_or(std::vector<std::string>{"127.0.0.1"});
    const bool is_host_new = std::ranges::count(hosts, manager.host) == 0;
    if (is_host_new) hosts.push_back(manager.host);
    SEAMFS_RETURN_IF_ERROR(add_certificate("etcd", {manager.name, Role::kManager, hosts},
                                           directory_ / manager.name, "etcd_tls", table,
                                           is_host_new));
    return write_node(manager, Role::kManager, std::move(table));
  }

  const ClusterSpec& spec_;
  fs::path directory_;
  const ClusterFileOptions& options_;
  std::string cluster_id_;
};

}  // namespace

Status write_cluster_files(const ClusterSpec& spec, const fs::path& directory,
                           const ClusterFileOptions& options) {
  return ClusterFileWriter(spec, fs::absolute(directory), options).write_all();
}

Status write_toml_file(const fs::path& path, const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::none) << '\n';
  return replace_file(path, text.view(), 0644);
}

}  // namespace seamfs
