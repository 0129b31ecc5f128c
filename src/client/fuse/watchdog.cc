#include "client/fuse/watchdog.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <string>
#include <tuple>

namespace seamfs {
namespace {

constexpr int kKernelMinorBits = 20;

// The descriptor stays bound to this connection, also if a later mount gets the same number.
int open_abort_file(dev_t device_number) {
  const std::string name =
      fmt::format("{}/abort", major(device_number) << kKernelMinorBits | minor(device_number));
  const int file = open(("/sys/fs/fuse/connections/" + name).c_str(), O_WRONLY | O_CLOEXEC);
  if (file >= 0) return file;
  // Root can use fusectl where it is not mounted, as in a container.
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (!context.is_open() ||
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return -1;
  }
  const FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  return openat(root.get(), name.c_str(), O_WRONLY | O_CLOEXEC);
}

// Neither a pipe nor a pidfd reports a process that still has a blocked thread. The parent-death
// signal follows a single thread.
[[noreturn]] void run_child(pid_t parent, int socket) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGRTMIN);
  prctl(PR_SET_NAME, "fuse-watchdog");
  std::ignore = chdir("/");
  dup2(socket, STDIN_FILENO);
  closefrom(STDIN_FILENO + 1);

  dev_t device_number = 0;
  if (read(STDIN_FILENO, &device_number, sizeof(device_number)) != sizeof(device_number)) _exit(0);
  const int abort_file = open_abort_file(device_number);
  const int error_code = abort_file >= 0 ? 0 : errno;
  std::ignore = write(STDIN_FILENO, &error_code, sizeof(error_code));
  if (abort_file < 0) _exit(0);

  siginfo_t signal{};
  while (sigwaitinfo(&signals, &signal) != SIGRTMIN || signal.si_pid != parent) {
  }
  std::ignore = write(abort_file, "1", 1);
  _exit(0);
}

}  // namespace

Result<Watchdog> Watchdog::start() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_error(errno, "socketpair failed: {}", std::strerror(errno));
  }
  FileDescriptor parent_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return make_error(errno, "fork failed: {}", std::strerror(errno));
  if (child == 0) run_child(parent, child_socket.get());
  return Watchdog(std::move(parent_socket));
}

Status Watchdog::watch_connection(dev_t device_number) {
  int error_code = ECHILD;
  send(socket_.get(), &device_number, sizeof(device_number), MSG_NOSIGNAL);
  std::ignore = read(socket_.get(), &error_code, sizeof(error_code));
  if (error_code == 0) return {};
  return make_error(error_code, "the watchdog cannot open the connection in fusectl: {}",
                    std::strerror(error_code));
}

}  // namespace seamfs
