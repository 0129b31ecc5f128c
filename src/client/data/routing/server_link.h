#pragma once

#include <optional>

#include "client/data/routing/session_view.h"
#include "shared/common/coalesced_task.h"
#include "shared/protocol/network.h"

namespace seamfs::client {

// The connection of one session to one target of a storage server. Batches requests, reconnects
// with exponential back-off and replaces a connection that does not answer probes. Any part of a
// frame counts as an answer.
class ServerLink : private ConnectionHandler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // A new connection generation has begun. Requests of older ones may or may not have arrived.
    virtual void handle_connect(TargetId server) = 0;
    virtual void handle_batch(TargetId server, const wire::ServerBatch& batch, Buffer payload) = 0;
    [[nodiscard]] virtual uint64_t get_lease_generation() const = 0;
  };

  ServerLink(Runtime& runtime, Network& network, SessionView& session, Listener& listener,
             TargetId server);
  ServerLink(const ServerLink&) = delete;
  ServerLink& operator=(const ServerLink&) = delete;

  // Replaces the current connection, if any.
  void connect();
  void disconnect();
  [[nodiscard]] bool is_connected() const { return connection_ != 0; }
  [[nodiscard]] bool is_in_use() const { return is_connected() || reconnect_timer_.is_pending(); }
  // Counts the calls of check_liveness() since a probe or a connection failed, across reconnects.
  [[nodiscard]] int get_unanswered_interval_count() const { return unanswered_interval_count_; }
  // When a message with file data last arrived.
  [[nodiscard]] TimePoint get_last_payload_time() const { return last_payload_time_; }
  // True if the map shows another process than the one that connect() addressed.
  [[nodiscard]] bool has_server_restarted() const;

  // Both require is_connected() and keep the order of requests. send() transmits at the end of
  // the current event, send_lazily() with the next batch or in send_overdue_batch().
  void send(wire::DataRequest request, const BufferList& payload = {});
  void send_lazily(wire::DataRequest request);
  // Transmits the lazy requests if the oldest was queued by `deadline`. Returns true if some
  // remain.
  bool send_overdue_batch(TimePoint deadline);

  // These require is_connected().
  void send_probe();
  void send_keepalive();
  // Asks the target to tell `primary` that the session is live (L9).
  void request_relay(TargetId primary);
  // Called once per kLivenessInterval. Probes after `probe_delay` intervals without a message.
  void check_liveness(int probe_delay);
  static constexpr Duration kLivenessInterval = std::chrono::seconds(1);

 private:
  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId connection, const Error& reason) override;
  void record_contact();
  void add_request(wire::DataRequest request);
  void send_batch();

  Runtime& runtime_;
  Network& network_;
  SessionView& session_;
  Listener& listener_;
  TargetId server_;
  ConnectionId connection_ = 0;
  uint64_t generation_ = 0;
  uint64_t incarnation_ = 0;

  wire::Envelope batch_;
  BufferList payload_;
  uint64_t payload_bytes_ = 0;
  std::optional<TimePoint> lazy_since_;
  CoalescedTask send_task_;

  TimePoint last_payload_time_ = TimePoint::min();
  Timer reconnect_timer_;
  int failure_count_ = 0;  // Connections lost or replaced since the last message.
  int silent_interval_count_ = 0;
  int unanswered_interval_count_ = 0;
  std::optional<int> probe_age_;  // In intervals, while a probe is unanswered.
};

}  // namespace seamfs::client
