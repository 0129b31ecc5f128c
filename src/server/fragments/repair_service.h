#pragma once

#include "server/fragments/fragment_store.h"
#include "server/fragments/repair_coordinator.h"

namespace seamfs::fragments {

// A target's part in repair (S4): as a member it answers the coordinators and reports corrupt
// fragments to them, and for some sets it is the coordinator.
class RepairService {
 public:
  RepairService(const FragmentContext& context, FragmentStore& fragments,
                const RepairContext& repair_context)
      : context_(context),
        fragments_(fragments),
        client_(repair_context.client),
        coordinator_(context, repair_context) {}

  // Executes a request of another member. `callback` runs unless the result is an error, possibly
  // within this call.
  Status start_request(const wire::FragmentRequest& request,
                       Callback<wire::FragmentResponse> callback);
  void handle_corruption(ChunkId chunk);
  void handle_map_change() { coordinator_.handle_map_change(); }
  void start_scrub() { coordinator_.start_scrub(); }
  // To be called once per heartbeat interval.
  void run_periodic_work();
  void collect_statistics(wire::TargetStatistics& statistics) const;

 private:
  struct RebuiltFragment {
    StripeSetId set = 0;
    uint64_t epoch = 0;
    Mutation mutation;
    Callback<wire::FragmentResponse> callback;
    bool is_stored = false;  // The target has the same bytes already.
  };

  Status start_rebuild(const stripe::StripeAddress& address, const wire::FragmentRequest& request,
                       Callback<wire::FragmentResponse> callback);
  void compare_with_stored(RebuiltFragment fragment);
  void store_fragment(RebuiltFragment fragment);
  [[nodiscard]] Status check_membership(StripeSetId set, uint64_t epoch) const;
  void report_corruption();
  void report_foreign_sets();

  const FragmentContext& context_;
  FragmentStore& fragments_;
  stripe::FragmentClient& client_;
  RepairCoordinator coordinator_;
  std::set<StripeSetId> unreported_sets_;  // With corruption that their coordinator may not know.
  std::map<StripeSetId, uint64_t> listed_epochs_;
  std::map<StripeSetId, uint64_t> retry_epochs_;
  uint64_t corruption_count_ = 0;
  uint64_t repaired_count_ = 0;
};

}  // namespace seamfs::fragments
