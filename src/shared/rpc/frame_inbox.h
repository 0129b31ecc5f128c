#pragma once

#include <mutex>
#include <variant>
#include <vector>

#include "shared/rpc/frame.h"
#include "shared/rpc/threaded_runtime.h"

namespace seamfs::rpc {

// Carries what the connections of one loop receive to the runtime lock, in order. It collects the
// frames of all sockets that are ready, so that they share one acquisition of the lock, and their
// output shares frames and disk writes.
class alignas(64) FrameInbox {
 public:
  // Called under the runtime lock, also for connections that have been closed.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void dispatch_message(ReceivedMessage message) = 0;
    virtual void dispatch_failure(ConnectionId connection, const Error& reason) = 0;
  };

  struct ReceivedFrame {
    ConnectionId connection = 0;
    Role peer_role = Role::kClient;
    FeatureSet features = 0;
    Frame frame;
    std::vector<VerifiedSlice> verified_slices;
  };

  FrameInbox(EventLoop& loop, ThreadedRuntime& runtime, Receiver& receiver)
      : loop_(loop), runtime_(runtime), receiver_(receiver) {}

  // These are only for the loop's thread.
  void add_frames(std::vector<ReceivedFrame> frames);
  void add_failure(ConnectionId connection, const Error& reason);
  // Runs `task` in order with the frames. It is only destroyed if the runtime has stopped.
  void add_task(Task task);

  // These are thread-safe. After stop(), which must precede the loop's destruction, tasks are
  // dropped.
  [[nodiscard]] bool is_on_loop(const EventLoop& loop) const { return &loop == &loop_; }
  void post_task(Task task);
  void stop();
  // Requires that the loop has stopped. A task may own this inbox through its channel.
  void discard_events() { events_.clear(); }

 private:
  void submit_events();
  static void dispatch_frame(ReceivedFrame received, Receiver& receiver);

  EventLoop& loop_;
  ThreadedRuntime& runtime_;
  Receiver& receiver_;
  std::vector<std::variant<ReceivedFrame, Task>> events_;
  size_t payload_bytes_ = 0;
  std::mutex stop_mutex_;
  bool is_stopped_ = false;
};

}  // namespace seamfs::rpc
