#include "shared/rpc/connection.h"

namespace seamfs::rpc {
namespace {

// The last defense against a peer that does not read. Users apply backpressure far below it.
constexpr size_t kMaxQueuedBytes = kGiB;
// After this many system calls in one direction, other connections get their turn.
constexpr int kMaxTransfersPerTurn = 4;

}  // namespace

bool Connection::request_send(const wire::Envelope& header, BufferList payload) {
  const size_t payload_size = count_bytes(payload);
  Result<Buffer> encoded = encode_frame_header(header, payload_size);
  if (encoded) queued_bytes_ += encoded->size() + payload_size;
  {
    const std::lock_guard lock(outbox_mutex_);
    outbox_.push_back({std::move(encoded), std::move(payload)});
  }
  return !is_send_pending_.exchange(true);
}

bool Connection::request_pause(bool is_paused) {
  const bool was_paused = is_paused_.exchange(is_paused);
  return was_paused && !is_paused;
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

void Connection::start(Result<AuthenticatedSocket> socket) {
  if (is_closed_) return;
  if (!socket) return fail(socket.error());
  std::error_code error;
  {
    const std::lock_guard lock(write_mutex_);
    std::ignore = socket_.assign(socket->socket.get(), error);
    if (const auto& secrets = socket->parameters.secrets) {
      writer_.enable_encryption(secrets->send);
      reader_.enable_encryption(secrets->receive);
    }
  }
  if (error) return fail({error.value(), error.message()});
  socket->socket.release();
  peer_role_ = socket->parameters.peer_role;
  peer_serial_ = socket->parameters.peer_certificate.serial;
  features_ = socket->parameters.features;
  process_requests();
}

void Connection::close_socket() {
  is_closed_ = true;
  const std::lock_guard lock(write_mutex_);
  std::error_code ignored;
  std::ignore = socket_.close(ignored);
}

void Connection::process_requests() {
  if (is_closed_) return;
  // Read before the outbox, so that frames sent before close() get one attempt.
  const bool is_close_requested = is_close_requested_;
  write_frames();
  if (is_close_requested) return close_socket();
  wait_until_readable();
}

bool Connection::write_outbox() {
  std::vector<OutgoingFrame> frames;
  {
    const std::lock_guard lock(outbox_mutex_);
    frames.swap(outbox_);
  }
  for (OutgoingFrame& frame : frames) {
    if (!frame.header) write_status_ = std::unexpected(frame.header.error());
    if (write_status_) writer_.append_frame(std::move(*frame.header), std::move(frame.payload));
  }
  if (queued_bytes_ > kMaxQueuedBytes) {
    write_status_ =
        make_error(ENOBUFS, "the peer does not read: queued_bytes={}", queued_bytes_.load());
  }
  if (!write_status_) return false;
  if (is_waiting_to_write_ || !socket_.is_open()) return true;
  for (int count = 0; count < kMaxTransfersPerTurn && !writer_.empty(); ++count) {
    const Result<bool> has_space = writer_.write_to_socket(socket_.native_handle());
    queued_bytes_ -= writer_.take_consumed_size();
    if (!has_space) write_status_ = std::unexpected(has_space.error());
    if (!has_space || !*has_space) return false;
  }
  return writer_.empty();
}

void Connection::write_frames() {
  std::unique_lock lock(write_mutex_);
  if (write_outbox()) return;
  if (const Status status = write_status_; !status) {
    lock.unlock();
    return fail(status.error());
  }
  is_waiting_to_write_ = true;
  socket_.async_wait(DescriptorWatcher::wait_write, [self = shared_from_this()](std::error_code) {
    {
      const std::lock_guard lock(self->write_mutex_);
      self->is_waiting_to_write_ = false;
    }
    if (!self->is_closed_) self->write_frames();
  });
}

void Connection::wait_until_readable() {
  if (is_waiting_to_read_ || is_paused_ || !socket_.is_open()) return;
  is_waiting_to_read_ = true;
  // async_wait() rearms epoll, so it also reports bytes that arrived before the call.
  socket_.async_wait(DescriptorWatcher::wait_read, [self = shared_from_this()](std::error_code) {
    self->is_waiting_to_read_ = false;
    self->read_frames();
    self->wait_until_readable();
  });
}

void Connection::read_frames() {
  std::vector<Frame> frames;
  for (int count = 0; count < kMaxTransfersPerTurn && !is_closed_ && !is_paused_; ++count) {
    const Result<bool> has_more = reader_.read_from_socket(socket_.native_handle(), frames);
    if (reader_.take_received_size() > 0) has_receive_progress_ = frames.empty();
    if (!frames.empty()) inbox_.add_frames(id_, peer_role_, features_, std::exchange(frames, {}));
    if (!has_more) return fail(has_more.error());
    if (!*has_more) return;
  }
}

void Connection::fail(const Error& reason) {
  close_socket();
  inbox_.add_failure(id_, reason);
}

}  // namespace seamfs::rpc
