#pragma once

#include <mutex>

#include "shared/rpc/channel.h"
#include "shared/rpc/frame_stream.h"

namespace seamfs::rpc {

// The unsent frames of one socket's channels. The channels that have credit take turns, one frame
// each, and commands overtake them.
class FrameOutbox {
 public:
  // These are thread-safe.
  void add_command(ChannelCommand command);
  void add_frame(const std::shared_ptr<Channel>& channel, Channel::OutgoingFrame frame);
  void add_credit(const std::shared_ptr<Channel>& channel, int64_t byte_count);
  // Sends the close command after the channel's frames. Drops them if they are many, or lack
  // credit.
  void close_channel(const std::shared_ptr<Channel>& channel);
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }

  // These belong to the thread that owns `writer`. The first moves frames there until it has enough
  // for one system call, and fails at a frame that could not be encoded.
  Status fill_writer(FrameWriter& writer);
  void record_written_bytes(size_t byte_count);

 private:
  struct WriterEntry {
    std::shared_ptr<Channel> channel;  // Null for a command.
    size_t size = 0;
  };

  void schedule_channel(const std::shared_ptr<Channel>& channel);
  void drop_frames(Channel& channel);
  void write_command(ChannelCommand command, FrameWriter& writer);
  void add_writer_entry(std::shared_ptr<Channel> channel, size_t size);

  std::mutex mutex_;
  std::vector<ChannelCommand> commands_;
  std::deque<std::shared_ptr<Channel>> scheduled_channels_;
  std::atomic<size_t> queued_bytes_ = 0;

  // Only for the thread that owns the writer.
  uint32_t selected_channel_ = 0;
  std::deque<WriterEntry> writer_entries_;
  size_t writer_bytes_ = 0;
};

}  // namespace seamfs::rpc
