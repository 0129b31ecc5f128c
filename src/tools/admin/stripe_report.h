#pragma once

#include "tools/admin/health.h"

namespace seamfs {

// Adds the progress of stripe repair, the remedy for lost stripes, and the accepted losses.
void assess_stripes(const wire::ClusterStatus& status, Health& health);

// Returns what `seamfs accept-loss` has done with one set.
std::string describe_accepted_loss(const wire::DegradedStripeSet& set);

}  // namespace seamfs
