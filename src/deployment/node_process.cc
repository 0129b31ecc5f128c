#include "deployment/node_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <iterator>
#include <thread>

namespace seamfs {

std::optional<pid_t> NodeProcess::find_process() const {
  pid_t process_id = 0;
  if (!(std::ifstream(directory_ / "pid") >> process_id)) return std::nullopt;
  std::string command_line;
  std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", process_id)), command_line);
  if (!command_line.contains(directory_.string() + "/")) return std::nullopt;
  return process_id;
}

Status NodeProcess::start() const {
  if (find_process()) return {};
  std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  std::string command = get_name().substr(0, get_name().find('-'));
  std::string config_path = directory_ / "node.toml";
  std::array<char*, 4> arguments{executable.data(), command.data(), config_path.data(), nullptr};

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, (directory_ / "log").c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t process_id = 0;
  const int code = posix_spawn(&process_id, executable.c_str(), &actions, &attributes,
                               arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (code != 0) return make_error(code, "cannot start {}: {}", get_name(), std::strerror(code));
  std::ofstream(directory_ / "pid") << process_id << '\n';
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
