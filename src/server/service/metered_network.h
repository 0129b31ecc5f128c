#pragma once

#include <map>

#include "shared/protocol/network.h"

namespace seamfs::server {

struct TrafficCounters {
  uint64_t message_count = 0;
  uint64_t payload_bytes = 0;
};

// Counts the messages that one target sends and receives.
class MeteredNetwork final : public Network {
 public:
  explicit MeteredNetwork(Network& network) : network_(network) {}

  Status listen(const std::string& address, ConnectionHandler& handler) override {
    return network_.listen(address, handler);
  }
  ConnectionId connect(const std::string& address, Role expected_role, TrafficClass traffic_class,
                       ConnectionHandler& handler) override {
    return network_.connect(address, expected_role, traffic_class, handler);
  }
  void send(ConnectionId connection, wire::Envelope header, BufferList payload) override {
    ++sent_.message_count;
    for (const Buffer& buffer : payload) queued_bytes_[connection] += buffer.size();
    network_.send(connection, std::move(header), std::move(payload));
  }
  void close(ConnectionId connection) override { network_.close(connection); }
  [[nodiscard]] size_t get_queued_bytes(ConnectionId connection) const override {
    return network_.get_queued_bytes(connection);
  }
  void set_receive_paused(ConnectionId connection, bool is_paused) override {
    network_.set_receive_paused(connection, is_paused);
  }

  void count_received_message(const ReceivedMessage& message) {
    ++received_.message_count;
    received_.payload_bytes += message.payload.size();
  }
  // Counts the payload that has left the send queues since the last call.
  void count_sent_bytes() {
    for (auto entry = queued_bytes_.begin(); entry != queued_bytes_.end();) {
      const uint64_t remaining_bytes =
          std::min<uint64_t>(entry->second, network_.get_queued_bytes(entry->first));
      sent_.payload_bytes += std::exchange(entry->second, remaining_bytes) - remaining_bytes;
      entry = remaining_bytes == 0 ? queued_bytes_.erase(entry) : std::next(entry);
    }
  }
  [[nodiscard]] const TrafficCounters& get_sent() const { return sent_; }
  [[nodiscard]] const TrafficCounters& get_received() const { return received_; }
  Network& get_unmetered_network() { return network_; }

 private:
  Network& network_;
  std::map<ConnectionId, uint64_t> queued_bytes_;  // Payload that sent_ does not have yet.
  TrafficCounters sent_;
  TrafficCounters received_;
};

}  // namespace seamfs::server
