#pragma once

#include "tools/copy/stores/manifest_directory.h"

namespace seamfs::copy {

// Replaces the damaged record of `segment`, which ends at the file's size, by reading `data`. The
// result has only the bytes that the segment's digest in `manifest`, or a checksum that is left in
// the damaged text, confirms.
Result<SegmentRecord> recover_record(const ManifestDirectory& directory, const Manifest& manifest,
                                     CopyData& data, ByteRange segment);

}  // namespace seamfs::copy
