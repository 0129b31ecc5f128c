#include "tools/admin/message_groups.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "tools/command/text_output.h"

namespace seamfs {
namespace {

constexpr size_t kMinGroupSize = 3;
constexpr size_t kMaxSubjectCount = 6;

struct ParsedMessage {
  std::string pattern;  // The message without its values.
  std::string subject_noun;
  std::string subject;  // Its server's ID, or else its first value.
};

// Returns the length of the value with which `text` begins, or 0.
size_t measure_value(std::string_view text) {
  if (text.front() == '"') {
    size_t end = 1;
    while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
    return std::min(end + 1, text.size());
  }
  const size_t word_length = std::min(text.find_first_not_of("0123456789abcdef"), text.size());
  constexpr size_t kIdLength = 16;
  if (word_length == kIdLength) return kIdLength;
  // A list such as "0-3, 7 and 12 more" is one value.
  size_t length = 0;
  for (size_t position = 0; position < text.size();) {
    const std::string_view rest = text.substr(position);
    if (rest.front() >= '0' && rest.front() <= '9') {
      length = ++position;
    } else if (length > 0 && rest.starts_with(" more") && length == position) {
      return length + std::string_view(" more").size();
    } else if (length > 0 && rest.starts_with(" and ")) {
      position += std::string_view(" and ").size();
    } else if (length > 0 && std::string_view(".,-: ").contains(rest.front())) {
      ++position;
    } else {
      break;
    }
  }
  return length;
}

ParsedMessage parse_message(std::string_view text) {
  ParsedMessage message;
  int depth = 0;  // Of parentheses.
  while (!text.empty()) {
    const size_t length = measure_value(text);
    if (length == 0) {
      if (text.front() == '(') ++depth;
      if (depth == 0) message.pattern += text.front();
      if (text.front() == ')' && depth > 0) --depth;
    } else if (depth == 0) {
      const bool is_server =
          message.pattern.ends_with("server-") || message.pattern.ends_with("server ");
      if (message.subject.empty() || (is_server && message.subject_noun != "servers ")) {
        message.subject = text.substr(0, length);
        message.subject_noun =
            is_server ? "servers " : (message.pattern.ends_with(" set ") ? "sets " : "");
      }
      message.pattern += '\0';
    }
    text.remove_prefix(std::max<size_t>(length, 1));
  }
  return message;
}

std::string format_subjects(const std::set<std::string>& subjects) {
  std::set<uint64_t> numbers;
  std::vector<std::string> names;
  for (const std::string& subject : subjects) {
    uint64_t number = 0;
    const char* end = subject.data() + subject.size();
    if (std::from_chars(subject.data(), end, number).ptr == end) numbers.insert(number);
    if (names.size() < kMaxSubjectCount) names.push_back(subject);
  }
  if (numbers.size() == subjects.size()) return format_number_ranges(numbers, kMaxSubjectCount);
  const size_t omitted_count = subjects.size() - names.size();
  return fmt::format("{}{}", fmt::join(names, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

}  // namespace

std::vector<std::string> group_messages(const std::vector<std::string>& messages) {
  struct Group {
    size_t size = 0;
    std::set<std::string> subjects;
  };
  std::vector<ParsedMessage> parsed_messages;
  std::map<std::string, Group> groups;
  for (const std::string& text : messages) {
    const ParsedMessage& message = parsed_messages.emplace_back(parse_message(text));
    Group& group = groups[message.pattern];
    ++group.size;
    group.subjects.insert(message.subject);
  }
  std::vector<std::string> lines;
  for (size_t index = 0; index < messages.size(); ++index) {
    const ParsedMessage& message = parsed_messages[index];
    const auto group = groups.find(message.pattern);
    if (group == groups.end()) continue;
    if (group->second.size < kMinGroupSize) {
      lines.push_back(messages[index]);
      continue;
    }
    lines.push_back(fmt::format("[{} times: {}{}] {}", group->second.size, message.subject_noun,
                                format_subjects(group->second.subjects), messages[index]));
    groups.erase(group);
  }
  return lines;
}

}  // namespace seamfs
