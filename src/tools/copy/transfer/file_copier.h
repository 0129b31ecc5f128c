#pragma once

#include "tools/copy/transfer/destination.h"

namespace seamfs::copy {

// Runs one pass, after which `destination` has every change of `source` that preceded the call.
// Returns true if it found none, so that the copy is one consistent state of the source. A shard
// saves only its own segments, and returns false.
Result<bool> run_copy_pass(SourceFile& source, Destination& destination, Context& context);

}  // namespace seamfs::copy
