#include "shared/rpc/channel.h"

#include "shared/rpc/connection.h"

namespace seamfs::rpc {
namespace {

// Twice what a client keeps in flight for one target, so credits do not limit a long link.
constexpr uint64_t kMaxWindowBytes = 16 * kMiB;

}  // namespace

Status Channel::receive_frames(const EventLoop& loop,
                               std::vector<FrameInbox::ReceivedFrame> frames) {
  for (const FrameInbox::ReceivedFrame& received : frames) {
    if (grants_credit_ && received_bytes_ >= granted_bytes_) {
      return make_error(EPROTO, "channel={} has exceeded its credit: received_bytes={}", number_,
                        received_bytes_);
    }
    received_bytes_ += received.frame.get_size();
  }
  run_on_inbox_loop(loop, [self = shared_from_this(), frames = std::move(frames)]() mutable {
    if (self->held_frames_.empty()) {
      self->held_frames_ = std::move(frames);
    } else {
      std::ranges::move(frames, std::back_inserter(self->held_frames_));
    }
    self->deliver_frames();
  });
  return {};
}

void Channel::receive_failure(const EventLoop& loop, const Error& reason) {
  run_on_inbox_loop(loop, [self = shared_from_this(), reason] {
    self->held_failure_ = reason;
    self->deliver_frames();
  });
}

void Channel::resume_delivery() {
  inbox_->post_task([self = shared_from_this()] { self->deliver_frames(); });
}

void Channel::run_on_inbox_loop(const EventLoop& current_loop, Task task) {
  if (inbox_->is_on_loop(current_loop)) return task();
  inbox_->post_task(std::move(task));
}

void Channel::deliver_frames() {
  if (grants_credit_ && is_paused_) return;
  uint64_t byte_count = 0;
  for (const FrameInbox::ReceivedFrame& held : held_frames_) byte_count += held.frame.get_size();
  if (grants_credit_) grant_credit(byte_count);
  inbox_->add_frames(std::exchange(held_frames_, {}));
  if (const auto failure = std::exchange(held_failure_, std::nullopt)) {
    inbox_->add_failure(id_, *failure);
  }
}

// The window grows by what is delivered, so only a receiver that keeps up buffers much. Frames
// that were held during a pause do not count.
void Channel::grant_credit(uint64_t delivered_bytes) {
  delivered_bytes_ += delivered_bytes;
  window_bytes_ = was_paused_.exchange(false)
                      ? kMinChannelWindowBytes
                      : std::min(window_bytes_ + delivered_bytes, kMaxWindowBytes);
  if (granted_bytes_ > delivered_bytes_ + window_bytes_ / 2 &&
      sent_granted_bytes_ > delivered_bytes_) {
    return;
  }
  const auto connection = connection_.lock();
  if (!connection) return;
  if (const uint64_t limit = delivered_bytes_ + window_bytes_; limit > granted_bytes_) {
    const auto credit_bytes = static_cast<uint32_t>(limit - granted_bytes_.exchange(limit));
    connection->queue_command({ChannelCommand::Kind::kCredit, number_, credit_bytes});
  }
  // A sender that may start another frame gets the credit with the next reply, in one packet.
  if (sent_granted_bytes_ > delivered_bytes_) return;
  sent_granted_bytes_ = granted_bytes_;
  connection->request_write();
}

}  // namespace seamfs::rpc
