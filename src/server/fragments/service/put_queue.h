#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "server/fragments/fragment_context.h"
#include "server/fragments/service/fragment_connections.h"
#include "shared/stripe/stripe_format.h"

namespace seamfs::fragments {

struct Put {
  Requester requester;
  stripe::StripeAddress address;
  uint64_t epoch = 0;
  stripe::FragmentShape shape;
  ExtentList extents;
  bool has_new_bytes = false;
  TimePoint arrival_time;  // Set by the queue.
};

// Gives the log only as many fragments as keep the disk busy. The others wait here, in order, where
// the commits of groups overtake them (S8) and where those of an abandoned stripe can be dropped.
class PutQueue {
 public:
  // Stores a put, and runs the task when it is durable or refused, possibly within the call.
  using StartFunction = std::function<void(Put, Callback<wire::FragmentResponse>)>;

  // The queue answers every put through `connections`, and sets the context's overload_end_time.
  PutQueue(FragmentContext& context, FragmentConnections& connections, StartFunction start_put)
      : context_(context), connections_(connections), start_put_(std::move(start_put)) {}

  void add_put(Put put);
  // Fails the connection's waiting puts with ECANCELED: that with `request_id`, or all.
  void cancel_puts(ConnectionId connection, std::optional<uint64_t> request_id = std::nullopt);

 private:
  void start_puts();
  void adjust_window(uint64_t byte_count, Duration latency);

  FragmentContext& context_;
  FragmentConnections& connections_;
  StartFunction start_put_;
  std::deque<Put> puts_;
  bool is_starting_ = false;
  uint64_t started_bytes_ = 0;
  uint64_t window_bytes_ = kMiB;
  Duration base_latency_ = std::chrono::seconds(1);  // Estimates that of a put on an idle disk.
};

}  // namespace seamfs::fragments
