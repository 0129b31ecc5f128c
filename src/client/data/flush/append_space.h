#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/data/flush/batch_sender.h"
#include "client/data/flush/refusal_timeout.h"

namespace seamfs::client {

// The space for one append, obtained before any of its bytes can be saved (C9). It is either a
// grant from every member of the append's groups, or stripes that already store the bytes, because
// a reference is never refused for lack of space.
class AppendSpace {
 public:
  AppendSpace(Runtime& runtime, RequestRouter& router, BatchSender& sender,
              const FileLayout& layout, ByteRange range);
  AppendSpace(const AppendSpace&) = delete;
  AppendSpace& operator=(const AppendSpace&) = delete;

  // `extents` cover the range. Fails with ENOSPC after the same time as a refused write does.
  void obtain_space(ExtentList extents, Callback<void> callback);
  // Call in the event in which `extents` enter the cache.
  void handle_cached_bytes();
  // Without this call the grants expire. The object may be destroyed afterwards.
  void release_space();

 private:
  void start_attempt();
  void write_stripes();
  void request_grants(bool may_become_stripe, Task on_refusal);
  void retry_or_fail();
  void finish_request(const Status& status);
  void schedule_renewal();
  void release_grants();
  // `byte_count` is 0 for a release.
  wire::DataRequest make_grant_request(GroupId group, uint64_t byte_count) const;

  Runtime& runtime_;
  RequestRouter& router_;
  BatchSender& sender_;
  const FileLayout layout_;
  const ByteRange range_;
  std::map<GroupId, uint64_t> bytes_by_group_;
  ExtentList extents_;
  Callback<void> callback_;
  RefusalTimeout timeout_;
  bool has_tried_stripes_ = false;
  bool has_requested_grants_ = false;
  bool is_granted_ = false;
  bool may_become_stripe_ = false;  // As in the last request.
  std::vector<stripe::WrittenStripe> stripes_;
  std::set<GroupId> renewing_groups_;  // With an unanswered renewal.
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace seamfs::client
