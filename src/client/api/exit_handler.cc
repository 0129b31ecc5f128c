#include "client/api/exit_handler.h"

#include <openssl/crypto.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <string_view>
#include <thread>

#include "client/api/fork_detector.h"
#include "shared/common/fork_guard.h"

namespace seamfs {
namespace {

struct Registration {
  std::weak_ptr<BlockingClient> client;
  ForkDetector fork_detector;
};

std::mutex registry_mutex;                      // Requires a ForkGuard.
std::vector<Registration>* registry = nullptr;  // Never destroyed.
std::atomic<pid_t> exiting_thread = 0;
std::atomic<bool> has_timed_out = false;

std::vector<std::shared_ptr<BlockingClient>> list_own_clients() {
  const ForkGuard fork_guard;
  const std::lock_guard lock(registry_mutex);
  std::vector<std::shared_ptr<BlockingClient>> clients;
  if (registry == nullptr) return clients;
  for (const Registration& entry : *registry) {
    if (entry.fork_detector.is_inherited()) continue;
    if (auto client = entry.client.lock()) clients.push_back(std::move(client));
  }
  return clients;
}

// Each client gets a thread, so that the timeout also holds if exit() was called from a signal
// handler that interrupted a call of that client.
void run_on_all_clients(Status (*save)(BlockingClient&)) noexcept try {
  if (has_timed_out) return;
  std::vector<std::pair<std::future<Status>, std::jthread>> workers;
  for (const auto& client : list_own_clients()) {
    std::packaged_task<Status()> task([save, client] { return save(*client); });
    auto result = task.get_future();
    workers.emplace_back(std::move(result), std::move(task));
  }
  const auto deadline = std::chrono::steady_clock::now() + kDisconnectTimeout;
  for (auto& [result, thread] : workers) {
    Status status = make_error(ETIMEDOUT, "no answer within {} s", kDisconnectTimeout.count());
    if (result.wait_until(deadline) == std::future_status::ready) {
      status = result.get();
    } else {
      has_timed_out = true;
      thread.detach();
    }
    if (!status) {
      std::fprintf(stderr, "seamfs: open files were not saved at exit: %s\n",
                   status.error().message.c_str());
    }
  }
} catch (const std::exception& exception) {
  std::fprintf(stderr, "seamfs: cannot save open files at exit: %s\n", exception.what());
}

// Runs before the exit handlers of the libraries that a client needs, OpenSSL's included. The
// clients stay usable, because handlers of the application may follow.
void save_all_clients() {
  run_on_all_clients([](BlockingClient& client) {
    std::ignore = client.call(&Client::sync_all_files);  // disconnect() returns the same error.
    return Status{};
  });
}

// Only OpenSSL's first initialization can turn off its cleanup at exit, which would precede the
// last connections of a client.
[[gnu::constructor]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

// Runs after the exit handlers and static destructors of all code that links this library. Other
// nodes need not wait for the expiry of the leases and locks.
[[gnu::destructor]] void disconnect_all_clients() {
  exiting_thread = gettid();
  run_on_all_clients([](BlockingClient& client) { return client.disconnect(); });
}

}  // namespace

void disconnect_at_exit(const std::shared_ptr<BlockingClient>& client) {
  const ForkGuard fork_guard;
  const std::lock_guard lock(registry_mutex);
  if (registry == nullptr) {
    if (std::atexit(save_all_clients) != 0) throw std::bad_alloc();
    registry = new std::vector<Registration>;
  }
  std::erase_if(*registry, [](const Registration& entry) { return entry.client.expired(); });
  registry->push_back({.client = client});
}

void block_during_exit() {
  while (exiting_thread != 0 && exiting_thread != gettid()) pause();
}

void report_write_after_exit() {
  static std::atomic<bool> is_reported = false;
  if (exiting_thread == 0 || exiting_thread != gettid() || is_reported.exchange(true)) return;
  // The caller may be the flush of a stream, so this takes no lock of stdio.
  constexpr std::string_view kMessage =
      "seamfs: a write was not saved at exit: the client has disconnected; "
      "call fflush or fclose before exit\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
}

}  // namespace seamfs
