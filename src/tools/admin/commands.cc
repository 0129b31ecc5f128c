#include "tools/admin/commands.h"

#include <unistd.h>

#include <thread>

#include "tools/admin/admin_connection.h"
#include "tools/admin/affected_files.h"
#include "tools/admin/health.h"
#include "tools/admin/loss_report.h"
#include "tools/admin/status_report.h"

namespace seamfs {
namespace {

// Shared by all admin commands, of which one runs.
struct Arguments {
  std::string cluster_file;
  bool prints_json = false;
  bool cancels = false;
  bool waits = false;
  uint32_t server = 0;
  uint64_t session = 0;
  double interval_s = 2;
  uint64_t screen_count = UINT64_MAX;
};

Result<int> print_status(AdminConnection& admin, const Arguments& arguments) {
  auto status = admin.get_status();
  if (!status && status.error().code == ETIMEDOUT) {
    status.error().message +=
        ". If two of etcd's three data directories are lost, run `seamfs recover ADMIN_FILE`";
  }
  SEAMFS_RETURN_IF_ERROR(status);
  for (const std::string& warning : admin.list_manager_warnings()) status->add_warnings(warning);
  const AffectedFiles files = find_affected_files(arguments.cluster_file, *status);
  status->mutable_affected_files()->Assign(files.paths.begin(), files.paths.end());
  status->set_has_more_affected_files(!files.is_complete);
  fmt::print("{}",
             arguments.prints_json ? format_status_json(*status) : format_status_text(*status));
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

Result<int> send_request(AdminConnection& admin, const wire::ManagerRequest& request) {
  SEAMFS_RETURN_IF_ERROR(admin.call(request));
  return 0;
}

Result<int> evict_client(AdminConnection& admin, const Arguments& arguments) {
  wire::ManagerRequest request;
  request.mutable_evict_session()->set_session(arguments.session);
  return send_request(admin, request);
}

Result<int> drain_server(AdminConnection& admin, const Arguments& arguments) {
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(arguments.server);
  request.mutable_set_draining()->set_is_draining(!arguments.cancels);
  SEAMFS_RETURN_IF_ERROR(admin.call(request));
  while (arguments.waits) {
    const auto status = admin.get_status();
    SEAMFS_RETURN_IF_ERROR(status);
    const ServerHealth server = assess_health(*status).servers[arguments.server];
    if (server.group_count + server.stripe_set_count == 0) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }
  return 0;
}

Result<int> remove_server(AdminConnection& admin, const Arguments& arguments) {
  wire::ManagerRequest request;
  request.mutable_remove_server()->set_server(arguments.server);
  return send_request(admin, request);
}

Result<int> start_scrub(AdminConnection& admin, const Arguments& /*arguments*/) {
  wire::ManagerRequest request;
  request.mutable_start_scrub();
  SEAMFS_RETURN_IF_ERROR(admin.call(request));
  fmt::print(
      "The scrub starts. `seamfs status` marks each server as scrubbing until it is done.\n");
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

  add_command("status", "CLUSTER_FILE",
              "Show health; exit status 0 only if nothing needs attention", print_status)
      ->add_flag("--json", arguments->prints_json);

  CLI::App* top = add_command("top", "CLUSTER_FILE", "Show live rates and latency", print_rates);
  top->add_option("--interval", arguments->interval_s, "Seconds between screens")
      ->check(CLI::Range(0.5, 3600.0));
  top->add_option("--count", arguments->screen_count, "Exit after this many screens");

  add_command("clients", "CLUSTER_FILE", "List client sessions", print_clients)
      ->add_flag("--json", arguments->prints_json);
  add_command("evict", "ADMIN_FILE", "End a session; its unsaved writes are lost", evict_client)
      ->add_option("SESSION", arguments->session)
      ->required();

  CLI::App* drain = add_command("drain", "ADMIN_FILE", "Move all data off a server", drain_server);
  drain->add_option("SERVER_ID", arguments->server)->required();
  auto* cancel = drain->add_flag("--cancel", arguments->cancels, "Let the server hold data again");
  drain->add_flag("--wait", arguments->waits, "Return when it holds no group")->excludes(cancel);

  add_command("remove-server", "ADMIN_FILE", "Rebuild a stopped server's data now", remove_server)
      ->add_option("SERVER_ID", arguments->server)
      ->required();
  add_command("accept-loss", "ADMIN_FILE",
              "Give up the disks that `seamfs status` names as missing",
              [](AdminConnection& admin, const Arguments&) { return run_accept_loss(admin); });
  add_command("scrub", "ADMIN_FILE", "Start to verify and repair all stored data", start_scrub);
}

}  // namespace seamfs
