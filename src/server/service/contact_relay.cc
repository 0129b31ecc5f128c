#include "server/service/contact_relay.h"

#include "shared/cluster/target_address.h"
#include "shared/placement/membership.h"

namespace seamfs::server {
namespace {

// A relay has no reply that would reveal a stalled connection, so each one is replaced.
constexpr Duration kConnectionLifetime = std::chrono::seconds(4);

}  // namespace

void ContactRelay::record_requests(const wire::ClientBatch& batch) {
  for (const TargetId primary : batch.unreachable_primaries()) {
    if (map_.targets.contains(primary)) requested_primaries_.insert(primary);
  }
}

void ContactRelay::send_relays() {
  std::erase_if(links_, [this](const auto& entry) {
    const bool is_expired = runtime_.get_time() >= entry.second.expiry_time;
    if (is_expired) network_.close(entry.second.connection);
    return is_expired;
  });
  const std::set<TargetId> primaries = std::exchange(requested_primaries_, {});
  for (const TargetId primary : primaries) {
    if (map_.targets.contains(primary) && !shares_group(primary)) send_relay(primary);
  }
}

void ContactRelay::handle_close(ConnectionId connection, const Error& /*reason*/) {
  std::erase_if(links_, [=](const auto& entry) { return entry.second.connection == connection; });
}

bool ContactRelay::shares_group(TargetId primary) const {
  return std::ranges::any_of(map_.groups, [&](const auto& entry) {
    return is_holder(entry.second, primary) && is_holder(entry.second, target_);
  });
}

void ContactRelay::send_relay(TargetId primary) {
  wire::Envelope envelope;
  envelope.set_receiver_target(primary);
  wire::PeerMessage& message = *envelope.mutable_peer_message();
  message.mutable_sender()->set_target(target_);
  contacts_.relay_contacts(primary, *message.mutable_heartbeat_reply());
  if (message.heartbeat_reply().live_sessions().empty()) return;
  Link& link = links_[primary];
  if (link.connection == 0) {
    link = {network_.connect(get_target_address(map_.targets.at(primary)), Role::kServer,
                             TrafficClass::kControl, *this),
            runtime_.get_time() + kConnectionLifetime};
  }
  network_.send(link.connection, std::move(envelope));
}

}  // namespace seamfs::server
