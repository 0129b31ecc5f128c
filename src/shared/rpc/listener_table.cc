#include "shared/rpc/listener_table.h"

#include <spdlog/spdlog.h>

#include "shared/common/address.h"
#include "shared/common/block_pool.h"
#include "shared/common/process.h"
#include "shared/rpc/forwarder.h"

namespace seamfs::rpc {
namespace {

// Returns null if the process is out of threads or descriptors.
template <typename Loop>
std::unique_ptr<Loop> start_loop(const std::string& thread_name) {
  try {
    return std::make_unique<Loop>(thread_name);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start thread {}: {}", thread_name, error.what());
    return nullptr;
  }
}

}  // namespace

void ListenerTable::add_child(unsigned data_thread_count) {
  const std::lock_guard lock(mutex_);
  ++child_count_;
  child_thread_count_ += std::max(data_thread_count, 1U);
}

Status ListenerTable::add_endpoint(const std::string& address, Receiver receiver) {
  const std::string socket_address = split_endpoint_address(address).socket_address;
  const std::lock_guard lock(mutex_);
  if (endpoints_.contains(address)) {
    return make_error(EADDRINUSE, "cannot listen on {}: this process already does", address);
  }
  if (!listeners_.contains(socket_address)) {
    raise_descriptor_limit();  // A server has two sockets for each client.
    loop_.post_task([] { AsioLoop::lower_priority(); });
    auto socket = open_listening_socket(socket_address);
    SEAMFS_RETURN_IF_ERROR(socket);
    listeners_[socket_address] = std::make_unique<Listener>(
        loop_, context_, greeting_, std::move(*socket),
        std::bind_front(&ListenerTable::dispatch_socket, this, socket_address));
  }
  endpoints_[address] = std::move(receiver);
  return {};
}

void ListenerTable::remove_endpoint(const std::string& address) {
  const std::lock_guard lock(mutex_);
  endpoints_.erase(address);
}

void ListenerTable::set_forwarding_policy(ForwardingPolicy policy) {
  const std::lock_guard lock(mutex_);
  forwarding_policy_ = std::move(policy);
}

void ListenerTable::close_sockets() {
  forwarding_loop_.reset();
  for (const auto& [traffic_class, shared] : shared_loops_) {
    for (const auto& loop : shared.loops) loop->stop();
  }
  const std::lock_guard lock(mutex_);
  listeners_.clear();
}

void ListenerTable::dispatch_socket(const std::string& socket_address, AuthenticatedSocket socket) {
  const std::lock_guard lock(mutex_);
  if (!socket.parameters.forward_address.empty()) {
    start_forwarding(std::move(socket));
  } else if (!is_shared(socket.parameters.traffic_class)) {
    const auto endpoint =
        endpoints_.find(make_endpoint_address(socket_address, socket.parameters.endpoint_index));
    if (endpoint != endpoints_.end()) endpoint->second.accept_socket(std::move(socket));
  } else if (EventLoop* loop = select_shared_loop(socket.parameters)) {
    loop->post_task([this, loop, socket_address, socket = std::move(socket)]() mutable {
      std::make_shared<Connection>(
          *loop, /*is_shared=*/true,
          std::bind_front(&ListenerTable::dispatch_channel, this, socket_address))
          ->start(std::move(socket));
    });
  }
}

void ListenerTable::start_forwarding(AuthenticatedSocket socket) {
  const SessionParameters& parameters = socket.parameters;
  if (!forwarding_policy_.permits(parameters.peer_role, parameters.peer_certificate.serial,
                                  parameters.forward_address)) {
    return;
  }
  if (!forwarding_loop_) forwarding_loop_ = start_loop<AsioLoop>("seamfs-forward");
  if (!forwarding_loop_) return;
  forwarding_loop_->post_task([&loop = *forwarding_loop_, socket = std::move(socket)]() mutable {
    forward_socket(loop, std::move(socket.socket), socket.parameters.forward_address);
  });
}

EventLoop* ListenerTable::select_shared_loop(const SessionParameters& parameters) {
  if (endpoints_.empty()) return nullptr;
  if (child_count_ <= 1 && endpoints_.size() == 1) {
    return &endpoints_.begin()->second.select_loop(parameters);
  }
  auto& [loops, socket_count] = shared_loops_[parameters.traffic_class];
  // With more threads than cores, each would find fewer frames for a disk at a time.
  const size_t core_count = std::thread::hardware_concurrency();
  if (!loops.empty() && loops.size() >= std::min(child_thread_count_, core_count)) {
    return loops[socket_count++ % loops.size()].get();
  }
  const size_t index = loops.size();
  const bool has_fragments = parameters.traffic_class == TrafficClass::kSharedFragments;
  auto loop = start_loop<EventLoop>(fmt::format("seamfs-{}io-{}", has_fragments ? "f" : "", index));
  if (!loop) return nullptr;
  loop->disable_wakeup_preemption();
  loop->post_task([index] { select_block_pool(index); });
  return loops.emplace_back(std::move(loop)).get();
}

std::shared_ptr<Channel> ListenerTable::dispatch_channel(
    const std::string& socket_address, const std::shared_ptr<Connection>& connection,
    uint32_t number, uint8_t endpoint_index) {
  const std::lock_guard lock(mutex_);
  const auto endpoint = endpoints_.find(make_endpoint_address(socket_address, endpoint_index));
  if (endpoint == endpoints_.end()) return nullptr;
  return endpoint->second.accept_channel(connection, number);
}

}  // namespace seamfs::rpc
