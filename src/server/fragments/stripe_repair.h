#pragma once

#include <memory>

#include "server/fragments/reference_client.h"
#include "server/fragments/repair_plan.h"

namespace seamfs::fragments {

struct RepairContext {
  Runtime& runtime;
  const ClusterMap& map;
  stripe::FragmentClient& client;
  ReferenceClient& references;
};

struct StripeRepair {
  ListedStripe stripe;
  std::weak_ptr<const MemberTable> members;  // No request is sent after it has expired.
  uint64_t epoch = 0;
  bool checks_parity = false;
};

enum class RepairOutcome {
  kComplete,  // Or no file refers to it.
  kLost,      // Referenced and undecodable.
};

// Executes repair plans until none is left. `callback` runs after this call has returned, and gets
// an error if the stripe is still incomplete for another cause than a loss.
void repair_stripe(const RepairContext& context, StripeRepair repair,
                   Callback<RepairOutcome> callback);

}  // namespace seamfs::fragments
