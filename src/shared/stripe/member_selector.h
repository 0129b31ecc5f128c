#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"

namespace seamfs::stripe {

inline constexpr uint32_t kMinDataCount = 2;

// Where one stripe may be written.
struct Placement {
  StripeSetId set = 0;
  uint64_t epoch = 0;
  uint32_t max_data_count = 0;  // At least kMinDataCount.
  uint32_t parity_count = 0;
  // In distinct FragmentSlots, the preferred ones first. Those beyond the stripe are its spares.
  std::vector<TargetId> targets;
  bool has_full_members = false;  // A client has found no placement without members of weight 0.
};

enum class SpacePolicy {
  kKeepReserve,
  kUseReserve,  // Members of weight 0 are used too. For rewrites that free space.
};

// Factors for the weights of failure domains, 1 if absent. The names belong to the cluster map, and
// are valid until it changes.
using DomainFactors = absl::flat_hash_map<std::string_view, double>;

// Draws the members for one writer's stripes, in proportion to their sizes and against the lateness
// of their recent fragments. A member's fill deficit overrides its lateness (S7).
class MemberSelector {
 public:
  MemberSelector(Runtime& runtime, const ClusterMap& map,
                 SpacePolicy space_policy = SpacePolicy::kKeepReserve)
      : runtime_(runtime), map_(map), space_policy_(space_policy) {}

  // Returns nothing if no set has enough usable failure domains.
  std::optional<Placement> select_placement(const DomainFactors& factors = {});
  // As select_placement(), for bytes that were refused inline. It uses demoted members where that
  // would prefer replicas, and, for a reserved file, finally those of weight 0.
  std::optional<Placement> select_last_resort(bool is_reserved, bool uses_late_members);

  // Moves the members that are usually late to the end of `targets`.
  void order_by_lateness(std::span<TargetId> targets) const;

  // A fragment took `latency`, in a stripe whose median fragment took `median_latency`.
  void record_latency(TargetId target, Duration latency, Duration median_latency);
  // A fragment is late and delays its stripe.
  void record_delay(TargetId target, Duration median_latency);
  // A fragment failed or has stalled. Keeps the target out of the stripes of the next seconds.
  void record_failure(TargetId target, Duration median_latency);
  // Keeps the target out of new stripes for `duration`, whatever its fill deficit is.
  void suspend_target(TargetId target, Duration duration);

 private:
  struct Criteria {
    const DomainFactors& factors;
    bool may_replicate = false;
    bool uses_full_members = false;
    bool uses_late_members = false;
  };
  // A moving average of the ratio of a target's latency to the median, which decays to 1.
  struct Lateness {
    double ratio = 1;
    TimePoint time;
    Duration decay_time = std::chrono::seconds(1);
    TimePoint suspension_end_time = TimePoint::min();
  };

  [[nodiscard]] double get_lateness(TargetId target) const;
  [[nodiscard]] double get_weight(const wire::StripeSet::Member& member,
                                  const Criteria& criteria) const;
  [[nodiscard]] bool is_excluded(const wire::StripeSet& set, const wire::StripeSet::Member& member,
                                 const Criteria& criteria) const;
  std::optional<Placement> select_set(const Criteria& criteria);
  std::optional<Placement> select_members(const wire::StripeSet& set, const Criteria& criteria);
  [[nodiscard]] bool can_replicate_without(const wire::StripeSet& set, TargetId slow_target,
                                           const std::vector<TargetId>& others) const;
  void set_lateness(TargetId target, double ratio, Duration median_latency);
  // Sorting by these keys samples without replacement, in proportion to the weights.
  double draw_sort_key(double weight);

  Runtime& runtime_;
  const ClusterMap& map_;
  SpacePolicy space_policy_;
  std::map<TargetId, Lateness> lateness_;
};

}  // namespace seamfs::stripe
