#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace seamfs {

// Serializes `value`, whose strings may hold any bytes: see quote_json_bytes(). With an
// `indent_width` of 0 the result is one line.
std::string format_json(const nlohmann::ordered_json& value, size_t indent_width = 0);

}  // namespace seamfs
