#pragma once

#include "shared/common/stripe_reference.h"

namespace seamfs::fragments {

// Decides how fast a set is swept, which stripes are checked, and which are rewritten. No decision
// affects safety. See journal/stripe-collection.md.
class CollectionPolicy {
 public:
  explicit CollectionPolicy(uint32_t first_sweep_index) : sweep_index_(first_sweep_index) {}

  // Allows one more check, unless some are allowed already.
  void add_idle_credit();
  [[nodiscard]] bool has_credit() const { return check_credit_ >= 1; }
  // Returns whether to check the next stripe of the sweep, and consumes credit if so.
  bool sample_stripe(StripeId stripe);
  // Accounts for a checked stripe. Returns true if it is to be deleted, after any live bytes have
  // been rewritten.
  bool select_for_reclamation(uint64_t live_bytes, uint64_t total_bytes);
  void record_reclamation(uint64_t live_bytes, uint64_t total_bytes);
  void finish_sweep();

 private:
  uint64_t sweep_index_;
  double check_credit_ = 0;
  uint64_t exhaustive_check_count_ = 0;  // This many next stripes are all checked.
  uint64_t stripe_count_ = 0;            // In the current sweep so far.
  uint64_t previous_stripe_count_ = 0;
  bool has_found_garbage_ = false;  // In the current sweep.
  double dead_byte_budget_ = 0;
};

}  // namespace seamfs::fragments
