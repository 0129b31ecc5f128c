#pragma once

#include <list>
#include <optional>
#include <set>

#include "client/data/cache/external_cache.h"
#include "client/data/context.h"
#include "client/data/leases/lease_cache.h"

namespace seamfs::client {

// Holds the read leases of one file for an ExternalCache, and has that drop bytes before their
// lease ends (C4, L6). This client's own writes are not reported to the cache.
class ExternalLeases {
 public:
  ExternalLeases(const Context& context, const FileLayout& layout, LeaseCache& leases)
      : context_(context), layout_(layout), leases_(leases), validity_timer_(context.runtime) {}
  ExternalLeases(const ExternalLeases&) = delete;
  ExternalLeases& operator=(const ExternalLeases&) = delete;
  ~ExternalLeases();

  // As DataClient::lease_for_external_cache().
  void lease_piece(ByteRange piece, ExternalCache* cache, Callback<void> callback);
  // As DataClient::lease_file_for_external_cache().
  void lease_file(bool may_request, ExternalCache* cache, Callback<TimePoint> callback);
  // Runs `task` once the cache has dropped `range`, possibly at once. The leases stay.
  void invalidate(ByteRange range, Task task);
  // Invalidates `range`, runs `release`, which must release its leases and then run its argument,
  // and runs `task`. Nothing in `range` is granted meanwhile.
  void revoke(ByteRange range, std::move_only_function<void(Task)> release, Task task);

 private:
  // The requests for the file lease, one to each group.
  struct FileRequest {
    size_t unanswered_count = 0;
    bool has_conflict = false;
    std::vector<Task> waiters;
  };

  void request_file_lease();
  void handle_file_grant(GroupId group, const Result<Reply>& reply);
  void release_stream(StreamId stream);
  void handle_grant(ByteRange piece, const Reply& reply, Callback<void> callback);
  void release_all();
  void check_validity();

  const Context& context_;
  const FileLayout& layout_;
  LeaseCache& leases_;
  ExternalCache* cache_ = nullptr;
  RangeSet leased_ranges_;
  std::set<GroupId> cached_groups_;  // The cache may hold bytes of these.
  size_t grant_count_ = 0;           // Since the last release_all().
  std::list<ByteRange> revoked_ranges_;
  std::vector<Task> tasks_after_revoke_;
  bool has_file_lease_ = false;
  std::optional<FileRequest> file_request_;
  CallbackScope scope_;
  Timer validity_timer_;
  CallbackScope task_scope_;
};

}  // namespace seamfs::client
