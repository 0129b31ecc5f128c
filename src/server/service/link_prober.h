#pragma once

#include <limits>
#include <map>
#include <optional>

#include "server/replication/peer_dialer.h"
#include "shared/cluster/cluster_map.h"

namespace seamfs::server {

struct LinkDelay {
  Duration round_trip_time{};
  // How much longer than usual each direction took.
  Duration send_excess{};
  Duration receive_excess{};
};

// Measures this server's link by the round trips of payloads to two other hosts. A slow link, in
// either direction, delays both. A slow peer delays only one.
class LinkProber {
 public:
  LinkProber(Runtime& runtime, Network& network, const ClusterMap& map, MemberId self);

  // Chooses the peers from the map. Without `is_active` there are none.
  void update_peers(bool is_active);
  // Sends a probe to each peer that owes no reply.
  void send_probes(Duration elapsed);
  // Returns the delay to the fastest peer, once at least two have replied.
  [[nodiscard]] std::optional<LinkDelay> get_delay() const;

  // Has the peers return `byte_count` bytes in all. Returns the bytes that it could send.
  uint64_t send_test_load(uint64_t byte_count);
  // Returns the bytes that came back of the test load that was sent since reset_test_load().
  [[nodiscard]] uint64_t get_returned_test_bytes() const { return returned_test_bytes_; }
  void reset_test_load();

 private:
  // The recent minimum of a difference between two clocks, which includes their unknown offset.
  struct OneWayBaseline {
    double nanoseconds = std::numeric_limits<double>::max();
    TimePoint update_time;

    // Returns the sample's excess over the minimum, at most `max_excess`.
    Duration add_sample(double sample_nanoseconds, TimePoint now, Duration max_excess);
  };
  struct Peer {
    ConnectionId connection = 0;  // The one that the other fields describe.
    std::optional<TimePoint> pending_send_time;
    uint64_t pending_test_bytes = 0;
    std::optional<LinkDelay> delay;
    OneWayBaseline send_baseline;
    OneWayBaseline receive_baseline;
  };

  [[nodiscard]] replication::PeerTable choose_peers() const;
  void send_probe(TargetId target, uint64_t byte_count, bool is_load_test);
  void handle_reply(TargetId target, const ReceivedMessage& reply);

  Runtime& runtime_;
  const ClusterMap& map_;
  const TargetId self_;
  replication::PeerDialer dialer_;
  std::map<TargetId, Peer> peers_;
  TimePoint test_start_time_;
  uint64_t returned_test_bytes_ = 0;
};

// Returns pseudorandom bytes, which no link or file system can compress.
const Buffer& get_test_payload();

}  // namespace seamfs::server
