#include "tools/deployment/commands.h"

#include "shared/common/types.h"
#include "shared/config/manager_counts.h"
#include "shared/config/setting_bounds.h"
#include "tools/deployment/cluster_files.h"
#include "tools/deployment/local_cluster.h"

namespace seamfs {
namespace {

void add_init_command(CLI::App& app) {
  struct Arguments {
    std::string spec_path;
    std::string output_directory;
    ClusterFileOptions options;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App& init = *app.add_subcommand(
      "init", "Write a cluster's configuration and certificates; run again to add nodes");
  init.add_option("SPEC_FILE", arguments->spec_path, "TOML file that lists the nodes")->required();
  init.add_option("OUTPUT_DIRECTORY", arguments->output_directory)->required();
  init.add_option("--client", arguments->options.extra_clients,
                  "Also write NAME.toml, with its own client certificate")
      ->type_name("NAME")
      ->allow_extra_args(false);
  init.add_option("--reader", arguments->options.extra_readers,
                  "As --client, with a read-only certificate")
      ->type_name("NAME")
      ->allow_extra_args(false);
  init.add_flag("--renew", arguments->options.renews_certificates, "Reissue existing certificates");
  set_action(init, [arguments]() -> Result<int> {
    const auto spec = load_cluster_spec(arguments->spec_path);
    SEAMFS_RETURN_IF_ERROR(spec);
    SEAMFS_RETURN_IF_ERROR(
        write_cluster_files(*spec, arguments->output_directory, arguments->options));
    fmt::print("Wrote the files of {} managers, {} servers and the clients to {}\n",
               spec->managers.size(), spec->servers.size(), arguments->output_directory);
    return 0;
  });
}

void add_local_command(CLI::App& app) {
  struct Arguments {
    std::filesystem::path directory;
    std::string node_name;
    LocalClusterOptions options;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App& local = *app.add_subcommand("local", "Run a whole cluster on the loopback interface");
  local.require_subcommand(1);
  const auto add_subcommand = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *local.add_subcommand(name, description);
    command.add_option("DIRECTORY", arguments->directory)->required();
    return command;
  };

  CLI::App& up = add_subcommand("up", "Start or restart the cluster; returns when it serves");
  up.add_option("--servers", arguments->options.server_count, "Default 6; can grow a cluster")
      ->check(CLI::Range(3, 256));
  up.add_option("--managers", arguments->options.manager_count,
                "Default 3; can grow a cluster, which restarts it")
      ->check(CLI::IsMember(kManagerCounts));
  up.add_flag("!--no-payload-encryption", arguments->options.encrypt_payload,
              "For a new cluster: authenticate data connections without encrypting them");
  up.add_option("--disks", arguments->options.disk_count, "Data directories of each new server")
      ->check(CLI::Range(1U, kMaxDisksPerServer));
  up.add_option("--capacity-mib", arguments->options.capacity_mib, "Space of each new disk")
      ->check(
          CLI::Range(setting_bounds::kCapacityMiB.minimum, setting_bounds::kCapacityMiB.maximum));
  up.add_option("--memory-mib", arguments->options.memory_mib, "Memory of each new server")
      ->check(CLI::Range(setting_bounds::kMemoryMiB.minimum, setting_bounds::kMemoryMiB.maximum));
  up.add_option("--set", arguments->options.settings, "A setting of cluster.toml; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  set_action(up, [arguments]() -> Result<int> {
    SEAMFS_RETURN_IF_ERROR(start_local_cluster(arguments->directory, arguments->options));
    fmt::print("The cluster serves. Cluster file: {}\n",
               (arguments->directory / "client.toml").string());
    return 0;
  });

  CLI::App& start = add_subcommand("start", "Restart one node");
  start.add_option("NODE", arguments->node_name, "server-N, manager-N or etcd-N")->required();
  set_action(start, [arguments]() -> Result<int> {
    SEAMFS_RETURN_IF_ERROR(start_local_node(arguments->directory, arguments->node_name));
    return 0;
  });

  set_action(add_subcommand("down", "Stop every node and keep the data"),
             [arguments]() -> Result<int> {
               SEAMFS_RETURN_IF_ERROR(stop_local_cluster(arguments->directory));
               return 0;
             });
}

}  // namespace

void add_deployment_commands(CLI::App& app) {
  add_init_command(app);
  add_local_command(app);
}

}  // namespace seamfs
