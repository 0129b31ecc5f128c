#include "server/replication/peer_monitor.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

using namespace std::chrono_literals;

// The holder's share of a lease. The rest covers the difference between the clock rates.
constexpr Duration kUsableLeaseDuration = kBackupLeaseDuration * 97 / 100;
constexpr Duration kSilenceTimeout = 900ms;
constexpr Duration kLoggedSilence = 300ms;
constexpr Duration kFirstReplyTimeout = 4s;  // Includes the TLS handshake.
// Not zero, so that targets that are stopped together do not drop each other from in-sync sets.
constexpr Duration kRefusalTimeout = 150ms;
constexpr Duration kReconnectTimeout = 3s;
constexpr Duration kReportInterval = 300ms;

}  // namespace

PeerMonitor::PeerMonitor(Runtime& runtime, Network& network, MemberId self, Observer observer)
    : runtime_(runtime),
      network_(network),
      self_(self),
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
    check_silence(target, peer);
    send_heartbeat(target);
  }
}

void PeerMonitor::check_silence(TargetId target, Peer& peer) {
  const Duration timeout = peer.has_replied ? kSilenceTimeout : kFirstReplyTimeout;
  if (peer.silence < (peer.is_refusing ? kRefusalTimeout : timeout)) return;
  if (!peer.is_suspected) {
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
  peer.silence = {};
  peer.has_replied = true;
  peer.is_refusing = false;
  peer.is_suspected = false;

  const wire::PeerHeartbeatReply& reply = message.heartbeat_reply();
  if (reply.required_revision() > applied_revision_ && SEAMFS_RULE("R2")) {
    SEAMFS_COVER("replication.lease_withheld");
    return;
  }
  const TimePoint now = runtime_.get_time();
  const bool had_lease = now < peer.lease_expiry;
  peer.lease_expiry =
      std::min(now, TimePoint(Duration(reply.send_time_ns()))) + kUsableLeaseDuration;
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
