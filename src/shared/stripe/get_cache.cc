#include "shared/stripe/get_cache.h"

namespace seamfs::stripe {
namespace {

constexpr uint64_t kCapacityBytes = 16 * kMiB;
constexpr uint64_t kEntryOverheadBytes = 512;
constexpr uint64_t kExtentOverheadBytes = 192;
constexpr Duration kExpiryInterval = std::chrono::seconds(1);

}  // namespace

void GetCache::submit_get(TargetId target, wire::FragmentRequest request,
                          Callback<FragmentReply> callback) {
  if (!expiry_timer_.is_pending()) {
    return client_.submit(target, std::move(request), std::move(callback));
  }
  const wire::Range& range = request.get().range();
  const Key key{target, StripeAddress{request.set(), request.inode(), request.stripe()},
                range.begin(), range.end()};
  if (const auto cached = replies_.find(key); cached != replies_.end()) {
    hits_.emplace_back(cached->second, std::move(callback));
    return hit_task_.request();
  }
  if (const auto [entry, is_new] = waiters_.try_emplace(key); !is_new) {
    return entry->second.push_back({std::move(request), std::move(callback)});
  }
  auto handle_reply = [this, target, key,
                       callback = std::move(callback)](const Result<FragmentReply>& reply) mutable {
    const auto waiters = waiters_.extract(key);
    if (reply && expiry_timer_.is_pending()) insert_reply(key, *reply);
    for (Waiter& waiter : waiters.mapped()) {
      if (reply) {
        hits_.emplace_back(CachedReply{*reply->response, reply->extents},
                           std::move(waiter.callback));
        hit_task_.request();
      } else {
        // An error depends on the request's epoch and time.
        client_.submit(target, std::move(waiter.request), std::move(waiter.callback));
      }
    }
    callback(reply);
  };
  client_.submit(target, std::move(request), std::move(handle_reply));
}

void GetCache::insert_reply(const Key& key, const FragmentReply& reply) {
  if (!replies_.try_emplace(key, CachedReply{*reply.response, reply.extents}).second) return;
  uint64_t byte_count = kEntryOverheadBytes + kExtentOverheadBytes * reply.extents.size();
  if (!reply.extents.empty()) {
    const Buffer& data = reply.extents.front().data;
    byte_count += data.get_allocation_size();
    if (!charges_.empty()) {
      const ExtentList& previous = replies_.at(charges_.back().first).extents;
      if (!previous.empty() && previous.front().data.shares_allocation(data)) {
        charges_.back().second -= data.get_allocation_size();
        charged_bytes_ -= data.get_allocation_size();
      }
    }
  }
  charges_.emplace_back(key, byte_count);
  for (charged_bytes_ += byte_count; charged_bytes_ > kCapacityBytes; charges_.pop_front()) {
    replies_.erase(charges_.front().first);
    charged_bytes_ -= charges_.front().second;
  }
}

void GetCache::deliver_hits() {
  for (auto& [reply, callback] : std::exchange(hits_, {})) {
    if (client_.is_stopped()) return;
    callback(FragmentReply{&reply.response, std::move(reply.extents)});
  }
}

void GetCache::enable_caching() {
  is_renewed_ = true;
  if (!expiry_timer_.is_pending()) schedule_expiry();
}

void GetCache::schedule_expiry() {
  is_renewed_ = false;
  expiry_timer_.start(kExpiryInterval, [this] {
    clear_replies();
    if (is_renewed_) schedule_expiry();
  });
}

void GetCache::clear_replies() {
  replies_.clear();
  charges_.clear();
  charged_bytes_ = 0;
}

}  // namespace seamfs::stripe
