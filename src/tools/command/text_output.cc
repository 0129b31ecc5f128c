#include "tools/command/text_output.h"

#include <fmt/format.h>

#include <array>

namespace seamfs {

std::string format_byte_count(double byte_count) {
  constexpr std::array kUnits{"B", "kB", "MB", "GB", "TB", "PB"};
  size_t index = 0;
  for (; byte_count >= 999.5 && index + 1 < kUnits.size(); ++index) byte_count /= 1000;
  return fmt::format("{:.3g} {}", byte_count, kUnits[index]);
}

std::string format_remaining_time(double byte_count, double bytes_per_second) {
  if (bytes_per_second < 1) return "unknown";
  const auto seconds = static_cast<uint64_t>(byte_count / bytes_per_second) + 1;
  return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

std::string format_number_ranges(const std::set<uint64_t>& numbers, size_t max_range_count) {
  std::string text;
  auto next = numbers.begin();
  for (size_t count = 0; count < max_range_count && next != numbers.end(); ++count) {
    const uint64_t first = *next;
    uint64_t last = first;
    for (++next; next != numbers.end() && *next == last + 1; ++next) ++last;
    text += fmt::format("{}{}", text.empty() ? "" : ", ", first);
    if (last > first) text += fmt::format("-{}", last);
  }
  if (next != numbers.end())
    text += fmt::format(" and {} more", std::distance(next, numbers.end()));
  return text;
}

}  // namespace seamfs
