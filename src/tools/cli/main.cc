#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "client/fuse/mount_command.h"
#include "shared/common/escape.h"
#include "shared/common/log_sink.h"
#include "shared/common/process.h"
#include "tools/admin/backup_commands.h"
#include "tools/admin/commands.h"
#include "tools/bench/bench_command.h"
#include "tools/command/numbers.h"
#include "tools/copy/commands.h"
#include "tools/daemon/commands.h"
#include "tools/deployment/commands.h"
#include "tools/inspect/commands.h"
#include "tools/protection/commands.h"
#include "tools/survey/commands.h"

int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::default_factory::create<seamfs::EscapingLogSink>("seamfs"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e %l %v");
  spdlog::cfg::load_env_levels();
  // A process may have a connection for each client, or run many clients.
  seamfs::raise_descriptor_limit();

  CLI::App app("SeamFS: many machines write one file through byte-exact caches", "seamfs");
  app.set_version_flag("--version", "seamfs " SEAMFS_VERSION);
  app.require_subcommand(1);
  // The message repeats arguments, which may be file names.
  app.failure_message([](const CLI::App* command, const CLI::Error& error) {
    return CLI::FailureMessage::simple(command,
                                       {error.get_name(), seamfs::escape_message(error.what())});
  });
#ifdef SEAMFS_BUILD_SERVER
  seamfs::add_deployment_commands(app);
  seamfs::add_daemon_commands(app);
#endif
  seamfs::add_mount_command(app);
  seamfs::add_survey_commands(app);
  seamfs::add_holes_command(app);
  seamfs::add_extents_command(app);
  seamfs::add_layout_command(app);
  seamfs::add_copy_command(app);
  seamfs::add_verify_command(app);
  seamfs::add_protection_commands(app);
  seamfs::add_reservation_commands(app);
  seamfs::add_quota_commands(app);
  seamfs::add_authorize_command(app);
  seamfs::add_event_commands(app);
  seamfs::add_admin_commands(app);
  seamfs::add_backup_commands(app);
  seamfs::add_bench_command(app);
  seamfs::require_decimal_numbers(app);
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}
