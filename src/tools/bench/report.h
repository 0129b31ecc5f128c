#pragma once

#include <nlohmann/json.hpp>

#include "shared/common/result.h"
#include "tools/bench/measurements.h"

namespace seamfs::bench {

using Json = nlohmann::ordered_json;

// Returns the summary of a run, with all measurements under the key "raw".
Json create_report(const Measurements& measurements);
std::string format_report(const Json& report);

// Adds the measurements of `reports`, which come from slices of one run, to `total`.
Status merge_reports(const std::vector<Json>& reports, Measurements& total);

}  // namespace seamfs::bench
