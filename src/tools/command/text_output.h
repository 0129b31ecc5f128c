#pragma once

#include <cstdint>
#include <set>
#include <string>

namespace seamfs {

// Returns a text such as "1.5 GB".
std::string format_byte_count(double byte_count);

// Returns H:MM:SS, or "unknown" without a rate.
std::string format_remaining_time(double byte_count, double bytes_per_second);

// Returns a text such as "0-3, 7", or "0-3 and 1 more" after `max_range_count` ranges.
std::string format_number_ranges(const std::set<uint64_t>& numbers, size_t max_range_count);

}  // namespace seamfs
