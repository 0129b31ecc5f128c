#include "tools/deployment/node_process.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>
#include "shared/common/daemon_process.h"
#include "shared/common/process.h"

namespace seamfs {
namespace {

// A killed process loses its command line before its last thread releases the ports and locks.
bool is_exiting(pid_t process_id) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/status", process_id)), status, '\0');
  const bool has_exited =
      status.empty() || (status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
  return !has_exited && read_process_arguments(process_id).empty();
}

// The timeout covers a PID that a kernel thread has reused.
void wait_while_exiting(const std::filesystem::path& pid_file) {
  pid_t process_id = 0;
  std::ifstream(pid_file) >> process_id;
  for (int attempt = 0; attempt < 2000 && is_exiting(process_id); ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

}  // namespace

std::optional<pid_t> NodeProcess::find_process() const {
  pid_t process_id = 0;
  if (!(std::ifstream(directory_ / "pid") >> process_id)) return std::nullopt;
  const auto names_directory = [this](const std::string& argument) {
    return argument.contains(directory_.string() + "/");
  };
  if (std::ranges::none_of(read_process_arguments(process_id), names_directory))
    return std::nullopt;
  return process_id;
}

Status NodeProcess::start() const {
  if (find_process()) return {};
  wait_while_exiting(directory_ / "pid");
  const std::string subcommand = get_name().substr(0, get_name().find('-'));
  const auto process_id =
      spawn_daemon({.arguments = {std::filesystem::read_symlink("/proc/self/exe"), subcommand,
                                  directory_ / "node.toml"},
                    .log_file = directory_ / "log",
                    .log_file_mode = 0644,
                    .working_directory = "/"});
  SEAMFS_RETURN_IF_ERROR(process_id);
  std::ofstream(directory_ / "pid") << *process_id << '\n';
  // posix_spawn can return before the kernel has published the new command line.
  for (int attempt = 0; attempt < 100 && !find_process(); ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return {};
}

Status NodeProcess::check_running() const {
  if (find_process()) return {};
  std::ifstream log(directory_ / "log");
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return make_error(ESRCH, "{} exited: {}", get_name(), last_line);
}

void NodeProcess::send_signal(int signal_number) const {
  if (const auto process_id = find_process()) kill(*process_id, signal_number);
}

}  // namespace seamfs
