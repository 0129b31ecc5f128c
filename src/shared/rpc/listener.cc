#include "shared/rpc/listener.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

namespace seamfs::rpc {
namespace {

using namespace std::chrono_literals;

// Further connections wait in the kernel's backlog. A handshake holds about 60 KiB.
constexpr size_t kMaxConcurrentHandshakes = 1024;
// Handshakes may use this fraction of the process's descriptor limit.
constexpr size_t kDescriptorShareDivisor = 4;
// While no further handshake may start, the oldest one is closed at this age. A peer that has begun
// its handshake is probably slow because of the same overload, and would only repeat it.
constexpr Duration kSilentHandshakeTimeout = 1s;
constexpr Duration kStartedHandshakeTimeout = 10s;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kWarningInterval = 1s;

}  // namespace

Listener::Listener(AsioLoop& loop, SSL_CTX& context, Greeting greeting, FileDescriptor socket,
                   AcceptCallback handle_accept)
    : loop_(loop),
      context_(context),
      greeting_(std::move(greeting)),
      handle_accept_(std::move(handle_accept)),
      socket_(loop.get_context(), socket.release()),
      retry_timer_(loop.get_context()) {
  loop_.post_task([this] { accept_connections(); });
}

void Listener::accept_connections() {
  const auto resume = [this](std::error_code error) {
    if (!error) accept_connections();
  };
  const size_t max_count =
      std::min<size_t>(kMaxConcurrentHandshakes, getdtablesize() / kDescriptorShareDivisor);
  if (handshakes_.size() >= max_count) cancel_overdue_handshake();
  if (handshakes_.size() < max_count) {
    // One connection per turn, so that handshakes in progress finish before new ones start.
    Endpoint peer;
    auto socket = accept_socket(socket_.native_handle(), peer);
    if (socket || socket.error().code == EAGAIN || socket.error().code == ECONNABORTED) {
      if (socket) start_handshake(std::move(*socket), format_endpoint(peer));
      return socket_.async_wait(DescriptorWatcher::wait_read, resume);
    }
    log_warning("cannot accept a connection: " + socket.error().message);
  }
  retry_timer_.expires_after(kRetryDelay);
  retry_timer_.async_wait(resume);
}

void Listener::cancel_overdue_handshake() {
  const auto now = std::chrono::steady_clock::now();
  const auto overdue = std::ranges::find_if(handshakes_, [now](const PendingHandshake& pending) {
    const bool is_started = pending.handshake.lock()->has_received_bytes();
    return now - pending.start_time >=
           (is_started ? kStartedHandshakeTimeout : kSilentHandshakeTimeout);
  });
  if (overdue == handshakes_.end()) return;
  overdue->handshake.lock()->cancel();
  handshakes_.erase(overdue);
}

void Listener::start_handshake(FileDescriptor socket, std::string peer_address) {
  const auto entry = handshakes_.insert(handshakes_.end(), {std::chrono::steady_clock::now(), {}});
  auto done = [this, entry,
               peer_address = std::move(peer_address)](Result<AuthenticatedSocket> result) {
    handshakes_.erase(entry);
    if (result) {
      handle_accept_(std::move(*result));
    } else if (result.error().code == EACCES || result.error().code == EPROTO) {
      log_warning(
          fmt::format("refused a connection from {}: {}", peer_address, result.error().message));
    }
  };
  const auto handshake = std::make_shared<Handshake>(loop_, context_, greeting_, std::move(done));
  entry->handshake = handshake;
  handshake->start_as_server(std::move(socket));
}

void Listener::log_warning(const std::string& message) {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  spdlog::warn("{}", message);
}

}  // namespace seamfs::rpc
