#pragma once

#include <functional>
#include <map>
#include <optional>

#include "shared/common/runtime.h"
#include "shared/placement/membership.h"
#include "shared/protocol/network.h"

namespace seamfs::replication {

// The targets with which this one shares a group.
using PeerTable = std::map<TargetId, const wire::Target*>;

// Keeps one outgoing connection of a traffic class to each peer, and replaces those that fail or
// stay silent.
class PeerDialer : private ConnectionHandler {
 public:
  struct Options {
    TrafficClass traffic_class = TrafficClass::kControl;
    Duration silence_timeout{};
    std::function<void(TargetId, ReceivedMessage)> handle_reply;
    // Not called for disconnect() and set_peers().
    std::function<void(TargetId, const Error&)> handle_disconnect;
  };

  PeerDialer(Network& network, MemberId self, Options options);

  // Connects to new peers, and reconnects to those that have restarted.
  void set_peers(const PeerTable& peers);
  void advance_time(Duration elapsed);
  void disconnect(TargetId target);
  // Returns 0 while there is none.
  [[nodiscard]] ConnectionId get_connection(TargetId target) const;
  // Returns the peer of `connection` if this object opened it.
  [[nodiscard]] std::optional<TargetId> find_target(ConnectionId connection) const;
  // Drops the request if there is no connection.
  void send_request(TargetId target, wire::Envelope request, BufferList payload = {});

 private:
  struct Link {
    MemberId peer;
    std::string address;
    ConnectionId connection = 0;
    uint64_t generation = 0;
    Duration idle_time{};  // Since the last reply or attempt to connect.
    bool has_replied = false;
  };

  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId connection, const Error& reason) override;
  void connect(Link& link);

  Network& network_;
  const MemberId self_;
  const Options options_;
  std::map<TargetId, Link> links_;
  std::map<ConnectionId, TargetId> targets_by_connection_;
  uint64_t last_generation_ = 0;
};

}  // namespace seamfs::replication
