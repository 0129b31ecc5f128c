#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {

using namespace std::chrono_literals;

ClusterOperator::ClusterOperator(SimulatedCluster& cluster)
    : cluster_(cluster), response_(std::make_shared<std::optional<wire::ManagerResponse>>()) {
  cluster.add_message_observer([result = response_](const MessageView& message) {
    const wire::ManagerResponse& response = message.header.manager_response();
    if (response.has_status() || response.has_accepted_loss()) *result = response;
  });
}

wire::ClusterStatus ClusterOperator::get_status() {
  wire::ManagerRequest request;
  request.mutable_get_status();
  wire::ManagerResponse response;
  // A request is lost if the leader has changed since the previous one.
  for (int attempt = 0; attempt < 30 && !response.has_status(); ++attempt) {
    response = call_manager(request);
  }
  return response.status();
}

std::vector<wire::WaitingGroup> ClusterOperator::list_waiting_groups() {
  const wire::ClusterStatus status = get_status();
  return {status.waiting_groups().begin(), status.waiting_groups().end()};
}

bool ClusterOperator::accept_loss() {
  wire::ManagerRequest request;
  request.mutable_accept_loss();
  for (int attempt = 0; attempt < 30; ++attempt) {
    if (call_manager(request).has_accepted_loss()) return true;
  }
  return false;
}

void ClusterOperator::salvage_files(const std::vector<InodeId>& inodes) {
  wire::ManagerRequest request;
  request.mutable_salvage_files()->mutable_inodes()->Assign(inodes.begin(), inodes.end());
  request.mutable_salvage_files()->set_includes_all_files(inodes.empty());
  get_status();  // Finds the leader.
  cluster_.send_admin_request(std::move(request));
  cluster_.run_for(2s);
}

wire::ManagerResponse ClusterOperator::call_manager(wire::ManagerRequest request) {
  response_->reset();
  cluster_.send_admin_request(std::move(request));
  std::ignore = cluster_.run_until([this] { return response_->has_value(); }, 1s);
  return response_->value_or(wire::ManagerResponse());
}

}  // namespace seamfs::simulation
