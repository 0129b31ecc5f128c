#pragma once

#include <deque>
#include <map>

#include "shared/cluster/cluster_map.h"
#include "shared/common/coalesced_task.h"
#include "shared/protocol/network.h"
#include "shared/stripe/stripe_format.h"

namespace seamfs::stripe {

// A successful response.
struct FragmentReply {
  const wire::FragmentResponse* response = nullptr;  // Valid during the callback.
  ExtentList extents;                                // Verified against their checksums.
};

wire::FragmentRequest make_fragment_request(const StripeAddress& address, uint64_t epoch);

// Sends fragment requests to targets, on one connection for each, and never resends them.
class FragmentClient final : private ConnectionHandler {
 public:
  FragmentClient(Runtime& runtime, Network& network, const ClusterMap& map);

  // `callback` runs exactly once, after this call has returned, unless the client is stopped first.
  // EHOSTUNREACH: the target is down, restarted, disconnected or silent; the outcome is unknown.
  void submit(TargetId target, wire::FragmentRequest request, Callback<FragmentReply> callback,
              BufferList payload = {});
  // In a small cluster, connects to every target, so that no request waits for a TLS handshake.
  void preconnect_targets();
  void handle_map_change();
  // Closes all connections. No callback runs afterwards.
  void stop();
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

 private:
  struct PendingRequest {
    Callback<FragmentReply> callback;
    TimePoint start_time;
    uint64_t window_bytes = 0;
  };
  struct Link {
    ConnectionId connection = 0;
    uint64_t incarnation = 0;
    TimePoint last_progress_time;
    uint64_t window_bytes = 0;  // Of the requests that were sent and are not answered.
    bool is_ready = false;      // Listed in `ready_targets_`.
    std::deque<std::pair<wire::FragmentRequest, BufferList>> unsent;
    std::map<uint64_t, PendingRequest> pending;
  };

  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId connection, const Error& reason) override;
  void request_send(TargetId target, Link& link);
  void send_requests(TargetId target);
  void close_link(TargetId target, std::string_view reason);
  void check_timeouts();

  Runtime& runtime_;
  Network& network_;
  const ClusterMap& map_;
  bool is_stopped_ = false;
  uint64_t last_request_id_ = 0;
  std::map<TargetId, Link> links_;
  std::map<ConnectionId, TargetId> targets_;
  std::vector<TargetId> ready_targets_;
  CoalescedTask send_task_;
  Timer timeout_timer_;
};

}  // namespace seamfs::stripe
