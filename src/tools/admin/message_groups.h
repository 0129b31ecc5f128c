#pragma once

#include <string>
#include <vector>

namespace seamfs {

// Replaces three or more messages that differ only in numbers, quoted names and parenthesized
// details by one, which lists their subjects and quotes the first. Keeps the order.
std::vector<std::string> group_messages(const std::vector<std::string>& messages);

}  // namespace seamfs
