#pragma once

#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Returns an S3 bucket, in which the path /a/b is the key a/b. `named_path` is that of the command
// line. With `is_prefix` it names the keys below it, even if an object has its key.
Result<std::shared_ptr<Store>> make_s3_store(const std::string& bucket, const Path& named_path,
                                             bool is_prefix);

}  // namespace seamfs::copy
