#include "shared/rpc/connection.h"

#include "shared/protocol/conversions.h"

namespace seamfs::rpc {
namespace {

using Kind = ChannelCommand::Kind;

// The last defense against a peer that does not read. Users apply backpressure far below it.
constexpr size_t kMaxQueuedBytes = kGiB;
// After this many system calls in one direction, other connections get their turn.
constexpr int kMaxTransfersPerTurn = 4;
constexpr size_t kMaxChannelCount = 1024;
// A frame that takes longer delays all channels of a shared socket, so it is progress for each.
constexpr Duration kSlowFrameDuration = std::chrono::milliseconds(50);

}  // namespace

void Connection::request_open(std::shared_ptr<Channel> channel, uint8_t endpoint_index) {
  const uint32_t number = channel->get_number();
  outbox_.add_credit(channel, is_shared_ ? kMinChannelWindowBytes : INT64_MAX);
  {
    const std::lock_guard lock(channel_mutex_);
    channels_[number] = std::move(channel);
  }
  if (!is_shared_) return;
  Clock::time_point never = Clock::time_point::max();
  if (is_established_) unanswered_since_.compare_exchange_strong(never, Clock::now());
  // This comes last, because the loop may write the command and read its answer at once.
  outbox_.add_command({Kind::kOpen, number, endpoint_index});
}

bool Connection::request_send(const std::shared_ptr<Channel>& channel, const wire::Envelope& header,
                              BufferList payload) {
  const size_t payload_size = count_bytes(payload);
  Result<Buffer> encoded = encode_frame_header(header, payload_size);
  const size_t size = encoded ? encoded->size() + payload_size : 0;
  outbox_.add_frame(channel, {std::move(encoded), std::move(payload), size});
  return !is_send_pending_.exchange(true);
}

void Connection::request_channel_close(const std::shared_ptr<Channel>& channel) {
  if (!is_shared_) return request_close();
  outbox_.close_channel(channel);
  const std::lock_guard lock(channel_mutex_);
  channels_.erase(channel->get_number());
}

void Connection::wake_loop() {
  loop_.post_task([self = shared_from_this()] {
    self->is_send_pending_ = false;
    self->process_requests();
  });
}

void Connection::write_directly() {
  {
    const std::unique_lock lock(write_mutex_, std::try_to_lock);
    if (lock) {
      is_send_pending_ = false;
      if (write_outbox()) return;
    }
  }
  wake_loop();
}

void Connection::request_write() {
  if (!is_send_pending_.exchange(true)) wake_loop();
}

Duration Connection::get_unanswered_duration() const {
  const Clock::time_point now = Clock::now();
  return now - std::min(unanswered_since_.load(), now);
}

bool Connection::is_acknowledged() {
  const std::lock_guard lock(write_mutex_);
  return socket_.is_open() && is_socket_acknowledged(socket_.get());
}

void Connection::start(Result<AuthenticatedSocket> socket) {
  if (is_closed_) return;
  if (!socket) return fail(socket.error());
  {
    const std::lock_guard lock(write_mutex_);
    socket_ = std::move(socket->socket);
    if (const auto& secrets = socket->parameters.secrets) {
      writer_.enable_encryption(secrets->send);
      reader_.enable_encryption(secrets->receive);
    }
  }
  peer_address_ = rpc::get_peer_address(socket_.get());
  parameters_ = std::move(socket->parameters);
  parameters_.secrets.reset();
  if (is_shared_ && !accept_channel_) unanswered_since_ = Clock::now();
  is_established_ = true;
  process_requests();
}

void Connection::close_socket() {
  is_closed_ = true;
  if (std::exchange(watched_events_, 0) != 0) loop_.unwatch_descriptor(socket_.get());
  const std::lock_guard lock(write_mutex_);
  socket_ = FileDescriptor();
}

void Connection::fail(const Error& reason) {
  if (!is_closed_) close_reason_ = reason;
  close_socket();
  std::unique_lock lock(channel_mutex_);
  const auto channels = std::exchange(channels_, {});
  lock.unlock();
  for (const auto& [number, channel] : channels) channel->receive_failure(loop_, close_reason_);
}

void Connection::process_requests() {
  if (is_closed_) return fail(close_reason_);  // A channel may have been opened meanwhile.
  // Read before the outbox, so that frames sent before close() get one attempt.
  const bool is_close_requested = is_close_requested_;
  write_frames();
  if (is_close_requested) return fail({ETIMEDOUT, "the socket was replaced after a timeout"});
  update_watched_events();
}

bool Connection::write_outbox() {
  if (outbox_.get_queued_bytes() > kMaxQueuedBytes) {
    write_status_ =
        make_error(ENOBUFS, "the peer does not read: queued_bytes={}", outbox_.get_queued_bytes());
  }
  if (!write_status_) return false;
  if (is_waiting_to_write_ || !socket_.is_open()) return true;
  for (int count = 0;; ++count) {
    write_status_ = outbox_.fill_writer(writer_);
    if (!write_status_) return false;
    if (writer_.empty() || count == kMaxTransfersPerTurn) return writer_.empty();
    const Result<bool> has_space = writer_.write_to_socket(socket_.get());
    outbox_.record_written_bytes(writer_.take_consumed_size());
    if (!has_space) write_status_ = std::unexpected(has_space.error());
    if (!has_space || !*has_space) return false;
  }
}

void Connection::write_frames() {
  std::unique_lock lock(write_mutex_);
  if (write_outbox()) return;
  if (const Status status = write_status_; !status) {
    lock.unlock();
    return fail(status.error());
  }
  is_waiting_to_write_ = true;
}

// A paused channel of a shared socket gets no credit instead.
bool Connection::is_reading_paused() {
  if (is_shared_) return false;
  const auto channel = find_channel(0);
  return channel && channel->is_paused();
}

void Connection::update_watched_events() {
  if (!socket_.is_open()) return;
  const uint32_t events =
      (is_reading_paused() ? 0U : EPOLLIN) | (is_waiting_to_write_ ? EPOLLOUT : 0U);
  if (events == watched_events_) return;
  if (events == 0) {
    // With an empty mask, epoll would still report a reset in every round.
    loop_.unwatch_descriptor(socket_.get());
  } else if (const Status status = loop_.watch_descriptor(
                 socket_.get(), events,
                 std::bind_front(&Connection::handle_events, shared_from_this()));
             !status) {
    return fail(status.error());
  }
  watched_events_ = events;
}

// Reading comes first, because a failed write would drop the last frames of the peer.
void Connection::handle_events(uint32_t events) {
  if ((events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0) read_frames();
  if ((events & (EPOLLOUT | EPOLLERR | EPOLLHUP)) != 0 && is_waiting_to_write_ && !is_closed_) {
    {
      const std::lock_guard lock(write_mutex_);
      is_waiting_to_write_ = false;
    }
    write_frames();
  }
  update_watched_events();
}

void Connection::read_frames() {
  for (int count = 0; count < kMaxTransfersPerTurn && !is_closed_ && !is_reading_paused();
       ++count) {
    std::vector<Frame> frames;
    const Result<bool> has_more = reader_.read_from_socket(socket_.get(), frames);
    if (reader_.take_received_size() > 0) record_received_bytes(!frames.empty());
    if (const Status status = route_frames(std::move(frames)); !status) return fail(status.error());
    if (!has_more) return fail(has_more.error());
    if (!*has_more) return;
  }
}

void Connection::record_received_bytes(bool has_complete_frame) {
  unanswered_since_ = Clock::time_point::max();
  if (has_complete_frame) {
    frame_start_time_.reset();
    receive_progress_ = 0;
    return;
  }
  const Clock::time_point now = Clock::now();
  if (!frame_start_time_) frame_start_time_ = now;
  if (!is_shared_ || now - *frame_start_time_ >= kSlowFrameDuration) {
    receive_progress_ = ++read_count_;
  }
}

// Checksums are verified here, while the bytes are in this core's cache.
Status Connection::route_frames(std::vector<Frame> frames) {
  for (auto next = frames.begin(); next != frames.end();) {
    if (const std::optional<ChannelCommand> command = next->command) {
      SEAMFS_RETURN_IF_ERROR(handle_command(*command));
      ++next;
      continue;
    }
    // The peer may have sent the frames before it learned of the channel's close.
    const std::shared_ptr<Channel> channel = find_channel(selected_channel_);
    std::vector<FrameInbox::ReceivedFrame> received;
    for (; next != frames.end() && !next->command; ++next) {
      if (!channel) continue;
      auto verified_slices = verify_slices(next->header.get_bytes(), next->payload);
      received.push_back({channel->get_id(), parameters_.peer_role, parameters_.features,
                          std::move(*next), std::move(verified_slices)});
    }
    if (channel) SEAMFS_RETURN_IF_ERROR(channel->receive_frames(loop_, std::move(received)));
  }
  return {};
}

Status Connection::handle_command(ChannelCommand command) {
  if (!is_shared_) return make_error(EPROTO, "a channel command on a socket that is not shared");
  if (command.kind == Kind::kOpen) return accept_channel(command.channel, command.value);
  if (command.kind == Kind::kSelect) {
    selected_channel_ = command.channel;
    return {};
  }
  const std::shared_ptr<Channel> channel = find_channel(command.channel);
  if (!channel) return {};
  if (command.kind == Kind::kCredit) {
    outbox_.add_credit(channel, command.value);
    if (channel->get_queued_bytes() > 0) request_write();
    return {};
  }
  {
    const std::lock_guard lock(channel_mutex_);
    channels_.erase(command.channel);
  }
  channel->receive_failure(loop_, {ECONNRESET, "connection closed by the peer"});
  return {};
}

Status Connection::accept_channel(uint32_t number, uint32_t endpoint_index) {
  std::unique_lock lock(channel_mutex_);
  if (!accept_channel_ || channels_.contains(number) || endpoint_index > UINT8_MAX) {
    return make_error(EPROTO, "invalid open command: channel={} endpoint_index={}", number,
                      endpoint_index);
  }
  // The lock makes a close by the channel's new owner wait for the entry.
  std::shared_ptr<Channel> channel;
  if (channels_.size() < kMaxChannelCount) {
    channel = accept_channel_(shared_from_this(), number, static_cast<uint8_t>(endpoint_index));
  }
  if (channel) {
    outbox_.add_credit(channel, INT64_MAX);
    channels_[number] = channel;
  }
  lock.unlock();
  // An empty credit shows the peer that the socket works, even if the endpoint is blocked.
  queue_command({channel ? Kind::kCredit : Kind::kClose, number});
  request_write();
  return {};
}

std::shared_ptr<Channel> Connection::find_channel(uint32_t number) {
  const std::lock_guard lock(channel_mutex_);
  const auto entry = channels_.find(number);
  return entry != channels_.end() ? entry->second : nullptr;
}

}  // namespace seamfs::rpc
