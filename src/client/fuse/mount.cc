#include "client/fuse/mount.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "client/fuse/client_metrics.h"
#include "client/fuse/operations/operations.h"

namespace seamfs {
namespace {

// Every blocked request occupies a worker, so this is the limit of concurrent system calls.
constexpr unsigned kMaxWorkerCount = 10'000;
constexpr unsigned kMaxIdleWorkerCount = 128;
constexpr unsigned kMaxAsynchronousRequestCount = 4096;
constexpr Duration kProbeDirectoryTimeout = std::chrono::seconds(5);
constexpr int kLoopEndSignal = SIGUSR1;
constexpr int kLoopWakeSignal = SIGUSR2;

using FuseSession = std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)>;

// libfuse reports the causes of failures only through its log function.
thread_local std::string last_fuse_message;

void record_fuse_message(fuse_log_level /*level*/, const char* format, va_list arguments) {
  std::array<char, 1024> text{};
  vsnprintf(text.data(), text.size(), format, arguments);
  last_fuse_message = text.data();
  std::erase(last_fuse_message, '\n');
  spdlog::debug("{}", last_fuse_message);
}

void negotiate_capabilities(void* /*state*/, fuse_conn_info* connection) {
  connection->want &= ~FUSE_CAP_WRITEBACK_CACHE;
  // A read() from the page cache then sends GETATTR first, and so waits for a stopped mount (P6).
  connection->want |= FUSE_CAP_AUTO_INVAL_DATA;
  // O_TRUNC then arrives as SETATTR, under the inode lock, so the cached size is known exactly.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  connection->want &= ~FUSE_CAP_SPLICE_READ;  // It would bypass the DeviceFilter.
  connection->max_background = kMaxAsynchronousRequestCount;
  connection->max_write = kChunkBytes;
}

bool is_read_only(const MountOptions& options) {
  return std::ranges::count(options.fuse_options, "ro") > 0 &&
         std::ranges::count(options.fuse_options, "rw") == 0;
}

Result<FuseSession> create_session(const MountOptions& options, MountState& state) {
  fuse_lowlevel_ops operations{.init = negotiate_capabilities};
  add_namespace_operations(operations);
  add_attribute_operations(operations);
  add_listing_operations(operations);
  add_file_operations(operations);
  add_write_operations(operations);
  add_lock_operations(operations);

  char* option_list = nullptr;
  fuse_opt_add_opt(&option_list, "default_permissions,subtype=seamfs");
  fuse_opt_add_opt_escaped(&option_list, ("fsname=" + options.source.string()).c_str());
  if (geteuid() == 0) fuse_opt_add_opt(&option_list, "allow_other");
  for (const auto& option : options.fuse_options) fuse_opt_add_opt(&option_list, option.c_str());
  if (state.client.get_certificate().is_read_only) fuse_opt_add_opt(&option_list, "ro");
  fuse_args arguments{};
  for (const char* argument : {"seamfs", "-o", static_cast<const char*>(option_list)}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  FuseSession session(fuse_session_new(&arguments, &operations, sizeof(operations), &state),
                      fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  std::free(option_list);
  if (!session) return make_error(EINVAL, "{}", last_fuse_message);
  if (fuse_session_mount(session.get(), options.mount_point.c_str()) != 0) {
    return make_error(EIO, "cannot mount on {}: {}", options.mount_point.string(),
                      last_fuse_message.empty() ? "fusermount3 failed" : last_fuse_message);
  }
  return session;
}

// Threads that start later inherit the mask, so only sigwait() receives these signals.
sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (int signal : {SIGINT, SIGTERM, SIGHUP, kLoopEndSignal}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

Status serve_requests(fuse_session* session, MountState& mount, const sigset_t& signals,
                      const std::function<void()>& on_mounted) {
  std::atomic<bool> has_loop_ended = false;
  std::jthread loop([&] {
    fuse_loop_config* config = fuse_loop_cfg_create();
    fuse_loop_cfg_set_max_threads(config, kMaxWorkerCount);
    fuse_loop_cfg_set_idle_threads(config, kMaxIdleWorkerCount);
    fuse_session_loop_mt(session, config);
    fuse_loop_cfg_destroy(config);
    has_loop_ended = true;
    kill(getpid(), kLoopEndSignal);
  });
  mount.probe.cache_directory(kProbeDirectoryTimeout);
  on_mounted();
  int signal = kLoopEndSignal;
  while (signal == kLoopEndSignal && !has_loop_ended) sigwait(&signals, &signal);

  Status status = mount.client.disconnect();  // Also ends the requests that are blocked.
  mount.notifier.set_session(nullptr);        // A notification may need the workers to finish.
  fuse_session_exit(session);
  // libfuse notices the exit when a signal interrupts its wait, which may not have begun yet.
  struct sigaction interrupt{};
  interrupt.sa_handler = [](int /*signal*/) {};
  sigaction(kLoopWakeSignal, &interrupt, nullptr);
  while (!has_loop_ended) {
    pthread_kill(loop.native_handle(), kLoopWakeSignal);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return status;
}

// Returns the device number of the file system at `path`, or 0. Sends no request to a mount.
dev_t get_device_number(const std::filesystem::path& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) != 0) return 0;
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

// libfuse unmounts by path, where another mount may follow a lazy unmount. It skips that if the
// session's descriptor reports POLLERR, as a pipe without a reader does.
void unmount_session(fuse_session* session, bool is_at_mount_point) {
  if (std::array<int, 2> ends{}; !is_at_mount_point && pipe(ends.data()) == 0) {
    dup2(ends[1], fuse_session_fd(session));
    for (const int descriptor : ends) close(descriptor);
  }
  fuse_session_unmount(session);
}

}  // namespace

Status run_mount(const MountOptions& options, const std::function<void()>& on_mounted) {
  const sigset_t signals = block_stop_signals();
  fuse_set_log_func(record_fuse_message);
  ClientConfig config = options.config;
  config.client.process_id = getpid();  // It was loaded before fork().
  const auto client = BlockingClient::connect(config);
  SEAMFS_RETURN_IF_ERROR(client);

  Result<std::unique_ptr<MetricsExporter>> exporter;
  if (!options.metrics_address.empty()) {
    exporter = export_client_metrics(options.metrics_address, **client);
    SEAMFS_RETURN_IF_ERROR(exporter);
  }
  MountState state{.client = **client, .probe = InodeProbe(options.mount_point)};
  const auto session = create_session(options, state);
  SEAMFS_RETURN_IF_ERROR(session);
  state.poller.set_device(fuse_session_fd(session->get()));
  state.notifier.set_session(session->get());
  SEAMFS_RETURN_IF_ERROR(state.device.install(session->get(), is_read_only(options)));
  const dev_t device_number = get_device_number(options.mount_point);
  Status status = serve_requests(session->get(), state, signals, on_mounted);
  unmount_session(session->get(), get_device_number(options.mount_point) == device_number);
  return status;
}

}  // namespace seamfs
