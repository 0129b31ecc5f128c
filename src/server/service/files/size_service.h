#pragma once

#include <list>

#include "server/service/primary_group.h"

namespace seamfs::server {

using PrimaryGroups = std::map<GroupId, std::unique_ptr<PrimaryGroup>>;

// Answers size queries, each of which spans several groups. A reply shows only committed
// mutations, so the size falls only by a truncation. If the file has few writers here, they flush
// first (L16).
class SizeService {
 public:
  SizeService(ServerContext& server, const PrimaryGroups& groups)
      : server_(server), groups_(groups) {}

  void handle_request(Request request);
  void handle_map_change(const MapChange& change);
  void retry_waiting_requests();

 private:
  enum class Readiness { kOutdated, kWaiting, kReady };
  struct Query {
    Request request;
    bool needs_flush = true;
  };

  [[nodiscard]] Readiness get_readiness(const Request& request) const;
  void continue_query(Query query);
  // Both return false after taking the query, to continue it later.
  bool flush_writers(Query& query);
  bool load_index(Query& query);
  void answer_after_commit(Request request);

  ServerContext& server_;
  const PrimaryGroups& groups_;
  std::list<Query> waiting_queries_;
  std::list<Query> loading_queries_;
};

}  // namespace seamfs::server
