#include "server/service/manager_session.h"

#include "server/service/leases/lease_reclaim.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

constexpr int kResponsiveHeartbeatCount = 4;

MapChange describe_update(const ClusterMap& map, const wire::MapUpdate& update) {
  MapChange change{.is_snapshot = update.is_snapshot(),
                   .has_group_changes = update.is_snapshot() || !update.groups().empty()};
  for (const auto& session : update.sessions()) {
    if (session.state() == wire::Session::EXPIRING)
      change.expiring_sessions.push_back(session.id());
    if (session.state() == wire::Session::ENDED) change.ended_sessions.push_back(session.id());
    if (session.suspension_revision() != 0) change.suspending_sessions.push_back(session.id());
    const auto previous = map.sessions.find(session.id());
    if (previous != map.sessions.end() &&
        previous->second.lease_generation() != session.lease_generation()) {
      change.suspended_sessions.push_back(session.id());
    }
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

void ManagerSession::start() {
  metadata_replica_.load_revision_key([this] { send_heartbeat(); });
}

void ManagerSession::send_heartbeat() {
  wire::ManagerRequest request;
  wire::ServerHeartbeat& heartbeat = *request.mutable_heartbeat();
  heartbeat.set_newest_seen_revision(store_.get_seen_revision());
  wire::TargetReport& report = *heartbeat.add_targets() = observer_.make_report();
  report.set_applied_revision(map_.revision);
  report.set_seen_revision(store_.get_seen_revision());
  report.set_durable_seen_revision(store_.get_durable_seen_revision());
  report.set_revision_key(metadata_replica_.get_revision_key());
  report.set_has_unidentified_data(metadata_replica_.has_unidentified_data());
  if (map_.revision == 0) {
    for (const GroupId group : store_.list_groups()) report.add_stored_groups(group);
  }
  send(std::move(request));
}

bool ManagerSession::is_manager_responsive() const {
  return runtime_.get_time() < responsive_until_;
}

Status ManagerSession::record_creation_revision(Revision revision) {
  if (contains_value(last_grant_.skipped_revisions(), revision)) {
    SEAMFS_COVER("server.lost_file_refused");
    return make_error(ESTALE, "etcd has lost the creation of the file: creation_revision={}",
                      revision);
  }
  // The manager refuses to serve until it has reached a persisted revision.
  if (revision > store_.get_seen_revision()) store_.raise_seen_revision(revision);
  return {};
}

void ManagerSession::handle_response(const wire::ManagerResponse& response, FileStateTable files,
                                     TimePoint heartbeat_time) {
  if (response.has_map_update()) {
    apply_map_update(response.map_update(), std::move(files));
  } else if (response.has_open_files()) {
    observer_.handle_open_files(response.open_files());
  } else if (response.has_server()) {
    handle_grant(response.server(), heartbeat_time);
  } else if (response.has_disk_command()) {
    if (response.disk_command().has_stop_serving()) is_registered_ = false;
    metadata_replica_.handle_command(response.disk_command());
  }
}

void ManagerSession::update_scrub(uint64_t generation) {
  constexpr Duration kScrubSaveDelay = std::chrono::minutes(1);  // Many checkpoint intervals.
  if (!scrub_generation_) {
    const auto stored_generation = metadata_replica_.get_stored_scrub_generation();
    saved_scrub_generation_ =
        SEAMFS_RULE("scrub.missed") ? stored_generation.value_or(generation) : generation;
    scrub_generation_ = saved_scrub_generation_;
  }
  if (generation > std::exchange(*scrub_generation_, generation)) {
    observer_.start_scrub();
    scrub_save_time_ = runtime_.get_time() + kScrubSaveDelay;
  }
  // The store resumes a scrub only after a checkpoint. Until then a restart must start it again.
  if (saved_scrub_generation_ != generation &&
      (runtime_.get_time() >= scrub_save_time_ || !store_.get_statistics().is_scrubbing ||
       !SEAMFS_RULE("scrub.checkpoint"))) {
    saved_scrub_generation_ = generation;
  }
}

void ManagerSession::handle_grant(const wire::ServerGrant& grant, TimePoint heartbeat_time) {
  responsive_until_ = heartbeat_time + kResponsiveHeartbeatCount * options_.heartbeat_interval;
  last_grant_ = grant;
  update_scrub(grant.scrub_generation());
  wire::ServerGrant saved_grant = grant;
  saved_grant.set_scrub_generation(saved_scrub_generation_);
  metadata_replica_.handle_grant(saved_grant);
  if (!std::exchange(is_registered_, true)) observer_.handle_registration();
}

void ManagerSession::apply_map_update(const wire::MapUpdate& update, FileStateTable files) {
  MapChange change = describe_update(map_, update);
  std::map<SessionId, wire::Session> previous_sessions;
  if (update.is_snapshot()) previous_sessions = std::move(map_.sessions);
  if (update.is_snapshot() && map_.groups.empty()) metadata_replica_.discard_grant();
  const bool is_first_snapshot = map_.revision == 0;
  if (update.is_snapshot()) {
    if (!is_first_snapshot) change.deleted_inodes = files.list_deletions_absent_from(map_.files);
    map_.files = std::move(files);
  }
  map_.apply_update(update);
  metadata_replica_.record_update(update);
  if (is_first_snapshot && !map_.files.empty()) {
    metadata_replica_.save_state([this, saved_files = map_.files]() mutable {
      observer_.handle_first_tombstones(std::move(saved_files));
    });
  }
  for (const auto& [id, session] : previous_sessions) {
    if (!map_.sessions.contains(id)) change.ended_sessions.push_back(id);
  }
  if (update.is_snapshot() || !update.sessions().empty()) write_stamp_ = compute_write_stamp(map_);
  store_.raise_seen_revision(map_.get_witnessed_revision());
  save_map(update, change.deleted_inodes);
  observer_.handle_map_change(change);
}

void ManagerSession::save_map(const wire::MapUpdate& update, const RangeSet& deleted_inodes) {
  if (!deleted_inodes.empty()) {
    metadata_replica_.save_state(
        [this, deleted_inodes] { observer_.handle_saved_tombstones(deleted_inodes); });
  } else if (!update.targets().empty() || !update.groups().empty() ||
             !update.truncations().empty() || !update.authorizations().empty() ||
             !update.revoked_certificates().empty() || has_file_changes(update)) {
    metadata_replica_.save_state(nullptr);
  }
}

}  // namespace seamfs::server
