#include "client/data/size_queries.h"

namespace seamfs::client {
namespace {

// Limits a client that polls the size of a file to 20,000 requests per second in total.
constexpr Duration kIntervalPerServer = std::chrono::microseconds(50);

}  // namespace

void SizeQueries::query_size(const FileLayout& layout, Callback<SizeSample> callback) {
  Query& query = queries_.try_emplace(layout.inode, runtime_, layout).first->second;
  query.next_callbacks.push_back(std::move(callback));
  start_next_query(query);
}

void SizeQueries::handle_route_change() {
  for (auto& [inode, query] : queries_) {
    if (!query.callbacks.empty()) send_requests(query);
  }
}

// Erases `query` if nothing waits for it.
void SizeQueries::start_next_query(Query& query) {
  if (!query.callbacks.empty() || query.pacing_timer.is_pending()) return;
  if (query.next_callbacks.empty()) {
    queries_.erase(InodeId{query.layout.inode});
    return;
  }
  query.callbacks.swap(query.next_callbacks);
  query.pacing_timer.start(kIntervalPerServer * router_.get_links().get_primary_count(),
                           [this, &query] { start_next_query(query); });
  send_requests(query);
}

void SizeQueries::send_requests(Query& query) {
  abandon_requests(query);
  std::map<TargetId, wire::DataRequest> requests;
  for (const GroupId group : query.layout.list_all_groups()) {
    const Route route = router_.get_route(group);
    if (route.lease_epoch == 0) return;  // Until the next route change.
    const auto [entry, is_new] = requests.try_emplace(route.primary);
    if (is_new) entry->second = make_request(group, query.layout);
    entry->second.mutable_size()->add_groups(group);
    entry->second.mutable_size()->add_lease_epochs(route.lease_epoch);
  }
  query.unanswered_count = requests.size();
  query.result = {};
  query.result.revision = UINT64_MAX;
  for (auto& [server, request] : requests) {
    request.mutable_size()->set_skips_flush(skips_flush_);
    query.requests.push_back(
        router_.submit(scope_, std::move(request),
                       [this, &query](const Result<Reply>& reply) { handle_reply(query, reply); }));
  }
}

void SizeQueries::abandon_requests(Query& query) {
  for (const RequestId id : std::exchange(query.requests, {})) router_.abandon(id);
}

void SizeQueries::handle_reply(Query& query, const Result<Reply>& reply) {
  if (reply) {
    const wire::SizeReply& size = reply->response->size();
    SizeSample& sample = query.result;
    sample.size = std::max(sample.size, size.size());
    sample.modification_time_ns =
        std::max(sample.modification_time_ns, size.modification_time_ns());
    sample.stored_bytes = std::min(sample.stored_bytes + size.stored_bytes(), kMaxFileBytes);
    sample.revision = std::min(sample.revision, size.revision());
    sample.thaw_revision = std::max(sample.thaw_revision, size.thaw_revision());
    sample.has_accepted_loss |= size.has_accepted_loss();
    sample.is_hidden |= size.is_hidden();
    sample.is_lower_bound |= size.is_lower_bound();
    sample.has_other_writers |= size.has_other_writers();
    if (--query.unanswered_count > 0) return;
    if (sample.thaw_revision > sample.revision) {
      SEAMFS_COVER("client.size_straddles_truncation");
      send_requests(query);
      return;
    }
  }
  abandon_requests(query);
  const auto result = reply ? Result<SizeSample>(query.result) : std::unexpected(reply.error());
  auto callbacks = std::exchange(query.callbacks, {});
  start_next_query(query);
  for (auto& callback : callbacks) callback(result);
}

}  // namespace seamfs::client
