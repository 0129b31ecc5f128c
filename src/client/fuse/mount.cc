#include "client/fuse/mount.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <mutex>
#include <thread>

#include "client/fuse/block_mount.h"
#include "client/fuse/client_metrics.h"
#include "client/fuse/operations/operations.h"
#include "client/fuse/watchdog.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

// Every blocked request occupies a worker, so this is the limit of concurrent system calls.
constexpr unsigned kMaxWorkerCount = 10'000;
constexpr unsigned kMaxIdleWorkerCount = 128;
constexpr unsigned kMaxAsynchronousRequestCount = 4096;
constexpr Duration kProbeDirectoryTimeout = std::chrono::seconds(5);
constexpr Duration kRefusalTimeout = std::chrono::seconds(3);
constexpr Duration kStopPollInterval = std::chrono::milliseconds(100);
constexpr int kLoopEndSignal = SIGUSR1;
constexpr int kLoopWakeSignal = SIGUSR2;

using FuseSession = std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)>;

// libfuse reports the causes of failures only through its log function, from any thread, and may
// build one line in several calls.
std::mutex fuse_message_mutex;
std::string last_fuse_message;

void record_fuse_message(fuse_log_level /*level*/, const char* format, va_list arguments) {
  std::array<char, 1024> text{};
  vsnprintf(text.data(), text.size(), format, arguments);
  thread_local std::string line;
  line += text.data();
  if (!line.ends_with('\n')) return;
  std::erase(line, '\n');
  spdlog::debug("{}", line);
  const std::lock_guard lock(fuse_message_mutex);
  last_fuse_message = std::exchange(line, {});
}

std::string get_fuse_message(std::string_view default_message) {
  const std::lock_guard lock(fuse_message_mutex);
  return last_fuse_message.empty() ? std::string(default_message) : last_fuse_message;
}

void negotiate_capabilities(void* /*state*/, fuse_conn_info* connection) {
  connection->want &= ~FUSE_CAP_WRITEBACK_CACHE;
  // A read() from the page cache then sends GETATTR first, and so waits for a stopped mount (P6).
  connection->want |= FUSE_CAP_AUTO_INVAL_DATA;
  // O_TRUNC then arrives as SETATTR, under the inode lock, so the cached size is known exactly.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  // A read-ahead would wait for one of the `max_background` slots with its pages locked, and the
  // asynchronous writes in those slots for the pages.
  connection->want &= ~FUSE_CAP_ASYNC_READ;
  connection->want &= ~FUSE_CAP_SPLICE_READ;    // It would bypass the DeviceFilter.
  connection->want |= FUSE_CAP_EXPORT_SUPPORT;  // A file handle then outlives the kernel's inode.
  connection->max_background = kMaxAsynchronousRequestCount;
  connection->max_write = kChunkBytes;
}

bool is_read_only(const MountOptions& options) {
  return std::ranges::count(options.fuse_options, "ro") > 0 &&
         std::ranges::count(options.fuse_options, "rw") == 0;
}

std::vector<std::string> list_fuse_options(const MountOptions& options, BlockingClient& client) {
  std::vector<std::string> list{"default_permissions", "subtype=seamfs",
                                "fsname=" + options.source.string()};
  if (geteuid() == 0) list.emplace_back("allow_other");
  list.insert(list.end(), options.fuse_options.begin(), options.fuse_options.end());
  if (client.get_certificate().is_read_only) list.emplace_back("ro");
  return list;
}

Result<FuseSession> create_session(const std::vector<std::string>& options, MountState& state) {
  fuse_lowlevel_ops operations{.init = negotiate_capabilities};
  add_namespace_operations(operations);
  add_attribute_operations(operations);
  add_extended_attribute_operations(operations);
  add_listing_operations(operations);
  add_file_operations(operations);
  add_write_operations(operations);
  add_lock_operations(operations);

  char* option_list = nullptr;
  for (const auto& option : options) fuse_opt_add_opt_escaped(&option_list, option.c_str());
  fuse_args arguments{};
  for (const char* argument : {"seamfs", "-o", static_cast<const char*>(option_list)}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  FuseSession session(fuse_session_new(&arguments, &operations, sizeof(operations), &state),
                      fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  std::free(option_list);
  if (!session) return make_error(EINVAL, "{}", get_fuse_message("invalid mount options"));
  return session;
}

// Prefers the type fuseblk where only that gets SYNCFS.
Status mount_session(fuse_session* session, const std::filesystem::path& mount_point,
                     const std::vector<std::string>& options) {
  std::string target = mount_point;
  if (can_block_mount_receive_syncfs() && std::ranges::count(options, "ro") == 0) {
    if (auto device = create_block_mount(mount_point, options)) {
      target = fmt::format("/dev/fd/{}", device->release());  // libfuse adopts the descriptor.
    } else {
      spdlog::info("mounting without a loop device, so syncfs may not reach the mount: {}",
                   device.error().message);
    }
  }
  if (fuse_session_mount(session, target.c_str()) == 0) return {};
  return make_error(EIO, "cannot mount on {}: {}", quote_bytes(mount_point.string()),
                    get_fuse_message("fusermount3 failed"));
}

// Threads that start later inherit the mask, so only sigwait() receives these signals.
sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (int signal : {SIGINT, SIGTERM, SIGHUP, kLoopEndSignal}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void send_loop_end_signal() { kill(getpid(), kLoopEndSignal); }

Status serve_requests(fuse_session* session, MountState& mount, const sigset_t& signals,
                      const std::function<Status()>& on_initialized) {
  std::atomic<bool> has_loop_ended = false;
  std::jthread loop([&] {
    fuse_loop_config* config = fuse_loop_cfg_create();
    fuse_loop_cfg_set_max_threads(config, kMaxWorkerCount);
    fuse_loop_cfg_set_idle_threads(config, kMaxIdleWorkerCount);
    fuse_session_loop_mt(session, config);
    fuse_loop_cfg_destroy(config);
    has_loop_ended = true;
    send_loop_end_signal();
  });
  while (!mount.device.is_initialized() && !has_loop_ended) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  Status status = mount.device.is_initialized()
                      ? on_initialized()
                      : make_error(EPROTO, "the mount has failed at INIT: {}",
                                   get_fuse_message("the kernel has ended the connection"));
  int signal = kLoopEndSignal;
  // The loop outlasts the connection while a request is blocked, as one that waits for a lock.
  while (status && signal == kLoopEndSignal && !has_loop_ended &&
         !mount.device.has_connection_ended()) {
    sigwait(&signals, &signal);
  }

  // Also ends the requests that are blocked.
  if (Status disconnection = mount.client.disconnect(); status) status = std::move(disconnection);
  mount.notifier.set_session(nullptr);  // A notification may need the workers to finish.
  fuse_session_exit(session);
  // libfuse notices the exit when a signal interrupts its wait, which may not have begun yet.
  struct sigaction interrupt{};
  interrupt.sa_handler = [](int /*signal*/) {};
  sigaction(kLoopWakeSignal, &interrupt, nullptr);
  while (!has_loop_ended) {
    pthread_kill(loop.native_handle(), kLoopWakeSignal);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return status ? mount.losses.check_no_loss() : status;
}

// Returns the device number of the file system at `path`, or 0. Sends no request to a mount.
dev_t get_device_number(const std::filesystem::path& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) != 0) return 0;
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

// Unmounts by path, unless the connection has ended or another mount has followed a lazy unmount.
// libfuse skips its own unmount if the descriptor reports POLLERR, as a pipe without a reader does.
void unmount_session(fuse_session* session, const std::filesystem::path& mount_point,
                     dev_t device_number) {
  pollfd device{.fd = fuse_session_fd(session)};
  const bool is_at_mount_point =
      get_device_number(mount_point) == device_number && poll(&device, 1, 0) == 0;
  const bool is_block_mount = major(device_number) != 0;
  // This also closes /dev/fuse, so that the unmount of a fuseblk does not wait for a reply.
  if (std::array<int, 2> ends{}; (!is_at_mount_point || is_block_mount) && pipe(ends.data()) == 0) {
    dup2(ends[1], device.fd);
    for (const int descriptor : ends) close(descriptor);
  }
  if (is_at_mount_point && is_block_mount) umount2(mount_point.c_str(), MNT_DETACH);
  fuse_session_unmount(session);
}

// With `waits_for_cluster`, returns at once, and `connection` later gets the result.
Result<std::unique_ptr<BlockingClient>> create_client(const MountOptions& options,
                                                      std::promise<Status> connection) {
  ClientConfig config = options.config;
  config.client.process_id = getpid();  // It was loaded before fork().
  if (!options.waits_for_cluster) {
    connection.set_value({});
    return BlockingClient::connect(config);
  }
  config.client.connect_timeout = Duration::max();
  return BlockingClient::start_connection(
      config, [connection = std::move(connection)](const Status& status) mutable {
        if (!status) spdlog::error("the mount has no session: {}", status.error().message);
        connection.set_value(status);
      });
}

// Without a session the probe's call would block in the mount, and fail each umount with EBUSY.
void cache_directory_when_connected(InodeProbe& probe, std::future<Status>& connection,
                                    const std::stop_token& stop_token) {
  while (connection.wait_for(kStopPollInterval) != std::future_status::ready) {
    if (stop_token.stop_requested()) return;
  }
  if (connection.get()) probe.cache_directory(Duration::zero());
}

}  // namespace

Status run_mount(const MountOptions& options, const std::function<void()>& on_mounted) {
  const sigset_t signals = block_stop_signals();
  auto watchdog = Watchdog::start();
  SEAMFS_RETURN_IF_ERROR(watchdog);
  // If a killed process were the last of its mount namespace, the kernel would end a fuseblk mount
  // before it closes /dev/fuse, and wait for the reply to DESTROY. This descriptor reverses that.
  const FileDescriptor mount_namespace(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  fuse_set_log_func(record_fuse_message);
  std::promise<Status> connection_promise;
  auto connection = connection_promise.get_future();
  const auto client = create_client(options, std::move(connection_promise));
  SEAMFS_RETURN_IF_ERROR(client);

  Result<std::unique_ptr<MetricsExporter>> exporter;
  if (!options.metrics_address.empty()) {
    exporter = export_client_metrics(options.metrics_address, **client);
    SEAMFS_RETURN_IF_ERROR(exporter);
  }
  MountState state{.client = **client,
                   .root = MountRoot(options.subdirectory),
                   .probe = InodeProbe(options.mount_point)};
  if (!options.waits_for_cluster) SEAMFS_RETURN_IF_ERROR(state.root.resolve_inode(**client));
  if (options.uses_page_cache) state.pages.enable_file_leases();
  const auto fuse_options = list_fuse_options(options, **client);
  const auto session = create_session(fuse_options, state);
  SEAMFS_RETURN_IF_ERROR(session);
  SEAMFS_RETURN_IF_ERROR(mount_session(session->get(), options.mount_point, fuse_options));
  const dev_t device_number = get_device_number(options.mount_point);
  if (const Status status = watchdog->watch_connection(device_number); !status) {
    spdlog::info("{}", status.error().message);
  }
  state.poller.set_device(fuse_session_fd(session->get()));
  state.notifier.set_session(session->get());
  Status status = state.device.install(session->get(), is_read_only(options), send_loop_end_signal);
  std::jthread connection_waiter;
  const auto on_initialized = [&]() -> Status {
    // A refused certificate fails the mount. An absent cluster does not.
    if (connection.wait_for(kRefusalTimeout) == std::future_status::ready) {
      SEAMFS_RETURN_IF_ERROR(connection.get());
      SEAMFS_RETURN_IF_ERROR(state.root.resolve_inode(**client));
      state.probe.cache_directory(kProbeDirectoryTimeout);
    } else {
      connection_waiter = std::jthread([&](const std::stop_token& stop_token) {
        cache_directory_when_connected(state.probe, connection, stop_token);
      });
    }
    on_mounted();
    return {};
  };
  if (status) status = serve_requests(session->get(), state, signals, on_initialized);
  unmount_session(session->get(), options.mount_point, device_number);
  return status;
}

}  // namespace seamfs
