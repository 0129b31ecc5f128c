#include "shared/placement/stripe_set_assignment.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "shared/cluster/fragment_slots.h"

namespace seamfs {
namespace {

constexpr uint32_t kDefaultWeight = 100;
// Of the sets that are equally suitable otherwise, a target compares the members of this many.
constexpr size_t kMaxComparedSetCount = 64;
// A rebuild waits for its busiest source, so each further common set costs four times as much.
constexpr uint32_t kCostShift = 2;
constexpr uint32_t kMaxCostedOverlap = 24;

uint64_t compute_overlap_cost(uint32_t common_set_count) {
  return (uint64_t{1} << (kCostShift * std::min(common_set_count, kMaxCostedOverlap))) - 1;
}

// Works on indexes into the targets and the sets.
class SetAssigner {
 public:
  SetAssigner(std::span<const wire::Target* const> targets, std::span<wire::StripeSet* const> sets,
              size_t size_tolerance)
      : targets_(targets),
        sets_(sets),
        size_tolerance_(size_tolerance),
        members_(sets.size()),
        membership_counts_(targets.size()) {
    absl::flat_hash_map<uint32_t, uint32_t> indexes;
    for (uint32_t index = 0; index < targets.size(); ++index) {
      indexes[targets[index]->id()] = index;
      Disk disk{index, index, index};
      if (index > 0 && targets[index - 1]->host() == targets[index]->host()) {
        disk.domain = disks_.back().domain;
        if (get_host_name(*targets[index - 1]) == get_host_name(*targets[index])) {
          disk.host = disks_.back().host;
        }
      }
      disks_.push_back(disk);
    }
    for (size_t set = 0; set < sets.size(); ++set) {
      for (const auto& member : sets[set]->members()) {
        const auto index = indexes.find(member.target());
        if (index == indexes.end()) continue;
        members_[set].push_back(disks_[index->second]);
        ++membership_counts_[index->second];
      }
    }
  }

  void assign_targets(uint32_t overlap_count) {
    for (const Disk& disk : disks_) {
      while (membership_counts_[disk.index] < std::min<size_t>(overlap_count, sets_.size())) {
        if (current_index_ != disk.index) count_neighbors(disk);
        const size_t set = select_set();
        record_common_set(set, /*has_disk=*/true);
        neighbors_[set].has_disk = true;
        members_[set].push_back(disk);
        ++membership_counts_[disk.index];
        add_set_member(*sets_[set], *targets_[disk.index]);
      }
    }
  }

 private:
  // A host and a failure domain have the index of their first disk.
  struct Disk {
    uint32_t index = 0;
    uint32_t host = 0;
    uint32_t domain = 0;
  };
  // The members of one set that are near the current disk.
  struct Neighbors {
    bool has_disk = false;
    uint32_t host_count = 0;
    uint32_t domain_count = 0;
  };

  void count_neighbors(const Disk& disk) {
    current_index_ = disk.index;
    neighbors_.assign(sets_.size(), {});
    disk_overlaps_.assign(disks_.size(), 0);
    host_overlaps_.assign(disks_.size(), 0);
    for (size_t set = 0; set < sets_.size(); ++set) {
      Neighbors& neighbors = neighbors_[set];
      for (const Disk& member : members_[set]) {
        if (member.domain != disk.domain) continue;
        ++neighbors.domain_count;
        if (member.host == disk.host) ++neighbors.host_count;
        neighbors.has_disk |= member.index == disk.index;
      }
      if (neighbors.host_count > 0) record_common_set(set, neighbors.has_disk);
    }
  }

  void record_common_set(size_t set, bool has_disk) {
    for (const Disk& member : members_[set]) {
      ++host_overlaps_[member.host];
      if (has_disk) ++disk_overlaps_[member.index];
    }
  }

  size_t select_set() {
    const size_t min_size = std::ranges::min_element(members_, {}, std::ranges::size)->size();
    const auto get_rank = [&](size_t set) {
      const Neighbors& neighbors = neighbors_[set];
      return std::tuple(neighbors.has_disk, neighbors.domain_count > 0, neighbors.host_count,
                        neighbors.domain_count / 2,
                        std::max(members_[set].size(), min_size + size_tolerance_));
    };
    std::vector<size_t> candidates{next_set_};
    auto best_rank = get_rank(next_set_);
    for (size_t step = 1; step < sets_.size(); ++step) {
      const size_t set = (next_set_ + step) % sets_.size();
      const auto rank = get_rank(set);
      if (rank > best_rank) continue;
      if (rank < best_rank) candidates.clear();
      best_rank = rank;
      if (candidates.size() < kMaxComparedSetCount) candidates.push_back(set);
    }
    next_set_ = (candidates.back() + 1) % sets_.size();
    std::vector<std::tuple<uint64_t, uint64_t, size_t, size_t>> costs;
    for (const size_t set : candidates) {
      uint64_t disk_cost = 0;
      uint64_t host_cost = 0;
      for (const Disk& member : members_[set]) {
        disk_cost += compute_overlap_cost(disk_overlaps_[member.index]);
        host_cost += compute_overlap_cost(host_overlaps_[member.host]);
      }
      costs.emplace_back(disk_cost, host_cost, members_[set].size(), set);
    }
    return std::get<3>(std::ranges::min(costs));
  }

  const std::span<const wire::Target* const> targets_;
  const std::span<wire::StripeSet* const> sets_;
  const size_t size_tolerance_;
  std::vector<Disk> disks_;
  std::vector<std::vector<Disk>> members_;
  std::vector<uint32_t> membership_counts_;
  size_t next_set_ = 0;  // The next search for candidates begins here.

  // Of the disk that is being assigned.
  std::optional<uint32_t> current_index_;
  std::vector<Neighbors> neighbors_;
  std::vector<uint32_t> disk_overlaps_;  // The sets that it has in common with each disk.
  std::vector<uint32_t> host_overlaps_;  // The same for its host and each host.
};

}  // namespace

void add_set_member(wire::StripeSet& set, const wire::Target& target) {
  wire::StripeSet::Member& member = *set.add_members();
  member.set_target(target.id());
  member.set_weight(kDefaultWeight);
}

void assign_to_sets(std::span<const wire::Target* const> targets,
                    std::span<wire::StripeSet* const> sets, uint32_t overlap_count,
                    size_t size_tolerance) {
  SetAssigner(targets, sets, size_tolerance).assign_targets(overlap_count);
}

}  // namespace seamfs
