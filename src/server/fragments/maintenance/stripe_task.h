#pragma once

#include "server/fragments/fragment_context.h"
#include "server/fragments/maintenance/holder_delay_table.h"
#include "server/fragments/maintenance/reference_client.h"
#include "server/fragments/maintenance/stripe_plan.h"

namespace seamfs::fragments {

wire::FragmentRequest encode_task(const StripeState& state, const MemberTable& members);

// Executes the actions of plan_stripe_action() for a result of encode_task(), until one ends the
// task. `callback` runs after this call has returned, unless the result is an error.
Status start_task(const FragmentContext& context, stripe::FragmentClient& client,
                  ReferenceClient& references, const HolderDelayTable& holder_delays,
                  const wire::FragmentRequest& request, Callback<wire::MaintenanceResult> callback);

}  // namespace seamfs::fragments
