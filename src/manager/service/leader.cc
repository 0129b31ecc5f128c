#include "manager/service/leader.h"

#include <spdlog/spdlog.h>

#include "manager/service/certificate_report.h"
#include "manager/service/storage/keys.h"
#include "shared/cluster/installation_id.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 50ms;
// An idle leader commits this often, to keep its term and to answer renewals and heartbeats.
constexpr Duration kCommitInterval = 225ms;
// A leader that still waits for servers after this long lets another manager try.
constexpr Duration kRevisionCheckTimeout = 12s;
constexpr uint32_t kKeysPerPage = 2000;
constexpr size_t kMaxRequestsPerConnection = 8192;

bool is_recovery_request(const wire::ManagerRequest& message) {
  return message.has_recover() || message.has_upload_backup();
}

}  // namespace

Leader::Leader(const ManagerContext& context, const ElectionResult& election,
               Committer::LossHandler handle_loss)
    : context_(context),
      committer_(context.runtime, context.store, election.head, std::move(handle_loss)),
      state_(context, committer_),
      service_(state_, disks_),
      revision_check_(election.is_warm, context.options.initial_server_count),
      tick_timer_(context.runtime) {
  if (election.head.is_recovering()) {
    refuse_service(std::unexpected(RevisionCheck::make_refusal("a recovery was interrupted")));
  }
  if (election.newest_seen_revision > election.head.last_recovery().revision()) {
    refuse_service(RevisionCheck::compare_revisions("this manager", election.newest_seen_revision,
                                                    election.head));
  }
  load_page(std::string(keys::kState));
}

void Leader::enqueue_request(Request request) {
  const wire::ManagerRequest& message = request.message;
  // A store without groups may be a lost one, so its answer must not stop a probing client (M12).
  const bool is_probe = message.has_renew_session() && message.session() == 0;
  RequestQueue& queue = message.has_namespace_request() || message.has_open_session() || is_probe
                            ? client_queue_
                            : control_queue_;
  if (queue.count_requests(request.connection) + held_queue_.count_requests(request.connection) >=
      kMaxRequestsPerConnection) {
    spdlog::warn("closing a connection with {} waiting requests", kMaxRequestsPerConnection);
    return context_.connections.close(request.connection);
  }
  queue.push_back(std::move(request));
  schedule_step();
}

void Leader::handle_accept() {
  has_ungreeted_connections_ = true;
  schedule_step();
}

bool Leader::is_isolated() const {
  if (refusal_) return false;
  if (state_.head.is_serving()) return service_.get_isolation().is_majority_silent();
  return state_.get_active_time().time_since_epoch() > kRevisionCheckTimeout;
}

wire::ManagerStatistics Leader::get_statistics() const {
  wire::ManagerStatistics statistics = context_.statistics;
  const ClusterMap& map = state_.map;
  statistics.set_is_leader(1);
  statistics.set_backup_age_seconds(
      std::chrono::ceil<std::chrono::seconds>(backup_.get_age()).count());
  statistics.set_backup_copies(backup_.get_copy_count());
  statistics.set_sessions(map.sessions.size());
  statistics.set_writers(service_.get_writers().count_open_writers());
  statistics.set_stalled_writers(list_stalled_writers().size());
  statistics.set_reserved_bytes(service_.get_reservations().count_unwritten_bytes());
  statistics.set_degraded_stripe_sets(service_.get_stripe_repairs().list_degraded_sets().size());
  statistics.set_degraded_groups(std::ranges::count_if(
      map.groups, [&map](const auto& entry) { return !map.is_fully_replicated(entry.second); }));
  return statistics;
}

// Pages are read by writing transactions, which keep the term during a long load.
void Leader::load_page(std::string first_key) {
  const RangeRead range{std::move(first_key), keys::make_prefix_end(keys::kState), kKeysPerPage,
                        /*checks_all_copies=*/true};
  committer_.commit(state_.head, {.reads = {range}},
                    [this](ReadResults results) { handle_page(results.front()); });
}

void Leader::handle_page(std::vector<KeyValue>& records) {
  for (KeyValue& record : records) {
    if (state_.load_record(record)) refuse_service(service_.load_record(record));
  }
  state_.map.files.apply_update(std::exchange(state_.loaded_files, {}));
  if (records.size() == kKeysPerPage) return load_page(keys::make_successor(records.back().key));
  state_.finish_load();
  handle_tick();
}

void Leader::handle_tick() {
  tick_timer_.start(kTickInterval, [this] { handle_tick(); });
  is_tick_due_ = true;
  requeue_requests(conflicting_requests_);
}

void Leader::schedule_step() {
  if (committer_.is_busy() || std::exchange(is_step_scheduled_, true)) return;
  context_.runtime.defer(scope_.bind([this] {
    is_step_scheduled_ = false;
    if (!committer_.is_busy()) run_step();  // The end of a transaction schedules the next step.
  }));
}

void Leader::run_step() {
  state_.advance_active_time();
  if (const auto& corruption = state_.get_corruption(); corruption && !refusal_) {
    refuse_service(std::unexpected(
        RevisionCheck::make_refusal(corruption->message + " in every etcd member that runs")));
  }
  // Without the lease a greeting could draw peers away from a newer leader.
  if (committer_.has_lease() && std::exchange(has_ungreeted_connections_, false)) {
    context_.connections.announce_leadership(derive_installation_id(state_.head.revision_key()));
  }
  // Two clusters that were formatted with one cluster ID must not share revisions.
  if (state_.head.is_serving() && !state_.map.groups.empty() &&
      state_.head.skipped_revisions().empty()) {
    skip_revisions();
  }
  execute_queue(control_queue_);
  if (service_.take_lease_progress()) requeue_requests(conflicting_requests_);
  if (is_tick_due_ && !refusal_ && disks_.are_most_disks_foreign()) {
    refuse_service(std::unexpected(
        RevisionCheck::make_refusal("most disks hold the data of another installation than etcd")));
  }
  update_service_state();

  // Timeouts are checked only after the heartbeats and renewals that have arrived.
  const bool is_tick_due = control_queue_.empty() && std::exchange(is_tick_due_, false);
  if (is_tick_due && state_.head.is_serving()) service_.check_timeouts();
  if (refusal_ || (state_.head.is_serving() && !state_.map.groups.empty())) {
    execute_queue(client_queue_);
  } else if (is_tick_due) {
    drop_abandoned_requests(client_queue_);
    drop_abandoned_requests(held_queue_);
  }
  if (state_.head.is_serving()) service_.complete_batch();
  if (is_tick_due) disks_.check_timeouts();
  if (state_.head.is_serving()) {
    scrubber_.advance_scrub();
    backup_.advance_backup();
  }
  if (recovery_.advance_recovery()) return committer_.resign("it has recovered the metadata");

  const Duration commit_age = context_.runtime.get_time() - committer_.get_last_commit_start();
  state_.submit_batch(commit_age >= kCommitInterval, [this] { requeue_requests(retries_); });
}

void Leader::update_service_state() {
  if (!refusal_ && !state_.head.is_serving() && !find_reason_to_wait()) {
    spdlog::info("serving: term={} revision={}", state_.head.term(), state_.head.revision());
    if (!state_.map.groups.empty()) skip_revisions();
    state_.head.set_is_serving(true);
    if (state_.head.revision_key() == 0) {
      state_.head.set_revision_key(context_.runtime.generate_random());
    }
    service_.start(revision_check_.is_warm());
  }
  if (held_queue_.empty() || (!refusal_ && !state_.head.is_serving())) return;
  while (!control_queue_.empty()) held_queue_.push_back(control_queue_.pop_front());
  std::swap(held_queue_, control_queue_);
  execute_queue(control_queue_);
}

void Leader::skip_revisions() {
  RevisionCheck::skip_revisions(state_.head, context_.runtime.generate_random());
  state_.mark_changed();
}

void Leader::execute_queue(RequestQueue& queue) {
  while (!queue.empty() && !state_.is_batch_full()) execute_request(queue.pop_front());
}

void Leader::execute_request(Request request) {
  if (request.message.has_get_status()) {
    // It names the clients and files of the whole cluster.
    if (state_.map.find_authorization(request.peer.certificate.name) == nullptr) {
      return respond_with_status(request.get_caller());
    }
    return state_.respond_with_error(
        request.get_caller(), {EACCES, "the status needs a certificate without an authorization"});
  }
  if (request.message.has_disk_reply()) return disks_.handle_reply(std::move(request));
  if (request.message.has_heartbeat()) {
    // No process registers while service is refused, and the recovery needs all their disks.
    disks_.record_heartbeat(request, !refusal_ && service_.get_registration().has_other_process(
                                                      request.message.heartbeat()));
    if (const Status status = disks_.exclude_foreign_disks(*request.message.mutable_heartbeat());
        !status) {
      return state_.respond_with_error(request.get_caller(), status.error());
    }
    check_heartbeat(request.message.heartbeat());
  }
  if (!refusal_ && !state_.head.is_serving() && !is_recovery_request(request.message)) {
    if (request.message.has_failure_report()) {
      revision_check_.record_suspect(request.message.failure_report().suspect().target());
    }
    return held_queue_.push_back(std::move(request));
  }

  const Status status = dispatch_request(request);
  if (status) return;
  if (status.error().code == kCacheMiss) return retries_.push_back(std::move(request));
  if (status.error().code == kLeaseConflict) {
    return conflicting_requests_.push_back(std::move(request));
  }
  state_.respond_with_error(request.get_caller(), status.error());
}

Status Leader::dispatch_request(const Request& request) {
  if (is_recovery_request(request.message)) {
    return recovery_.execute_request(request, refusal_.has_value());
  }
  if (refusal_) return std::unexpected(*refusal_);
  if (request.message.has_read_backup()) return backup_.read_backup(request);
  return service_.execute_request(request);
}

void Leader::check_heartbeat(const wire::ServerHeartbeat& heartbeat) {
  // A newer leader also explains a higher revision. Then the next transaction ends this term.
  refuse_service(RevisionCheck::check_heartbeat(heartbeat, state_.head, state_.map));
  if (const auto& archive = service_.get_revision_archive(); archive.is_needed_for(heartbeat)) {
    refuse_service(
        RevisionCheck::check_heartbeat(heartbeat, archive.make_complete_head(), state_.map));
  }
  if (state_.head.is_serving()) return backup_.record_heartbeat(heartbeat);
  for (const wire::TargetReport& report : heartbeat.targets()) {
    const TargetId target = make_target_id(heartbeat.server(), report.disk_index());
    if (report.state() == wire::TargetReport::RUNNING) {
      revision_check_.record_server(target);
    }
  }
}

void Leader::refuse_service(const Status& status) {
  if (status || refusal_) return;
  spdlog::error("{}", status.error().message);
  refusal_ = status.error();
  state_.head.set_is_serving(false);
  state_.head.set_is_refused(true);
}

void Leader::respond_with_status(Caller caller) {
  wire::ManagerResponse response;
  wire::ClusterStatus& status = *response.mutable_status();
  *status.mutable_map() = state_.map.make_client_snapshot();
  *status.mutable_manager_statistics() = get_statistics();
  status.set_leader_index(context_.options.index);
  if (context_.options.list_store_warnings) {
    for (std::string& warning : context_.options.list_store_warnings()) {
      status.add_warnings(std::move(warning));
    }
  }
  if (auto warning =
          describe_expiring_certificates(context_.connections.list_certificates(),
                                         context_.runtime.get_wall_time_ns() / std::nano::den)) {
    status.add_warnings(*std::move(warning));
  }
  if (refusal_) {
    status.add_problems(refusal_->message);
  } else if (state_.head.is_serving()) {
    service_.get_status_reporter().fill_status(status);
    service_.get_witnesses().fill_status(status);
    service_.get_sessions().fill_status(status);
    service_.get_writers().fill_status(status);
    service_.get_losses().fill_status(status);
    service_.get_reservations().fill_status(status);
    service_.get_quotas().fill_status(status);
    backup_.fill_status(status);
    for (auto& set : service_.get_stripe_repairs().list_degraded_sets()) {
      *status.add_degraded_stripe_sets() = std::move(set);
    }
    service_.get_status_reporter().remove_premature_losses(status);
  } else {
    status.add_problems(find_reason_to_wait().value_or("the manager is starting"));
  }
  disks_.fill_status(status);
  state_.respond(caller, std::move(response));
}

void Leader::requeue_requests(std::vector<Request>& requests) {
  for (; !requests.empty(); requests.pop_back()) {
    Request& request = requests.back();
    RequestQueue& queue = request.message.has_namespace_request() ? client_queue_ : control_queue_;
    queue.push_front(std::move(request));
  }
  schedule_step();
}

void Leader::drop_abandoned_requests(RequestQueue& queue) const {
  for (size_t count = queue.size(); count > 0; --count) {
    Request request = queue.pop_front();
    if (context_.connections.is_open(request.connection)) queue.push_back(std::move(request));
  }
}

std::optional<std::string> Leader::find_reason_to_wait() const {
  return revision_check_.find_reason_to_wait(state_.map,
                                             state_.get_active_time().time_since_epoch());
}

}  // namespace seamfs
