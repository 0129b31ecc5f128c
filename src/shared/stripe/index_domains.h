#pragma once

#include "shared/cluster/file_layout.h"
#include "shared/stripe/member_selector.h"

namespace seamfs::stripe {

// Returns low factors for the failure domains of the file's groups, and the lowest for the groups
// around the stripe's file range `bounds`, or in columns for the primaries, so that commits rarely
// share links and disks with fragments (S8). Excluding them would leave a stripe too few members to
// avoid the slow ones.
DomainFactors weigh_index_domains(const ClusterMap& map, const FileLayout& layout,
                                  ByteRange bounds);

}  // namespace seamfs::stripe
