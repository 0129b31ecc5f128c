#include "client/data/routing/server_link.h"

#include <spdlog/spdlog.h>

#include "client/data/routing/lookups.h"
#include "shared/cluster/target_address.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/receive_progress.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kMaxBatchPayloadBytes = 2 * kMiB;
constexpr int kMaxBatchRequestCount = 1024;
constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(10);
constexpr Duration kMaxReconnectDelay = std::chrono::seconds(1);
// In units of kLivenessInterval.
constexpr int kMinProbeTimeout = 3;
constexpr int kMaxProbeTimeout = 12;

// Merges `request` into the batch's last request if they release adjacent ranges of one lease, as
// those for the chunks of one acknowledgement do.
bool try_extend_release(const wire::DataRequest& request, wire::ClientBatch& batch) {
  if (!request.has_release() || batch.requests().empty()) return false;
  wire::DataRequest& last = *batch.mutable_requests()->rbegin();
  if (!last.has_release() || last.release().lease_id() != request.release().lease_id() ||
      last.lease_epoch() != request.lease_epoch() ||
      last.release().range().end() != request.release().range().begin()) {
    return false;
  }
  last.mutable_release()->mutable_range()->set_end(request.release().range().end());
  return true;
}

}  // namespace

ServerLink::ServerLink(Runtime& runtime, Network& network, SessionView& session, Listener& listener,
                       TargetId server)
    : runtime_(runtime),
      network_(network),
      session_(session),
      listener_(listener),
      server_(server),
      send_task_(
          runtime, [this] { send_batch(); }, &Runtime::defer_output),
      reconnect_timer_(runtime) {}

void ServerLink::connect() {
  disconnect();
  const auto server = session_.get_map().targets.find(server_);
  if (server == session_.get_map().targets.end()) return;
  if (has_server_restarted()) unanswered_interval_count_ = 0;
  incarnation_ = server->second.incarnation();
  connection_ = network_.connect(get_target_address(server->second), Role::kServer,
                                 TrafficClass::kSharedRequests, *this);
  batch_.set_receiver_target(server_);
  wire::ClientHello* hello = batch_.mutable_client_batch()->mutable_hello();
  hello->set_session(session_.get_id());
  hello->set_session_revision(session_.get_creation_revision());
  hello->set_generation(++generation_);
  hello->set_lease_generation(listener_.get_lease_generation());
  if (unanswered_interval_count_ > 0) {
    // The answer must not wait behind the resent requests.
    batch_.mutable_client_batch()->set_is_probe(true);
    send_batch();
  }
  send_task_.request();
  listener_.handle_connect(server_);
}

void ServerLink::disconnect() {
  if (is_connected()) network_.close(std::exchange(connection_, 0));
  reconnect_timer_.cancel();
  batch_.Clear();
  payload_.clear();
  payload_bytes_ = 0;
  lazy_since_.reset();
  silent_interval_count_ = 0;
  probe_age_.reset();
}

bool ServerLink::has_server_restarted() const {
  const auto server = session_.get_map().targets.find(server_);
  return server != session_.get_map().targets.end() && server->second.incarnation() != incarnation_;
}

void ServerLink::send(wire::DataRequest request, const BufferList& payload) {
  // The server needs the hello to credit the session with the progress of a large frame.
  if (!payload.empty() && batch_.client_batch().has_hello()) send_batch();
  for (const Buffer& buffer : payload) {
    payload_bytes_ += buffer.size();
    payload_.push_back(buffer);
  }
  add_request(std::move(request));
  send_task_.request();
}

void ServerLink::send_lazily(wire::DataRequest request) {
  if (!lazy_since_) lazy_since_ = runtime_.get_time();
  if (!try_extend_release(request, *batch_.mutable_client_batch())) add_request(std::move(request));
}

bool ServerLink::send_overdue_batch(TimePoint deadline) {
  if (lazy_since_ && *lazy_since_ <= deadline) send_batch();
  return lazy_since_.has_value();
}

void ServerLink::send_keepalive() {
  batch_.mutable_client_batch()->set_is_probe(true);
  batch_.mutable_client_batch()->mutable_keepalive()->set_map_revision(session_.get_map().revision);
  send_batch();
}

void ServerLink::request_relay(TargetId primary) {
  batch_.mutable_client_batch()->add_unreachable_primaries(primary);
  send_task_.request();
}

void ServerLink::check_liveness(int probe_delay) {
  if (take_receive_progress(network_, connection_)) {
    record_contact();
    last_payload_time_ = runtime_.get_time();  // Only file data makes a frame take that long.
    // A callback may be queued behind that frame. An empty batch stops the server's timeout.
    send_batch();
    batch_.mutable_client_batch();
    send_batch();
  }
  const bool is_unanswered =
      is_in_use() && (probe_age_ || failure_count_ > 0) && !network_.is_path_working(connection_);
  unanswered_interval_count_ = is_unanswered ? unanswered_interval_count_ + 1 : 0;
  if (!is_connected()) return;
  if (probe_age_) {
    // An overloaded server must not also be sent handshakes and resends.
    const int timeout = network_.is_path_working(connection_)
                            ? kMaxProbeTimeout
                            : std::min(kMinProbeTimeout * (1 + failure_count_), kMaxProbeTimeout);
    if (++*probe_age_ < timeout) return;
    SEAMFS_COVER("client.silent_connection");
    spdlog::debug("replacing a silent connection: server={}", server_);
    ++failure_count_;
    connect();
  } else if (++silent_interval_count_ >= probe_delay) {
    send_probe();
  }
}

void ServerLink::send_probe() {
  if (!probe_age_) probe_age_ = 0;
  batch_.mutable_client_batch()->set_is_probe(true);
  send_batch();
}

void ServerLink::record_contact() {
  failure_count_ = 0;
  unanswered_interval_count_ = 0;
  silent_interval_count_ = 0;
  probe_age_.reset();
}

void ServerLink::handle_message(ReceivedMessage message) {
  if (!message.header.has_server_batch()) {
    handle_close(message.connection, {EPROTO, "expected a ServerBatch"});
    return;
  }
  record_contact();
  if (!message.payload.empty()) last_payload_time_ = runtime_.get_time();
  listener_.handle_batch(server_, message.header.server_batch(), std::move(message.payload));
}

void ServerLink::handle_close(ConnectionId /*connection*/, const Error& reason) {
  SEAMFS_COVER("client.reconnect");
  if (failure_count_ == 0) {
    spdlog::debug("connection lost: server={} reason={}", server_, reason.message);
  }
  disconnect();
  const Duration delay =
      std::min(kMinReconnectDelay * (1 << std::min(failure_count_++, 10)), kMaxReconnectDelay);
  const Duration jitter(runtime_.generate_random() % (delay.count() / 2));
  reconnect_timer_.start(delay - jitter, [this] { connect(); });
}

void ServerLink::add_request(wire::DataRequest request) {
  wire::ClientBatch* batch = batch_.mutable_client_batch();
  if (!try_add_to_lookup(request, *batch)) *batch->add_requests() = std::move(request);
  if (payload_bytes_ >= kMaxBatchPayloadBytes || batch->requests_size() >= kMaxBatchRequestCount) {
    send_batch();
  }
}

void ServerLink::send_batch() {
  if (!batch_.has_client_batch()) return;
  network_.send(connection_, std::exchange(batch_, {}), std::exchange(payload_, {}));
  payload_bytes_ = 0;
  lazy_since_.reset();
}

}  // namespace seamfs::client
