#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "shared/protocol/network.h"
#include "shared/rpc/asio_loop.h"
#include "shared/rpc/event_loop.h"

namespace seamfs::rpc {

// The threads of one transport, and the assignment of connections to them.
class TransportLoops {
 public:
  explicit TransportLoops(unsigned data_thread_count);
  // Joins the threads.
  void stop();

  // Runs the timers and the control connections.
  EventLoop& get_control_loop() { return control_loop_; }
  AsioLoop& get_handshake_loop() { return handshake_loop_; }
  // Runs the submitted tasks that found the runtime lock busy. Null with few data threads.
  EventLoop* get_task_loop() { return task_loop_.get(); }
  // Returns every loop that select_loop() can return.
  std::vector<EventLoop*> list_connection_loops();

  // Returns the one of those that runs the calling thread, or null.
  EventLoop* find_current_loop();

  // `accepted_role` is absent for an outgoing connection, and the call then requires the runtime
  // lock. For an accepted connection it requires the lock of the ListenerTable.
  EventLoop& select_loop(TrafficClass traffic_class, std::optional<Role> accepted_role);

  // True on the control loop's thread, unless it also serves the data connections.
  bool is_dedicated_control_thread() {
    return !data_loops_.empty() && control_loop_.is_current_thread();
  }

 private:
  // The handshake loop is destroyed before these three: its pending tasks own their connections.
  EventLoop control_loop_{"seamfs-control"};
  std::vector<std::unique_ptr<EventLoop>> data_loops_;
  // As many again, so that no commit waits for a thread that receives or sends fragments (S8).
  std::vector<std::unique_ptr<EventLoop>> fragment_loops_;
  AsioLoop handshake_loop_{"seamfs-connect"};
  std::unique_ptr<EventLoop> task_loop_;
  size_t outgoing_count_ = 0;
  size_t accepted_server_count_ = 0;
  size_t accepted_client_count_ = 0;
  size_t outgoing_fragment_count_ = 0;
  size_t accepted_fragment_count_ = 0;
};

}  // namespace seamfs::rpc
