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

}  // namespace

std::vector<std::string> probe_managers(Transport& transport,
                                        const std::vector<std::string>& addresses,
                                        const std::optional<wire::ManagerRequest>& request) {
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
  std::this_thread::sleep_for(kProbeDuration);
  std::vector<std::string> warnings;
  transport.run_exclusive([&] {
    for (size_t index = 0; index < connections.size(); ++index) {
      transport.close(connections[index]);
      const auto reason = recorder.reasons.find(connections[index]);
      if (reason == recorder.reasons.end()) continue;
      warnings.push_back(fmt::format("manager-{} is unreachable: {}. Read its log and restart it.",
                                     index, reason->second.message));
    }
  });
  return warnings;
}

std::vector<uint64_t> fetch_manager_serials(Transport& transport,
                                            const std::vector<std::string>& addresses,
                                            Duration timeout) {
  CloseRecorder recorder;
  std::vector<ConnectionId> connections;
  transport.run_exclusive([&] {
    for (const std::string& address : addresses) {
      connections.push_back(
          transport.connect(address, Role::kManager, TrafficClass::kControl, recorder));
    }
  });
  std::vector<uint64_t> serials(connections.size());
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  bool is_pending = true;
  while (is_pending && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kHandshakePollInterval);
    is_pending = false;
    transport.run_exclusive([&] {
      for (size_t index = 0; index < connections.size(); ++index) {
        if (serials[index] == 0) serials[index] = transport.get_peer_serial(connections[index]);
        is_pending |= serials[index] == 0 && !recorder.reasons.contains(connections[index]);
      }
    });
  }
  transport.run_exclusive([&] {
    for (const ConnectionId connection : connections) transport.close(connection);
  });
  return serials;
}

}  // namespace seamfs
