#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "shared/rpc/event_loop.h"
#include "shared/rpc/frame_outbox.h"
#include "shared/rpc/handshake.h"

namespace seamfs::rpc {

// The I/O of one socket. It reads on one event loop, and any thread may write. A shared socket
// carries the channels that its connecting side opens, and any other carries channel 0 alone.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Returns the accepting end of a new channel, or null to refuse it. Runs on the loop's thread.
  using ChannelAcceptor = std::function<std::shared_ptr<Channel>(
      const std::shared_ptr<Connection>&, uint32_t number, uint8_t endpoint_index)>;

  // Only the accepting side of a shared socket has `accept_channel`.
  Connection(EventLoop& loop, bool is_shared, ChannelAcceptor accept_channel = {})
      : loop_(loop), is_shared_(is_shared), accept_channel_(std::move(accept_channel)) {}

  // These are thread-safe. A request makes no system call. If it returns true, and after the other
  // requests, the caller must call wake_loop(). After a send, write_directly() also suffices.
  void request_open(std::shared_ptr<Channel> channel, uint8_t endpoint_index);
  [[nodiscard]] bool request_send(const std::shared_ptr<Channel>& channel,
                                  const wire::Envelope& header, BufferList payload);
  // Leaves a shared socket open.
  void request_channel_close(const std::shared_ptr<Channel>& channel);
  void request_close() { is_close_requested_ = true; }
  void wake_loop();
  // Writes on the calling thread what the socket takes at once, and leaves the rest to the loop.
  void write_directly();
  // The command leaves with the next write, which request_write() causes.
  void queue_command(ChannelCommand command) { outbox_.add_command(command); }
  void request_write();
  [[nodiscard]] bool is_shared() const { return is_shared_; }
  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Requires is_established().
  [[nodiscard]] const SessionParameters& get_parameters() const { return parameters_; }
  [[nodiscard]] const std::string& get_peer_address() const { return peer_address_; }
  // Changes when bytes of an incomplete frame arrive, and is 0 between frames.
  [[nodiscard]] uint64_t get_receive_progress() const { return receive_progress_; }
  // Returns for how long nothing has arrived since a channel was opened, which the peer answers.
  [[nodiscard]] Duration get_unanswered_duration() const;
  // As is_socket_acknowledged(). Requires is_established().
  [[nodiscard]] bool is_acknowledged();

  // These run on the loop's thread, or after it has stopped.
  void start(Result<AuthenticatedSocket> socket);
  void close_socket();
  // Also reports `reason` on every channel.
  void fail(const Error& reason);

 private:
  using Clock = std::chrono::steady_clock;

  void process_requests();
  // Requires `write_mutex_`. Returns false if the loop must continue or fail the connection.
  bool write_outbox();
  void write_frames();
  [[nodiscard]] bool is_reading_paused();
  void update_watched_events();
  void handle_events(uint32_t events);
  void read_frames();
  void record_received_bytes(bool has_complete_frame);
  Status route_frames(std::vector<Frame> frames);
  Status handle_command(ChannelCommand command);
  Status accept_channel(uint32_t number, uint32_t endpoint_index);
  std::shared_ptr<Channel> find_channel(uint32_t number);

  EventLoop& loop_;
  const bool is_shared_;
  const ChannelAcceptor accept_channel_;
  FrameOutbox outbox_;

  std::mutex channel_mutex_;
  absl::flat_hash_map<uint32_t, std::shared_ptr<Channel>> channels_;  // The open ones, by number.

  std::atomic<bool> is_send_pending_ = false;
  std::atomic<bool> is_close_requested_ = false;
  std::atomic<bool> is_established_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<uint64_t> receive_progress_ = 0;
  std::atomic<Clock::time_point> unanswered_since_ = Clock::time_point::max();
  SessionParameters parameters_;
  std::string peer_address_;

  std::mutex write_mutex_;
  FrameWriter writer_;
  Status write_status_;

  // Only the loop's thread changes these, and it holds `write_mutex_` then.
  FileDescriptor socket_;
  bool is_waiting_to_write_ = false;

  // Only for the loop's thread.
  FrameReader reader_;
  uint32_t selected_channel_ = 0;
  uint64_t read_count_ = 0;
  std::optional<Clock::time_point> frame_start_time_;
  Error close_reason_{ECONNRESET, "the socket was closed"};
  uint32_t watched_events_ = 0;
};

}  // namespace seamfs::rpc
