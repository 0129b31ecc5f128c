#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "server/service/charge.h"
#include "shared/common/runtime.h"
#include "shared/protocol/network.h"

namespace seamfs::server {

// How often a limit that has no completion event, such as a socket's backlog, is checked.
inline constexpr Duration kBackpressurePollInterval = std::chrono::milliseconds(2);
inline constexpr Duration kMaxResponseDelay = std::chrono::milliseconds(50);

// One connection from a client: its batch of outgoing responses and its share of the server's
// resources. Requests in progress keep the object alive after the connection has closed.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  enum class State {
    kAwaitingHello,
    kAwaitingMap,  // The map has not reached the session's creation.
    kActive,
    kSuspended,  // Carries only probes and keepalives, until the session resumes (L12).
    kRefused,    // Stays open until the refusal has had time to arrive.
    kClosed,
  };

  ClientConnection(Runtime& runtime, Network& network, ConnectionId id);

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] const wire::ClientHello& get_hello() const { return hello_; }
  [[nodiscard]] SessionId get_session() const { return hello_.session(); }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_active() const { return state_ == State::kActive; }

  void set_hello(const wire::ClientHello& hello);
  void activate() { state_ = State::kActive; }
  // These discard the unsent responses.
  void suspend();
  void refuse();
  void close();

  // Sends `response` with the others of the current event. `payload` holds its extents' bytes.
  void send(wire::DataResponse response, BufferList payload = {});
  // As send(), but the response may wait for the next one, for at most kMaxResponseDelay.
  void send_lazily(wire::DataResponse response);
  // Answers read `request_id` of `request` with one reference, in the packed form.
  void send_reference(const wire::DataRequest& request, uint64_t request_id,
                      const Extent& reference, uint32_t lookup_lease_ms, bool is_lazy);
  void answer_probe();

  [[nodiscard]] bool has_reported(GroupId group, uint64_t lease_epoch) const;
  void mark_reported(GroupId group, uint64_t lease_epoch) { reported_epochs_[group] = lease_epoch; }

  // Returns how long a read must wait before it causes `callback_count` callbacks (L3).
  Duration reserve_callbacks(size_t callback_count);

  // Read replies count against the budget from charge_read() until the socket has taken them.
  void set_read_budget(uint64_t byte_count) { read_budget_ = byte_count; }
  [[nodiscard]] bool has_read_budget() const;
  Charge charge_read(uint64_t byte_count) { return {read_bytes_, byte_count}; }
  // Runs `task` once has_read_budget(), unless the connection closes first.
  void wait_for_read_budget(Task task);

  Charge charge_request() { return {request_count_, 1}; }
  Charge charge_pending_bytes(uint64_t byte_count) { return {pending_bytes_, byte_count}; }
  [[nodiscard]] uint64_t get_request_count() const { return *request_count_; }
  [[nodiscard]] uint64_t get_pending_bytes() const { return *pending_bytes_; }
  [[nodiscard]] uint64_t get_unsent_bytes() const { return network_.get_queued_bytes(id_); }

 private:
  void add_response(wire::DataResponse response, BufferList payload);
  void schedule_budget_poll();
  void discard_output();
  void delay_send();
  void defer_send();
  void send_batch();
  void resume_reads();

  Runtime& runtime_;
  Network& network_;
  ConnectionId id_;
  State state_ = State::kAwaitingHello;
  wire::ClientHello hello_;
  absl::flat_hash_map<GroupId, uint64_t> reported_epochs_;

  wire::Envelope batch_;
  BufferList batch_payload_;
  uint64_t batch_bytes_ = 0;
  bool is_send_deferred_ = false;
  TimerId delayed_send_ = 0;

  TimePoint next_callback_time_ = TimePoint::min();
  uint64_t read_budget_ = 0;
  std::deque<Task> throttled_reads_;
  bool is_poll_scheduled_ = false;

  SharedCounter read_bytes_ = std::make_shared<uint64_t>();
  SharedCounter request_count_ = std::make_shared<uint64_t>();
  SharedCounter pending_bytes_ = std::make_shared<uint64_t>();
};

}  // namespace seamfs::server
