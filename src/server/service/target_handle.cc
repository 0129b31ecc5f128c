#include "server/service/target_handle.h"

#include "server/service/target.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

using namespace std::chrono_literals;

// A target whose executor runs no task for this long is reported as failed until it does.
constexpr Duration kUnresponsiveTimeout = 5s;
// Then it is stopped, which bounds the tasks that wait for it.
constexpr Duration kStopTimeout = 120s;

}  // namespace

TargetHandle::TargetHandle(Runtime& runtime, Disk disk, const ServerOptions& options,
                           Observer observer)
    : runtime_(runtime),
      disk_(std::move(disk)),
      options_(options),
      observer_(std::move(observer)) {}

TargetHandle::~TargetHandle() = default;

void TargetHandle::start() {
  if (!disk_.resources) return record_failure(disk_.resources.error());
  Target::Observer observer{
      .send_to_manager =
          [this](wire::ManagerRequest request) {
            runtime_.post([this, request = std::move(request)]() mutable {
              handle_request(std::move(request));
            });
          },
      .handle_failure =
          [this](const Error& error) { runtime_.post([this, error] { record_failure(error); }); },
  };
  target_ = std::make_unique<Target>(make_target_id(options_.id, disk_.index), *disk_.resources,
                                     options_, std::move(observer));
  post_to_target(&Target::start);
}

void TargetHandle::post_to_target(std::move_only_function<void(Target&)> function) {
  disk_.resources->runtime.post(
      [&target = *target_, function = std::move(function)]() mutable { function(target); });
}

void TargetHandle::run_periodic_work() {
  if (!is_running()) return;
  // The target counts calls as elapsed time, so they must not accumulate while it is blocked.
  if (++pending_interval_count_ == 1) {
    post_to_target([this](Target& target) {
      runtime_.post([this] { pending_interval_count_ = 0; });
      target.run_periodic_work();
    });
  } else if (pending_interval_count_ * options_.heartbeat_interval > kStopTimeout) {
    stop_after_error({ETIMEDOUT, fmt::format("it was blocked for {} s", kStopTimeout / 1s)});
  }
}

void TargetHandle::request_report() {
  if (!is_running()) return;
  post_to_target([](Target& target) { target.get_manager_session().send_heartbeat(); });
}

void TargetHandle::forward_response(std::shared_ptr<const wire::ManagerResponse> response,
                                    const ClusterMap& map, TimePoint heartbeat_time) {
  if (!is_running()) return;
  if (response->has_disk_command()) {
    if (response->disk_command().target() != make_target_id(options_.id, disk_.index)) return;
  } else if (!has_map_) {
    // The manager may have registered the process before this disk had opened.
    const auto entry = map.targets.find(make_target_id(options_.id, disk_.index));
    if (entry == map.targets.end() || !entry->second.is_up()) return;
    if (map.revision < heartbeat_part_.newest_seen_revision() && SEAMFS_RULE("M3")) return;
    has_map_ = true;
    auto snapshot = std::make_shared<wire::ManagerResponse>();
    *snapshot->mutable_map_update() = map.make_snapshot();
    forward_response(std::move(snapshot), map, heartbeat_time);
    if (response->has_map_update()) return;
  }
  FileStateTable files = response->map_update().is_snapshot() ? map.files : FileStateTable();
  post_to_target([response = std::move(response), files = std::move(files),
                  heartbeat_time](Target& target) mutable {
    target.get_manager_session().handle_response(*response, std::move(files), heartbeat_time);
  });
}

void TargetHandle::stop_after_error(const Error& error) {
  if (failure_) return;
  post_to_target([error](Target& target) { target.stop_after_error(error); });
  record_failure(error);
}

void TargetHandle::record_failure(const Error& error) {
  if (failure_) return;
  SEAMFS_COVER("server.target_failed");
  failure_ = error;
  observer_.handle_failure(disk_.directory, error);
}

void TargetHandle::handle_request(wire::ManagerRequest request) {
  if (failure_) return;
  if (!request.has_heartbeat()) return observer_.send_to_manager(std::move(request));
  heartbeat_part_ = std::move(*request.mutable_heartbeat());
  has_new_report_ = true;
  observer_.handle_report();
}

wire::TargetReport TargetHandle::make_report() const {
  wire::TargetReport report = has_started() ? heartbeat_part_.targets(0) : wire::TargetReport();
  if (disk_.resources) report.set_disk_index(disk_.index);
  report.set_directory(disk_.directory);
  if (is_opening()) {
    report.set_state(wire::TargetReport::OPENING);
  } else if (failure_ || pending_interval_count_ * options_.heartbeat_interval >
                             options_.failure_timeouts.extend(kUnresponsiveTimeout)) {
    report.set_state(wire::TargetReport::FAILED);
    report.set_failure(failure_ ? failure_->message : "it is blocked");
  }
  return report;
}

void TargetHandle::add_to_heartbeat(wire::ServerHeartbeat& heartbeat) {
  has_new_report_ = false;
  wire::ServerHeartbeat part = is_running() ? heartbeat_part_ : wire::ServerHeartbeat();
  part.set_newest_seen_revision(
      std::max(heartbeat.newest_seen_revision(), heartbeat_part_.newest_seen_revision()));
  part.clear_targets();
  *part.add_targets() = make_report();
  heartbeat.MergeFrom(part);
}

}  // namespace seamfs::server
