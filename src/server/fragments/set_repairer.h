#pragma once

#include <deque>
#include <optional>

#include "server/fragments/stripe_repair.h"
#include "shared/common/lifetime.h"

namespace seamfs::fragments {

// Completes the stripes of one set at one epoch, at its coordinator (S4). A pass lists all running
// members twice: first it counts the incomplete stripes and repairs those that lack several
// fragments, and then it repairs the others. Destroying it abandons the pass.
class SetRepairer {
 public:
  SetRepairer(const RepairContext& context, const wire::StripeSet& set, Task on_pass_end);

  // Starts another pass if a member has gone down, come up or become out.
  void handle_map_change();
  void request_pass();
  // The next pass also checks all parity.
  void request_scrub();
  // While clients write, few stripes are repaired at a time.
  void set_has_client_load(bool has_client_load) { has_client_load_ = has_client_load; }

  [[nodiscard]] const wire::RepairProgress& get_progress() const { return progress_; }
  [[nodiscard]] bool is_scrubbing() const { return needs_scrub_ || (pass_ && pass_->is_scrub); }

 private:
  struct Pass {
    std::shared_ptr<const MemberTable> members;
    TimePoint start_time;
    bool is_scrub = false;
    bool is_first_listing = true;
    bool has_postponed_stripes = false;
    std::optional<StripeIterator> iterator;
    bool is_reading_page = false;
    std::deque<ListedStripe> queue;
    size_t running_count = 0;
    uint64_t incomplete_count = 0;
    wire::LostStripes lost;
    Lifetime lifetime;
  };

  void start_pass();
  void start_listing();
  void advance_pass();
  void queue_stripes(std::vector<ListedStripe> stripes);
  void start_repair(ListedStripe stripe);
  void record_lost_stripe(InodeId inode);
  void finish_pass(const Status& status);
  [[nodiscard]] bool is_incomplete(const ListedStripe& stripe) const;

  const RepairContext& context_;
  Task on_pass_end_;
  wire::RepairProgress progress_;
  std::vector<std::tuple<TargetId, bool, bool>> member_states_;
  std::optional<Pass> pass_;
  bool needs_pass_ = false;
  bool needs_scrub_ = false;
  bool has_client_load_ = true;
  Duration retry_delay_{};
  Timer timer_;
};

}  // namespace seamfs::fragments
