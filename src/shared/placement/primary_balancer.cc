#include "shared/placement/primary_balancer.h"

#include <algorithm>
#include <deque>

namespace seamfs {
namespace {

class PrimaryBalancer {
 public:
  PrimaryBalancer(const std::vector<PlannedNode>& nodes, const std::set<GroupId>& pinned_groups,
                  std::vector<PlannedGroup>& groups)
      : nodes_(nodes),
        pinned_groups_(pinned_groups),
        groups_(groups),
        primary_counts_(nodes.size()) {}

  void balance_primaries(size_t max_handover_count) {
    if (groups_.empty()) return;
    for (const auto& members : groups_) ++primary_counts_[members[0]];
    for (bool is_changed = true; is_changed && handover_count_ < max_handover_count;) {
      is_changed = false;
      for (GroupId group = 0; group < groups_.size(); ++group) {
        if (can_lead(group, groups_[group][0])) continue;
        const auto successor = std::ranges::find_if(
            groups_[group], [&](size_t member) { return can_lead(group, member); });
        if (successor == groups_[group].end()) continue;
        set_primary(group, *successor);
        is_changed = true;
      }
      const int max_count = std::ranges::max(primary_counts_);
      source_count_bounds_.assign(nodes_.size(), max_count + 1);
      for (size_t node = 0; node < nodes_.size() && handover_count_ < max_handover_count; ++node) {
        is_changed |= acquire_primary(node);
      }
    }
  }

 private:
  // Consecutive groups hold consecutive chunks, so they get different primaries.
  [[nodiscard]] bool can_lead(GroupId group, size_t node) const {
    return nodes_[node].is_available && !pinned_groups_.contains(group) &&
           (group == 0 || groups_[group - 1][0] != node) &&
           (group + 1 == groups_.size() || groups_[group + 1][0] != node);
  }

  void set_primary(GroupId group, size_t node) {
    --primary_counts_[groups_[group][0]];
    ++primary_counts_[node];
    ++handover_count_;
    std::swap(groups_[group][0], *std::ranges::find(groups_[group], node));
  }

  // Searches for the shortest chain of handovers that passes one group to `destination` and takes
  // one from a node that leads at least two more.
  bool acquire_primary(size_t destination) {
    const int min_source_count = primary_counts_[destination] + 2;
    if (source_count_bounds_[destination] <= min_source_count) return false;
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
    for (const auto& [node, handover] : handovers) {
      source_count_bounds_[node] = std::min(source_count_bounds_[node], min_source_count);
    }
    return false;
  }

  const std::vector<PlannedNode>& nodes_;
  const std::set<GroupId>& pinned_groups_;
  std::vector<PlannedGroup>& groups_;
  std::vector<int> primary_counts_;  // By node.
  // By node: in this round, a search from it reaches no node that leads this many groups.
  std::vector<int> source_count_bounds_;
  size_t handover_count_ = 0;
};

}  // namespace

void balance_primaries(const std::vector<PlannedNode>& nodes,
                       const std::set<GroupId>& pinned_groups, size_t max_handover_count,
                       std::vector<PlannedGroup>& groups) {
  PrimaryBalancer(nodes, pinned_groups, groups).balance_primaries(max_handover_count);
}

}  // namespace seamfs
