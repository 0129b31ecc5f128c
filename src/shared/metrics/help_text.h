#pragma once

#include <string>
#include <string_view>

namespace seamfs {

// Returns the HELP text of a metric, or an empty string if it has none.
std::string get_help_text(std::string_view metric_name);

}  // namespace seamfs
