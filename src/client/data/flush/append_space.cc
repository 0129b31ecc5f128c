#include "client/data/flush/append_space.h"

#include <ranges>

#include "shared/common/callbacks.h"

namespace seamfs::client {
namespace {

// A fraction of SpaceLedger::kGrantTimeout.
constexpr Duration kRenewalInterval = std::chrono::seconds(2);

// Divides ascending `extents` at chunk boundaries into parts that fit into a stripe.
std::vector<ExtentList> split_into_stripes(const ExtentList& extents) {
  std::vector<ExtentList> parts;
  uint64_t part_end = 0;
  for (const Extent& extent : extents) {
    if (extent.offset >= part_end) {
      parts.emplace_back();
      const uint64_t max_end = extent.offset + stripe::kMaxStripeBytes;
      part_end =
          extents.back().get_range().end <= max_end ? max_end : max_end / kChunkBytes * kChunkBytes;
    }
    parts.back().push_back(extent);
  }
  return parts;
}

}  // namespace

AppendSpace::AppendSpace(Runtime& runtime, RequestRouter& router, BatchSender& sender,
                         const FileLayout& layout, ByteRange range)
    : runtime_(runtime),
      router_(router),
      sender_(sender),
      layout_(layout),
      range_(range),
      timeout_(runtime.get_time()),
      timer_(runtime) {
  for_each_piece(range, [this](ByteRange piece) {
    bytes_by_group_[layout_.get_group(piece.begin)] += piece.size();
  });
}

void AppendSpace::obtain_space(ExtentList extents, Callback<void> callback) {
  extents_ = std::move(extents);
  callback_ = std::move(callback);
  start_attempt();
}

// Replicas take more than a reservation covers, so they may use it only if stripes fail too.
void AppendSpace::start_attempt() {
  if (router_.get_map().stripe_sets.empty()) {
    return request_grants(/*may_become_stripe=*/false, [this] { retry_or_fail(); });
  }
  request_grants(/*may_become_stripe=*/true, [this] { write_stripes(); });
}

void AppendSpace::write_stripes() {
  std::vector<ExtentList> parts = split_into_stripes(extents_);
  const auto request_replicas = [this] {
    request_grants(/*may_become_stripe=*/false, [this] { retry_or_fail(); });
  };
  // The stripes of a failed attempt take space until they are collected.
  if (std::exchange(has_tried_stripes_, true) && parts.size() > 1) return request_replicas();
  SEAMFS_COVER("client.append_writes_stripes_first");
  join_all<stripe::WrittenStripe>(
      parts.size(),
      [&](size_t index, Callback<stripe::WrittenStripe> callback) {
        sender_.write_compact_stripe(layout_, std::move(parts[index]), std::move(callback));
      },
      scope_.bind([this, request_replicas](std::vector<Result<stripe::WrittenStripe>> results) {
        if (!get_first_error(results)) {
          has_tried_stripes_ =
              std::ranges::any_of(results, [](const auto& result) { return result.has_value(); });
          return request_replicas();
        }
        for (auto& result : results) stripes_.push_back(*std::move(result));
        finish_request({});
      }));
}

wire::DataRequest AppendSpace::make_grant_request(GroupId group, uint64_t byte_count) const {
  wire::DataRequest request = make_request(group, layout_);
  wire::SpaceGrantRequest& grant = *request.mutable_space_grant();
  encode_range(range_, grant.mutable_range());
  grant.set_byte_count(byte_count);
  grant.set_may_become_stripe(may_become_stripe_);
  grant.set_is_renewal(is_granted_);
  return request;
}

void AppendSpace::request_grants(bool may_become_stripe, Task on_refusal) {
  may_become_stripe_ = may_become_stripe;
  has_requested_grants_ = true;
  auto entry = bytes_by_group_.begin();
  join_all<Reply>(
      bytes_by_group_.size(),
      [&](size_t /*index*/, Callback<Reply> callback) {
        const auto [group, byte_count] = *entry++;
        router_.submit(scope_, make_grant_request(group, byte_count), std::move(callback));
      },
      [this, on_refusal = std::move(on_refusal),
       start_time = runtime_.get_time()](const std::vector<Result<Reply>>& replies) mutable {
        const Status status = get_first_error(replies);
        // One group may have answered so late that the grant of another is about to expire.
        if (status && runtime_.get_time() - start_time > kRenewalInterval) {
          return request_grants(may_become_stripe_, std::move(on_refusal));
        }
        if (status) {
          is_granted_ = true;
          schedule_renewal();
          return finish_request({});
        }
        release_grants();
        if (status.error().code == ENOSPC) return on_refusal();
        finish_request(status);
      });
}

void AppendSpace::retry_or_fail() {
  if (!timeout_.check_expiry(router_.get_map(), runtime_.get_time())) {
    return timer_.start(kSpaceRetryInterval, [this] { start_attempt(); });
  }
  finish_request(make_error(ENOSPC,
                            "the disks are full or reserved: cannot append {} bytes to inode={}",
                            range_.size(), layout_.inode));
}

// The callback may destroy this object.
void AppendSpace::finish_request(const Status& status) {
  extents_.clear();
  std::exchange(callback_, nullptr)(status);
}

void AppendSpace::handle_cached_bytes() {
  sender_.set_written_stripes(layout_.inode, std::exchange(stripes_, {}));
}

// A renewal also reaches the members that have joined a group since the grant.
void AppendSpace::schedule_renewal() {
  timer_.start(kRenewalInterval, [this] {
    for (const auto& entry : bytes_by_group_) {
      const GroupId group = entry.first;
      if (!renewing_groups_.insert(group).second) continue;
      router_.submit(scope_, make_grant_request(group, entry.second),
                     [this, group](const auto& /*reply*/) { renewing_groups_.erase(group); });
    }
    schedule_renewal();
  });
}

void AppendSpace::release_grants() {
  if (!std::exchange(has_requested_grants_, false)) return;
  for (const GroupId group : std::views::keys(bytes_by_group_)) {
    router_.submit(scope_, make_grant_request(group, 0), [](const auto& /*reply*/) {});
  }
}

void AppendSpace::release_space() {
  timer_.cancel();
  release_grants();
  sender_.set_written_stripes(layout_.inode, {});
}

}  // namespace seamfs::client
