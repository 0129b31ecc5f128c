#include "server/service/manager_session.h"

#include <spdlog/spdlog.h>

#include "shared/cluster/revision_signature.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

constexpr size_t kMaxUnansweredHeartbeats = 64;
constexpr int kResponsiveHeartbeatCount = 4;
// Clock rates differ by at most 1%.
constexpr int kUsableLeasePercent = 98;

MapChange describe_update(const wire::MapUpdate& update) {
  MapChange change{.is_snapshot = update.is_snapshot(),
                   .has_group_changes = update.is_snapshot() || !update.groups().empty()};
  for (const auto& session : update.sessions()) {
    if (session.state() == wire::Session::EXPIRING)
      change.expiring_sessions.push_back(session.id());
    if (session.state() == wire::Session::ENDED) change.ended_sessions.push_back(session.id());
  }
  for (const auto& truncation : update.truncations()) {
    // The next truncation of a file may replace the previous one within one update.
    if (truncation.phase() != wire::Truncation::APPLYING) {
      change.thawed_inodes.push_back(truncation.inode());
    }
  }
  for (const auto& inodes : update.deleted_inodes()) {
    change.deleted_inodes.insert(decode_range(inodes));
  }
  return change;
}

}  // namespace

ManagerSession::ManagerSession(Runtime& runtime, Network& network, Store& store,
                               const ServerOptions& options, Observer& observer)
    : runtime_(runtime),
      store_(store),
      options_(options),
      observer_(observer),
      link_(runtime, network, options.manager_addresses, *this) {}

void ManagerSession::start() {
  process_nonce_ = runtime_.generate_random();
  link_.start();
}

void ManagerSession::stop() {
  link_.stop();
  lease_end_ = TimePoint::min();
}

void ManagerSession::send_heartbeat() {
  if (!link_.is_connected()) return;
  wire::ManagerRequest request;
  request.set_request_id(++last_request_id_);
  wire::ServerHeartbeat& heartbeat = *request.mutable_heartbeat();
  heartbeat.set_server(options_.id);
  heartbeat.set_address(options_.advertised_address);
  heartbeat.set_host(options_.host);
  heartbeat.set_process_nonce(process_nonce_);
  heartbeat.set_applied_revision(map_.revision);
  heartbeat.set_newest_seen_revision(store_.get_seen_revision());
  wire::TargetReport& report = *heartbeat.add_targets();
  report.set_disk_index(0);
  report.set_applied_revision(map_.revision);
  *report.mutable_statistics() = observer_.get_statistics();

  if (unanswered_heartbeats_.size() == kMaxUnansweredHeartbeats) unanswered_heartbeats_.pop_front();
  unanswered_heartbeats_.push_back({last_request_id_, runtime_.get_time()});
  link_.send(std::move(request));
}

bool ManagerSession::has_lease() const {
  return runtime_.get_time() < lease_end_ || !SEAMFS_RULE("L6.server");
}

bool ManagerSession::is_manager_responsive() const {
  return runtime_.get_time() < responsive_until_;
}

Status ManagerSession::record_creation_revision(Revision revision, uint64_t signature) {
  if (contains_value(last_grant_.skipped_revisions(), revision)) {
    SEAMFS_COVER("server.lost_file_refused");
    return make_error(ESTALE, "etcd has lost the creation of the file: creation_revision={}",
                      revision);
  }
  // The manager refuses to serve until it has reached a persisted revision.
  if (revision > store_.get_seen_revision() &&
      signature == sign_revision(last_grant_.revision_key(), revision)) {
    store_.raise_seen_revision(revision);
  }
  return {};
}

void ManagerSession::handle_manager_connect() {
  min_snapshot_revision_ = store_.get_seen_revision();
  is_manager_outdated_ = false;
  unanswered_heartbeats_.clear();
  send_heartbeat();
}

void ManagerSession::handle_manager_response(wire::ManagerResponse response) {
  if (response.has_error()) {
    handle_heartbeat_error(decode_error(response.error()));
  } else if (is_manager_outdated_) {
    SEAMFS_COVER("server.outdated_manager_ignored");
  } else if (response.has_map_update()) {
    apply_map_update(response.map_update());
  } else if (response.has_server()) {
    handle_grant(response.request_id(), response.server());
  }
}

void ManagerSession::handle_heartbeat_error(const Error& error) {
  if (error.code == EEXIST) {
    observer_.handle_replacement(error);
  } else if (std::exchange(last_logged_error_, error.message) != error.message) {
    spdlog::warn("the manager refused a heartbeat: {}", error.message);
  }
}

void ManagerSession::handle_grant(uint64_t request_id, const wire::ServerGrant& grant) {
  const auto heartbeat =
      std::ranges::find(unanswered_heartbeats_, request_id, &SentHeartbeat::request_id);
  if (heartbeat == unanswered_heartbeats_.end() || incarnation_ == 0) return;
  const bool had_lease = has_lease();
  const Duration timeout = std::chrono::milliseconds(grant.timeout_ms());
  lease_end_ = std::max(lease_end_, heartbeat->send_time + timeout * kUsableLeasePercent / 100);
  responsive_until_ =
      heartbeat->send_time + kResponsiveHeartbeatCount * options_.heartbeat_interval;
  unanswered_heartbeats_.erase(unanswered_heartbeats_.begin(), std::next(heartbeat));
  last_logged_error_.clear();
  last_grant_ = grant;

  if (scrub_generation_ && grant.scrub_generation() > *scrub_generation_) store_.start_scrub();
  scrub_generation_ = grant.scrub_generation();
  if (!had_lease) observer_.handle_lease_start();
}

void ManagerSession::apply_map_update(const wire::MapUpdate& update) {
  // The manager is deposed, or its etcd has lost changes (M3).
  if (update.revision() < std::max(map_.revision, min_snapshot_revision_) && SEAMFS_RULE("M3")) {
    spdlog::warn("ignoring a manager with an old map: revision={} seen_revision={}",
                 update.revision(), store_.get_seen_revision());
    is_manager_outdated_ = true;
    return;
  }
  MapChange change = describe_update(update);
  std::map<SessionId, wire::Session> previous_sessions;
  if (update.is_snapshot()) previous_sessions = std::move(map_.sessions);
  map_.apply_update(update);
  for (const auto& [id, session] : previous_sessions) {
    if (!map_.sessions.contains(id)) change.ended_sessions.push_back(id);
  }
  store_.raise_seen_revision(map_.revision);

  const auto server = map_.targets.find(options_.id);
  const uint64_t incarnation = server == map_.targets.end() ? 0 : server->second.incarnation();
  if (incarnation == 0) {
    spdlog::error("the manager's map lacks server {}: revision={}", options_.id, map_.revision);
    return;
  }
  if (incarnation_ != 0 && incarnation != incarnation_) {
    observer_.handle_replacement(
        make_error(EEXIST, "another process runs as server {}: incarnation={} own_incarnation={}",
                   options_.id, incarnation, incarnation_)
            .error());
    return;
  }
  incarnation_ = incarnation;
  observer_.handle_map_change(change);
  // The expiry completes once every primary has acknowledged that it refuses the session (L5).
  if (!change.expiring_sessions.empty()) send_heartbeat();
}

}  // namespace seamfs::server
