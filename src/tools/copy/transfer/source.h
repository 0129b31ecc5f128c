#pragma once

#include "tools/copy/stores/store.h"
#include "tools/copy/transfer/context.h"

namespace seamfs::copy {

// Opens the file to copy. If it is itself a copy, its manifest supplies the holes and the
// attributes, and reads fail with EBADMSG unless they match the checksums.
// `needs_manifest` is true if it is known to be a copy.
Result<std::unique_ptr<SourceFile>> open_source(const Location& file, bool needs_manifest,
                                                Context& context);

}  // namespace seamfs::copy
