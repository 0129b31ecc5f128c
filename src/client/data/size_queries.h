#pragma once

#include <map>

#include "client/data/context.h"

namespace seamfs::client {

struct SizeSample : FileSize {
  Revision revision = 0;       // The lowest map revision of the servers that answered.
  Revision thaw_revision = 0;  // At or above the end of the file's last truncation.
};

// Derives committed file sizes by asking each primary server once. Calls for one file share a
// query, but never one that was sent before the call.
class SizeQueries {
 public:
  SizeQueries(Runtime& runtime, RequestRouter& router, bool skips_flush = false)
      : runtime_(runtime), router_(router), skips_flush_(skips_flush) {}

  // Never runs `callback` before it returns.
  void query_size(const FileLayout& layout, Callback<SizeSample> callback);
  void handle_route_change();

 private:
  struct Query {
    Query(Runtime& runtime, const FileLayout& file_layout)
        : layout(file_layout), pacing_timer(runtime) {}

    FileLayout layout;
    std::vector<Callback<SizeSample>> callbacks;  // Not empty while a query runs.
    std::vector<Callback<SizeSample>> next_callbacks;
    std::vector<RequestId> requests;
    size_t unanswered_count = 0;
    SizeSample result;
    Timer pacing_timer;
  };

  void start_next_query(Query& query);
  void send_requests(Query& query);
  void abandon_requests(Query& query);
  void handle_reply(Query& query, const Result<Reply>& reply);

  Runtime& runtime_;
  RequestRouter& router_;
  const bool skips_flush_;  // As SizeRequest.skips_flush.
  CallbackScope scope_;
  std::map<InodeId, Query> queries_;
};

}  // namespace seamfs::client
