#include "shared/stripe/fragment_client.h"

#include "shared/cluster/target_address.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/receive_progress.h"

namespace seamfs::stripe {
namespace {

// Bounds the bytes that one connection has in flight, in both directions together.
constexpr uint64_t kMaxWindowBytes = 8 * kMiB;
constexpr uint64_t kRequestOverheadBytes = kKiB;
constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr Duration kSilenceTimeout = std::chrono::seconds(4);
constexpr Duration kRequestTimeout = std::chrono::seconds(30);
// Replaces that for puts and gets, which may wait in the queue of an overloaded target.
constexpr Duration kTransferTimeout = std::chrono::minutes(5);
constexpr Duration kIdleTimeout = std::chrono::seconds(60);
constexpr Duration kFeedbackScanInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxPreconnectedTargetCount = 128;
constexpr size_t kPreconnectStepCount = 32;
constexpr Duration kPreconnectInterval = std::chrono::milliseconds(250);

Duration get_timeout(wire::FragmentRequest::BodyCase kind) {
  const bool is_transfer =
      kind == wire::FragmentRequest::kPut || kind == wire::FragmentRequest::kGet;
  return is_transfer ? kTransferTimeout : kRequestTimeout;
}

}  // namespace

wire::FragmentRequest make_fragment_request(const StripeAddress& address, uint64_t epoch) {
  wire::FragmentRequest request;
  request.set_set(address.set);
  request.set_epoch(epoch);
  request.set_inode(address.inode);
  request.set_stripe(address.stripe);
  return request;
}

FragmentClient::FragmentClient(Runtime& runtime, Network& network, const ClusterMap& map)
    : runtime_(runtime),
      network_(network),
      map_(map),
      send_task_(
          runtime,
          [this] {
            for (const TargetId target : std::exchange(ready_targets_, {})) send_requests(target);
          },
          &Runtime::defer_output),
      timeout_timer_(runtime) {}

void FragmentClient::submit(TargetId target, wire::FragmentRequest request,
                            Callback<FragmentReply> callback, BufferList payload) {
  if (is_stopped_) return;
  Link& link = links_[target];
  const TimePoint now = runtime_.get_time();
  if (link.pending.empty()) link.last_progress_time = now;
  request.set_request_id(++last_request_id_);
  if (request.has_get() && access_token_source_) {
    request.mutable_get()->set_access_token(access_token_source_(request.inode()));
  }
  const uint64_t window_bytes =
      kRequestOverheadBytes + count_bytes(payload) + decode_range(request.get().range()).size();
  link.pending.emplace_hint(
      link.pending.end(), last_request_id_,
      PendingRequest{std::move(callback), now, window_bytes, request.body_case()});
  link.unsent.emplace_back(std::move(request), std::move(payload));
  request_send(target, link);
}

TimePoint FragmentClient::get_oldest_request_time(TargetId target) const {
  const auto link = links_.find(target);
  if (link == links_.end() || link->second.pending.empty()) return TimePoint::max();
  return link->second.pending.begin()->second.start_time;
}

void FragmentClient::cancel_put(TargetId target, uint64_t request_id) {
  const auto entry = links_.find(target);
  if (entry == links_.end() || !entry->second.pending.contains(request_id)) return;
  Link& link = entry->second;
  if (std::erase_if(link.unsent, [&](const auto& unsent) {
        return unsent.first.request_id() == request_id;
      }) > 0) {
    link.pending.erase(request_id);
  } else {
    link.unsent_cancellations.push_back(request_id);
    request_send(target, link);
  }
}

void FragmentClient::preconnect_targets() {
  if (is_stopped_ || map_.stripe_sets.empty() || map_.targets.size() > kMaxPreconnectedTargetCount)
    return;
  if (preconnect_timer_.is_pending()) return;
  size_t connect_count = 0;
  for (const auto& [target, description] : map_.targets) {
    if (!description.is_up() || links_.contains(target)) continue;
    if (++connect_count > kPreconnectStepCount) {
      return preconnect_timer_.start(kPreconnectInterval, [this] { preconnect_targets(); });
    }
    Link& link = links_[target];
    link.last_progress_time = runtime_.get_time();
    request_send(target, link);
  }
}

void FragmentClient::request_send(TargetId target, Link& link) {
  if (!std::exchange(link.is_ready, true)) ready_targets_.push_back(target);
  send_task_.request();
  if (!timeout_timer_.is_pending())
    timeout_timer_.start(kCheckInterval, [this] { check_timeouts(); });
}

void FragmentClient::send_requests(TargetId target) {
  const auto entry = links_.find(target);
  if (entry == links_.end()) return;
  Link& link = entry->second;
  link.is_ready = false;
  if (link.connection == 0) {
    const auto description = map_.targets.find(target);
    if (description == map_.targets.end() || !description->second.is_up()) {
      return close_link(target, "it is down");
    }
    link.incarnation = description->second.incarnation();
    link.connection = network_.connect(get_target_address(description->second), Role::kServer,
                                       TrafficClass::kSharedFragments, *this);
    targets_.emplace(link.connection, target);
  }
  wire::Envelope header;
  auto& requests = *header.mutable_fragment_requests()->mutable_requests();
  BufferList frame_payload;
  for (; !link.unsent.empty() && link.window_bytes < kMaxWindowBytes; link.unsent.pop_front()) {
    auto& [request, payload] = link.unsent.front();
    link.window_bytes += link.pending.at(request.request_id()).window_bytes;
    requests.Add(std::move(request));
    std::ranges::move(payload, std::back_inserter(frame_payload));
  }
  if (requests.empty() && link.unsent_cancellations.empty()) return;
  for (const uint64_t id : std::exchange(link.unsent_cancellations, {})) {
    header.mutable_fragment_requests()->add_cancelled_request_ids(id);
  }
  header.set_receiver_target(target);
  attach_feedback(target, *header.mutable_fragment_requests());
  network_.send(link.connection, std::move(header), std::move(frame_payload));
}

void FragmentClient::attach_feedback(TargetId receiver, wire::FragmentRequestBatch& batch) {
  const TimePoint now = runtime_.get_time();
  if (now >= next_feedback_scan_time_) {
    next_feedback_scan_time_ = now + kFeedbackScanInterval;
    for (const auto& [target, link] : links_) {
      if (link.pending.empty() || link.pending.begin()->second.kind != wire::FragmentRequest::kPut)
        continue;
      feedback_.record_pending_put(target, now - link.pending.begin()->second.start_time, now);
    }
  }
  feedback_.attach_latencies(receiver, now, batch);
}

void FragmentClient::handle_message(ReceivedMessage message) {
  if (const auto target = targets_.find(message.connection); target != targets_.end()) {
    links_.at(target->second).last_progress_time = runtime_.get_time();
  }
  PayloadReader payload_reader(std::move(message.payload), std::move(message.verified_slices));
  for (const wire::FragmentResponse& response : message.header.fragment_responses().responses()) {
    // A callback may have closed the connection.
    const auto target = targets_.find(message.connection);
    if (target == targets_.end()) return;
    Link& link = links_.at(target->second);
    const uint64_t id = response.request_id();
    if (!link.pending.contains(id) ||
        (!link.unsent.empty() && id >= link.unsent.front().first.request_id())) {
      return close_link(target->second, "it answered a request that was not sent");
    }
    PendingRequest request = std::move(link.pending.extract(id).mapped());
    link.window_bytes -= request.window_bytes;
    const TimePoint now = runtime_.get_time();
    if (request.kind == wire::FragmentRequest::kPut) {
      feedback_.record_put(target->second, now - request.start_time, now);
    } else if (request.kind == wire::FragmentRequest::kGet) {
      feedback_.record_get(target->second, now - request.start_time, now);
    }
    if (!link.unsent.empty()) request_send(target->second, link);
    auto extents = payload_reader.read_extents(response.extents());
    if (response.has_error()) {
      request.callback(std::unexpected(decode_error(response.error())));
    } else if (!extents) {
      request.callback(std::unexpected(extents.error()));
    } else {
      request.callback(FragmentReply{&response, *std::move(extents)});
    }
  }
}

void FragmentClient::handle_close(ConnectionId connection, const Error& reason) {
  const auto target = targets_.find(connection);
  if (target != targets_.end()) close_link(target->second, reason.message);
}

void FragmentClient::handle_map_change() {
  std::vector<TargetId> ended_targets;
  for (const auto& [connection, target] : targets_) {
    const auto description = map_.targets.find(target);
    if (description == map_.targets.end() || !description->second.is_up() ||
        description->second.incarnation() != links_.at(target).incarnation) {
      ended_targets.push_back(target);
    }
  }
  for (const TargetId target : ended_targets) close_link(target, "it is down or has restarted");
}

void FragmentClient::stop() {
  is_stopped_ = true;
  for (const auto& [connection, target] : std::exchange(targets_, {})) network_.close(connection);
  links_.clear();
  timeout_timer_.cancel();
}

void FragmentClient::close_link(TargetId target, std::string_view reason) {
  auto node = links_.extract(target);
  if (node.empty()) return;
  Link& link = node.mapped();
  if (targets_.erase(link.connection) > 0) network_.close(link.connection);
  for (auto& [id, request] : link.pending) {
    if (is_stopped_) return;
    request.callback(make_error(EHOSTUNREACH, "target {} is unreachable: {}", target, reason));
  }
}

void FragmentClient::check_timeouts() {
  const TimePoint now = runtime_.get_time();
  std::vector<TargetId> expired_targets;
  for (auto& [target, link] : links_) {
    if (take_receive_progress(network_, link.connection)) link.last_progress_time = now;
    const bool is_idle = link.pending.empty();
    // A task takes as long as its stripe is fragmented, and each of its requests has a timeout.
    const auto oldest = std::ranges::find_if(link.pending, [](const auto& entry) {
      return entry.second.kind != wire::FragmentRequest::kMaintain;
    });
    if (now - link.last_progress_time > (is_idle ? kIdleTimeout : kSilenceTimeout) ||
        (oldest != link.pending.end() &&
         now - oldest->second.start_time > get_timeout(oldest->second.kind))) {
      expired_targets.push_back(target);
    }
  }
  for (const TargetId target : expired_targets) close_link(target, "it does not answer");
  if (!links_.empty()) timeout_timer_.start(kCheckInterval, [this] { check_timeouts(); });
}

}  // namespace seamfs::stripe
