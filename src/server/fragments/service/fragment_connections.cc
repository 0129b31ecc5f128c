#include "server/fragments/service/fragment_connections.h"

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/receive_progress.h"

namespace seamfs::fragments {
namespace {

constexpr Duration kKeepaliveInterval = std::chrono::seconds(1);
constexpr uint64_t kMaxConnectionBytes = 32 * kMiB;  // Four times the window of a FragmentClient.
constexpr uint64_t kRequestOverheadBytes = kKiB;
constexpr uint64_t kFullFrameBytes = kMiB;

}  // namespace

FragmentConnections::FragmentConnections(Runtime& runtime, Network& network,
                                         uint64_t max_pending_bytes)
    : network_(network),
      max_pending_bytes_(max_pending_bytes),
      send_task_(
          runtime,
          [this] {
            for (const ConnectionId id : std::exchange(ready_connections_, {})) send_responses(id);
          },
          &Runtime::defer_output),
      keepalive_timer_(runtime) {}

Requester FragmentConnections::admit_request(ConnectionId id, uint64_t request_id,
                                             uint64_t byte_count, bool is_transfer) {
  Connection& connection = connections_.at(id);
  byte_count += kRequestOverheadBytes;
  if (connection.pending_bytes == 0) connection.has_recent_message = true;
  start_keepalive_timer();
  connection.pending_bytes += byte_count;
  if (is_transfer) pending_bytes_ += byte_count;
  if (pending_bytes_ > max_pending_bytes_ && !std::exchange(connection.is_paused, true)) {
    network_.set_receive_paused(id, true);
    paused_connections_.push_back(id);
  }
  return {id, request_id, byte_count, is_transfer};
}

bool FragmentConnections::is_overloaded(ConnectionId id) const {
  return connections_.at(id).pending_bytes + network_.get_queued_bytes(id) > kMaxConnectionBytes;
}

void FragmentConnections::respond(const Requester& requester, wire::FragmentResponse response,
                                  const ExtentList& extents) {
  if (requester.is_transfer) {
    SEAMFS_CHECK(pending_bytes_ >= requester.pending_bytes, "request_id={}", requester.request_id);
    pending_bytes_ -= requester.pending_bytes;
  }
  has_recent_response_ = true;
  resume_connections();
  const auto entry = connections_.find(requester.connection);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  connection.pending_bytes -= requester.pending_bytes;
  connection.has_recent_message = true;
  response.set_request_id(requester.request_id);
  encode_extents(extents, response.mutable_extents(), connection.payload);
  connection.payload_bytes += count_bytes(extents) + kExtentHeaderBytes * response.extents_size();
  if (!connection.responses.has_fragment_responses()) ready_connections_.push_back(entry->first);
  connection.responses.mutable_fragment_responses()->mutable_responses()->Add(std::move(response));
  send_task_.request();
  if (connection.payload_bytes >= kFullFrameBytes) send_responses(entry->first);
}

void FragmentConnections::fail_request(const Requester& requester, const Error& error) {
  wire::FragmentResponse response;
  encode_error(error, response.mutable_error());
  respond(requester, std::move(response));
}

void FragmentConnections::send_responses(ConnectionId id) {
  const auto entry = connections_.find(id);
  if (entry == connections_.end() || !entry->second.responses.has_fragment_responses()) return;
  Connection& connection = entry->second;
  connection.payload_bytes = 0;
  network_.send(id, std::exchange(connection.responses, {}), std::exchange(connection.payload, {}));
}

void FragmentConnections::start_keepalive_timer() {
  if (keepalive_timer_.is_pending()) return;
  keepalive_timer_.start(kKeepaliveInterval, [this] { send_keepalives(); });
}

// A target that answers nobody stays silent once the requests have arrived, so that their senders
// time out.
void FragmentConnections::send_keepalives() {
  if (!connections_.empty()) start_keepalive_timer();
  const bool is_advancing =
      std::exchange(has_recent_response_, false) && SEAMFS_RULE("S9.keepalive");
  for (auto& [id, connection] : connections_) {
    const bool is_waiting = !std::exchange(connection.has_recent_message, false) &&
                            (connection.pending_bytes > 0 || connection.is_paused);
    const bool needs_keepalive =
        take_receive_progress(network_, id) || (is_waiting && is_advancing);
    if (!needs_keepalive) continue;
    wire::Envelope keepalive;
    keepalive.mutable_fragment_responses();
    network_.send(id, std::move(keepalive));
  }
}

// Each resumed connection delivers a frame or more, so they take turns for the free memory.
void FragmentConnections::resume_connections() {
  for (uint64_t expected_bytes = pending_bytes_;
       !paused_connections_.empty() && (expected_bytes < max_pending_bytes_ || pending_bytes_ == 0);
       expected_bytes += kFullFrameBytes) {
    const ConnectionId id = paused_connections_.front();
    paused_connections_.pop_front();
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) continue;
    entry->second.is_paused = false;
    network_.set_receive_paused(id, false);
  }
}

}  // namespace seamfs::fragments
