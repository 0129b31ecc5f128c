#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/protocol/certificate_info.h"

namespace seamfs {

// Returns a warning that names those of `certificates` that expire within 30 days of `now`, which
// is in seconds since 1970, or nothing.
std::optional<std::string> describe_expiring_certificates(
    const std::vector<CertificateInfo>& certificates, int64_t now);

}  // namespace seamfs
