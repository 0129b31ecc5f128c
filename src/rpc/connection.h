#pragma once

#include <atomic>
#include <mutex>

#include "rpc/event_loop.h"
#include "rpc/frame_stream.h"
#include "rpc/handshake.h"

namespace seamfs::rpc {

// The socket I/O of one connection, all of which runs on one event loop.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Called on the loop's thread.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_frames(ConnectionId connection, Role peer_role,
                               std::vector<Frame> frames) = 0;
    virtual void handle_failure(ConnectionId connection, const Error& reason) = 0;
  };

  Connection(ConnectionId id, EventLoop& loop, Observer& observer)
      : id_(id), loop_(loop), observer_(observer), socket_(loop.get_context()) {}

  // These record a request and are thread-safe. If one returns true, the caller must call
  // wake_loop(), which may make a system call.
  [[nodiscard]] bool request_send(wire::Envelope header, BufferList payload);
  [[nodiscard]] bool request_pause(bool is_paused);
  [[nodiscard]] bool request_close();
  void wake_loop();
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }

  // These run on the loop's thread, or after it has stopped.
  void start(Result<AuthenticatedSocket> socket);
  void close_socket();

 private:
  struct OutgoingFrame {
    wire::Envelope header;
    BufferList payload;
  };

  void process_requests();
  Status encode_frames();
  void write_frames();
  void wait_until_readable();
  void read_frames();
  void fail(const Error& reason);

  const ConnectionId id_;
  EventLoop& loop_;
  Observer& observer_;

  std::mutex outbox_mutex_;
  std::vector<OutgoingFrame> outbox_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<bool> is_wake_pending_ = false;
  std::atomic<bool> is_paused_ = false;
  std::atomic<bool> is_close_requested_ = false;

  // Only for the loop's thread.
  DescriptorWatcher socket_;
  Role peer_role_ = Role::kClient;
  FrameWriter writer_;
  FrameReader reader_;
  bool is_closed_ = false;
  bool is_waiting_to_read_ = false;
  bool is_waiting_to_write_ = false;
};

}  // namespace seamfs::rpc
