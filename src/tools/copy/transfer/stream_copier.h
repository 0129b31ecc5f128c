#pragma once

#include "tools/copy/stores/store.h"
#include "tools/copy/transfer/context.h"

namespace seamfs::copy {

// Writes the file at `source` to `descriptor`, with zeros for its holes, and stores the manifest
// that it needs once it is at `future_file`. Without `future_file`, it fails at the first hole.
// It closes `descriptor` after the last byte.
Status stream_file(const Location& source, int descriptor,
                   const std::optional<Location>& future_file, Context& context);

}  // namespace seamfs::copy
