#pragma once

#include "manager/service/control_state.h"

namespace seamfs {

// The stripe sets in the cluster map and in etcd.
class StripeSetTable {
 public:
  explicit StripeSetTable(ControlState& state) : state_(state) {}

  void load_set(const wire::StripeSet& set) { state_.map.stripe_sets[set.id()] = set; }
  // To be called in every transaction that changes a target.
  void update_sets(const SpaceTable& space);

 private:
  ControlState& state_;
};

// Gives the coordinator and each member of `set` a session that was never used (S1).
void assign_cleaner_sessions(metadata::Head& head, wire::StripeSet& set);

// Stores and publishes a new or changed set, with the fields that record its history.
void save_stripe_set(ControlState& state, wire::StripeSet set);

}  // namespace seamfs
