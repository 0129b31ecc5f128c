#pragma once

#include <map>

#include "shared/placement/membership.h"
#include "shared/protocol/network.h"

namespace seamfs::replication {

// The connections that peers opened to this target. Keeps the newest one of each peer and
// traffic class, and stops reading data connections while the disk is behind.
class AcceptedConnections {
 public:
  AcceptedConnections(Network& network, MemberId self) : network_(network), self_(self) {}

  // Returns false, and closes the connection, if the request must not be processed.
  bool admit_request(const ReceivedMessage& request);
  void close_connection(ConnectionId connection);

  // Count the bytes that were received and are not yet durable.
  void add_backlog(uint64_t byte_count);
  void remove_backlog(uint64_t byte_count);

 private:
  struct Slot {
    std::pair<uint64_t, uint64_t> incarnation_and_generation;
    ConnectionId connection = 0;
  };

  void set_paused(bool is_paused);

  Network& network_;
  const MemberId self_;
  std::map<std::pair<TargetId, TrafficClass>, Slot> slots_;
  uint64_t backlog_bytes_ = 0;
  bool is_paused_ = false;
};

}  // namespace seamfs::replication
