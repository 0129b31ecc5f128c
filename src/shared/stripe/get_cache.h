#pragma once

#include <deque>
#include <map>

#include "shared/stripe/fragment_client.h"

namespace seamfs::stripe {

// Lets identical gets share one reply while reads are degraded. The sources of a decoded extent are
// often extents that the application reads anyway, or the sources of another decoded extent.
// A cached reply has correct bytes for its shape, but its target may since have lost the fragment.
// Destroying it requires that the FragmentClient runs no more callbacks.
class GetCache {
 public:
  GetCache(Runtime& runtime, FragmentClient& client)
      : client_(client), expiry_timer_(runtime), hit_task_(runtime, [this] { deliver_hits(); }) {}

  // As FragmentClient::submit().
  void submit_get(TargetId target, wire::FragmentRequest request, Callback<FragmentReply> callback);
  // Gets bypass the cache, except for one to two seconds after this call.
  void enable_caching();
  [[nodiscard]] bool is_caching() const { return expiry_timer_.is_pending(); }
  void clear_replies();

 private:
  using Key = std::tuple<TargetId, StripeAddress, uint64_t, uint64_t>;
  struct CachedReply {
    wire::FragmentResponse response;
    ExtentList extents;
  };
  struct Waiter {
    wire::FragmentRequest request;
    Callback<FragmentReply> callback;
  };

  void insert_reply(const Key& key, const FragmentReply& reply);
  void deliver_hits();
  void schedule_expiry();

  FragmentClient& client_;
  std::map<Key, std::vector<Waiter>> waiters_;  // For the gets in flight.
  std::map<Key, CachedReply> replies_;
  // Oldest first. The last reply of a frame is charged for the frame's allocation.
  std::deque<std::pair<Key, uint64_t>> charges_;
  uint64_t charged_bytes_ = 0;
  std::vector<std::pair<CachedReply, Callback<FragmentReply>>> hits_;
  bool is_renewed_ = false;
  Timer expiry_timer_;  // Pending while caching is enabled.
  CoalescedTask hit_task_;
};

}  // namespace seamfs::stripe
