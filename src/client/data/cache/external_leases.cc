#include "client/data/cache/external_leases.h"

namespace seamfs::client {
namespace {

// Below the part of a session's validity that the client gives up for clock drift.
constexpr Duration kValidityCheckInterval = std::chrono::milliseconds(50);
// Bounds the lease tables. With the kernel's read-ahead of 128 KiB, this covers 2 GiB.
constexpr size_t kMaxGrantCount = 16'384;

}  // namespace

ExternalLeases::~ExternalLeases() {
  invalidate(kWholeFile, [] {});
}

void ExternalLeases::lease_piece(ByteRange piece, ExternalCache* cache, Callback<void> callback) {
  SEAMFS_CHECK(cache_ == nullptr || cache_ == cache);
  cache_ = cache;
  if (!context_.gate.try_pass(layout_, piece)) {
    context_.gate.wait_for_renewal([this, piece, callback = std::move(callback)]() mutable {
      lease_piece(piece, cache_, std::move(callback));
    });
    return;
  }
  const auto overlaps_piece = [piece](ByteRange range) { return range.overlaps(piece); };
  if (std::ranges::any_of(revoked_ranges_, overlaps_piece)) {
    tasks_after_revoke_.emplace_back([this, piece, callback = std::move(callback)]() mutable {
      lease_piece(piece, cache_, std::move(callback));
    });
    return;
  }
  if (leased_ranges_.contains(piece)) {
    cached_groups_.insert(layout_.get_group(piece.begin));
    if (!validity_timer_.is_pending()) check_validity();
    cache_->handle_grant(layout_.inode, piece);
    callback({});
    return;
  }
  wire::DataRequest request =
      make_lease_request(layout_, layout_.get_group(piece.begin), StridedRange::from_range(piece));
  encode_range(piece, request.mutable_lease()->mutable_needed());
  request.mutable_lease()->set_is_shared(true);
  context_.router.submit(
      scope_, std::move(request),
      [this, piece, callback = std::move(callback)](const Result<Reply>& reply) mutable {
        if (reply) {
          handle_grant(piece, *reply, std::move(callback));
        } else {
          callback(std::unexpected(reply.error()));
        }
      });
}

void ExternalLeases::handle_grant(ByteRange piece, const Reply& reply, Callback<void> callback) {
  const LeaseRegion region = leases_.add_lease(layout_.get_group(piece.begin),
                                               reply.response->lease(), kExternalCacheStream);
  for (const ByteRange window : region.windows.list_ranges(piece)) leased_ranges_.insert(window);
  if (++grant_count_ > kMaxGrantCount) release_all();
  lease_piece(piece, cache_, std::move(callback));
}

void ExternalLeases::lease_file(bool may_request, ExternalCache* cache,
                                Callback<TimePoint> callback) {
  SEAMFS_CHECK(cache_ == nullptr || cache_ == cache);
  cache_ = cache;
  const auto make_retry = [&](bool may_request_again) -> Task {
    return [this, may_request_again, callback = std::move(callback)]() mutable {
      lease_file(may_request_again, cache_, std::move(callback));
    };
  };
  if (has_file_lease_) {
    bool is_renewed = true;
    TimePoint end_time = TimePoint::max();
    for (const GroupId group : layout_.list_all_groups()) {
      is_renewed &= context_.gate.try_pass(group);
      end_time = std::min(end_time, context_.gate.get_end_time(group));
    }
    if (!is_renewed) return context_.gate.wait_for_renewal(make_retry(may_request));
    return callback(end_time);
  }
  if (!may_request) {
    return callback(make_error(EAGAIN, "inode={} has no file lease", layout_.inode));
  }
  if (!revoked_ranges_.empty()) return tasks_after_revoke_.push_back(make_retry(true));
  if (!file_request_) request_file_lease();
  file_request_->waiters.push_back(make_retry(false));
}

// The requests are speculative, so they cause no revoke.
void ExternalLeases::request_file_lease() {
  const auto groups = layout_.list_all_groups();
  file_request_ = FileRequest{.unanswered_count = groups.size()};
  for (const GroupId group : groups) {
    auto request = make_lease_request(layout_, group, StridedRange::from_range(kWholeFile));
    request.mutable_lease()->set_is_shared(true);
    context_.gate.renew_if_due(group);
    context_.router.submit(scope_, std::move(request), [this, group](const Result<Reply>& reply) {
      handle_file_grant(group, reply);
    });
  }
}

void ExternalLeases::handle_file_grant(GroupId group, const Result<Reply>& reply) {
  const bool is_whole = reply && reply->response->has_lease() &&
                        leases_.add_lease(group, reply->response->lease(), kFileLeaseStream)
                            .windows.contains(kWholeFile);
  file_request_->has_conflict |= !is_whole;
  if (file_request_->has_conflict) release_stream(kFileLeaseStream);
  if (--file_request_->unanswered_count > 0) return;
  has_file_lease_ = !file_request_->has_conflict;
  if (has_file_lease_) leased_ranges_.insert(kWholeFile);
  std::vector<Task> waiters = std::move(file_request_->waiters);
  file_request_.reset();
  for (Task& waiter : waiters) waiter();
}

void ExternalLeases::release_stream(StreamId stream) {
  leases_.release_in_all_groups([stream](GroupId, const LeaseCache::Lease& lease) {
    return lease.stream == stream ? std::vector{kWholeFile} : std::vector<ByteRange>{};
  });
}

void ExternalLeases::invalidate(ByteRange range, Task task) {
  if (!leased_ranges_.overlaps(range)) {
    task();
    return;
  }
  cache_->invalidate(layout_.inode, range, task_scope_.bind(std::move(task)));
}

void ExternalLeases::revoke(ByteRange range, std::move_only_function<void(Task)> release,
                            Task task) {
  if (file_request_) file_request_->has_conflict = true;
  // The rest of a file lease would cost the writer a revoke for each later write.
  if (has_file_lease_) release_all();
  Task finish = [this, entry = revoked_ranges_.insert(revoked_ranges_.end(), range),
                 task = std::move(task)]() mutable {
    leased_ranges_.erase(*entry);
    revoked_ranges_.erase(entry);
    task();
    for (Task& waiting : std::exchange(tasks_after_revoke_, {})) waiting();
  };
  invalidate(range, [release = std::move(release), finish = std::move(finish)]() mutable {
    release(std::move(finish));
  });
}

void ExternalLeases::release_all() {
  grant_count_ = 0;
  has_file_lease_ = false;
  const auto release = [this](Task finish) {
    release_stream(kExternalCacheStream);
    release_stream(kFileLeaseStream);
    finish();
  };
  revoke(kWholeFile, release, [] {});
}

// The cache serves its bytes without asking the client, so the gate cannot hold them back.
void ExternalLeases::check_validity() {
  const auto is_renewed = [this](GroupId group) { return context_.gate.try_pass(group); };
  if (leased_ranges_.empty() || !std::ranges::all_of(cached_groups_, is_renewed)) {
    cached_groups_.clear();
    invalidate(kWholeFile, [] {});
  } else {
    validity_timer_.start(kValidityCheckInterval, [this] { check_validity(); });
  }
}

}  // namespace seamfs::client
