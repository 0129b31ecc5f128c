#include "etcd/member_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "common/durable_file.h"
#include "common/types.h"
#include "manager/metadata_store.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxLogFileBytes = 16 * kMiB;  // Checked at each start.
constexpr uint64_t kBackendQuotaBytes = 8 * kGiB;

// etcd would take its ETCD_* variables as further settings.
std::vector<char*> list_environment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("ETCD_")) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  return variables;
}

Result<pid_t> spawn_process(std::vector<std::string> arguments, const fs::path& log_file) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);

  pid_t pid = 0;
  const int error = posix_spawnp(&pid, pointers.front(), &actions, &attributes, pointers.data(),
                                 list_environment().data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(error, "cannot start {} with log_file={}: {}", arguments.front(),
                      log_file.string(), std::strerror(error));
  }
  return pid;
}

}  // namespace

MemberProcess::MemberProcess(const EtcdOptions& options) : options_(options) {
  std::ifstream(options_.pid_file) >> pid_;
}

Status MemberProcess::check_executable(const EtcdOptions& options) {
  const char* search_path = options.executable.contains('/') ? "" : std::getenv("PATH");
  for (const auto& directory : absl::StrSplit(search_path ? search_path : "/bin:/usr/bin", ':')) {
    if (access((fs::path(std::string(directory)) / options.executable).c_str(), X_OK) == 0) {
      return {};
    }
  }
  return make_error(ENOENT, "cannot find the program {}: install the package etcd-server",
                    options.executable);
}

Status MemberProcess::start(const std::vector<EtcdMember>& initial_members, bool is_new_cluster) {
  // etcd syncs only the directory of its log, so it would lose the entries above it.
  SEAMFS_RETURN_IF_ERROR(create_synced_directories(options_.data_directory / "member"));
  std::error_code error;
  fs::permissions(options_.data_directory, fs::perms::owner_all, error);
  if (fs::file_size(options_.log_file, error) > kMaxLogFileBytes && !error) {
    fs::rename(options_.log_file, options_.log_file.string() + ".previous", error);
  }
  const auto pid =
      spawn_process(list_arguments(initial_members, is_new_cluster), options_.log_file);
  SEAMFS_RETURN_IF_ERROR(pid);
  pid_ = *pid;
  is_child_ = true;
  const Status status = write_pid_file();
  if (!status) stop();
  return status;
}

bool MemberProcess::is_running() {
  if (pid_ <= 0) return false;
  if (is_child_ ? waitpid(pid_, nullptr, WNOHANG) == 0 : is_member_process(pid_)) return true;
  pid_ = 0;
  std::error_code error;
  fs::remove(options_.pid_file, error);
  return false;
}

void MemberProcess::stop() {
  if (is_running()) kill(pid_, SIGKILL);
  while (is_running()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

std::vector<std::string> MemberProcess::list_arguments(
    const std::vector<EtcdMember>& initial_members, bool is_new_cluster) const {
  const EtcdMember& member = options_.get_local_member();
  std::vector<std::string> peers;
  peers.reserve(initial_members.size());
  for (const EtcdMember& peer : initial_members) {
    peers.push_back(fmt::format("{}=https://{}", peer.name, peer.peer_address));
  }
  std::vector<std::string> arguments = {
      options_.executable, get_data_argument(), "--name=" + member.name,
      "--listen-client-urls=https://" + member.client_address,
      "--advertise-client-urls=https://" + member.client_address,
      "--listen-peer-urls=https://" + member.peer_address,
      "--initial-advertise-peer-urls=https://" + member.peer_address,
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-state={}", is_new_cluster ? "new" : "existing"),
      "--initial-cluster-token=" + options_.cluster_id, "--pre-vote=true",
      // The check delays a new learner for 5 s. A supervisor only replaces a stopped member.
      "--strict-reconfig-check=false", fmt::format("--max-txn-ops={}", kMaxTransactionOperations),
      fmt::format("--max-request-bytes={}", kMaxTransactionBytes),
      fmt::format("--quota-backend-bytes={}", kBackendQuotaBytes),
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=30s", "--snapshot-count=5000",
      "--max-snapshots=2", "--max-wals=2", "--logger=zap", "--log-outputs=stderr",
      // At the level "warn", etcd logs the certificate name of every gateway request.
      "--log-level=error"};
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}client-cert-auth=true", prefix));
    arguments.push_back(
        fmt::format("{}trusted-ca-file={}", prefix, options_.tls.authority.string()));
    arguments.push_back(fmt::format("{}cert-file={}", prefix, options_.tls.certificate.string()));
    arguments.push_back(fmt::format("{}key-file={}", prefix, options_.tls.key.string()));
  }
  return arguments;
}

std::string MemberProcess::get_data_argument() const {
  std::error_code error;
  return "--data-dir=" + fs::absolute(options_.data_directory, error).lexically_normal().string();
}

// The command line also tells a reused process ID and a zombie from the member.
bool MemberProcess::is_member_process(pid_t pid) const {
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", pid));
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    if (argument == get_data_argument()) return true;
  }
  return false;
}

Status MemberProcess::write_pid_file() const {
  const fs::path temporary_path = options_.pid_file.string() + ".new";
  const bool is_written = (std::ofstream(temporary_path) << pid_ << '\n').flush().good();
  if (!is_written || std::rename(temporary_path.c_str(), options_.pid_file.c_str()) != 0) {
    return make_error(errno, "cannot write {}: {}", options_.pid_file.string(),
                      std::strerror(errno));
  }
  return {};
}

}  // namespace seamfs
