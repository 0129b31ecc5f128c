#pragma once

#include "tools/copy/s3/s3_bucket.h"
#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Implements Store::open_copy() for the object `key`. The first copy by one process uploads its
// pieces as the parts of that object. Others stage them as objects below `staging_prefix`, which
// stay readable, and assemble the object later.
Result<std::unique_ptr<CopyData>> open_s3_copy(S3Bucket& bucket, std::string key,
                                               std::string staging_prefix, Manifest& manifest,
                                               CopyAccess access, uint64_t expected_size);

}  // namespace seamfs::copy
