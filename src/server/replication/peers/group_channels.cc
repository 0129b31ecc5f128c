#include "server/replication/peers/group_channels.h"

#include <spdlog/spdlog.h>

#include "shared/protocol/conversions.h"
#include "shared/protocol/packed_references.h"

namespace seamfs::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kKeepaliveInterval = 1s;
constexpr Duration kSilenceTimeout = 8s;
constexpr Duration kMaxLazyDelay = 1ms;
// A receiver handles a frame only once it has all of it, so large frames add latency.
constexpr uint64_t kBatchPayloadBytes = kMiB;
constexpr int kBatchMessageCount = 256;

}  // namespace

GroupChannels::GroupChannels(Runtime& runtime, Network& network, Store& store, MemberId self,
                             Observer observer)
    : runtime_(runtime),
      network_(network),
      store_(store),
      observer_(std::move(observer)),
      dialer_(
          network, self,
          {.traffic_class = TrafficClass::kData,
           .silence_timeout = kSilenceTimeout,
           .handle_reply =
               [this](TargetId target, ReceivedMessage reply) {
                 if (!dispatch_batch(target, std::move(reply), observer_.handle_reply)) {
                   disconnect(target);
                 }
               },
           .handle_disconnect = [this](TargetId target,
                                       const Error&) { observer_.handle_disconnect(target); }}) {}

void GroupChannels::set_peers(const PeerTable& peers) {
  peers_.clear();
  dialer_.set_peers(peers);
  for (const auto& [id, target] : peers) peers_.push_back(id);
}

void GroupChannels::advance_time(Duration elapsed) {
  dialer_.advance_time(elapsed);
  time_since_keepalive_ += elapsed;
  if (time_since_keepalive_ < kKeepaliveInterval) return;
  time_since_keepalive_ = {};
  for (const TargetId target : peers_) {
    if (const ConnectionId connection = dialer_.get_connection(target)) get_batch(connection);
  }
}

void GroupChannels::disconnect(TargetId target) {
  dialer_.disconnect(target);
  observer_.handle_disconnect(target);
}

Status GroupChannels::handle_request_batch(ReceivedMessage message) {
  const wire::PeerMessage& request = message.header.peer_message();
  if (request.batch().messages().empty()) get_batch(message.connection);
  const TargetId sender = request.sender().target();
  return dispatch_batch(sender, std::move(message), observer_.handle_request);
}

Status GroupChannels::dispatch_batch(TargetId sender, ReceivedMessage message,
                                     const MessageHandler& handler) {
  const wire::GroupBatch& batch = message.header.peer_message().batch();
  if (batch.seen_revision() > store_.get_seen_revision()) {
    store_.raise_seen_revision(batch.seen_revision());
  }
  PayloadReader reader(std::move(message.payload), std::move(message.verified_slices));
  const auto dispatch_message = [&](const wire::GroupMessage& item) -> Status {
    auto extents = reader.read_extents(item.extents());
    SEAMFS_RETURN_IF_ERROR(extents);
    SEAMFS_RETURN_IF_ERROR(unpack_references(item.packed_references(), *extents));
    if (item.writers_size() != std::ssize(*extents) ||
        (item.versions_size() != 2 * item.writers_size() &&
         !(item.has_entry() && item.versions().empty()))) {
      return make_error(EINVAL, "writer_count={} or version_count={} differs from extent_count={}",
                        item.writers_size(), item.versions_size() / 2, extents->size());
    }
    MessagePayload payload{std::move(*extents), {item.writers().begin(), item.writers().end()}};
    for (int index = 0; index < item.versions_size(); index += 2) {
      payload.versions.push_back({item.versions(index), item.versions(index + 1)});
    }
    return handler(sender, {message.connection, item.group(), item.exchange_id()}, item,
                   std::move(payload));
  };
  for (const wire::GroupMessage& item : batch.messages()) {
    if (Status status = dispatch_message(item); !status) {
      spdlog::error("invalid message from target={} for group={}: {}", sender, item.group(),
                    status.error().message);
      return status;
    }
  }
  return {};
}

std::optional<Route> GroupChannels::open_route(TargetId target, GroupId group) {
  const ConnectionId connection = dialer_.get_connection(target);
  if (connection == 0) return std::nullopt;
  return Route{connection, group, ++last_exchange_id_};
}

wire::GroupMessage& GroupChannels::add_message(const Route& route, const ExtentList& extents,
                                               const std::vector<SessionId>& writers,
                                               const std::vector<Version>& versions) {
  Batch& batch = get_batch(route.connection);
  if (batch.payload_bytes >= kBatchPayloadBytes ||
      batch.header.peer_message().batch().messages_size() >= kBatchMessageCount) {
    send_batch(route.connection, std::exchange(batch, {}));
  }
  wire::GroupMessage& message =
      *batch.header.mutable_peer_message()->mutable_batch()->add_messages();
  message.set_group(route.group);
  message.set_exchange_id(route.exchange_id);
  // A copy of a chunk can have thousands of references.
  if (has_several_chunks(extents) || (!versions.empty() && count_inline_bytes(extents) == 0)) {
    message.set_packed_references(pack_references(extents));
    batch.payload_bytes += message.packed_references().size();
  } else {
    encode_extents(extents, message.mutable_extents(), batch.payload);
    batch.payload_bytes += kExtentHeaderBytes * extents.size();
  }
  message.mutable_writers()->Add(writers.begin(), writers.end());
  for (const Version version : versions) {
    message.add_versions(version.epoch);
    message.add_versions(version.sequence);
  }
  batch.payload_bytes += count_inline_bytes(extents);
  return message;
}

GroupChannels::Batch& GroupChannels::get_batch(ConnectionId connection) {
  send_task_.request();
  return batches_[connection];
}

void GroupChannels::send_batches(bool keeps_lazy_batches) {
  for (auto next = batches_.begin(); next != batches_.end();) {
    const auto entry = next++;
    const Batch& batch = entry->second;
    if (!keeps_lazy_batches || batch.lazy_message_count == 0 ||
        batch.lazy_message_count < batch.header.peer_message().batch().messages_size()) {
      auto node = batches_.extract(entry);
      send_batch(node.key(), std::move(node.mapped()));
    } else if (!lazy_timer_.is_pending()) {
      lazy_timer_.start(kMaxLazyDelay, [this] { send_batches(/*keeps_lazy_batches=*/false); });
    }
  }
}

void GroupChannels::send_batch(ConnectionId connection, Batch batch) {
  batch.header.mutable_peer_message()->mutable_batch()->set_seen_revision(
      store_.get_seen_revision());
  if (const auto target = dialer_.find_target(connection)) {
    dialer_.send_request(*target, std::move(batch.header), std::move(batch.payload));
  } else {
    network_.send(connection, std::move(batch.header), std::move(batch.payload));
  }
}

}  // namespace seamfs::replication
