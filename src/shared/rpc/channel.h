#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "shared/rpc/frame_inbox.h"

namespace seamfs::rpc {

class Connection;

// The credit of a new channel, and its window after a pause.
inline constexpr uint64_t kMinChannelWindowBytes = 256 * kKiB;

// One ConnectionId: an ordered stream of frames on a socket, which may carry other channels too.
// It delivers to an inbox whose loop need not be the socket's, so that a receiver that blocks
// delays no other channel. The accepting side of a shared socket limits each channel by credits.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  struct OutgoingFrame {
    Result<Buffer> header;
    BufferList payload;
    size_t size = 0;
  };
  // Belongs to the socket's FrameOutbox, and is guarded by its mutex.
  struct SendState {
    std::deque<OutgoingFrame> frames;
    int64_t credit_bytes = 0;  // A frame of any size may start while this is positive.
    bool is_scheduled = false;
    bool is_closing = false;
  };

  // A channel that `grants_credit` delivers nothing before set_paused(false).
  Channel(ConnectionId id, uint32_t number, std::weak_ptr<Connection> connection,
          std::shared_ptr<FrameInbox> inbox, bool grants_credit)
      : id_(id),
        number_(number),
        connection_(std::move(connection)),
        inbox_(std::move(inbox)),
        grants_credit_(grants_credit),
        is_paused_(grants_credit) {}

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] uint32_t get_number() const { return number_; }
  SendState& get_send_state() { return send_state_; }
  std::atomic<size_t>& get_queued_bytes() { return queued_bytes_; }

  // These run on the socket's loop, `loop`. The first fails if the sender had no credit.
  Status receive_frames(const EventLoop& loop, std::vector<FrameInbox::ReceivedFrame> frames);
  void receive_failure(const EventLoop& loop, const Error& reason);

  // Thread-safe. If it returns true, the caller must call resume_delivery().
  [[nodiscard]] bool set_paused(bool is_paused) {
    if (is_paused) was_paused_ = true;
    return is_paused_.exchange(is_paused) && !is_paused;
  }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  void resume_delivery();

 private:
  void run_on_inbox_loop(const EventLoop& current_loop, Task task);
  void deliver_frames();
  void grant_credit(uint64_t delivered_bytes);

  const ConnectionId id_;
  const uint32_t number_;  // Unique on the socket.
  const std::weak_ptr<Connection> connection_;
  const std::shared_ptr<FrameInbox> inbox_;
  const bool grants_credit_;
  SendState send_state_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<bool> is_paused_;
  std::atomic<bool> was_paused_ = false;  // Since the last delivery.
  std::atomic<uint64_t> granted_bytes_ = kMinChannelWindowBytes;

  uint64_t received_bytes_ = 0;  // Only for the socket's loop.

  // Only for the inbox's loop.
  std::vector<FrameInbox::ReceivedFrame> held_frames_;
  std::optional<Error> held_failure_;
  uint64_t delivered_bytes_ = 0;
  uint64_t sent_granted_bytes_ = kMinChannelWindowBytes;  // Reaches the peer without a reply.
  uint64_t window_bytes_ = kMinChannelWindowBytes;
};

}  // namespace seamfs::rpc
