#pragma once

#include "tools/copy/stores/store.h"
#include "tools/copy/transfer/progress.h"

namespace seamfs::copy {

// Returns `source`, the file of a cluster at `file`, with holes in place of its lost bytes. It
// names those, and counts the file as salvaged.
std::unique_ptr<SourceFile> salvage_cluster_file(std::unique_ptr<SourceFile> source,
                                                 const Location& file, Progress& progress);

}  // namespace seamfs::copy
