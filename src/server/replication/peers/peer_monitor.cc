#include "server/replication/peers/peer_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

using namespace std::chrono_literals;

// The holder's share of a lease. The rest covers the difference between the clock rates.
constexpr Duration kUsableLeaseDuration = kBackupLeaseDuration * 97 / 100;
constexpr Duration kSilenceTimeout = 900ms;
// While most peers answer late, the timeout is this multiple of their recent delays. Each long
// delay has a limited weight in those, so that a single interruption changes little.
constexpr int kTimeoutPerDelay = 5;
constexpr int kDelayWeightDivisor = 4;
constexpr Duration kDelayDecayTime = 20s;
constexpr Duration kLoggedSilence = 300ms;
constexpr Duration kFirstReplyTimeout = 4s;  // Includes the TLS handshake.
// While the peer's operating system acknowledges. After a restart, all clients connect too.
constexpr Duration kBusyFirstReplyTimeout = 15s;
// Not zero, so that targets that are stopped together do not drop each other from in-sync sets.
constexpr Duration kRefusalTimeout = 150ms;
constexpr Duration kReconnectTimeout = 3s;
constexpr Duration kReportInterval = 300ms;

}  // namespace

PeerMonitor::PeerMonitor(Runtime& runtime, Network& network, MemberId self,
                         FailureTimeouts timeouts, Observer observer)
    : runtime_(runtime),
      network_(network),
      self_(self),
      timeouts_(timeouts),
      observer_(std::move(observer)),
      dialer_(network, self,
              {.traffic_class = TrafficClass::kControl,
               .silence_timeout = kReconnectTimeout,
               .handle_reply =
                   [this](TargetId target, const ReceivedMessage& reply) {
                     handle_reply(target, reply.header.peer_message());
                   },
               .handle_disconnect =
                   [this](TargetId target, const Error& reason) {
                     if (reason.code == ECONNREFUSED) peers_.at(target).is_refusing = true;
                   }}) {}

void PeerMonitor::set_peers(const PeerTable& peers) {
  dialer_.set_peers(peers);
  std::erase_if(peers_, [&](const auto& entry) { return !peers.contains(entry.first); });
  for (const auto& [id, target] : peers) {
    Peer& peer = peers_[id];
    if (peer.incarnation == target->incarnation()) continue;
    peer = {.incarnation = target->incarnation()};
    send_heartbeat(id);
  }
}

void PeerMonitor::advance_time(Duration elapsed, bool is_disk_stalled) {
  if (is_disk_stalled && !is_disk_stalled_) {
    SEAMFS_COVER("replication.disk_stalled");
    spdlog::error("target={} leaves its groups: a disk operation does not complete", self_.target);
  }
  is_disk_stalled_ = is_disk_stalled;
  if (is_disk_stalled) report_failure(self_, false);
  dialer_.advance_time(elapsed);
  for (auto& [target, peer] : peers_) {
    peer.silence += elapsed;
    peer.recent_delay -= peer.recent_delay * elapsed.count() / kDelayDecayTime.count();
    check_silence(target, peer);
    if (peer.has_replied && !peer.is_suspected && peer.silence > 2 * kHeartbeatInterval) {
      delays_.add_heartbeat_delay(target, peer.silence - kHeartbeatInterval);
    }
    send_heartbeat(target);
  }
}

// In an overloaded cluster, each suspicion would add resyncs to the load.
Duration PeerMonitor::compute_silence_timeout(TargetId target) const {
  std::vector<Duration> delays;
  for (const auto& [id, peer] : peers_) {
    if (get_server_id(id) != get_server_id(target) && peer.has_replied && !peer.is_suspected) {
      delays.push_back(peer.recent_delay);
    }
  }
  if (delays.empty() || !SEAMFS_RULE("R2.overload")) return kSilenceTimeout;
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  std::ranges::nth_element(delays, median);
  return std::max(kSilenceTimeout, kTimeoutPerDelay * *median);
}

void PeerMonitor::check_silence(TargetId target, Peer& peer) {
  const Duration timeout =
      timeouts_.extend(peer.has_replied ? kSilenceTimeout : kFirstReplyTimeout);
  if (peer.silence < (peer.is_refusing ? kRefusalTimeout : timeout)) return;
  if (!peer.is_suspected) {
    if (!peer.is_refusing && peer.silence < compute_silence_timeout(target)) return;
    if (!peer.has_replied && !peer.is_refusing && peer.silence < kBusyFirstReplyTimeout &&
        network_.is_path_working(dialer_.get_connection(target))) {
      return;
    }
    SEAMFS_COVER("replication.peer_suspected");
    spdlog::warn("target={} suspects target={}: silence_ms={} is_connection_refused={}",
                 self_.target, target, peer.silence / 1ms, peer.is_refusing);
    peer.is_suspected = true;
    observer_.handle_suspicion(target);
  }
  if (runtime_.get_time() < peer.next_report_time) return;
  peer.next_report_time = runtime_.get_time() + kReportInterval;
  report_failure({target, peer.incarnation}, peer.is_refusing);
}

void PeerMonitor::report_failure(MemberId suspect, bool is_connection_refused) {
  wire::ManagerRequest request;
  encode_member(suspect, request.mutable_failure_report()->mutable_suspect());
  request.mutable_failure_report()->set_is_connection_refused(is_connection_refused);
  observer_.send_to_manager(std::move(request));
}

void PeerMonitor::send_heartbeat(TargetId target) {
  wire::Envelope request;
  wire::PeerHeartbeat& heartbeat = *request.mutable_peer_message()->mutable_heartbeat();
  heartbeat.set_send_time_ns(runtime_.get_time().time_since_epoch().count());
  heartbeat.set_applied_revision(applied_revision_);
  dialer_.send_request(target, std::move(request));
}

void PeerMonitor::handle_heartbeat(ConnectionId connection, const wire::PeerMessage& message) {
  if (is_disk_stalled_) return;
  Grant& grant = grants_[message.sender().target()];
  const bool was_revoked = grant.applied_revision < grant.required_revision;
  grant.expiry = runtime_.get_time() + kBackupLeaseDuration;
  grant.incarnation = message.sender().incarnation();
  grant.applied_revision = message.heartbeat().applied_revision();

  wire::Envelope envelope;
  wire::PeerHeartbeatReply& reply = *envelope.mutable_peer_message()->mutable_heartbeat_reply();
  reply.set_send_time_ns(message.heartbeat().send_time_ns());
  reply.set_required_revision(grant.required_revision);
  observer_.extend_heartbeat_reply(message.sender().target(), reply);
  network_.send(connection, std::move(envelope));
  if (was_revoked) observer_.handle_lease_change();
}

void PeerMonitor::handle_reply(TargetId target, const wire::PeerMessage& message) {
  if (!message.has_heartbeat_reply()) return;
  Peer& peer = peers_.at(target);
  if (peer.is_suspected || (peer.has_replied && peer.silence >= kLoggedSilence)) {
    spdlog::info("target={} reaches target={} after silence_ms={}", self_.target, target,
                 peer.silence / 1ms);
  }
  const wire::PeerHeartbeatReply& reply = message.heartbeat_reply();
  observer_.handle_heartbeat_reply(reply);
  const TimePoint now = runtime_.get_time();
  const TimePoint send_time = std::min(now, TimePoint(Duration(reply.send_time_ns())));
  if (peer.has_replied && !peer.is_suspected) {
    delays_.add_heartbeat_delay(target, now - std::max(send_time, now - kReconnectTimeout));
  }
  const Duration delay =
      std::min(now - std::exchange(peer.reply_time, now) - kHeartbeatInterval, kSilenceTimeout);
  if (peer.has_replied && delay > peer.recent_delay) {
    peer.recent_delay += (delay - peer.recent_delay) / kDelayWeightDivisor;
  }
  peer.silence = {};
  peer.has_replied = true;
  peer.is_refusing = false;
  peer.is_suspected = false;

  if (reply.required_revision() > applied_revision_ && SEAMFS_RULE("R2")) {
    SEAMFS_COVER("replication.lease_withheld");
    return;
  }
  const bool had_lease = now < peer.lease_expiry;
  peer.lease_expiry = send_time + kUsableLeaseDuration;
  if (!had_lease) observer_.handle_lease_change();
}

bool PeerMonitor::is_suspected(TargetId target) const {
  const auto peer = peers_.find(target);
  return peer == peers_.end() || peer->second.is_suspected;
}

bool PeerMonitor::holds_lease_from(MemberId backup, TimePoint now) const {
  const auto peer = peers_.find(backup.target);
  return peer != peers_.end() && peer->second.incarnation == backup.incarnation &&
         now < peer->second.lease_expiry;
}

OutstandingLease PeerMonitor::revoke_lease(MemberId primary, Revision revision) {
  Grant& grant = grants_[primary.target];
  grant.required_revision = std::max(grant.required_revision, revision);
  return {grant.expiry, primary, revision};
}

bool PeerMonitor::has_ended(const OutstandingLease& lease) const {
  if (runtime_.get_time() >= lease.expiry) return true;
  const auto grant = grants_.find(lease.holder.target);
  return grant != grants_.end() && grant->second.incarnation == lease.holder.incarnation &&
         grant->second.applied_revision >= lease.revocation;
}

}  // namespace seamfs::replication
