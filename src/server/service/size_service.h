#pragma once

#include <list>

#include "server/service/primary_group.h"

namespace seamfs::server {

using PrimaryGroups = std::map<GroupId, std::unique_ptr<PrimaryGroup>>;

// Answers size queries, each of which spans several groups. A reply shows only committed
// mutations, so the size falls only by a truncation.
class SizeService {
 public:
  SizeService(ServerContext& server, const PrimaryGroups& groups)
      : server_(server), groups_(groups) {}

  void handle_request(Request request);
  void handle_map_change(const MapChange& change);
  void retry_waiting_requests();

 private:
  enum class Readiness { kOutdated, kWaiting, kReady };

  [[nodiscard]] Readiness get_readiness(const Request& request) const;
  // Returns false after taking the request, to handle it again once the index rows are loaded.
  bool load_index(Request& request);
  void answer_after_commit(Request request);

  ServerContext& server_;
  const PrimaryGroups& groups_;
  std::list<Request> waiting_requests_;
  std::list<Request> loading_requests_;
};

}  // namespace seamfs::server
