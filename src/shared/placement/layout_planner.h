#pragma once

#include "shared/cluster/file_layout.h"
#include "shared/placement/stripe_set_planner.h"

namespace seamfs {

// Returns the unsigned layout of a file that is created at `revision`. Replicated data needs all
// groups. References to stripes use few, so that those of one stripe share messages and log writes.
FileLayout plan_file_layout(const ClusterMap& map, const StripeOptions& options, InodeId inode,
                            Revision revision, bool allows_spans = false);

}  // namespace seamfs
