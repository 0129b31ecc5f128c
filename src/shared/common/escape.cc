#include "shared/common/escape.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>

namespace seamfs {
namespace {

constexpr uint32_t kInvalidByteBase = 0xdc00;

struct Character {
  uint32_t code_point = 0;
  std::string_view bytes;
};

// Decodes the start of `text`, which is not empty. An invalid byte yields a surrogate.
Character decode_character(std::string_view text) {
  constexpr std::array<uint32_t, 5> kMinCodePointByLength = {0, 0, 0x80, 0x800, 0x10000};
  const auto first_byte = static_cast<uint8_t>(text.front());
  const size_t length = std::countl_one(first_byte);
  if (length == 0) return {first_byte, text.substr(0, 1)};
  const Character invalid{kInvalidByteBase + first_byte, text.substr(0, 1)};
  if (length == 1 || length > 4 || length > text.size()) return invalid;
  uint32_t code_point = first_byte & (0x7fU >> length);
  for (const char byte : text.substr(1, length - 1)) {
    if ((byte & 0xc0) != 0x80) return invalid;
    code_point = code_point << 6 | (byte & 0x3f);
  }
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  if (code_point < kMinCodePointByLength[length] || code_point > 0x10ffff || is_surrogate) {
    return invalid;
  }
  return {code_point, text.substr(0, length)};
}

// False for surrogates, and for characters that control a terminal, end a line, reorder text, are
// invisible or look like a space.
bool is_printable(uint32_t code_point) {
  constexpr auto kUnprintableRanges = std::to_array<std::pair<uint32_t, uint32_t>>({
      {0x00, 0x1f},
      {0x7f, 0xa0},
      {0xad, 0xad},
      {0x61c, 0x61c},
      {0x1680, 0x1680},
      {0x180e, 0x180e},
      {0x2000, 0x200f},
      {0x2028, 0x202f},
      {0x205f, 0x206f},
      {0x3000, 0x3000},
      {0xd800, 0xdfff},
      {0xfeff, 0xfeff},
      {0xfff9, 0xfffb},
      {0xfffe, 0xffff},
      {0xe0000, 0xe007f},
  });
  return std::ranges::none_of(kUnprintableRanges, [code_point](const auto& range) {
    return code_point >= range.first && code_point <= range.second;
  });
}

enum class Syntax : uint8_t { kName, kMessage, kJson };

std::string encode_json_escape(uint32_t code_point) {
  if (code_point <= 0xffff) return fmt::format("\\u{:04x}", code_point);
  const uint32_t offset = code_point - 0x10000;
  return fmt::format("\\u{:04x}\\u{:04x}", 0xd800 + (offset >> 10), 0xdc00 + (offset & 0x3ff));
}

std::string escape_text(std::string_view text, Syntax syntax) {
  std::string output;
  output.reserve(text.size());
  while (!text.empty()) {
    const auto [code_point, bytes] = decode_character(text);
    text.remove_prefix(bytes.size());
    if (is_printable(code_point)) {
      if ((code_point == '\\' || code_point == '"') && syntax != Syntax::kMessage) output += '\\';
      output += bytes;
    } else if (code_point == '\n') {
      output += "\\n";
    } else if (code_point == '\r') {
      output += "\\r";
    } else if (code_point == '\t') {
      output += "\\t";
    } else if (syntax == Syntax::kJson) {
      output += encode_json_escape(code_point);
    } else {
      for (const char byte : bytes) output += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    }
  }
  return output;
}

}  // namespace

std::string escape_bytes(std::string_view bytes) { return escape_text(bytes, Syntax::kName); }

std::string quote_bytes(std::string_view bytes) { return '"' + escape_bytes(bytes) + '"'; }

std::string escape_message(std::string_view message) {
  return escape_text(message, Syntax::kMessage);
}

std::string quote_json_bytes(std::string_view bytes) {
  return '"' + escape_text(bytes, Syntax::kJson) + '"';
}

}  // namespace seamfs
