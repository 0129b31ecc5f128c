#pragma once

#include "server/service/files/size_service.h"

namespace seamfs::server {

// The groups that this server leads. Routes requests and events to them, and merges what they
// have to tell the manager.
class Primary {
 public:
  // A group takes up to 64 bytes, and the manager refuses a request above 128 KiB.
  static constexpr int kMaxGroupsPerProgress = 256;

  explicit Primary(ServerContext server)
      : server_(std::move(server)), sizes_(server_, groups_), report_timer_(server_.runtime) {}

  void handle_request(Request request);
  // As ReferenceService::start_request().
  Status start_reference_request(const wire::FragmentRequest& request, ExtentList extents,
                                 Callback<wire::FragmentResponse> callback);
  // As ReferenceService::submit_conversion().
  Status submit_conversion(Mutation mutation, Revision stripe_revision, Callback<void> callback);
  void handle_disconnect(ConnectionId connection);
  void handle_map_change(const MapChange& change);
  void handle_group_serving(GroupId group);
  void handle_restored_chunk(ChunkId chunk);
  void handle_registration();
  void handle_open_files(const wire::OpenFileList& list);
  // To be called once per heartbeat interval.
  void check_timeouts();

 private:
  void update_groups();
  void send_session_report(const BlockingSessions& blocking_sessions);
  void add_fences(wire::SessionReport& report) const;
  void add_truncation_progress(const wire::Truncation& truncation, GroupId group);
  void send_truncation_progress();

  ServerContext server_;
  PrimaryGroups groups_;
  SizeService sizes_;
  std::map<std::pair<uint64_t, wire::Truncation::Phase>, std::vector<wire::TruncationProgress>>
      unsent_progress_;
  Timer report_timer_;
};

}  // namespace seamfs::server
