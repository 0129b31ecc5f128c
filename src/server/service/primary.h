#pragma once

#include "server/service/size_service.h"

namespace seamfs::server {

// The groups that this server leads. Routes requests and events to them, and merges what they
// have to tell the manager.
class Primary {
 public:
  explicit Primary(ServerContext server) : server_(server), sizes_(server_, groups_) {}

  void handle_request(Request request);
  void handle_disconnect(ConnectionId connection);
  void handle_map_change(const MapChange& change);
  void handle_group_serving(GroupId group);
  void handle_manager_lease_start();
  // To be called once per heartbeat interval.
  void check_timeouts();

 private:
  void update_groups();
  void add_truncation_progress(const wire::Truncation& truncation, GroupId group);
  void send_truncation_progress();

  ServerContext server_;
  PrimaryGroups groups_;
  SizeService sizes_;
  std::map<std::pair<uint64_t, wire::Truncation::Phase>, std::set<GroupId>> unsent_progress_;
};

}  // namespace seamfs::server
