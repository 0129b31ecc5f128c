#include "server/fragments/fragment_connections.h"

#include "shared/protocol/conversions.h"

namespace seamfs::fragments {
namespace {

constexpr uint64_t kMaxPendingBytes = 256 * kMiB;
constexpr uint64_t kMaxConnectionBytes = 32 * kMiB;  // Four times the window of a FragmentClient.
constexpr uint64_t kRequestOverheadBytes = kKiB;
constexpr uint64_t kFullFrameBytes = kMiB;

}  // namespace

FragmentConnections::FragmentConnections(Runtime& runtime, Network& network)
    : network_(network),
      send_task_(
          runtime,
          [this] {
            for (const ConnectionId id : std::exchange(ready_connections_, {})) send_responses(id);
          },
          &Runtime::defer_output) {}

Requester FragmentConnections::admit_request(ConnectionId id, uint64_t request_id,
                                             uint64_t byte_count) {
  Connection& connection = connections_.at(id);
  byte_count += kRequestOverheadBytes;
  connection.pending_bytes += byte_count;
  pending_bytes_ += byte_count;
  if (pending_bytes_ > kMaxPendingBytes && !std::exchange(connection.is_paused, true)) {
    network_.set_receive_paused(id, true);
    paused_connections_.push_back(id);
  }
  return {id, request_id, byte_count};
}

bool FragmentConnections::is_overloaded(ConnectionId id) const {
  return connections_.at(id).pending_bytes + network_.get_queued_bytes(id) > kMaxConnectionBytes;
}

void FragmentConnections::respond(const Requester& requester, wire::FragmentResponse response,
                                  const ExtentList& extents) {
  SEAMFS_CHECK(pending_bytes_ >= requester.pending_bytes, "request_id={}", requester.request_id);
  pending_bytes_ -= requester.pending_bytes;
  if (pending_bytes_ <= kMaxPendingBytes / 4 * 3) resume_connections();
  const auto entry = connections_.find(requester.connection);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  connection.pending_bytes -= requester.pending_bytes;
  response.set_request_id(requester.request_id);
  encode_extents(extents, response.mutable_extents(), connection.payload);
  connection.payload_bytes += count_bytes(extents);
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

void FragmentConnections::resume_connections() {
  for (const ConnectionId id : std::exchange(paused_connections_, {})) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) continue;
    entry->second.is_paused = false;
    network_.set_receive_paused(id, false);
  }
}

}  // namespace seamfs::fragments
