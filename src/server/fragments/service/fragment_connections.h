#pragma once

#include <deque>
#include <map>

#include "shared/common/coalesced_task.h"
#include "shared/protocol/network.h"

namespace seamfs::fragments {

// Identifies an unanswered fragment request.
struct Requester {
  ConnectionId connection = 0;
  uint64_t request_id = 0;
  uint64_t pending_bytes = 0;
  bool is_transfer = false;  // A put or a get.
};

// The accepted connections that carry fragment requests. Batches their responses, and stops reading
// from them while too many bytes are in progress. A connection that waits gets keepalives (S9).
class FragmentConnections {
 public:
  FragmentConnections(Runtime& runtime, Network& network, uint64_t max_pending_bytes);

  [[nodiscard]] bool contains(ConnectionId id) const { return connections_.contains(id); }
  void add_connection(ConnectionId id) { connections_.try_emplace(id); }
  void remove_connection(ConnectionId id) { connections_.erase(id); }

  // `byte_count` is the memory that the request needs until it is answered.
  Requester admit_request(ConnectionId id, uint64_t request_id, uint64_t byte_count,
                          bool is_transfer);
  // True if the sender has ignored its window, or does not read its responses.
  [[nodiscard]] bool is_overloaded(ConnectionId id) const;
  [[nodiscard]] bool has_paused_connections() const { return !paused_connections_.empty(); }
  // Exactly one of these is called for each admitted request.
  void respond(const Requester& requester, wire::FragmentResponse response = {},
               const ExtentList& extents = {});
  void fail_request(const Requester& requester, const Error& error);

 private:
  struct Connection {
    uint64_t pending_bytes = 0;
    bool is_paused = false;
    bool has_recent_message =
        false;  // A response or a first request, since send_keepalives() last ran.
    wire::Envelope responses;
    BufferList payload;
    uint64_t payload_bytes = 0;
  };

  void send_responses(ConnectionId id);
  void resume_connections();
  void start_keepalive_timer();
  void send_keepalives();

  Network& network_;
  uint64_t max_pending_bytes_;
  std::map<ConnectionId, Connection> connections_;
  std::vector<ConnectionId> ready_connections_;
  std::deque<ConnectionId> paused_connections_;
  // Of transfers only. Other requests wait for transfers, so pausing for them could deadlock.
  uint64_t pending_bytes_ = 0;
  bool has_recent_response_ = false;
  CoalescedTask send_task_;
  Timer keepalive_timer_;
};

}  // namespace seamfs::fragments
