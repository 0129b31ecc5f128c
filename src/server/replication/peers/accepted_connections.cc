#include "server/replication/peers/accepted_connections.h"

namespace seamfs::replication {
namespace {

constexpr uint64_t kPauseBacklogBytes = 256 * kMiB;
constexpr uint64_t kResumeBacklogBytes = 224 * kMiB;

}  // namespace

bool AcceptedConnections::admit_request(const ReceivedMessage& request) {
  const wire::PeerMessage& message = request.header.peer_message();
  if (decode_member(message.receiver()) != self_ ||
      (!message.has_heartbeat() && !message.has_batch())) {
    close_connection(request.connection);
    return false;
  }
  const auto traffic_class = message.has_batch() ? TrafficClass::kData : TrafficClass::kControl;
  Slot& slot = slots_[{message.sender().target(), traffic_class}];
  if (slot.connection == request.connection) return true;

  const std::pair rank{message.sender().incarnation(), message.connection_generation()};
  if (rank <= slot.incarnation_and_generation) {
    close_connection(request.connection);
    return false;
  }
  if (slot.connection != 0) network_.close(slot.connection);
  slot = {rank, request.connection};
  if (is_paused_ && message.has_batch()) network_.set_receive_paused(slot.connection, true);
  return true;
}

void AcceptedConnections::close_connection(ConnectionId connection) {
  network_.close(connection);
  for (auto& [key, slot] : slots_) {
    if (slot.connection == connection) slot.connection = 0;
  }
}

void AcceptedConnections::add_backlog(uint64_t byte_count) {
  backlog_bytes_ += byte_count;
  if (!is_paused_ && backlog_bytes_ > kPauseBacklogBytes) set_paused(true);
}

void AcceptedConnections::remove_backlog(uint64_t byte_count) {
  backlog_bytes_ -= byte_count;
  if (is_paused_ && backlog_bytes_ < kResumeBacklogBytes) set_paused(false);
}

void AcceptedConnections::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  for (const auto& [key, slot] : slots_) {
    if (key.second == TrafficClass::kData && slot.connection != 0) {
      network_.set_receive_paused(slot.connection, is_paused);
    }
  }
}

}  // namespace seamfs::replication
