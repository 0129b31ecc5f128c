#pragma once

#include <functional>
#include <map>

#include "server/replication/peers/peer_dialer.h"
#include "server/store/store.h"
#include "shared/common/coalesced_task.h"
#include "shared/common/runtime.h"

namespace seamfs::replication {

// The file bytes of one GroupMessage.
struct MessagePayload {
  ExtentList extents;
  std::vector<SessionId> writers;  // One for each extent.
  std::vector<Version> versions;   // Likewise. May be empty in a log entry.
};

inline MessagePayload make_payload(ChunkData data) {
  return {std::move(data.extents), std::move(data.writers), std::move(data.versions)};
}

// One exchange with a peer about a group.
struct Route {
  ConnectionId connection = 0;
  GroupId group = 0;
  uint64_t exchange_id = 0;
  bool operator==(const Route&) const = default;
};

// Carries GroupMessages over the data connections. Batches what one event sends to a connection,
// without copying payloads.
class GroupChannels {
 public:
  // An error closes the connection.
  using MessageHandler =
      std::function<Status(TargetId, const Route&, const wire::GroupMessage&, MessagePayload)>;

  struct Observer {
    MessageHandler handle_request;
    MessageHandler handle_reply;
    // Requests to the target may have been lost, and no reply to them follows.
    std::function<void(TargetId)> handle_disconnect;
  };

  GroupChannels(Runtime& runtime, Network& network, Store& store, MemberId self, Observer observer);

  void set_peers(const PeerTable& peers);
  void advance_time(Duration elapsed);
  void disconnect(TargetId target);
  Status handle_request_batch(ReceivedMessage message);

  // Returns a route with a new exchange ID, or nothing while there is no connection.
  std::optional<Route> open_route(TargetId target, GroupId group);
  // Queues a message and returns it. The caller sets its body before the next call.
  wire::GroupMessage& add_message(const Route& route, const ExtentList& extents = {},
                                  const std::vector<SessionId>& writers = {},
                                  const std::vector<Version>& versions = {});
  wire::GroupMessage& add_message(const Route& route, const ChunkData& chunk) {
    return add_message(route, chunk.extents, chunk.writers, chunk.versions);
  }
  // Lets the message that add_message() has just returned wait 1 ms for others.
  void mark_as_lazy(const Route& route) { ++batches_.at(route.connection).lazy_message_count; }
  [[nodiscard]] size_t get_queued_bytes(const Route& route) const {
    return network_.get_queued_bytes(route.connection);
  }

 private:
  struct Batch {
    wire::Envelope header;
    BufferList payload;
    uint64_t payload_bytes = 0;
    int lazy_message_count = 0;
  };

  Status dispatch_batch(TargetId sender, ReceivedMessage message, const MessageHandler& handler);
  Batch& get_batch(ConnectionId connection);
  void send_batches(bool keeps_lazy_batches);
  void send_batch(ConnectionId connection, Batch batch);

  Runtime& runtime_;
  Network& network_;
  Store& store_;
  const Observer observer_;
  PeerDialer dialer_;
  std::vector<TargetId> peers_;
  std::map<ConnectionId, Batch> batches_;
  CoalescedTask send_task_{runtime_, [this] { send_batches(/*keeps_lazy_batches=*/true); },
                           &Runtime::defer_output};
  Timer lazy_timer_{runtime_};
  Duration time_since_keepalive_{};
  uint64_t last_exchange_id_ = 0;
};

}  // namespace seamfs::replication
