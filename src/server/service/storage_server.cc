#include "server/service/storage_server.h"

#include <spdlog/spdlog.h>

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using server::TargetHandle;

// How long the first disk that opens waits for the others before the server registers.
constexpr Duration kOpenTimeout = 2s;
// How long a heartbeat waits for the parts of the remaining targets.
constexpr Duration kReportTimeout = 20ms;

}  // namespace

StorageServer::StorageServer(Runtime& runtime, Network& network, std::vector<Disk> disks,
                             ServerOptions options, FatalErrorHandler handle_fatal_error)
    : options_(std::move(options)),
      handle_fatal_error_(std::move(handle_fatal_error)),
      manager_(runtime, network, options_, *this),
      open_timer_(runtime),
      periodic_timer_(runtime),
      report_timer_(runtime) {
  SEAMFS_CHECK(!disks.empty());
  const TargetHandle::Observer observer{
      .send_to_manager =
          [this](wire::ManagerRequest request) { manager_.send(std::move(request)); },
      .handle_report = [this] { handle_report(); },
      .handle_failure = std::bind_front(&StorageServer::handle_disk_failure, this),
  };
  for (Disk& disk : disks) targets_.emplace_back(runtime, std::move(disk), options_, observer);
}

void StorageServer::start() {
  for (TargetHandle& target : targets_) target.start();
}

std::vector<wire::TargetReport> StorageServer::list_reports() const {
  std::vector<wire::TargetReport> reports(targets_.size());
  std::ranges::transform(targets_, reports.begin(), &TargetHandle::make_report);
  return reports;
}

void StorageServer::handle_disk_failure(const std::string& directory, const Error& error) {
  const auto has_failed = [](const TargetHandle& target) {
    return target.get_failure().has_value();
  };
  if (std::ranges::all_of(targets_, has_failed)) stop_after_error(error);
  if (!handle_fatal_error_) return;
  spdlog::error("server={} stops using data directory {}: {}", options_.id, directory,
                error.message);
  handle_report();
}

void StorageServer::handle_report() {
  if (!handle_fatal_error_) return;
  const bool is_opening = std::ranges::any_of(targets_, &TargetHandle::is_opening);
  const auto is_report_pending = [](const TargetHandle& target) {
    return target.is_running() && !target.has_new_report();
  };
  if (!periodic_timer_.is_pending()) {
    if (!is_opening) {
      start_heartbeats();
    } else if (std::ranges::any_of(targets_, &TargetHandle::is_running) &&
               !open_timer_.is_pending()) {
      open_timer_.start(kOpenTimeout, [this] { start_heartbeats(); });
    }
  } else if (std::ranges::none_of(targets_, is_report_pending)) {
    send_heartbeat();
  } else if (!report_timer_.is_pending()) {
    report_timer_.start(kReportTimeout, [this] { send_heartbeat(); });
  }
}

void StorageServer::start_heartbeats() {
  open_timer_.cancel();
  manager_.start();
  run_periodic_work();
}

void StorageServer::run_periodic_work() {
  periodic_timer_.start(options_.heartbeat_interval, [this] { run_periodic_work(); });
  report_timer_.start(kReportTimeout, [this] { send_heartbeat(); });
  for (TargetHandle& target : targets_) target.run_periodic_work();
}

void StorageServer::send_heartbeat() {
  report_timer_.cancel();
  wire::ServerHeartbeat heartbeat;
  for (TargetHandle& target : targets_) target.add_to_heartbeat(heartbeat);
  manager_.send_heartbeat(std::move(heartbeat));
}

void StorageServer::handle_manager_connect() {
  for (TargetHandle& target : targets_) target.request_report();
}

void StorageServer::handle_manager_response(wire::ManagerResponse response) {
  const auto shared_response = std::make_shared<const wire::ManagerResponse>(std::move(response));
  for (TargetHandle& target : targets_) {
    target.forward_response(shared_response, manager_.get_map(), manager_.get_heartbeat_time());
  }
}

void StorageServer::stop_after_error(const Error& error) {
  const FatalErrorHandler handle_fatal_error = std::exchange(handle_fatal_error_, nullptr);
  if (!handle_fatal_error) return;
  for (TargetHandle& target : targets_) target.stop_after_error(error);
  manager_.stop();
  for (Timer* timer : {&open_timer_, &periodic_timer_, &report_timer_}) timer->cancel();
  handle_fatal_error(error);
}

}  // namespace seamfs
