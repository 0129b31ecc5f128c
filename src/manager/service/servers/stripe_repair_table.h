#pragma once

#include <map>
#include <vector>

#include "manager/service/control_state.h"

namespace seamfs {

// What the coordinators of the stripe sets have reported. Records completed repairs (S4) and
// accepted losses in the sets.
class StripeRepairTable {
 public:
  explicit StripeRepairTable(ControlState& state) : state_(state) {}

  // Returns true if the members of a set have changed.
  bool handle_report(TargetId sender, const wire::StripeReport& report);
  void accept_loss(wire::AcceptLossReply& reply);
  [[nodiscard]] std::vector<wire::DegradedStripeSet> list_degraded_sets() const;
  // True if a collector is about to return space, however full its set is.
  [[nodiscard]] bool is_reclaiming() const;

 private:
  [[nodiscard]] wire::DegradedStripeSet assess_set(const wire::StripeSet& set) const;
  // Returns true if it has removed a member.
  bool complete_repair(const wire::RepairProgress& progress);
  void record_scrub_position(const wire::RepairProgress& progress);
  void record_watermarks(const wire::RepairProgress& progress);
  void update_maintenance_fields(const wire::RepairProgress& progress);

  ControlState& state_;
  std::map<StripeSetId, wire::RepairProgress> reports_;
  std::map<StripeSetId, TimePoint> save_deadlines_;  // Of the sets with unsaved watermarks.
};

}  // namespace seamfs
