#include "shared/rpc/frame_outbox.h"

namespace seamfs::rpc {
namespace {

constexpr size_t kWriterBytes = 256 * kKiB;
// The successor of a closed channel must not wait behind its frames.
constexpr size_t kMaxBytesAfterClose = 64 * kKiB;

}  // namespace

void FrameOutbox::add_command(ChannelCommand command) {
  const std::lock_guard lock(mutex_);
  commands_.push_back(command);
  queued_bytes_ += sizeof(FramePrefix);
}

void FrameOutbox::add_frame(const std::shared_ptr<Channel>& channel, Channel::OutgoingFrame frame) {
  const std::lock_guard lock(mutex_);
  queued_bytes_ += frame.size;
  channel->get_queued_bytes() += frame.size;
  channel->get_send_state().frames.push_back(std::move(frame));
  schedule_channel(channel);
}

void FrameOutbox::add_credit(const std::shared_ptr<Channel>& channel, int64_t byte_count) {
  const std::lock_guard lock(mutex_);
  Channel::SendState& state = channel->get_send_state();
  if (state.is_closing) return;
  // The limit keeps the sum in range, whatever the peer sends.
  state.credit_bytes = std::min(state.credit_bytes, INT64_MAX - byte_count) + byte_count;
  schedule_channel(channel);
}

void FrameOutbox::close_channel(const std::shared_ptr<Channel>& channel) {
  const std::lock_guard lock(mutex_);
  channel->get_send_state().is_closing = true;
  if (channel->get_queued_bytes() > kMaxBytesAfterClose) drop_frames(*channel);
  schedule_channel(channel);
}

Status FrameOutbox::fill_writer(FrameWriter& writer) {
  const std::lock_guard lock(mutex_);
  for (const ChannelCommand command : commands_) write_command(command, writer);
  queued_bytes_ -= sizeof(FramePrefix) * commands_.size();
  commands_.clear();
  while (writer_bytes_ < kWriterBytes && !scheduled_channels_.empty()) {
    const std::shared_ptr<Channel> channel = std::move(scheduled_channels_.front());
    scheduled_channels_.pop_front();
    Channel::SendState& state = channel->get_send_state();
    state.is_scheduled = false;
    if (state.frames.empty() || state.credit_bytes <= 0) {
      drop_frames(*channel);
      write_command({ChannelCommand::Kind::kClose, channel->get_number()}, writer);
      continue;
    }
    Channel::OutgoingFrame frame = std::move(state.frames.front());
    state.frames.pop_front();
    SEAMFS_RETURN_IF_ERROR(frame.header);
    if (std::exchange(selected_channel_, channel->get_number()) != channel->get_number()) {
      write_command({ChannelCommand::Kind::kSelect, selected_channel_}, writer);
    }
    state.credit_bytes -= static_cast<int64_t>(frame.size);
    writer.append_frame(std::move(*frame.header), std::move(frame.payload));
    add_writer_entry(channel, frame.size);
    schedule_channel(channel);
  }
  return {};
}

void FrameOutbox::record_written_bytes(size_t byte_count) {
  writer_bytes_ -= byte_count;
  queued_bytes_ -= byte_count;
  while (byte_count > 0) {
    WriterEntry& entry = writer_entries_.front();
    const size_t size = std::min(entry.size, byte_count);
    if (entry.channel) entry.channel->get_queued_bytes() -= size;
    byte_count -= size;
    entry.size -= size;
    if (entry.size == 0) writer_entries_.pop_front();
  }
}

void FrameOutbox::schedule_channel(const std::shared_ptr<Channel>& channel) {
  Channel::SendState& state = channel->get_send_state();
  const bool is_ready = state.is_closing || (!state.frames.empty() && state.credit_bytes > 0);
  if (is_ready && !std::exchange(state.is_scheduled, true)) scheduled_channels_.push_back(channel);
}

void FrameOutbox::drop_frames(Channel& channel) {
  for (const auto& frame : std::exchange(channel.get_send_state().frames, {})) {
    queued_bytes_ -= frame.size;
    channel.get_queued_bytes() -= frame.size;
  }
}

void FrameOutbox::write_command(ChannelCommand command, FrameWriter& writer) {
  writer.append_frame(encode_command(command), {});
  queued_bytes_ += sizeof(FramePrefix);
  add_writer_entry(nullptr, sizeof(FramePrefix));
}

void FrameOutbox::add_writer_entry(std::shared_ptr<Channel> channel, size_t size) {
  writer_entries_.push_back({std::move(channel), size});
  writer_bytes_ += size;
}

}  // namespace seamfs::rpc
