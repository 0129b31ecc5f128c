#include "server/service/link_prober.h"

#include <algorithm>
#include <random>
#include <ranges>
#include <set>

#include "shared/cluster/performance.h"

namespace seamfs::server {
namespace {

constexpr size_t kPeerCount = 2;
// A slow target has more peers, so that its load tests add little load to each.
constexpr size_t kTestPeerCount = 12;
constexpr double kMaxClockDrift = 0.0005;
constexpr uint64_t kTestPayloadBytes = 256 * kKiB;
// Bounds the queue that a test builds on a slow link, in front of the server's heartbeats.
constexpr uint64_t kInitialTestWindowBytes = 128 * kKiB;
constexpr Duration kSilenceTimeout = std::chrono::seconds(8);

}  // namespace

const Buffer& get_test_payload() {
  static const Buffer kPayload = [] {
    Buffer buffer = Buffer::allocate(kTestPayloadBytes);
    std::mt19937 engine;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the bytes are not secret.
    std::ranges::generate(buffer.get_mutable_bytes(),
                          [&engine] { return static_cast<std::byte>(engine()); });
    return buffer;
  }();
  return kPayload;
}

LinkProber::LinkProber(Runtime& runtime, Network& network, const ClusterMap& map, MemberId self)
    : runtime_(runtime),
      map_(map),
      self_(self.target),
      dialer_(network, self,
              {.traffic_class = TrafficClass::kData,
               .silence_timeout = kSilenceTimeout,
               .handle_reply = std::bind_front(&LinkProber::handle_reply, this),
               .handle_disconnect = [](TargetId /*target*/, const Error& /*reason*/) {}}) {}

// Takes the targets that follow this one in the map, so that each is probed by about two.
replication::PeerTable LinkProber::choose_peers() const {
  replication::PeerTable peers;
  auto entry = map_.targets.find(self_);
  std::set<std::string_view> hosts{entry->second.host()};
  const size_t peer_count = entry->second.is_slow() ? kTestPeerCount : kPeerCount;
  for (size_t count = 1; count < map_.targets.size() && peers.size() < peer_count; ++count) {
    if (++entry == map_.targets.end()) entry = map_.targets.begin();
    const wire::Target& target = entry->second;
    if (target.is_up() && !target.is_slow() && hosts.insert(target.host()).second) {
      peers[entry->first] = &target;
    }
  }
  return peers;
}

void LinkProber::update_peers(bool is_active) {
  const replication::PeerTable peers = is_active ? choose_peers() : replication::PeerTable();
  dialer_.set_peers(peers);
  std::erase_if(peers_, [&](const auto& entry) { return !peers.contains(entry.first); });
  for (const auto& [id, target] : peers) peers_.try_emplace(id);
}

void LinkProber::send_probes(Duration elapsed) {
  dialer_.advance_time(elapsed);
  for (auto& [target, peer] : peers_) {
    const ConnectionId connection = dialer_.get_connection(target);
    if (peer.connection != connection) peer = {.connection = connection};
  }
  for (auto& [target, peer] : peers_ | std::views::take(kPeerCount)) {
    if (peer.pending_send_time) continue;
    peer.pending_send_time = runtime_.get_time();
    send_probe(target, kLinkProbeBytes, /*is_load_test=*/false);
  }
}

std::optional<LinkDelay> LinkProber::get_delay() const {
  if (peers_.size() < kPeerCount) return std::nullopt;
  const TimePoint now = runtime_.get_time();
  LinkDelay fastest{.round_trip_time = Duration::max()};
  for (const auto& [target, peer] : peers_ | std::views::take(kPeerCount)) {
    if (!peer.delay) return std::nullopt;
    const Duration pending_age = now - peer.pending_send_time.value_or(now);
    LinkDelay delay = *peer.delay;
    delay.round_trip_time = std::max(delay.round_trip_time, pending_age);
    if (delay.round_trip_time < fastest.round_trip_time) fastest = delay;
  }
  return fastest;
}

uint64_t LinkProber::send_test_load(uint64_t byte_count) {
  if (peers_.empty()) return 0;
  const uint64_t window_bytes = kInitialTestWindowBytes + returned_test_bytes_;
  const uint64_t piece_bytes =
      std::min(byte_count / peers_.size() + 1, std::min(window_bytes, kTestPayloadBytes));
  uint64_t sent_bytes = 0;
  while (sent_bytes < byte_count) {
    auto& [target, peer] = *std::ranges::min_element(
        peers_, {}, [](const auto& entry) { return entry.second.pending_test_bytes; });
    if (peer.pending_test_bytes >= window_bytes) break;
    const uint64_t size = std::min(byte_count - sent_bytes, piece_bytes);
    send_probe(target, size, /*is_load_test=*/true);
    peer.pending_test_bytes += size;
    sent_bytes += size;
  }
  return sent_bytes;
}

void LinkProber::reset_test_load() {
  test_start_time_ = runtime_.get_time();
  returned_test_bytes_ = 0;
}

void LinkProber::send_probe(TargetId target, uint64_t byte_count, bool is_load_test) {
  wire::Envelope request;
  wire::LinkProbe& probe = *request.mutable_peer_message()->mutable_link_probe();
  probe.set_send_time_ns(runtime_.get_time().time_since_epoch().count());
  probe.set_is_load_test(is_load_test);
  dialer_.send_request(target, std::move(request), {get_test_payload().slice(0, byte_count)});
}

void LinkProber::handle_reply(TargetId target, const ReceivedMessage& reply) {
  const wire::LinkProbe& probe = reply.header.peer_message().link_probe();
  Peer& peer = peers_.at(target);
  if (probe.is_load_test()) {
    peer.pending_test_bytes -= std::min<uint64_t>(peer.pending_test_bytes, reply.payload.size());
    if (TimePoint(Duration(probe.send_time_ns())) >= test_start_time_) {
      returned_test_bytes_ += reply.payload.size();
    }
  } else if (const auto send_time = std::exchange(peer.pending_send_time, std::nullopt)) {
    const TimePoint now = runtime_.get_time();
    const Duration round_trip_time = now - *send_time;
    const double send_nanoseconds = static_cast<double>(probe.return_time_ns()) -
                                    static_cast<double>(send_time->time_since_epoch().count());
    const double receive_nanoseconds =
        static_cast<double>(round_trip_time.count()) - send_nanoseconds;
    peer.delay = LinkDelay{
        round_trip_time, peer.send_baseline.add_sample(send_nanoseconds, now, round_trip_time),
        peer.receive_baseline.add_sample(receive_nanoseconds, now, round_trip_time)};
  }
}

Duration LinkProber::OneWayBaseline::add_sample(double sample_nanoseconds, TimePoint now,
                                                Duration max_excess) {
  const Duration age = now - std::exchange(update_time, now);
  nanoseconds =
      std::min(sample_nanoseconds, nanoseconds + kMaxClockDrift * static_cast<double>(age.count()));
  return Duration(static_cast<int64_t>(
      std::min(sample_nanoseconds - nanoseconds, static_cast<double>(max_excess.count()))));
}

}  // namespace seamfs::server
