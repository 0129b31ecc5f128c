#pragma once

#include <map>
#include <set>

#include "server/fragments/fragment_context.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs::fragments {

// Tells the coordinators which stripes lose references in the groups that this target leads, and
// repeats its recent reports to a new coordinator. A report is only a hint: the sweep finds the
// stripes of those that are omitted or lost.
class CropReporter {
 public:
  CropReporter(const FragmentContext& context, stripe::FragmentClient& client)
      : context_(context), client_(client) {}

  // To be called before a client's write is applied to the store.
  void record_write(const Mutation& mutation);
  // Records the truncations that drop bytes.
  void handle_map_change();
  void send_reports();

 private:
  using CropTable = std::map<InodeId, RangeSet>;  // Stripe IDs.
  struct SetState {
    CropTable unreported;
    CropTable recent;                           // Reported since the last rotation.
    CropTable older;                            // Reported in the period before it.
    std::pair<TargetId, uint64_t> coordinator;  // With its incarnation.
  };

  void record_file(InodeId inode);
  void send_report(const wire::StripeSet& set, InodeId inode, const RangeSet& stripes);

  const FragmentContext& context_;
  stripe::FragmentClient& client_;
  std::map<StripeSetId, SetState> sets_;
  TimePoint next_rotation_time_;
  std::set<uint64_t> known_truncations_;
  std::map<uint64_t, InodeId> cropping_truncations_;  // Reported again when they have ended.
};

}  // namespace seamfs::fragments
