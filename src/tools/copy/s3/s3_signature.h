#pragma once

#include "tools/copy/s3/s3_transport.h"

namespace seamfs::copy {

// libcurl 7.88 sorts whole header lines instead of their names. So it puts x-amz-copy-source-range
// before x-amz-copy-source, and its signature is invalid. Returns true for such `headers`.
bool is_misordered_by_libcurl(const std::vector<std::string>& headers);

// Adds the headers of Signature Version 4 to `headers`, which are "name: value". `url` is in
// canonical form, and has a path. The payload is unsigned.
void sign_request(const S3Config& config, const std::string& method, const std::string& url,
                  std::vector<std::string>& headers);

}  // namespace seamfs::copy
