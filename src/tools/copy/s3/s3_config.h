#pragma once

#include <string>

#include "shared/common/result.h"

namespace seamfs::copy {

struct S3Config {
  std::string endpoint;  // Empty for AWS.
  std::string region;
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::string ca_bundle;
};

// Reads the AWS_ variables, and then the profile in the AWS credentials and config files. It asks
// no metadata service, and fails with EACCES without credentials.
Result<S3Config> load_s3_config();

}  // namespace seamfs::copy
