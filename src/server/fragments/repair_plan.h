#pragma once

#include <map>
#include <vector>

#include "server/fragments/stripe_iterator.h"

namespace seamfs::fragments {

// The members of a set, as one repair pass treats them.
struct MemberTable {
  struct Member {
    size_t domain = 0;  // Equal for members in one failure domain.
    bool is_leaving = false;
    uint32_t weight = 0;
  };

  MemberTable() = default;
  MemberTable(const ClusterMap& map, const wire::StripeSet& set);

  std::map<TargetId, Member> running_members;
  size_t absent_domain_count = 0;  // With a member that is down and not out.
};

// The next step of one stripe's repair. Its requests may run concurrently, and any may fail.
struct RepairPlan {
  enum class Condition {
    kComplete,
    kUnknown,  // Absent members may have the missing fragments.
    kUndecodable,
    kTooWide,  // The set has too few failure domains.
  };
  struct Rebuild {
    TargetId destination = 0;
    uint32_t index = 0;
    std::vector<TargetId> sources;
  };

  std::vector<Rebuild> rebuilds;
  std::vector<TargetId> deletions;             // Of fragments with an intact copy that stays (S4).
  Condition condition = Condition::kComplete;  // Meaningful once both lists are empty.
};

// `epoch` is the set's. `seed` selects the destinations.
RepairPlan plan_repair(const ListedStripe& stripe, const MemberTable& members, uint64_t epoch,
                       uint64_t seed);

// Has each parity fragment computed again from the data fragments, if these are all intact.
RepairPlan plan_parity_check(const ListedStripe& stripe);

// Returns how many of the stripe's indexes have no intact fragment.
uint32_t count_missing_fragments(const ListedStripe& stripe);

}  // namespace seamfs::fragments
