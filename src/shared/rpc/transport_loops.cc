#include "shared/rpc/transport_loops.h"

#include <atomic>

#include "shared/common/block_pool.h"

namespace seamfs::rpc {
namespace {

// With fewer data threads the lock is rarely contended, and a handoff only adds a wake-up.
constexpr unsigned kMinThreadsForTaskLoop = 4;

}  // namespace

TransportLoops::TransportLoops(unsigned data_thread_count) {
  if (data_thread_count >= kMinThreadsForTaskLoop) {
    task_loop_ = std::make_unique<EventLoop>("seamfs-tasks");
    task_loop_->disable_wakeup_preemption();
  }
  static std::atomic<size_t> next_pool_index = 0;
  const size_t pool_index = data_thread_count > 0 ? next_pool_index++ : 0;
  const auto start_loop = [pool_index](const std::string& thread_name) {
    auto loop = std::make_unique<EventLoop>(thread_name);
    loop->disable_wakeup_preemption();
    loop->post_task([pool_index] { select_block_pool(pool_index); });
    return loop;
  };
  for (unsigned index = 0; index < data_thread_count; ++index) {
    data_loops_.push_back(start_loop(fmt::format("seamfs-data-{}", index)));
    fragment_loops_.push_back(start_loop(fmt::format("seamfs-frag-{}", index)));
  }
}

void TransportLoops::stop() {
  handshake_loop_.stop();
  for (EventLoop* loop : list_connection_loops()) loop->stop();
  if (task_loop_) task_loop_->stop();
}

std::vector<EventLoop*> TransportLoops::list_connection_loops() {
  std::vector<EventLoop*> loops{&control_loop_};
  for (const auto& loop : data_loops_) loops.push_back(loop.get());
  for (const auto& loop : fragment_loops_) loops.push_back(loop.get());
  return loops;
}

EventLoop* TransportLoops::find_current_loop() {
  for (EventLoop* loop : list_connection_loops()) {
    if (loop->is_current_thread()) return loop;
  }
  return nullptr;
}

// Each kind of connection has its own round-robin counter, because the few connections between
// servers carry most of the bytes.
EventLoop& TransportLoops::select_loop(TrafficClass traffic_class,
                                       std::optional<Role> accepted_role) {
  if (traffic_class == TrafficClass::kControl || data_loops_.empty()) return control_loop_;
  const size_t count = data_loops_.size();
  if (traffic_class == TrafficClass::kSharedFragments) {
    size_t& counter = accepted_role ? accepted_fragment_count_ : outgoing_fragment_count_;
    return *fragment_loops_[counter++ % count];
  }
  if (!accepted_role) return *data_loops_[outgoing_count_++ % count];
  if (accepted_role == Role::kServer)
    return *data_loops_[count - 1 - accepted_server_count_++ % count];
  return *data_loops_[accepted_client_count_++ % count];
}

}  // namespace seamfs::rpc
