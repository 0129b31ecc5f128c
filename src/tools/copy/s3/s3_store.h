#pragma once

#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Returns an S3 bucket, in which the path /a/b is the key a/b.
Result<std::shared_ptr<Store>> make_s3_store(const std::string& bucket);

}  // namespace seamfs::copy
