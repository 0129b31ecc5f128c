#include "client/filesystem/session_manager.h"

#include <spdlog/spdlog.h>

#include "shared/cluster/installation_id.h"
#include "shared/common/callbacks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxRenewalInterval = 1s;
constexpr int kKeepalivesPerRenewal = 3;
constexpr int kMinRenewalsPerTimeout = 4;
// The share of the timeout that is given up for clock drift, which is at most 1% on each side.
constexpr int kDriftMarginDivisor = 20;
constexpr size_t kMaxUnansweredRenewals = 32;
constexpr Duration kConnectCheckInterval = 250ms;
constexpr Duration kRejectionTimeout = 1s;
constexpr Duration kCloseTimeout = 2s;

void add_counters(const ClientStatistics& addend, ClientStatistics& sum) {
  using Statistics = ClientStatistics;
  for (auto counter :
       {&Statistics::written_bytes, &Statistics::saved_bytes, &Statistics::read_bytes,
        &Statistics::cache_hit_bytes, &Statistics::flush_requests, &Statistics::lease_round_trips,
        &Statistics::lease_waits, &Statistics::revokes, &Statistics::callbacks}) {
    sum.*counter += addend.*counter;
  }
}

}  // namespace

Error make_expiry_error(SessionId session) {
  return {EIO, fmt::format("session {} has ended", session)};
}

SessionManager::SessionManager(Runtime& runtime, Network& network, ClientOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      paths_(runtime, network, options_.manager_addresses),
      link_(runtime, paths_, options_.manager_addresses, *this),
      inodes_(runtime, std::bind_front(&SessionManager::send_inode_releases, this)),
      calls_(runtime, link_, inodes_),
      files_(runtime, link_, calls_),
      renewal_interval_(kMaxRenewalInterval),
      renewal_timer_(runtime),
      keepalive_timer_(runtime),
      deadline_timer_(runtime),
      cleanup_timer_(runtime) {}

void SessionManager::start(Callback<void> callback) {
  is_running_ = true;
  start_callback_ = std::move(callback);
  open_nonce_ = runtime_.generate_random();
  link_.start();
  deadline_timer_.start(kConnectCheckInterval,
                        [this, now = runtime_.get_time()] { check_connect_progress(now); });
}

void SessionManager::check_connect_progress(TimePoint start_time) {
  const Duration elapsed = runtime_.get_time() - start_time;
  // Without a timeout the managers may not run yet, so only a refused certificate is final.
  const bool is_rejected =
      !link_.is_connected() && elapsed >= kRejectionTimeout && link_.is_rejected_by_all() &&
      (options_.connect_timeout != Duration::max() || link_.get_connect_error().code == EACCES);
  if (elapsed < options_.connect_timeout && !is_rejected) {
    deadline_timer_.start(kConnectCheckInterval,
                          [this, start_time] { check_connect_progress(start_time); });
    return;
  }
  const Error no_grant{ETIMEDOUT,
                       "the manager has not opened a session; are the storage servers running?"};
  Error error = link_.is_connected() ? open_error_.value_or(no_grant) : link_.get_connect_error();
  stop(false, [callback = std::exchange(start_callback_, nullptr),
               error = std::move(error)]() mutable { callback(std::unexpected(error)); });
}

void SessionManager::stop(bool is_clean, Task on_stopped) {
  is_running_ = false;
  on_stopped_ = std::move(on_stopped);
  closing_session_ = is_clean && session_ ? session_->get_id() : 0;
  if (closing_session_ != 0) {
    *close_request_.mutable_writes() = session_->get_data_client().make_report().writes();
  }
  end_session();
  calls_.fail_all(stop_error_);
  files_.fail_all(stop_error_);
  resume_waiters();
  if (start_callback_) {
    runtime_.defer([callback = std::exchange(start_callback_, nullptr),
                    error = stop_error_]() mutable { callback(std::unexpected(error)); });
  }
  if (closing_session_ == 0) return finish_stop();
  deadline_timer_.start(kCloseTimeout, [this] { finish_stop(); });
  send_session_request();
}

void SessionManager::finish_stop() {
  closing_session_ = 0;
  deadline_timer_.cancel();
  renewal_timer_.cancel();
  link_.stop();
  paths_.stop();
  runtime_.defer(std::exchange(on_stopped_, nullptr));
}

void SessionManager::flush_all_files(Callback<void> callback) {
  callback = make_deferred(runtime_, std::move(callback));
  if (!session_) return callback({});
  get_data_client().flush_all_files(std::move(callback));
}

void SessionManager::wait_for_session(Callback<Session*> callback) {
  waiters_.push_back(std::move(callback));
  resume_waiters();
}

void SessionManager::declare_file(InodeId inode, uint64_t access_token,
                                  Callback<Session*> callback) {
  files_.declare_file(inode, access_token, std::move(callback));
  if (!is_running_) files_.fail_all(stop_error_);
}

void SessionManager::resume_waiters() {
  if (waiters_.empty()) return;
  runtime_.defer([this] {
    if (is_running_ && !session_) return;
    for (auto& waiter : std::exchange(waiters_, {})) {
      if (!is_running_) {
        waiter(std::unexpected(stop_error_));
      } else {
        waiter(session_.get());
      }
    }
  });
}

void SessionManager::call(wire::ManagerRequest request, CallPolicy policy,
                          Callback<wire::ManagerResponse> callback) {
  calls_.add(std::move(request), policy, std::move(callback));
  if (!is_running_) return calls_.fail_all(stop_error_);
  if (has_valid_session()) calls_.send_queued(session_->get_id());
}

ClientStatistics SessionManager::get_statistics() const {
  ClientStatistics statistics;
  if (session_) statistics = session_->get_data_client().get_statistics();
  add_counters(ended_statistics_, statistics);
  return statistics;
}

void SessionManager::send_session_request() {
  wire::ManagerRequest request;
  request.set_lowest_pending_request_id(calls_.get_lowest_pending_id());
  request.set_request_id(calls_.allocate_request_id());
  if (!is_manager_accepted_) {
    request.mutable_renew_session();  // A probe: no installation has session 0.
  } else if (closing_session_ != 0) {
    request.set_session(closing_session_);
    *request.mutable_close_session() = close_request_;
  } else if (session_) {
    request.set_session(session_->get_id());
    *request.mutable_renew_session()->mutable_activity() =
        activity_meter_.measure_activity(runtime_.get_time(), get_statistics(), latencies_);
    wire::DataPathReport& report = *request.mutable_renew_session()->mutable_data_path() =
        session_->get_data_client().make_report();
    for (std::string& address : paths_.list_forwarded_addresses()) {
      report.add_forwarded_addresses(std::move(address));
    }
  } else {
    wire::OpenSession& open = *request.mutable_open_session();
    open.set_node_name(options_.node_name.substr(0, kMaxNodeNameBytes));
    open.set_process_id(options_.process_id);
    open.set_nonce(open_nonce_);
  }
  if (send_time_by_request_id_.size() >= kMaxUnansweredRenewals) {
    send_time_by_request_id_.erase(send_time_by_request_id_.begin());
  }
  send_time_by_request_id_.emplace(request.request_id(), runtime_.get_time());
  link_.send(std::move(request));
  renewal_timer_.start(renewal_interval_, [this] { handle_renewal_timer(); });
}

void SessionManager::handle_renewal_timer() {
  if (session_ && unanswered_renewal_count_++ > 0 && !keepalive_timer_.is_pending())
    send_keepalives();
  if (is_manager_accepted_) files_.withdraw_unused_files();
  send_session_request();
}

// Repeats until a manager answers. A round is lost if its servers restart before they relay it.
void SessionManager::send_keepalives() {
  if (!session_ || unanswered_renewal_count_ < 2) return;
  session_->get_data_client().send_keepalive();
  keepalive_timer_.start(renewal_interval_ / kKeepalivesPerRenewal, [this] { send_keepalives(); });
}

void SessionManager::send_inode_releases(wire::InodeLeaseList releases) {
  if (!session_) return;
  wire::ManagerRequest request;
  request.set_session(session_->get_id());
  *request.mutable_inode_releases() = std::move(releases);
  link_.send(std::move(request));
}

void SessionManager::handle_manager_connect() {
  is_manager_accepted_ = link_.get_installation_id() != kPendingInstallationId &&
                         (installation_id_ == kUnknownInstallationId ||
                          link_.get_installation_id() == installation_id_);
  link_.offer_placement(map_);
  files_.handle_reconnect();
  inodes_.handle_reconnect();
  send_time_by_request_id_.clear();
  send_session_request();
  calls_.handle_reconnect();
  if (has_valid_session()) calls_.send_queued(session_->get_id());
}

void SessionManager::handle_probe_response(const wire::ManagerResponse& response) {
  if (send_time_by_request_id_.erase(response.request_id()) == 0) return;
  if (closing_session_ != 0) return finish_stop();
  if (response.error().code() != ESHUTDOWN) {
    // The manager does not serve, and a recovery may restore this client's installation.
    open_error_ = decode_error(response.error());
  } else if (link_.get_installation_id() == kPendingInstallationId) {
    // The next greeting has the installation ID.
    link_.stop();
    link_.start();
  } else {
    stop_error_ = {ESTALE,
                   "the cluster is another installation than the one that this client joined: "
                   "mount again or create a new client"};
    spdlog::error("{}", stop_error_.message);
    stop(/*is_clean=*/false, [] {});
  }
}

void SessionManager::handle_manager_response(wire::ManagerResponse response) {
  if (!is_manager_accepted_) return handle_probe_response(response);
  if (response.has_map_update()) return handle_map_update(response.map_update());
  if (response.has_inode_revokes()) return inodes_.handle_revokes(response.inode_revokes());
  const bool is_session_ended = response.error().code() == ESHUTDOWN;
  const auto session_request = send_time_by_request_id_.extract(response.request_id());
  if (files_.is_pending(response.request_id())) {
    if (!is_session_ended) return files_.handle_response(response);
    handle_expiry(session_->get_id());
  } else if (!session_request) {
    if (!is_session_ended) return calls_.handle_response(std::move(response));
    if (session_ && calls_.is_pending(response.request_id())) handle_expiry(session_->get_id());
  } else if (closing_session_ != 0) {
    finish_stop();
  } else if (response.has_session()) {
    handle_grant(response.session(), session_request.mapped());
  } else if (session_) {
    if (is_session_ended) handle_expiry(session_->get_id());
  } else if (response.error().code() == EACCES) {  // The certificate is revoked.
    stop_error_ = decode_error(response.error());
    stop(/*is_clean=*/false, [] {});
  } else {
    open_error_ = decode_error(response.error());
    // The nonce names a session that expired before its grant arrived.
    if (is_session_ended) open_nonce_ = runtime_.generate_random();
  }
}

void SessionManager::handle_map_update(const wire::MapUpdate& update) {
  // A manager that has lost its term may be behind the previous one.
  if (update.revision() < map_.revision) return;
  // These come with each grant, and a snapshot would clear them.
  auto reserved_inodes = std::exchange(map_.reserved_inodes, {});
  map_.apply_update(update);
  map_.reserved_inodes = std::move(reserved_inodes);
  if (!update.targets().empty()) paths_.handle_map_change(map_);
  if (session_) session_->get_data_client().handle_map_change();
}

void SessionManager::handle_grant(const wire::SessionGrant& grant, TimePoint send_time) {
  if (installation_id_ == kUnknownInstallationId) installation_id_ = link_.get_installation_id();
  const Duration timeout = std::chrono::milliseconds(grant.timeout_ms());
  const TimePoint valid_until = send_time + timeout - timeout / kDriftMarginDivisor;
  if (!session_) {
    session_ = std::make_unique<Session>(
        runtime_, map_, latencies_, losses_, grant.session(), grant.creation_revision(),
        grant.signature(), [this, id = grant.session()] { handle_expiry(id); },
        std::bind_front(&SessionManager::handle_map_update, this),
        [this, id = grant.session()](wire::ManagerRequest request, auto callback) {
          call(std::move(request), {.required_session = id}, std::move(callback));
        });
    session_->extend_validity(valid_until);
    session_->start_data_client(paths_, options_);
    renewal_interval_ =
        std::clamp<Duration>(timeout / kMinRenewalsPerTimeout, 10ms, kMaxRenewalInterval);
    send_time_by_request_id_.clear();
    renewal_timer_.start(renewal_interval_, [this] { handle_renewal_timer(); });
  } else if (grant.session() == session_->get_id()) {
    session_->extend_validity(valid_until);
  }
  if (grant.session() == session_->get_id()) inodes_.handle_grant(send_time);
  for (const TargetId target : grant.waiting_targets()) {
    session_->get_data_client().handle_waiting_target(target);
  }
  if (start_callback_) {
    deadline_timer_.cancel();
    runtime_.defer(
        [callback = std::exchange(start_callback_, nullptr)]() mutable { callback({}); });
  }
  map_.reserved_inodes = {grant.reserved_inodes().begin(), grant.reserved_inodes().end()};
  unanswered_renewal_count_ = 0;
  files_.handle_grant(*session_);
  if (has_valid_session()) calls_.send_queued(session_->get_id());
  resume_waiters();
}

void SessionManager::handle_expiry(SessionId session) {
  if (!session_ || session_->get_id() != session) return;
  SEAMFS_COVER("filesystem.session_expired");
  spdlog::warn("session {} has expired: its unsaved writes are lost and its open files fail",
               session);
  end_session();
  calls_.handle_session_end(make_expiry_error(session));
  open_nonce_ = runtime_.generate_random();
  send_session_request();
}

void SessionManager::end_session() {
  send_time_by_request_id_.clear();
  if (!session_) return;
  Session& session = *ended_sessions_.emplace_back(std::move(session_));
  session.end();
  files_.handle_session_end();
  inodes_.handle_session_end();
  add_counters(session.get_data_client().get_statistics(), ended_statistics_);
  // A timer runs after all tasks that the data path has deferred.
  cleanup_timer_.start(0s, [this] { ended_sessions_.clear(); });
}

}  // namespace seamfs
