#include "server/service/idle_prober.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "shared/cluster/target_address.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRateAveragingTime = 1s;
constexpr Duration kProbeInterval = 1500ms;
// A probe has the bytes that the target wrote in this time at its peak.
constexpr Duration kProbedTime = 200ms;
constexpr uint64_t kMaxProbeBytes = 8 * kMiB;
constexpr Duration kDiskTimeLimit = 300ms;
constexpr Duration kLinkTimeLimit = 450ms;  // The bytes travel to a peer and back.
constexpr Duration kLinkProbeTimeout = 30s;
// Halves the probes in about two hours, so that a permanently slower target returns in the end.
constexpr double kPeakDecayPerProbe = 0.9998;
constexpr const char* kProbeFileName = "load-test";

}  // namespace

wire::Envelope make_link_probe(TargetId sender) {
  wire::Envelope envelope;
  envelope.mutable_peer_message()->mutable_sender()->set_target(sender);
  envelope.mutable_peer_message()->mutable_link_probe();
  return envelope;
}

void IdleProber::advance_time(uint64_t written_bytes, Duration interval) {
  const TimePoint now = runtime_.get_time();
  average_rate_ = std::lerp(static_cast<double>(written_bytes) / (interval / 1.0s), average_rate_,
                            std::exp(-1.0 * interval / kRateAveragingTime));
  peak_rate_ = std::max(peak_rate_, average_rate_);
  if (written_bytes > 0) record_load();
  if (connection_ != 0 && now - start_time_.value_or(now) > kLinkProbeTimeout) finish_probe();
  if (!map_.targets.at(target_).is_slow()) {
    has_passed_ = false;
    last_duration_ = {};
  }
  if (start_time_ || now < next_probe_time_ || !needs_probe()) return;
  SEAMFS_COVER("server.idle_probe");
  start_time_ = now;
  is_disk_slow() ? start_disk_probe() : start_link_probe();
}

bool IdleProber::is_idle() const { return runtime_.get_time() - load_time_ >= kProbeInterval; }

uint64_t IdleProber::get_probe_bytes() const {
  return std::clamp<uint64_t>(static_cast<uint64_t>(peak_rate_ * (kProbedTime / 1.0s)), 1,
                              kMaxProbeBytes);
}

void IdleProber::add_delay(wire::PerformanceReport& report) const {
  const TimePoint now = runtime_.get_time();
  const Duration duration = std::max(last_duration_, now - start_time_.value_or(now));
  if (!needs_probe() || duration <= get_time_limit()) return;
  is_disk_slow() ? report.set_disk_delay_us(duration / 1us)
                 : report.set_get_delay_us(duration / 1us);
}

// A slow CPU delays the timers also without load.
bool IdleProber::needs_probe() const {
  const wire::Target& self = map_.targets.at(target_);
  return self.is_slow() && self.slowness().resource() != wire::Slowness::CPU && !has_passed_ &&
         is_idle();
}

bool IdleProber::is_disk_slow() const {
  return map_.targets.at(target_).slowness().resource() == wire::Slowness::DISK;
}

Duration IdleProber::get_time_limit() const {
  return is_disk_slow() ? kDiskTimeLimit : kLinkTimeLimit;
}

// A write that fails at once passes, because a full or failed disk is not a slow one.
void IdleProber::start_disk_probe() {
  files_.write_file({.name = kProbeFileName, .bytes = std::string(get_probe_bytes(), '\1')},
                    [this](const Status& /*status*/) { finish_probe(); });
}

void IdleProber::start_link_probe() {
  std::vector<const wire::Target*> peers;
  for (const auto& [id, target] : map_.targets) {
    if (target.is_up() && !target.is_slow() && target.server() != get_server_id(target_)) {
      peers.push_back(&target);
    }
  }
  if (peers.empty()) return finish_probe();
  const wire::Target& peer = *peers[runtime_.generate_random() % peers.size()];
  connection_ =
      network_.connect(get_target_address(peer), Role::kServer, TrafficClass::kData, *this);
  network_.send(connection_, make_link_probe(target_));
}

void IdleProber::finish_probe() {
  const TimePoint now = runtime_.get_time();
  if (connection_ != 0) network_.close(std::exchange(connection_, 0));
  last_duration_ = now - std::exchange(start_time_, std::nullopt).value_or(now);
  has_passed_ = last_duration_ <= get_time_limit();
  next_probe_time_ = now + kProbeInterval;
  peak_rate_ *= kPeakDecayPerProbe;
}

// Only an idle peer returns the first, empty message.
void IdleProber::handle_message(ReceivedMessage message) {
  if (!message.payload.empty()) return finish_probe();
  Buffer payload = Buffer::allocate(get_probe_bytes());
  std::ranges::fill(payload.get_mutable_bytes(), std::byte{});
  network_.send(connection_, make_link_probe(target_), {std::move(payload)});
}

void IdleProber::handle_close(ConnectionId /*connection*/, const Error& /*reason*/) {
  finish_probe();
  has_passed_ = false;
}

}  // namespace seamfs::server
