#include "client/fuse/background.h"

#include <fcntl.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>

namespace seamfs {
namespace {

// The child writes one message to this descriptor: kReadyMessage, or the text of its error.
constexpr int kReportDescriptor = STDERR_FILENO + 1;
constexpr std::string_view kReadyMessage = "ready";

void send_report(std::string_view message) {
  std::ignore =
      write(kReportDescriptor, message.data(), std::min<size_t>(message.size(), PIPE_BUF));
  close(kReportDescriptor);
}

// The default logger cannot be replaced while other threads log, but this sink's outputs can.
std::shared_ptr<spdlog::sinks::dist_sink_mt> install_switchable_sink() {
  auto& sinks = spdlog::default_logger()->sinks();
  auto sink = std::make_shared<spdlog::sinks::dist_sink_mt>(sinks);
  sinks = {sink};
  return sink;
}

void detach_from_terminal(spdlog::sinks::dist_sink_mt& log_sink) {
  log_sink.set_sinks({std::make_shared<spdlog::sinks::syslog_sink_mt>(
      "seamfs", LOG_PID, LOG_DAEMON, /*enable_formatting=*/false)});
  const int null_device = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device, descriptor);
  close(null_device);
  std::ignore = chdir("/");
}

[[noreturn]] void run_child(const Service& service, int report_pipe) {
  setsid();
  dup3(report_pipe, kReportDescriptor, O_CLOEXEC);
  closefrom(kReportDescriptor + 1);
  const auto log_sink = install_switchable_sink();
  bool is_ready = false;
  const Status status = service([&] {
    is_ready = true;
    detach_from_terminal(*log_sink);
    send_report(kReadyMessage);
  });
  if (!status && is_ready) spdlog::error("{}", status.error().message);
  if (!status && !is_ready) send_report(status.error().message);
  std::_Exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

Status run_in_background(const Service& service) {
  std::array<int, 2> report_pipe{};
  if (pipe2(report_pipe.data(), O_CLOEXEC) != 0) {
    return make_error(errno, "pipe2 failed: {}", std::strerror(errno));
  }
  const pid_t child = fork();
  if (child < 0) return make_error(errno, "fork failed: {}", std::strerror(errno));
  if (child == 0) run_child(service, report_pipe[1]);

  close(report_pipe[1]);
  std::string message(PIPE_BUF, '\0');
  message.resize(std::max<ssize_t>(0, read(report_pipe[0], message.data(), message.size())));
  close(report_pipe[0]);
  if (message == kReadyMessage) return {};
  return make_error(EIO, "{}", message.empty() ? "the background process has ended" : message);
}

}  // namespace seamfs
