#pragma once

#include <deque>
#include <optional>
#include <string>

#include "server/service/options.h"
#include "shared/cluster/cluster_map.h"
#include "shared/cluster/manager_link.h"

namespace seamfs::server {

// A server process's connection to the manager, which its targets share. Registers the process,
// follows the map, and ignores a manager whose state is too old (M3).
class ManagerConnection : private ManagerLink::Listener {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // The manager expects a heartbeat.
    virtual void handle_manager_connect() = 0;
    // get_map() includes the response's update, if it has one.
    virtual void handle_manager_response(wire::ManagerResponse response) = 0;
    // Another process has registered with this server's ID.
    virtual void handle_replacement(const Error& error) = 0;
  };

  ManagerConnection(Runtime& runtime, Network& network, const ServerOptions& options,
                    Observer& observer);

  void start();
  void stop() { link_.stop(); }
  // Adds the fields that describe the process.
  void send_heartbeat(wire::ServerHeartbeat heartbeat);
  // May lose the request.
  void send(wire::ManagerRequest request);

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  // Returns when the last answered heartbeat was sent.
  [[nodiscard]] TimePoint get_heartbeat_time() const { return heartbeat_time_; }

 private:
  struct SentHeartbeat {
    uint64_t request_id = 0;
    TimePoint send_time;
  };

  struct SentReport {
    wire::ManagerRequest request;
    TimePoint send_time;
  };

  void handle_manager_connect() override;
  void handle_manager_response(wire::ManagerResponse response) override;
  void drop_outdated_reports();
  void update_forwarding_policy();
  void handle_heartbeat_error(const Error& error);
  [[nodiscard]] Revision find_seen_revision(const wire::MapUpdate& update) const;
  // These return false if the response must be dropped.
  bool accept_grant(uint64_t request_id);
  bool accept_staged_files(const wire::MapUpdate& snapshot);
  bool accept_map_update(const wire::MapUpdate& update);

  Runtime& runtime_;
  Network& network_;
  const ServerOptions& options_;
  Observer& observer_;
  ManagerLink link_;
  ClusterMap map_;
  uint64_t process_nonce_ = 0;
  uint64_t incarnation_ = 0;
  uint64_t last_request_id_ = 0;
  std::deque<SentHeartbeat> unanswered_heartbeats_;
  // A new leader gets them after the first heartbeat, before the targets repeat them.
  std::deque<SentReport> recent_failure_reports_;
  TimePoint heartbeat_time_ = TimePoint::min();
  std::string last_logged_error_;
  // From a connect until a snapshot: `map_.files` with the changes that precede that snapshot. A
  // transfer that a reconnect interrupts continues with it.
  std::optional<FileStateTable> staged_files_;
  // Of the current connection.
  SectionDigests offered_digests_;  // Until its snapshot.
  std::optional<wire::ServerHeartbeat> first_heartbeat_;
  bool is_manager_outdated_ = false;
};

}  // namespace seamfs::server
