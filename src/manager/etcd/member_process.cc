#include "manager/etcd/member_process.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <thread>

#include "manager/service/storage/metadata_store.h"
#include "shared/common/daemon_process.h"
#include "shared/common/durable_file.h"
#include "shared/common/process.h"
#include "shared/common/types.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxLogFileBytes = 16 * kMiB;  // Checked at each start.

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
  // etcd would take its ETCD_* variables as further settings.
  const auto pid = spawn_daemon({.arguments = list_arguments(initial_members, is_new_cluster),
                                 .log_file = options_.log_file,
                                 .excluded_variable_prefix = "ETCD_"});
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

MemberProcess::Activity MemberProcess::read_activity() const {
  Activity activity;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid_)), line);
  // The command name is field 2 and may contain spaces. utime and stime are fields 14 and 15.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string name;
  uint64_t value = 0;
  for (int number = 3; number < 14; ++number) fields >> name;
  for (int number = 14; number <= 15 && fields >> value; ++number) activity.cpu_ticks += value;
  for (std::ifstream file(fmt::format("/proc/{}/io", pid_)); file >> name >> value;) {
    if (name == "rchar:" || name == "wchar:") activity.io_bytes += value;
  }
  return activity;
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
      "--listen-client-urls=https://" + options_.get_listen_address(member.client_address),
      "--advertise-client-urls=https://" + member.client_address,
      "--listen-peer-urls=https://" + options_.get_listen_address(member.peer_address),
      "--initial-advertise-peer-urls=https://" + member.peer_address,
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-state={}", is_new_cluster ? "new" : "existing"),
      "--initial-cluster-token=" + options_.cluster_id, "--pre-vote=true",
      fmt::format("--max-txn-ops={}", kMaxTransactionOperations),
      fmt::format("--max-request-bytes={}", kMaxTransactionBytes),
      // etcd's quota counts free pages, and only a defragmentation ends its alarm. That can crash
      // or corrupt a member: see journal/bugs/metadata/defragmentation-crashes-etcd.md.
      "--quota-backend-bytes=-1", "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=30s", "--snapshot-count=5000", "--max-snapshots=2",
      "--max-wals=2", "--logger=zap", "--log-outputs=stderr",
      // A peer's source address need not be in its certificate, which only managers have.
      "--experimental-peer-skip-client-san-verification",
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
  return std::ranges::count(read_process_arguments(pid), get_data_argument()) > 0;
}

// Not synced: a supervisor that crashes before the rename leaves a member that nobody can adopt.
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
