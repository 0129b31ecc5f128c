#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "server/service/manager_connection.h"
#include "server/service/target_handle.h"

namespace seamfs {

// One storage server process: a target for each disk, and their common connection and heartbeat
// to the manager. Every method except the constructor and destructor requires the lock of
// `runtime`, under which no disk is accessed.
class StorageServer : private server::ManagerConnection::Observer {
 public:
  // Called at most once: no disk is left, or another process has replaced this one. The process
  // should then exit.
  using FatalErrorHandler = std::function<void(const Error&)>;

  // The references, also those in `disks`, must outlive this object.
  StorageServer(Runtime& runtime, Network& network, std::vector<Disk> disks, ServerOptions options,
                FatalErrorHandler handle_fatal_error);

  void start();
  // Returns one report for each disk, at most one heartbeat interval old.
  [[nodiscard]] std::vector<wire::TargetReport> list_reports() const;

 private:
  void handle_manager_connect() override;
  void handle_manager_response(wire::ManagerResponse response) override;
  void handle_replacement(const Error& error) override { stop_after_error(error); }

  void handle_report();
  void handle_disk_failure(const std::string& directory, const Error& error);
  void start_heartbeats();
  void run_periodic_work();
  void send_heartbeat();
  void stop_after_error(const Error& error);

  const ServerOptions options_;
  FatalErrorHandler handle_fatal_error_;  // Empty once it has been called.
  server::ManagerConnection manager_;
  std::deque<server::TargetHandle> targets_;
  Timer open_timer_;
  Timer periodic_timer_;
  Timer report_timer_;
};

}  // namespace seamfs
