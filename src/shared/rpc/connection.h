#pragma once

#include <atomic>
#include <mutex>

#include "shared/rpc/event_loop.h"
#include "shared/rpc/frame_inbox.h"
#include "shared/rpc/frame_stream.h"
#include "shared/rpc/handshake.h"

namespace seamfs::rpc {

// The socket I/O of one connection. It reads on one event loop, and any thread may write.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(ConnectionId id, EventLoop& loop, FrameInbox& inbox)
      : id_(id), loop_(loop), inbox_(inbox), socket_(loop.get_context()) {}

  // These are thread-safe. A request makes no system call. If it returns true, and after
  // request_close(), the caller must call wake_loop(). After a send, write_directly() also
  // suffices.
  [[nodiscard]] bool request_send(const wire::Envelope& header, BufferList payload);
  [[nodiscard]] bool request_pause(bool is_paused);
  void request_close() { is_close_requested_ = true; }
  void wake_loop();
  // Writes on the calling thread what the socket takes at once, and leaves the rest to the loop.
  void write_directly();
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] uint64_t get_peer_serial() const { return peer_serial_; }
  bool take_receive_progress() { return has_receive_progress_.exchange(false); }

  // These run on the loop's thread, or after it has stopped.
  void start(Result<AuthenticatedSocket> socket);
  void close_socket();

 private:
  struct OutgoingFrame {
    Result<Buffer> header;
    BufferList payload;
  };

  void process_requests();
  // Requires `write_mutex_`. Returns false if the loop must continue or fail the connection.
  bool write_outbox();
  void write_frames();
  void wait_until_readable();
  void read_frames();
  void fail(const Error& reason);

  const ConnectionId id_;
  EventLoop& loop_;
  FrameInbox& inbox_;

  std::mutex outbox_mutex_;
  std::vector<OutgoingFrame> outbox_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<uint64_t> peer_serial_ = 0;
  std::atomic<bool> is_send_pending_ = false;
  std::atomic<bool> has_receive_progress_ = false;
  std::atomic<bool> is_paused_ = false;
  std::atomic<bool> is_close_requested_ = false;

  std::mutex write_mutex_;
  FrameWriter writer_;
  Status write_status_;

  // Only the loop's thread changes these, and it holds `write_mutex_` then.
  DescriptorWatcher socket_;
  bool is_waiting_to_write_ = false;

  // Only for the loop's thread.
  Role peer_role_ = Role::kClient;
  FeatureSet features_ = 0;
  FrameReader reader_;
  bool is_closed_ = false;
  bool is_waiting_to_read_ = false;
};

}  // namespace seamfs::rpc
