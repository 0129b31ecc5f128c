#include "tools/admin/manager_probe.h"

#include <map>
#include <thread>

namespace seamfs {
namespace {

constexpr Duration kProbeDuration = std::chrono::milliseconds(100);
constexpr Duration kHandshakePollInterval = std::chrono::milliseconds(5);

class CloseRecorder final : public ConnectionHandler {
 public:
  void handle_message(ReceivedMessage /*message*/) override {}
  void handle_close(ConnectionId connection, const Error& reason) override {
    reasons[connection] = reason;
  }

  std::map<ConnectionId, Error> reasons;
};

struct ProbeResult {
  uint64_t serial = 0;  // 0 unless the handshake has completed.
  std::optional<Error> close_reason;
};

// Keeps the connections for kProbeDuration, and up to `timeout` while a handshake is pending.
std::vector<ProbeResult> run_probes(Transport& transport, const std::vector<std::string>& addresses,
                                    Duration timeout,
                                    const std::optional<wire::ManagerRequest>& request = {}) {
  CloseRecorder recorder;
  std::vector<ConnectionId> connections;
  transport.run_exclusive([&] {
    for (const std::string& address : addresses) {
      connections.push_back(
          transport.connect(address, Role::kManager, TrafficClass::kControl, recorder));
      if (!request) continue;
      wire::Envelope envelope;
      *envelope.mutable_manager_request() = *request;
      transport.send(connections.back(), std::move(envelope));
    }
  });
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::this_thread::sleep_for(kProbeDuration);
  std::vector<ProbeResult> results(connections.size());
  while (true) {
    bool is_pending = false;
    transport.run_exclusive([&] {
      for (size_t index = 0; index < connections.size(); ++index) {
        uint64_t& serial = results[index].serial;
        if (serial == 0) serial = transport.get_peer_serial(connections[index]);
        is_pending |= serial == 0 && !recorder.reasons.contains(connections[index]);
      }
    });
    if (!is_pending || std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(kHandshakePollInterval);
  }
  transport.run_exclusive([&] {
    for (size_t index = 0; index < connections.size(); ++index) {
      transport.close(connections[index]);
      const auto reason = recorder.reasons.find(connections[index]);
      if (reason != recorder.reasons.end()) results[index].close_reason = reason->second;
    }
  });
  return results;
}

}  // namespace

std::vector<std::string> probe_managers(Transport& transport,
                                        const std::vector<std::string>& addresses,
                                        std::optional<Duration> handshake_timeout,
                                        const std::optional<wire::ManagerRequest>& request) {
  const auto results =
      run_probes(transport, addresses, handshake_timeout.value_or(Duration::zero()), request);
  std::vector<std::string> warnings;
  for (size_t index = 0; index < results.size(); ++index) {
    const auto& [serial, close_reason] = results[index];
    if (!close_reason && (serial != 0 || !handshake_timeout)) continue;
    warnings.push_back(
        fmt::format("manager-{} is unreachable: {}. Read its log and restart it.", index,
                    close_reason ? close_reason->message : "the handshake timed out"));
  }
  return warnings;
}

std::vector<uint64_t> fetch_manager_serials(Transport& transport,
                                            const std::vector<std::string>& addresses,
                                            Duration timeout) {
  std::vector<uint64_t> serials;
  for (const ProbeResult& result : run_probes(transport, addresses, timeout)) {
    serials.push_back(result.serial);
  }
  return serials;
}

}  // namespace seamfs
