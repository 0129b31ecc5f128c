#include "shared/placement/primary_balancer.h"

#include <algorithm>
#include <deque>

namespace seamfs {
namespace {

class PrimaryBalancer {
 public:
  PrimaryBalancer(const std::vector<PlannedNode>& nodes, std::vector<PlannedGroup>& groups)
      : nodes_(nodes), groups_(groups), primary_counts_(nodes.size()) {}

  void balance_primaries() {
    for (const auto& members : groups_) ++primary_counts_[members[0]];
    for (bool is_changed = true; is_changed;) {
      is_changed = false;
      for (GroupId group = 0; group < groups_.size(); ++group) {
        if (can_lead(group, groups_[group][0])) continue;
        const auto successor = std::ranges::find_if(
            groups_[group], [&](size_t member) { return can_lead(group, member); });
        if (successor == groups_[group].end()) continue;
        set_primary(group, *successor);
        is_changed = true;
      }
      for (size_t node = 0; node < nodes_.size(); ++node) is_changed |= acquire_primary(node);
    }
  }

 private:
  // Consecutive groups hold consecutive chunks, so they get different primaries.
  [[nodiscard]] bool can_lead(GroupId group, size_t node) const {
    return nodes_[node].is_available && (group == 0 || groups_[group - 1][0] != node) &&
           (group + 1 == groups_.size() || groups_[group + 1][0] != node);
  }

  void set_primary(GroupId group, size_t node) {
    --primary_counts_[groups_[group][0]];
    ++primary_counts_[node];
    std::swap(groups_[group][0], *std::ranges::find(groups_[group], node));
  }

  // Searches for the shortest chain of handovers that passes one group to `destination` and takes
  // one from a node that leads at least two more.
  bool acquire_primary(size_t destination) {
    const int min_source_count = primary_counts_[destination] + 2;
    if (std::ranges::max(primary_counts_) < min_source_count) return false;
    // For each node that was reached: the group that it gives up, and the node that takes it.
    std::map<size_t, std::pair<GroupId, size_t>> handovers;
    std::deque<size_t> queue{destination};
    for (; !queue.empty(); queue.pop_front()) {
      for (const GroupId group : nodes_[queue.front()].groups) {
        size_t source = groups_[group][0];
        if (source == destination || !can_lead(group, queue.front())) continue;
        if (!handovers.try_emplace(source, group, queue.front()).second) continue;
        queue.push_back(source);
        if (primary_counts_[source] < min_source_count) continue;
        for (; source != destination; source = handovers[source].second) {
          set_primary(handovers[source].first, handovers[source].second);
        }
        return true;
      }
    }
    return false;
  }

  const std::vector<PlannedNode>& nodes_;
  std::vector<PlannedGroup>& groups_;
  std::vector<int> primary_counts_;  // By node.
};

}  // namespace

void balance_primaries(const std::vector<PlannedNode>& nodes, std::vector<PlannedGroup>& groups) {
  PrimaryBalancer(nodes, groups).balance_primaries();
}

}  // namespace seamfs
