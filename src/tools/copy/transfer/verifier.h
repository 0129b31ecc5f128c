#pragma once

#include "tools/copy/stores/store.h"
#include "tools/copy/transfer/context.h"

namespace seamfs::copy {

struct Verification {
  RangeSet differences;        // Whole blocks, and a missing or excess end.
  uint64_t written_bytes = 0;  // According to the manifest.
};

// Reads the copy at `file`, and compares it with `manifest`. Fails with EBUSY while the copy is
// being updated.
Result<Verification> verify_copy(const Location& file, Manifest manifest, Context& context);

}  // namespace seamfs::copy
