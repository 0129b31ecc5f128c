#include "client/api/exit_handler.h"

#include <fcntl.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <mutex>
#include <string_view>
#include <thread>
#include <vector>

#include "client/api/c_objects.h"
#include "shared/common/fork_guard.h"

namespace seamfs {
namespace {

constexpr Duration kPreconnectTimeout = std::chrono::seconds(2);

// Stays valid if another thread frees the seamfs_client.
struct ExitingClient {
  std::shared_ptr<BlockingClient> client;
  std::vector<HandleId> writable_handles;
};

std::mutex registry_mutex;                        // Requires a ForkGuard.
std::vector<seamfs_client*>* registry = nullptr;  // Never destroyed.
std::atomic<pid_t> exiting_thread = 0;
std::atomic<bool> has_timed_out = false;
std::atomic<bool> are_clients_stopped = false;
FILE* disconnect_stream = nullptr;  // Its flush disconnects the clients.

// Takes no lock of stdio, because the caller may be the flush of a stream.
void print_error(std::string_view context, std::string_view message) {
  const std::string line = fmt::format("seamfs: {}: {}\n", context, message);
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
}

std::vector<ExitingClient> list_own_clients() {
  const ForkGuard fork_guard;
  const std::lock_guard lock(registry_mutex);
  std::vector<ExitingClient> clients;
  if (registry == nullptr) return clients;
  for (seamfs_client* entry : *registry) {
    if (entry->fork_detector.is_inherited()) continue;
    clients.push_back({.client = entry->client});
    // exit() may have been called from a signal handler that interrupted the holder of the mutex.
    const std::unique_lock files_lock(entry->mutex, std::try_to_lock);
    if (!files_lock) continue;
    for (const auto& [handle, file] : entry->files) {
      if ((file->flags & O_ACCMODE) != O_RDONLY) clients.back().writable_handles.push_back(handle);
    }
  }
  return clients;
}

// Each client gets a thread, so that `timeout` also holds if exit() was called from a signal
// handler that interrupted a call of that client. Returns false if it expires.
bool run_on_all_clients(Duration timeout, Status (*function)(const ExitingClient&)) noexcept try {
  std::vector<std::pair<std::future<Status>, std::jthread>> workers;
  for (const ExitingClient& client : list_own_clients()) {
    std::packaged_task<Status()> task([function, client] { return function(client); });
    auto result = task.get_future();
    workers.emplace_back(std::move(result), std::move(task));
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  bool is_complete = true;
  for (auto& [result, thread] : workers) {
    if (result.wait_until(deadline) != std::future_status::ready) {
      is_complete = false;
      thread.detach();
    } else if (const Status status = result.get(); !status) {
      print_error("open files were not saved at exit", status.error().message);
    }
  }
  return is_complete;
} catch (const std::exception& exception) {
  print_error("cannot save open files at exit", exception.what());
  return true;
}

void save_on_all_clients(Status (*save)(const ExitingClient&)) {
  if (has_timed_out || run_on_all_clients(kDisconnectTimeout, save)) return;
  has_timed_out = true;
  print_error("open files were not saved at exit",
              fmt::format("no answer within {} s", kDisconnectTimeout.count()));
}

// Runs before the exit handlers of the libraries that a client needs, OpenSSL's included.
void sync_all_clients() {
  save_on_all_clients([](const ExitingClient& entry) {
    std::ignore = entry.client->call(&Client::sync_all_files);  // disconnect() returns its error.
    return Status{};
  });
}

void disconnect_all_clients() {
  save_on_all_clients([](const ExitingClient& entry) { return entry.client->disconnect(); });
}

// No thread of a client calls OpenSSL afterwards.
void stop_all_clients() {
  are_clients_stopped = true;
  save_on_all_clients([](const ExitingClient& entry) { return entry.client->stop(); });
}

// glibc locks its list of streams during the final flush. That blocks fopen(), and thus the
// resolution of host names. A size query connects to all primaries of a file before that.
void connect_to_primaries() {
  run_on_all_clients(kPreconnectTimeout, [](const ExitingClient& entry) {
    for (const HandleId handle : entry.writable_handles) {
      std::ignore = entry.client->call(&Client::get_file_attributes, handle);
    }
    return Status{};
  });
}

// The disconnect fails a late call that waits for an unavailable cluster.
bool start_disconnect_timer() try {
  std::thread([] {
    std::this_thread::sleep_for(kDisconnectTimeout);
    disconnect_all_clients();
  }).detach();
  return true;
} catch (const std::system_error&) {
  return false;
}

// OpenSSL refuses a change of its allocator after the first allocation. Null pointers change
// nothing.
bool may_openssl_be_initialized() {
  CRYPTO_malloc_fn allocate = nullptr;
  CRYPTO_get_mem_functions(&allocate, nullptr, nullptr);
  return allocate != CRYPTO_malloc || CRYPTO_set_mem_functions(nullptr, nullptr, nullptr) == 0;
}

[[gnu::constructor]] void prepare_exit() {
  // Only OpenSSL's first initialization can turn off its cleanup at exit, after which a connection
  // would use freed memory. If that is too late, as in Python, this handler precedes the cleanup.
  if (may_openssl_be_initialized()) std::ignore = std::atexit(stop_all_clients);
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  // The final flush visits the newest stream first. It therefore reaches this one after those of
  // the program, and before stdout, whose reader may be slow or gone.
  const auto disconnect = [](void* /*cookie*/, const char* /*bytes*/, size_t length) {
    disconnect_all_clients();
    return static_cast<ssize_t>(length);
  };
  disconnect_stream = fopencookie(nullptr, "w", {.write = disconnect});
}

// Runs after the exit handlers and static destructors of all code that links this library.
[[gnu::destructor]] void begin_write_through() {
  exiting_thread = gettid();
  if (are_clients_stopped) return;
  sync_all_clients();
  if (has_timed_out || list_own_clients().empty()) return;
  connect_to_primaries();
  if (disconnect_stream == nullptr || !start_disconnect_timer() ||
      std::fputc(0, disconnect_stream) == EOF) {
    disconnect_all_clients();
  }
}

}  // namespace

void register_for_exit(seamfs_client& client) {
  const ForkGuard fork_guard;
  const std::lock_guard lock(registry_mutex);
  if (registry == nullptr) {
    if (std::atexit(sync_all_clients) != 0) throw std::bad_alloc();
    registry = new std::vector<seamfs_client*>;
  }
  registry->push_back(&client);
}

void unregister_for_exit(seamfs_client& client) {
  const ForkGuard fork_guard;
  const std::lock_guard lock(registry_mutex);
  if (registry != nullptr) std::erase(*registry, &client);
}

bool is_write_through() { return exiting_thread != 0; }

Status check_clients_running() {
  if (!are_clients_stopped) return {};
  return make_error(ESHUTDOWN, "the exit has disconnected all clients before OpenSSL's cleanup");
}

Status check_exit_timeout() {
  if (!has_timed_out || !is_write_through()) return {};
  return make_error(ETIMEDOUT, "the exit has timed out after {} s", kDisconnectTimeout.count());
}

void report_failed_write(const Error& error) {
  static std::atomic<bool> is_reported = false;
  if (exiting_thread == gettid() && !is_reported.exchange(true)) {
    print_error("a write was not saved at exit", error.message);
  }
}

void block_during_exit() {
  while (exiting_thread != 0 && exiting_thread != gettid()) pause();
}

}  // namespace seamfs
