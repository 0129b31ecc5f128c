#pragma once

#include <map>
#include <tuple>

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// Checks on the wire that no primary (R2, R3, L6) or manager (M1) answers a request that was sent
// after its successor took over. Other rules hide most such answers from the applications.
class LeadershipChecker {
 public:
  explicit LeadershipChecker(SimulatedCluster& cluster);

  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  // Client, server or manager, request ID. IDs may repeat, so only the first request is recorded.
  using RequestKey = std::tuple<std::string, std::string, uint64_t>;

  void observe_data_message(const MessageView& message);
  void observe_manager_message(const MessageView& message);
  // Returns the current term if `manager_name` does not hold it, and otherwise 0.
  uint64_t find_term_of_other_manager(const std::string& manager_name);

  SimulatedCluster& cluster_;
  std::map<GroupId, uint64_t> served_epochs_;  // The highest lease epoch of an answer.
  std::map<std::pair<GroupId, RequestKey>, uint64_t> served_epochs_at_request_;
  std::map<RequestKey, uint64_t> other_terms_at_request_;
  Status status_;
};

}  // namespace seamfs::simulation
