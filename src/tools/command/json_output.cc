#include "tools/command/json_output.h"

#include <utility>

#include "shared/common/escape.h"

namespace seamfs {
namespace {

void append_value(const nlohmann::ordered_json& value, size_t indent_width, size_t depth,
                  std::string& output) {
  if (value.is_string()) {
    output += quote_json_bytes(value.get_ref<const std::string&>());
    return;
  }
  if (!value.is_structured() || value.empty()) {
    output += value.dump();
    return;
  }
  const auto start_line = [&](size_t line_depth) {
    if (indent_width != 0) output.append("\n").append(line_depth * indent_width, ' ');
  };
  char separator = value.is_object() ? '{' : '[';
  for (auto member = value.begin(); member != value.end(); ++member) {
    output += std::exchange(separator, ',');
    start_line(depth + 1);
    if (value.is_object()) {
      output.append(quote_json_bytes(member.key())).append(indent_width != 0 ? ": " : ":");
    }
    append_value(*member, indent_width, depth + 1, output);
  }
  start_line(depth);
  output += value.is_object() ? '}' : ']';
}

}  // namespace

std::string format_json(const nlohmann::ordered_json& value, size_t indent_width) {
  std::string output;
  append_value(value, indent_width, 0, output);
  return output;
}

}  // namespace seamfs
