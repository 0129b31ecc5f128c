#include "tools/admin/commands.h"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "tools/admin/admin_connection.h"
#include "tools/admin/affected_files.h"
#include "tools/admin/health.h"
#include "tools/admin/loss_report.h"
#include "tools/admin/maintenance.h"
#include "tools/admin/revocation.h"
#include "tools/admin/salvage.h"
#include "tools/admin/status_report.h"

namespace seamfs {
namespace {

// Shared by all admin commands, of which one runs.
struct Arguments {
  std::string cluster_file;
  bool prints_json = false;
  bool shows_all = false;
  bool cancels = false;
  bool waits = false;
  bool is_dry_run = false;
  std::vector<std::string> paths;
  uint32_t server = 0;
  std::optional<uint32_t> disk_index;
  bool includes_domain = false;
  uint32_t minutes = 30;
  uint32_t timeout_s = 0;
  uint64_t session = 0;
  double interval_s = 2;
  std::string certificate;
  uint64_t screen_count = UINT64_MAX;
};

// Returns the first status that needs no attention, or the first result after `timeout`.
auto poll_status(AdminConnection& admin, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    auto status = admin.get_status();
    if (status) {
      // A manager that hangs must not delay the report of another problem.
      const bool awaits_handshakes = !assess_health(*status).needs_attention();
      for (const std::string& warning : admin.list_manager_warnings(awaits_handshakes))
        status->add_warnings(warning);
      if (!assess_health(*status).needs_attention()) return status;
    }
    if (std::chrono::steady_clock::now() >= deadline) return status;
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }
}

Result<int> print_status(AdminConnection& admin, const Arguments& arguments) {
  auto status = poll_status(admin, std::chrono::seconds(arguments.timeout_s));
  if (!status && status.error().code == ETIMEDOUT) {
    status.error().message +=
        ". If two of etcd's three data directories are lost, run `seamfs recover ADMIN_FILE`";
  }
  SEAMFS_RETURN_IF_ERROR(status);
  const AffectedFiles files = find_affected_files(arguments.cluster_file, *status);
  status->mutable_affected_files()->Assign(files.paths.begin(), files.paths.end());
  status->set_has_more_affected_files(!files.is_complete);
  fmt::print("{}", arguments.prints_json ? format_status_json(*status)
                                         : format_status_text(*status, arguments.shows_all));
  return assess_health(*status).needs_attention() ? 1 : 0;
}

Result<int> print_rates(AdminConnection& admin, const Arguments& arguments) {
  auto previous = admin.get_status();
  SEAMFS_RETURN_IF_ERROR(previous);
  auto previous_time = std::chrono::steady_clock::now();
  for (uint64_t screen = 0; screen < arguments.screen_count; ++screen) {
    std::this_thread::sleep_for(std::chrono::duration<double>(arguments.interval_s));
    const auto current = admin.get_status();
    SEAMFS_RETURN_IF_ERROR(current);
    const auto now = std::chrono::steady_clock::now();
    constexpr const char* kClearScreen = "\x1b[H\x1b[2J";
    fmt::print("{}{}\n", isatty(STDOUT_FILENO) != 0 ? kClearScreen : "",
               format_rates(*previous, *current, now - previous_time));
    std::fflush(stdout);
    previous = current;
    previous_time = now;
  }
  return 0;
}

Result<int> print_clients(AdminConnection& admin, const Arguments& arguments) {
  wire::ManagerRequest request;
  request.mutable_list_sessions();
  const auto response = admin.call(request);
  SEAMFS_RETURN_IF_ERROR(response);
  const wire::SessionList& sessions = response->session_list();
  fmt::print("{}", arguments.prints_json ? format_sessions_json(sessions)
                                         : format_sessions_text(sessions));
  return 0;
}

Result<int> apply_change(AdminConnection& admin, const wire::ManagerRequest& request) {
  SEAMFS_RETURN_IF_ERROR(admin.apply_durable_change(request));
  return 0;
}

Result<int> run_revocation(AdminConnection& admin, const Arguments& arguments) {
  return revoke_certificate(admin, arguments.certificate);
}

Result<int> evict_client(AdminConnection& admin, const Arguments& arguments) {
  wire::ManagerRequest request;
  request.mutable_evict_session()->set_session(arguments.session);
  return apply_change(admin, request);
}

Result<Health> get_health(AdminConnection& admin) {
  const auto status = admin.get_status();
  SEAMFS_RETURN_IF_ERROR(status);
  return assess_health(*status);
}

// Returns the disks that `arguments` names.
Result<std::set<TargetId>> find_targets(const Health& health, const Arguments& arguments) {
  const auto server = health.servers.find(arguments.server);
  if (server == health.servers.end())
    return make_error(ENOENT, "server={} is not registered", arguments.server);
  std::set<TargetId> targets;
  for (const DiskHealth& disk : server->second.disks) {
    const TargetId id = disk.target.id();
    if (!arguments.disk_index || arguments.disk_index == get_disk_index(id)) targets.insert(id);
  }
  if (targets.empty())
    return make_error(ENOENT, "server={} has no disk={}", arguments.server, *arguments.disk_index);
  return targets;
}

Result<int> drain_server(AdminConnection& admin, const Arguments& arguments) {
  auto health = get_health(admin);
  SEAMFS_RETURN_IF_ERROR(health);
  const auto targets = find_targets(*health, arguments);
  SEAMFS_RETURN_IF_ERROR(targets);
  if (!arguments.cancels) SEAMFS_RETURN_IF_ERROR(check_drain(*health, *targets));
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(arguments.server);
  request.mutable_set_draining()->set_is_draining(!arguments.cancels);
  if (arguments.disk_index) request.mutable_set_draining()->set_disk_index(*arguments.disk_index);
  SEAMFS_RETURN_IF_ERROR(admin.apply_durable_change(request));
  while (arguments.waits) {
    health = get_health(admin);
    SEAMFS_RETURN_IF_ERROR(health);
    const Result<bool> is_complete = is_drain_complete(*health, *targets);
    SEAMFS_RETURN_IF_ERROR(is_complete);
    if (*is_complete) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }
  return 0;
}

// A stripe that was acknowledged before the maintenance began may still lack a fragment (S11).
// Another server may fail during the wait, so it ends with check_safe_to_stop().
Status wait_until_safe_to_stop(AdminConnection& admin, const wire::SetMaintenance& maintenance,
                               const std::string& failure_domain) {
  constexpr std::chrono::seconds kTimeout{30};
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const auto health = get_health(admin);
    SEAMFS_RETURN_IF_ERROR(health);
    const auto is_ready = [&health](ServerId id) {
      const auto server = health->servers.find(id);
      return server == health->servers.end() || is_ready_for_maintenance(server->second);
    };
    if (health->incomplete_stripe_count == 0 &&
        std::ranges::all_of(maintenance.servers(), is_ready)) {
      return check_safe_to_stop(*health, failure_domain);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  return make_error(EBUSY, "not safe to stop: recent stripes are incomplete after {} s",
                    kTimeout.count());
}

Result<int> set_maintenance(AdminConnection& admin, const Arguments& arguments) {
  const auto health = get_health(admin);
  SEAMFS_RETURN_IF_ERROR(health);
  SEAMFS_RETURN_IF_ERROR(find_targets(*health, arguments));
  const std::string& domain = health->servers.at(arguments.server).get_entry().host();
  if (!arguments.cancels) SEAMFS_RETURN_IF_ERROR(check_safe_to_stop(*health, domain));
  wire::ManagerRequest request;
  wire::SetMaintenance& maintenance = *request.mutable_set_maintenance();
  maintenance.set_duration_s(arguments.cancels ? 0 : 60 * arguments.minutes);
  for (const auto& [id, server] : health->servers) {
    if (id == arguments.server ||
        (arguments.includes_domain && server.get_entry().host() == domain)) {
      maintenance.add_servers(id);
    }
  }
  if (!arguments.is_dry_run) SEAMFS_RETURN_IF_ERROR(admin.apply_durable_change(request));
  if (arguments.cancels) return 0;
  if (!arguments.is_dry_run && maintenance.duration_s() > 0) {
    if (const Status status = wait_until_safe_to_stop(admin, maintenance, domain); !status) {
      maintenance.set_duration_s(0);
      SEAMFS_RETURN_IF_ERROR(admin.apply_durable_change(request));
      return std::unexpected(status.error());
    }
  }
  fmt::print("It is safe to stop server-{}.\n", fmt::join(maintenance.servers(), ", server-"));
  return 0;
}

Result<int> remove_server(AdminConnection& admin, const Arguments& arguments) {
  wire::ManagerRequest request;
  request.mutable_remove_server()->set_server(arguments.server);
  return apply_change(admin, request);
}

Result<int> start_scrub(AdminConnection& admin, const Arguments& /*arguments*/) {
  wire::ManagerRequest request;
  request.mutable_start_scrub();
  SEAMFS_RETURN_IF_ERROR(admin.call(request));
  fmt::print("The scrub starts. `seamfs status` shows what remains, also after restarts.\n");
  return 0;
}

}  // namespace

void add_admin_commands(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* file_name, const char* description,
                               Result<int> (*run)(AdminConnection&, const Arguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option(file_name, arguments->cluster_file)->required();
    set_action(*command, [arguments, run]() -> Result<int> {
      const auto admin = AdminConnection::create(arguments->cluster_file);
      SEAMFS_RETURN_IF_ERROR(admin);
      return run(**admin, *arguments);
    });
    return command;
  };

  CLI::App* status =
      add_command("status", "CLUSTER_FILE",
                  "Show health; exit status 0 only if nothing needs attention", print_status);
  status->add_flag("--json", arguments->prints_json);
  status->add_flag("--all", arguments->shows_all, "List each problem, server and disk");
  status->add_option("--wait", arguments->timeout_s, "First wait until nothing needs attention")
      ->type_name("SECONDS");

  CLI::App* top = add_command("top", "CLUSTER_FILE", "Show live rates and latency", print_rates);
  top->add_option("--interval", arguments->interval_s, "Seconds between screens")
      ->check(CLI::Range(0.5, 3600.0));
  top->add_option("--count", arguments->screen_count, "Exit after this many screens");

  add_command("clients", "CLUSTER_FILE", "List client sessions", print_clients)
      ->add_flag("--json", arguments->prints_json);
  add_command("revoke", "ADMIN_FILE", "Refuse a certificate for good, and end its sessions",
              run_revocation)
      ->add_option("CERTIFICATE", arguments->certificate,
                   "A PEM file, or a serial number from `seamfs clients`")
      ->required();
  add_command("evict", "ADMIN_FILE", "End a session; its unsaved writes are lost", evict_client)
      ->add_option("SESSION", arguments->session)
      ->required();

  CLI::App* drain = add_command("drain", "ADMIN_FILE", "Move all data off a server", drain_server);
  drain->add_option("SERVER_ID", arguments->server)->required();
  auto* cancel = drain->add_flag("--cancel", arguments->cancels, "Let the server hold data again");
  drain->add_flag("--wait", arguments->waits, "Return when it holds no data")->excludes(cancel);
  drain->add_option("--disk", arguments->disk_index, "Only the disk with this index");

  CLI::App* maintenance = add_command(
      "maintenance", "ADMIN_FILE", "Check that a server is safe to stop, and defer its replacement",
      set_maintenance);
  maintenance->add_option("SERVER_ID", arguments->server)->required();
  maintenance->add_flag("--domain", arguments->includes_domain,
                        "Include all servers of its failure domain");
  maintenance->add_option("--minutes", arguments->minutes, "The duration (30)")
      ->check(CLI::Range(1, 1440));
  maintenance->add_flag("--check", arguments->is_dry_run, "Change nothing")
      ->excludes(maintenance->add_flag("--cancel", arguments->cancels, "End the maintenance"));

  add_command("remove-server", "ADMIN_FILE", "Retire a server's down disks and rebuild them now",
              remove_server)
      ->add_option("SERVER_ID", arguments->server)
      ->required();
  add_command("accept-loss", "ADMIN_FILE",
              "Give up the disks that `seamfs status` names as missing",
              [](AdminConnection& admin, const Arguments& given) {
                return given.is_dry_run ? preview_accept_loss(admin, given.cluster_file)
                                        : run_accept_loss(admin);
              })
      ->add_flag("--dry-run", arguments->is_dry_run, "Show the effect and change nothing");
  CLI::App* salvaged_files =
      add_command("salvage", "ADMIN_FILE",
                  "Serve what remains of files after accept-loss; it may be outdated or short",
                  [](AdminConnection& admin, const Arguments& given) {
                    return salvage_files(admin, given.cluster_file, given.paths);
                  })
          ->add_option_group("files")
          ->require_option(1);
  salvaged_files->add_option("PATH", arguments->paths);
  salvaged_files->add_flag("--all")->description("Every affected file");
  add_command("scrub", "ADMIN_FILE", "Start to verify and repair all stored data", start_scrub);
}

}  // namespace seamfs
