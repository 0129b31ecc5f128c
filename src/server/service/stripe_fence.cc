#include "server/service/stripe_fence.h"

#include "shared/common/test_hooks.h"

namespace seamfs::server {

Status check_references(const GroupContext& group, const ExtentList& extents,
                        Revision stripe_revision) {
  for (const Extent& extent : extents) {
    if (!extent.is_reference()) continue;
    // An earlier primary may have told a collector that nothing refers to the stripe.
    if ((stripe_revision < group.lease_epoch && SEAMFS_RULE("S5.failover")) ||
        !group.server.map.stripe_sets.contains(extent.reference.set)) {
      return make_error(ETIME, "stripe {} of set {} is closed: revision={} lease_epoch={}",
                        extent.reference.stripe, extent.reference.set, stripe_revision,
                        group.lease_epoch);
    }
  }
  return {};
}

}  // namespace seamfs::server
