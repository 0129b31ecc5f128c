#include "tools/admin/manager_probe.h"

#include <map>
#include <thread>

namespace seamfs {
namespace {

constexpr Duration kProbeDuration = std::chrono::milliseconds(100);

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

}  // namespace seamfs
