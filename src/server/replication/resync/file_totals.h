#pragma once

#include "server/replication/resync/listing.h"

// The last check of a resync (D3). The store counts each file's bytes as it changes them, so these
// totals do not depend on any listing of chunks.

namespace seamfs::replication {

wire::FileTotalsPage read_file_totals(Store& store, GroupId group, InodeId first_inode);

// Names chunk 0 of each file that is not deleted and whose local totals differ from `expected`.
wire::ListingDifference compare_file_totals(Store& store, const ClusterMap& map, GroupId group,
                                            const wire::FileTotalsPage& expected);

}  // namespace seamfs::replication
