#pragma once

#include <map>

#include "client/context.h"

namespace seamfs::client {

// Derives committed file sizes by asking each primary server once. Calls for one file share a
// query, but never one that was sent before the call.
class SizeQueries {
 public:
  SizeQueries(Runtime& runtime, Router& router) : runtime_(runtime), router_(router) {}

  // Never runs `callback` before it returns.
  void query_size(const FileLayout& layout, Callback<FileSize> callback);
  void handle_route_change();

 private:
  struct Query {
    Query(Runtime& runtime, const FileLayout& file_layout)
        : layout(file_layout), pacing_timer(runtime) {}

    FileLayout layout;
    std::vector<Callback<FileSize>> callbacks;  // Not empty while a query runs.
    std::vector<Callback<FileSize>> next_callbacks;
    std::vector<RequestId> requests;
    size_t unanswered_count = 0;
    FileSize result;
    Revision min_revision = 0;
    Revision max_thaw_revision = 0;
    Timer pacing_timer;
  };

  void start_next_query(Query& query);
  void send_requests(Query& query);
  void abandon_requests(Query& query);
  void handle_reply(Query& query, const Result<Reply>& reply);

  Runtime& runtime_;
  Router& router_;
  RequestScope scope_;
  std::map<InodeId, Query> queries_;
};

}  // namespace seamfs::client
