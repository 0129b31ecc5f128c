#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace seamfs {

// Returns a text such as "1 file" or "2 files".
inline std::string format_count(uint64_t count, std::string_view singular_noun) {
  return fmt::format("{} {}{}", count, singular_noun, count == 1 ? "" : "s");
}

}  // namespace seamfs
