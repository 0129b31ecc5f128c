#include "shared/cluster/manager_link.h"

#include "shared/common/numbered_name.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCheckInterval = 200ms;
// After this long without a response the other managers are contacted too.
constexpr Duration kProbeDelay = 1s;
// A standby sends nothing, so only an empty message reveals that its host has restarted.
constexpr Duration kKeepaliveInterval = 1s;
// A silent connection is replaced, because TCP's retransmission backoff outlasts a partition.
constexpr Duration kSilenceTimeout = 4s;
// Replaces that while the path works, so that a busy manager is not also sent handshakes.
constexpr Duration kBusyTimeout = 20s;

// A connection with another node's certificate would stop a server. One with a read-only
// certificate would end a writable session, whose unsaved writes would be lost.
bool is_renewal(const CertificateInfo& previous, const CertificateInfo& current) {
  if (is_numbered_name(previous.name, "server-") || is_numbered_name(current.name, "server-")) {
    return current.name == previous.name;
  }
  return previous.is_read_only || !current.is_read_only;
}

}  // namespace

ManagerLink::ManagerLink(Runtime& runtime, Network& network, std::vector<std::string> addresses,
                         Listener& listener)
    : runtime_(runtime), network_(network), listener_(listener), timer_(runtime) {
  for (auto& address : addresses) managers_.push_back({.address = std::move(address)});
}

void ManagerLink::start() { check_connections(); }

void ManagerLink::stop() {
  timer_.cancel();
  disconnect_all_except(0);
}

void ManagerLink::offer_placement(const ClusterMap& map) {
  offered_placement_ = map.make_client_snapshot();
  offered_hash_ = map.hash_placement();
}

void ManagerLink::send(wire::ManagerRequest request) {
  if (leader_ == 0) return;
  if (request.request_id() != 0 && !unanswered_since_) unanswered_since_ = runtime_.get_time();
  if (offered_placement_) request.set_placement_hash(offered_hash_);
  // The expiry warning lasts until the connection with the previous certificate is replaced.
  if (!is_leader_connection_outdated_)
    request.set_certificate_expiry_time(certificate_.expiry_time);
  wire::Envelope envelope;
  *envelope.mutable_manager_request() = std::move(request);
  network_.send(leader_, std::move(envelope));
}

bool ManagerLink::is_rejected_by_all() const {
  return leader_ == 0 && std::ranges::none_of(managers_, [](const Manager& manager) {
           return manager.last_error.code == ETIMEDOUT;
         });
}

Error ManagerLink::get_connect_error() const {
  Error error{ETIMEDOUT, "no leading manager"};
  for (const Manager& manager : managers_) {
    if (error.code != EACCES) error.code = manager.last_error.code;
    error.message += fmt::format("; {}: {}", manager.address, manager.last_error.message);
  }
  if (error.code == ECONNREFUSED && !is_rejected_by_all()) error.code = ETIMEDOUT;
  return error;
}

void ManagerLink::handle_message(ReceivedMessage message) {
  if (!message.header.has_manager_response()) return;
  wire::ManagerResponse& response = *message.header.mutable_manager_response();
  if (response.has_encoded_map_update()) {
    const std::string encoded_update = std::move(*response.mutable_encoded_map_update());
    if (!response.mutable_map_update()->ParseFromString(encoded_update)) {
      network_.close(message.connection);
      return handle_close(message.connection, {EPROTO, "malformed map update"});
    }
  }
  if (response.is_leader()) {
    disconnect_all_except(message.connection);
    installation_id_ = response.request_id();
    listener_.handle_manager_connect();
  } else if (message.connection == leader_) {
    if (response.request_id() != 0) unanswered_since_.reset();
    if (response.map_update().is_snapshot()) complete_snapshot(*response.mutable_map_update());
    listener_.handle_manager_response(std::move(response));
  }
}

void ManagerLink::complete_snapshot(wire::MapUpdate& snapshot) {
  auto placement = std::exchange(offered_placement_, std::nullopt);
  if (!snapshot.keeps_placement() || !placement) return;
  snapshot.clear_keeps_placement();
  placement->clear_revision();
  snapshot.MergeFrom(*placement);
}

void ManagerLink::handle_close(ConnectionId connection, const Error& reason) {
  for (Manager& manager : managers_) {
    if (manager.connection != connection) continue;
    manager.connection = 0;
    manager.last_error = reason;
  }
  if (connection == leader_) disconnect_all_except(0);
}

void ManagerLink::check_certificate_renewal() {
  CertificateInfo certificate = network_.get_own_certificate();
  certificate_.expiry_time = certificate.expiry_time;  // Any later connection uses that file.
  // A connection may use a file that is no renewal, so the previous file's return is a change too.
  const uint64_t previous_serial = std::exchange(certificate_.serial, certificate.serial);
  if (certificate.serial == previous_serial) return;
  if (previous_serial != 0 && !is_renewal(certificate_, certificate)) return;
  certificate_ = std::move(certificate);
  // The leader's connection carries the requests until its replacement is greeted.
  is_leader_connection_outdated_ = leader_ != 0;
  for (Manager& manager : managers_) {
    const ConnectionId connection = std::exchange(manager.connection, 0);
    if (connection != leader_) network_.close(connection);
  }
}

bool ManagerLink::has_timed_out(ConnectionId connection, Duration silence) const {
  return silence > kBusyTimeout ||
         (silence > kSilenceTimeout && !network_.is_path_working(connection));
}

void ManagerLink::check_connections() {
  const TimePoint now = runtime_.get_time();
  const Duration silence = now - unanswered_since_.value_or(now);
  if (has_timed_out(leader_, silence)) disconnect_all_except(0);
  check_certificate_renewal();
  const bool needs_probes = leader_ == 0 || is_leader_connection_outdated_ || silence > kProbeDelay;

  for (Manager& manager : managers_) {
    if (leader_ != 0 && manager.connection == leader_) continue;
    if (manager.connection != 0 && has_timed_out(manager.connection, now - manager.connect_time)) {
      network_.close(std::exchange(manager.connection, 0));
      manager.last_error = {ETIMEDOUT, "no answer"};
    }
    if (manager.connection == 0 && needs_probes) {
      manager.connection =
          network_.connect(manager.address, Role::kManager, TrafficClass::kControl, *this);
      manager.connect_time = manager.keepalive_time = now;
    } else if (manager.connection != 0 && now - manager.keepalive_time >= kKeepaliveInterval) {
      network_.send(manager.connection, wire::Envelope());
      manager.keepalive_time = now;
    }
  }
  timer_.start(kCheckInterval, [this] { check_connections(); });
}

void ManagerLink::disconnect_all_except(ConnectionId kept) {
  for (Manager& manager : managers_) {
    if (manager.connection != kept) network_.close(std::exchange(manager.connection, 0));
  }
  if (std::exchange(is_leader_connection_outdated_, false)) network_.close(leader_);
  leader_ = kept;
  unanswered_since_.reset();
}

}  // namespace seamfs
