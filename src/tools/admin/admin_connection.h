#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <optional>

#include "shared/cluster/manager_link.h"
#include "shared/config/client_config.h"
#include "shared/rpc/transport.h"
#include "tools/admin/manager_probe.h"

namespace seamfs {

// Blocking calls to the leading manager, without a session. Not thread-safe.
class AdminConnection : private ManagerLink::Listener {
 public:
  static constexpr std::chrono::seconds kRetryTimeout{20};
  static constexpr std::chrono::milliseconds kRetryInterval{200};

  static Result<std::unique_ptr<AdminConnection>> create(const std::filesystem::path& cluster_file);
  AdminConnection(std::unique_ptr<Transport> transport, const ClientOptions& options);
  ~AdminConnection() override;

  // The default timeout is the cluster file's connect timeout. The request may be sent twice,
  // except AcceptLoss, which fails with ECONNRESET instead.
  Result<wire::ManagerResponse> call(wire::ManagerRequest request,
                                     std::optional<Duration> timeout = {});
  // As call(), for a change that the manager acknowledges only once a recovery would keep it (M7).
  // Repeats it for up to kRetryTimeout while it fails with EAGAIN.
  Result<wire::ManagerResponse> apply_durable_change(const wire::ManagerRequest& request);
  Result<wire::ClusterStatus> get_status(std::optional<Duration> timeout = {});
  // Returns a warning for each manager that refuses connections. With `awaits_handshakes`, also
  // for each that completes no handshake within the connect timeout.
  std::vector<std::string> list_manager_warnings(bool awaits_handshakes) {
    return probe_managers(*transport_, manager_addresses_,
                          awaits_handshakes ? std::optional(default_timeout_) : std::nullopt);
  }
  // Returns the serial number of each manager's certificate, or 0 for an unreachable manager.
  std::vector<uint64_t> list_manager_serials() {
    return fetch_manager_serials(*transport_, manager_addresses_, default_timeout_);
  }
  // Sends `request` to every manager, leading or not, without a response. May lose it.
  void broadcast_request(const wire::ManagerRequest& request) {
    probe_managers(*transport_, manager_addresses_, /*handshake_timeout=*/std::nullopt, request);
  }

 private:
  void handle_manager_connect() override;
  void handle_manager_response(wire::ManagerResponse response) override;

  std::unique_ptr<Transport> transport_;
  std::vector<std::string> manager_addresses_;
  ManagerLink link_;
  Duration default_timeout_;
  wire::Actor actor_;
  uint64_t last_request_id_ = 0;
  std::optional<wire::ManagerRequest> request_;
  bool is_request_sent_ = false;
  std::promise<wire::ManagerResponse> response_;
};

}  // namespace seamfs
