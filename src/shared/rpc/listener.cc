#include "shared/rpc/listener.h"

#include <spdlog/spdlog.h>

namespace seamfs::rpc {
namespace {

using namespace std::chrono_literals;

// Further connections wait in the kernel's backlog. A handshake holds about 60 KiB.
constexpr size_t kMaxConcurrentHandshakes = 1024;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kWarningInterval = 1s;

}  // namespace

Listener::Listener(EventLoop& loop, SSL_CTX& context, Greeting greeting, FileDescriptor socket,
                   AcceptCallback handle_accept)
    : loop_(loop),
      context_(context),
      greeting_(greeting),
      handle_accept_(std::move(handle_accept)),
      socket_(loop.get_context(), socket.release()),
      retry_timer_(loop.get_context()) {
  loop_.post_task([this] { accept_connections(); });
}

void Listener::accept_connections() {
  const auto resume = [this](std::error_code error) {
    if (!error) accept_connections();
  };
  if (handshake_count_ < kMaxConcurrentHandshakes) {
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

void Listener::start_handshake(FileDescriptor socket, std::string peer_address) {
  ++handshake_count_;
  auto done = [this, peer_address = std::move(peer_address)](Result<AuthenticatedSocket> result) {
    --handshake_count_;
    if (result) {
      handle_accept_(std::move(*result));
    } else if (result.error().code == EACCES || result.error().code == EPROTO) {
      log_warning(
          fmt::format("refused a connection from {}: {}", peer_address, result.error().message));
    }
  };
  std::make_shared<Handshake>(loop_, context_, greeting_, std::move(done))
      ->start_as_server(std::move(socket));
}

void Listener::log_warning(const std::string& message) {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  spdlog::warn("{}", message);
}

}  // namespace seamfs::rpc
