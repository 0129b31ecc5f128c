#include "client/fuse/mount_command.h"

#include <absl/strings/numbers.h>

#include <set>

#include "client/api/blocking_client.h"
#include "client/fuse/background.h"
#include "client/fuse/mount.h"

namespace seamfs {
namespace {

struct MountArguments {
  std::filesystem::path cluster_file;
  std::filesystem::path mount_point;
  std::vector<std::string> options;
  std::string metrics_address;
  bool is_foreground = false;
  bool waits_for_cluster = false;
  bool is_dry_run = false;
};

// Options of fstab that are meant for mount(8) or systemd. Mounts are always nosuid and nodev.
bool is_ignored_option(const std::string& name) {
  static const std::set<std::string> kNames = {"defaults", "auto",  "noauto", "nofail", "_netdev",
                                               "user",     "users", "nouser", "owner",  "group",
                                               "relatime", "suid",  "dev",    "comment"};
  return kNames.contains(name) || name.starts_with("x-");
}

Status apply_option(const std::string& option, MountOptions& output) {
  const size_t separator = option.find('=');
  const std::string name = option.substr(0, separator);
  const std::string value = separator == std::string::npos ? "" : option.substr(separator + 1);
  if (name == "cache_mib") {
    uint32_t cache_mib = 0;
    if (!absl::SimpleAtoi(value, &cache_mib) || cache_mib * kMiB < kMinCacheBytes) {
      return make_error(EINVAL, "{}: expected an integer of at least {}", option,
                        kMinCacheBytes / kMiB);
    }
    output.config.client.cache_bytes = cache_mib * kMiB;
  } else if (name == "node_name") {
    output.config.client.node_name = value;
  } else if (name == "subdirectory") {
    if (value.empty()) return make_error(EINVAL, "{}: expected a path", option);
    output.subdirectory = value;
  } else if (name == "metrics_address") {
    output.metrics_address = value;
  } else if (option == "page_cache") {
    output.uses_page_cache = true;
  } else if (!is_ignored_option(name)) {
    output.fuse_options.push_back(option);
  }
  return {};
}

Result<MountOptions> make_options(const MountArguments& arguments) {
  const auto config = load_client_config(arguments.cluster_file);
  SEAMFS_RETURN_IF_ERROR(config);
  MountOptions options{.config = *config,
                       .source = std::filesystem::absolute(arguments.cluster_file),
                       .metrics_address = arguments.metrics_address,
                       .waits_for_cluster = arguments.waits_for_cluster};
  std::error_code error;
  options.mount_point = std::filesystem::canonical(arguments.mount_point, error);
  if (error || !std::filesystem::is_directory(options.mount_point, error)) {
    return make_error(ENOTDIR, "mount point {}: {}", arguments.mount_point.string(),
                      error ? error.message() : "not a directory");
  }
  for (const auto& option : arguments.options) {
    SEAMFS_RETURN_IF_ERROR(apply_option(option, options));
  }
  return options;
}

Result<int> run_command(const MountArguments& arguments) {
  const auto options = make_options(arguments);
  SEAMFS_RETURN_IF_ERROR(options);
  if (arguments.is_dry_run) return 0;
  const Service service = std::bind_front(run_mount, *options);
  SEAMFS_RETURN_IF_ERROR(arguments.is_foreground ? service([] {}) : run_in_background(service));
  return 0;
}

}  // namespace

void add_mount_command(CLI::App& app) {
  auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = *app.add_subcommand("mount", "Mount the file system with FUSE");
  command.add_option("CLUSTER_FILE", arguments->cluster_file, "The cluster's client.toml")
      ->required();
  command.add_option("MOUNT_POINT", arguments->mount_point, "An existing directory")->required();
  command.add_flag("--foreground", arguments->is_foreground,
                   "Serve in this process until unmounted, and log to stderr");
  command.add_flag("--wait-for-cluster", arguments->waits_for_cluster,
                   "Mount even if no manager answers, and block calls until one does");
  command.add_option("--metrics-address", arguments->metrics_address,
                     "Serve Prometheus metrics at HOST:PORT");
  command
      .add_option("-o", arguments->options,
                  "subdirectory=PATH, cache_mib=N, node_name=NAME, metrics_address=HOST:PORT, "
                  "page_cache, ro or a FUSE option")
      ->delimiter(',')
      ->allow_extra_args(false);
  // mount(8) passes these to its helpers.
  command.add_flag("-f", arguments->is_dry_run)->group("");
  command.add_flag("-n,-s,-v")->group("");
  set_action(command, [arguments] { return run_command(*arguments); });
}

}  // namespace seamfs
