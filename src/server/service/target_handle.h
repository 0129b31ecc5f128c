#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "server/service/disk.h"
#include "server/service/options.h"
#include "shared/cluster/cluster_map.h"

namespace seamfs::server {

class Target;

// The server's side of one disk. It runs under the server's lock and reaches the target only
// through posted tasks, so a target that blocks on its disk delays nothing else.
class TargetHandle {
 public:
  struct Observer {
    std::function<void(wire::ManagerRequest)> send_to_manager;
    // The target has started, or sent its part of a heartbeat.
    std::function<void()> handle_report;
    std::function<void(const std::string& directory, const Error&)> handle_failure;
  };

  // `runtime` is the server's.
  TargetHandle(Runtime& runtime, Disk disk, const ServerOptions& options, Observer observer);
  ~TargetHandle();

  void start();
  // These do nothing unless the target runs. Both make it send its part of a heartbeat.
  void run_periodic_work();
  void request_report();
  // Drops `response` until `map`, which includes it, has this disk.
  void forward_response(std::shared_ptr<const wire::ManagerResponse> response,
                        const ClusterMap& map, TimePoint heartbeat_time);
  void stop_after_error(const Error& error);

  [[nodiscard]] bool is_opening() const { return !failure_ && !has_started(); }
  [[nodiscard]] bool is_running() const { return !failure_ && has_started(); }
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  [[nodiscard]] wire::TargetReport make_report() const;
  // True if the target has sent a part since the last call of add_to_heartbeat().
  [[nodiscard]] bool has_new_report() const { return has_new_report_; }
  void add_to_heartbeat(wire::ServerHeartbeat& heartbeat);

 private:
  [[nodiscard]] bool has_started() const { return !heartbeat_part_.targets().empty(); }
  void post_to_target(std::move_only_function<void(Target&)> function);
  void handle_request(wire::ManagerRequest request);
  void record_failure(const Error& error);

  Runtime& runtime_;
  const Disk disk_;
  const ServerOptions& options_;
  const Observer observer_;
  std::unique_ptr<Target> target_;
  std::optional<Error> failure_;
  wire::ServerHeartbeat heartbeat_part_;
  bool has_new_report_ = false;
  bool has_map_ = false;
  // Heartbeat intervals since the last run_periodic_work() that the target has completed.
  int pending_interval_count_ = 0;
};

}  // namespace seamfs::server
