#pragma once

#include "server/service/context.h"

namespace seamfs::server {

// Fails with ETIME if `extents` refer to a stripe that is closed in the group (S5).
// `stripe_revision` is the revision in that stripe's manifest.
Status check_references(const GroupContext& group, const ExtentList& extents,
                        Revision stripe_revision);

}  // namespace seamfs::server
