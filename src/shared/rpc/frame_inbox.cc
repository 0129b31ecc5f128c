#include "shared/rpc/frame_inbox.h"

namespace seamfs::rpc {
namespace {

// Frames are submitted early at this size, while they are still in the processor's cache.
constexpr size_t kMaxInboxBytes = kMiB;

}  // namespace

void FrameInbox::post_task(Task task) {
  const std::lock_guard lock(stop_mutex_);
  if (!is_stopped_) loop_.post_task(std::move(task));
}

void FrameInbox::stop() {
  const std::lock_guard lock(stop_mutex_);
  is_stopped_ = true;
}

void FrameInbox::add_frames(std::vector<ReceivedFrame> frames) {
  if (events_.empty() && !frames.empty()) loop_.post_task([this] { submit_events(); });
  for (ReceivedFrame& received : frames) {
    payload_bytes_ += received.frame.payload.size();
    events_.emplace_back(std::move(received));
  }
  if (payload_bytes_ >= kMaxInboxBytes) submit_events();
}

void FrameInbox::add_failure(ConnectionId connection, const Error& reason) {
  add_task([&receiver = receiver_, connection, reason] {
    receiver.dispatch_failure(connection, reason);
  });
}

void FrameInbox::add_task(Task task) {
  if (events_.empty()) loop_.post_task([this] { submit_events(); });
  events_.emplace_back(std::move(task));
}

void FrameInbox::submit_events() {
  if (events_.empty()) return;
  payload_bytes_ = 0;
  runtime_.submit_exclusive(
      [&runtime = runtime_, &receiver = receiver_, events = std::exchange(events_, {})]() mutable {
        for (auto& event : events) {
          if (auto* frame = std::get_if<ReceivedFrame>(&event)) {
            dispatch_frame(std::move(*frame), receiver);
          } else {
            runtime.run_unless_stopped(std::get<Task>(std::move(event)));
          }
          runtime.run_deferred_tasks();
        }
      });
}

// The header is parsed under the lock, because its many small objects would be cache misses on
// another core than the one that allocated them.
void FrameInbox::dispatch_frame(ReceivedFrame received, Receiver& receiver) {
  ReceivedMessage message{.connection = received.connection,
                          .peer_role = received.peer_role,
                          .payload = std::move(received.frame.payload),
                          .verified_slices = std::move(received.verified_slices),
                          .features = received.features};
  const Status status = decode_frame_header(received.frame.header, message.header);
  if (!status) return receiver.dispatch_failure(received.connection, status.error());
  receiver.dispatch_message(std::move(message));
}

}  // namespace seamfs::rpc
