#pragma once

#include <deque>
#include <optional>

#include "server/fragments/collection_policy.h"
#include "server/fragments/fragment_context.h"
#include "server/fragments/reference_client.h"
#include "shared/common/lifetime.h"

namespace seamfs::fragments {

// Sweeps one set at one epoch, at its coordinator: deletes the stripes without references (S5), and
// rewrites partly dead ones (S6). A stripe whose step fails is left to a later sweep.
class SetCollector {
 public:
  SetCollector(const FragmentContext& context, stripe::FragmentClient& client,
               ReferenceClient& references, const wire::StripeSet& set);

  [[nodiscard]] uint64_t get_epoch() const { return epoch_; }

 private:
  struct Candidate {
    ListedStripe stripe;
    TimePoint check_time;
  };

  void handle_tick();
  [[nodiscard]] bool is_space_low() const;
  void advance_sweep();
  void read_page();
  // `is_rewritten` is true for the check that follows a rewrite.
  void check_stripe(const ListedStripe& stripe, bool is_rewritten);
  void rewrite_stripe(const ListedStripe& stripe, LiveExtents live);
  void delete_stripe(const ListedStripe& stripe, uint64_t total_bytes, bool is_rewritten);
  void finish_stripe();

  const FragmentContext& context_;
  stripe::FragmentClient& client_;
  ReferenceClient& references_;
  const StripeSetId set_;
  const uint64_t epoch_;
  CollectionPolicy policy_;
  std::optional<StripeIterator> iterator_;  // Empty once the sweep's listing has ended.
  stripe::StripeAddress resume_address_;    // Where the listing continues after a failure.
  bool is_reading_page_ = false;
  bool has_absent_member_ = false;
  TimePoint next_sweep_time_;
  std::deque<Candidate> candidates_;
  size_t running_count_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace seamfs::fragments
