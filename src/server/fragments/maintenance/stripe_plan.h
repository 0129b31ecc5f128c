#pragma once

#include <optional>
#include <vector>

#include "server/fragments/maintenance/stripe_listing.h"

// Every decision to rebuild, move, rewrite or delete a stripe's bytes, as pure functions.

namespace seamfs::fragments {

using Goal = wire::MaintenanceTask::Goal;

// The error of a task that ends with kKeep and StripeAction::needs_leaving_member.
inline constexpr int kDrainBlocked = ENOTEMPTY;

// What the groups have answered after they closed a stripe (S5).
struct Liveness {
  uint64_t live_bytes = 0;
  uint64_t total_bytes = 0;  // 0 if no manifest is intact.
  // A missing disk may have further references, so the stripe must not be deleted (P9).
  bool may_have_lost_references = false;
  // A replacement is a write. As the first one after a recovery, it would make `accept-loss` prefer
  // the present history to that of a disk which returns with saved data (R7).
  bool may_supersede_absent_disk = false;
  bool has_absent_backup = false;  // It delays the deletion, so a rewrite would free no space.
};

// What a task knows about its stripe.
struct StripeState {
  ListedStripe stripe;  // All holders are running members.
  Goal goal = wire::MaintenanceTask::REPAIR;
  float max_dead_ratio = 0;
  std::optional<Liveness> liveness;
  bool has_failed_decoding = false;    // The intact parts of corrupt fragments do not suffice.
  bool has_written = false;            // The task's one rewrite, move or parity check is over.
  std::optional<TargetId> worker;      // Is preferred as a destination.
  std::vector<TargetId> full_targets;  // Have refused a rebuild, and are no destinations.
};

// The next step of a task. Its requests may run concurrently, and any may fail.
struct StripeAction {
  enum class Kind {
    kKeep,
    kWaitForMember,  // An absent member may have the missing fragments.
    kWaitForDisk,    // See Liveness::may_supersede_absent_disk.
    kReportLoss,
    kClose,
    kRebuild,
    kDeleteDuplicate,
    kDeleteCorruptFragments,
    kRewrite,
    kDeleteStripe,
  };
  struct Rebuild {
    TargetId destination = 0;
    uint32_t index = 0;
    std::vector<TargetId> sources;
  };

  Kind kind = Kind::kKeep;
  std::vector<Rebuild> rebuilds;
  TargetId duplicate_holder = 0;
  TargetId kept_holder = 0;
  // With kReportLoss or kKeep: a leaving member may have a necessary fragment that cannot be moved.
  bool needs_leaving_member = false;
  bool is_unfinished = false;  // With kKeep. See wire::MaintenanceResult.
};

// `seed` selects the destinations.
StripeAction plan_stripe_action(const StripeState& state, const MemberTable& members,
                                uint64_t seed);

// True if the stripe lacks an intact fragment in a separate slot (S2) for some index, unless
// its writer may still supply that.
bool needs_repair(const ListedStripe& stripe, const MemberTable& members);

// Returns how many of the stripe's indexes have no intact fragment.
uint32_t count_missing_fragments(const ListedStripe& stripe);

// True if the goal BALANCE would move a fragment between some two members.
bool is_unbalanced(const MemberTable& members);

}  // namespace seamfs::fragments
