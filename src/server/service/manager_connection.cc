#include "server/service/manager_connection.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

constexpr size_t kMaxUnansweredHeartbeats = 64;
constexpr size_t kHeartbeatPaddingBytes = 1500;
// Above the interval at which PeerMonitor repeats a report.
constexpr Duration kMaxResentReportAge = std::chrono::milliseconds(400);

}  // namespace

ManagerConnection::ManagerConnection(Runtime& runtime, Network& network,
                                     const ServerOptions& options, Observer& observer)
    : runtime_(runtime),
      network_(network),
      options_(options),
      observer_(observer),
      link_(runtime, network, options.manager_addresses, *this) {}

void ManagerConnection::start() {
  process_nonce_ = runtime_.generate_random();
  link_.start();
}

void ManagerConnection::send_heartbeat(wire::ServerHeartbeat heartbeat) {
  if (!link_.is_connected()) return;
  const bool is_first = !first_heartbeat_;
  if (is_first) first_heartbeat_ = heartbeat;
  heartbeat.set_server(options_.id);
  heartbeat.set_address(options_.advertised_address);
  heartbeat.set_host(options_.host);
  heartbeat.set_process_nonce(process_nonce_);
  heartbeat.set_applied_revision(map_.get_witnessed_revision());
  heartbeat.mutable_padding()->resize(kHeartbeatPaddingBytes);
  *heartbeat.mutable_file_digests() = offered_digests_;
  wire::ManagerRequest request;
  request.set_request_id(++last_request_id_);
  *request.mutable_heartbeat() = std::move(heartbeat);

  if (unanswered_heartbeats_.size() == kMaxUnansweredHeartbeats) unanswered_heartbeats_.pop_front();
  unanswered_heartbeats_.push_back({last_request_id_, runtime_.get_time()});
  link_.send(std::move(request));
  if (!is_first) return;
  drop_outdated_reports();
  for (const SentReport& report : recent_failure_reports_) link_.send(report.request);
}

void ManagerConnection::send(wire::ManagerRequest request) {
  if (request.has_failure_report()) {
    drop_outdated_reports();
    recent_failure_reports_.push_back({request, runtime_.get_time()});
  }
  link_.send(std::move(request));
}

void ManagerConnection::drop_outdated_reports() {
  while (!recent_failure_reports_.empty() &&
         runtime_.get_time() - recent_failure_reports_.front().send_time > kMaxResentReportAge) {
    recent_failure_reports_.pop_front();
  }
}

void ManagerConnection::handle_manager_connect() {
  first_heartbeat_.reset();
  is_manager_outdated_ = false;
  unanswered_heartbeats_.clear();
  link_.offer_placement(map_);
  if (!staged_files_) staged_files_ = map_.files;
  offered_digests_ = staged_files_->list_section_digests();
  observer_.handle_manager_connect();
}

void ManagerConnection::handle_manager_response(wire::ManagerResponse response) {
  if (response.has_error()) return handle_heartbeat_error(decode_error(response.error()));
  if (is_manager_outdated_ && !response.has_disk_command()) {
    SEAMFS_COVER("server.outdated_manager_ignored");
    return;
  }
  if (response.has_staged_files()) {
    if (staged_files_) staged_files_->apply_update(response.staged_files());
    return;
  }
  if (response.has_map_update() && !accept_map_update(response.map_update())) return;
  if (response.has_server() && !accept_grant(response.request_id())) return;
  observer_.handle_manager_response(std::move(response));
}

void ManagerConnection::update_forwarding_policy() {
  ForwardingPolicy policy{{options_.manager_addresses.begin(), options_.manager_addresses.end()},
                          map_.revoked_certificates};
  for (const auto& [id, target] : map_.targets) policy.addresses.insert(target.address());
  network_.set_forwarding_policy(std::move(policy));
}

void ManagerConnection::handle_heartbeat_error(const Error& error) {
  if (error.code == EEXIST || error.code == EACCES) {
    observer_.handle_replacement(error);
  } else if (std::exchange(last_logged_error_, error.message) != error.message) {
    spdlog::warn("the manager refused a heartbeat: {}", error.message);
  }
}

bool ManagerConnection::accept_grant(uint64_t request_id) {
  const auto heartbeat =
      std::ranges::find(unanswered_heartbeats_, request_id, &SentHeartbeat::request_id);
  if (heartbeat == unanswered_heartbeats_.end() || incarnation_ == 0) return false;
  heartbeat_time_ = heartbeat->send_time;
  unanswered_heartbeats_.erase(unanswered_heartbeats_.begin(), std::next(heartbeat));
  last_logged_error_.clear();
  return true;
}

// A disk that the manager has never marked up may have the revision of another installation (M12).
Revision ManagerConnection::find_seen_revision(const wire::MapUpdate& update) const {
  Revision revision = map_.get_witnessed_revision();
  if (!first_heartbeat_) return revision;
  for (const wire::TargetReport& report : first_heartbeat_->targets()) {
    const auto is_marked_up = [&](const wire::Target& target) {
      return target.id() == make_target_id(options_.id, report.disk_index()) && target.is_up();
    };
    if (report.applied_revision() != 0 || std::ranges::any_of(update.targets(), is_marked_up)) {
      revision = std::max(revision, report.seen_revision());
    }
  }
  return revision;
}

bool ManagerConnection::accept_staged_files(const wire::MapUpdate& snapshot) {
  if (staged_files_ && staged_files_->get_digest() == snapshot.file_digest()) {
    map_.files = *std::exchange(staged_files_, std::nullopt);
    offered_digests_.Clear();
    return true;
  }
  SEAMFS_COVER("server.wrong_file_state");
  spdlog::error(
      "reconnecting to the manager, whose snapshot does not match the state of the files: "
      "revision={}",
      snapshot.revision());
  link_.stop();
  link_.start();
  return false;
}

bool ManagerConnection::accept_map_update(const wire::MapUpdate& update) {
  // The manager is deposed, or its etcd has lost changes (M3).
  const Revision seen_revision = find_seen_revision(update);
  if (update.revision() < seen_revision && SEAMFS_RULE("M3")) {
    spdlog::warn("ignoring a manager with an old map: revision={} seen_revision={}",
                 update.revision(), seen_revision);
    is_manager_outdated_ = true;
    return false;
  }
  if (update.is_snapshot() && !accept_staged_files(update)) return false;
  map_.apply_update(update);
  if (!update.targets().empty() || !update.revoked_certificates().empty()) {
    update_forwarding_policy();
  }

  // All targets of a server have the incarnation of its newest process.
  for (const wire::Target& target : update.targets()) {
    if (get_server_id(target.id()) != options_.id) continue;
    if (incarnation_ != 0 && target.incarnation() != incarnation_) {
      observer_.handle_replacement(
          make_error(EEXIST, "another process runs as server {}: incarnation={} own_incarnation={}",
                     options_.id, target.incarnation(), incarnation_)
              .error());
      return false;
    }
    incarnation_ = target.incarnation();
  }
  if (incarnation_ == 0) {
    spdlog::error("the manager's map lacks server {}: revision={}", options_.id, map_.revision);
  }
  return incarnation_ != 0;
}

}  // namespace seamfs::server
