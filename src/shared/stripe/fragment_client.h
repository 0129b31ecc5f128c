#pragma once

#include <deque>
#include <functional>
#include <map>

#include "shared/cluster/cluster_map.h"
#include "shared/common/coalesced_task.h"
#include "shared/protocol/network.h"
#include "shared/stripe/latency_feedback.h"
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
  [[nodiscard]] uint64_t get_last_request_id() const { return last_request_id_; }
  // Returns when the oldest unanswered request to `target` was submitted, or TimePoint::max().
  [[nodiscard]] TimePoint get_oldest_request_time(TargetId target) const;
  // Spares the target a put that is no longer needed, if possible. Its callback may still run.
  void cancel_put(TargetId target, uint64_t request_id);
  // Connects to every target, a few at a time, so that no request waits for a TLS handshake. Does
  // nothing in a very large cluster.
  void preconnect_targets();
  // `source` returns the FileLayout::access_token for the gets of a file.
  void set_access_token_source(std::function<uint64_t(InodeId)> source) {
    access_token_source_ = std::move(source);
  }
  void set_flush_utilization(float utilization) { feedback_.set_flush_utilization(utilization); }
  void handle_map_change();
  // Closes all connections. No callback runs afterwards.
  void stop();
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

 private:
  struct PendingRequest {
    Callback<FragmentReply> callback;
    TimePoint start_time;
    uint64_t window_bytes = 0;
    wire::FragmentRequest::BodyCase kind{};
  };
  struct Link {
    ConnectionId connection = 0;
    uint64_t incarnation = 0;
    TimePoint last_progress_time;
    uint64_t window_bytes = 0;  // Of the requests that were sent and are not answered.
    bool is_ready = false;      // Listed in `ready_targets_`.
    std::deque<std::pair<wire::FragmentRequest, BufferList>> unsent;
    std::map<uint64_t, PendingRequest> pending;
    std::vector<uint64_t> unsent_cancellations;
  };

  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId connection, const Error& reason) override;
  void request_send(TargetId target, Link& link);
  void send_requests(TargetId target);
  void attach_feedback(TargetId receiver, wire::FragmentRequestBatch& batch);
  void close_link(TargetId target, std::string_view reason);
  void check_timeouts();

  Runtime& runtime_;
  Network& network_;
  const ClusterMap& map_;
  std::function<uint64_t(InodeId)> access_token_source_;
  bool is_stopped_ = false;
  uint64_t last_request_id_ = 0;
  std::map<TargetId, Link> links_;
  std::map<ConnectionId, TargetId> targets_;
  std::vector<TargetId> ready_targets_;
  LatencyFeedback feedback_;
  TimePoint next_feedback_scan_time_ = TimePoint::min();
  CoalescedTask send_task_;
  Timer timeout_timer_;
  Timer preconnect_timer_{runtime_};
};

}  // namespace seamfs::stripe
