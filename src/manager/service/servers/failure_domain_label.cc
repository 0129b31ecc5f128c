#include "manager/service/servers/failure_domain_label.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

namespace seamfs {
namespace {

// Returns `text` itself if it is not valid UTF-8.
std::string map_characters(std::string_view text, int options) {
  utf8proc_uint8_t* bytes = nullptr;
  const utf8proc_ssize_t size =
      utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text), &bytes,
                   static_cast<utf8proc_option_t>(options));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(bytes, &std::free);
  return size < 0 ? std::string(text) : std::string(bytes, bytes + size);
}

// Maps the Cyrillic and Greek letters that resemble a Latin one, in either case, to that letter.
// `text` is case-folded.
std::string map_homoglyphs(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"\u0430", "a"}, {"\u0432", "b"}, {"\u0435", "e"}, {"\u043a", "k"}, {"\u043c", "m"},
             {"\u043d", "h"}, {"\u043e", "o"}, {"\u0440", "p"}, {"\u0441", "c"}, {"\u0442", "t"},
             {"\u0443", "y"}, {"\u0445", "x"}, {"\u0456", "i"}, {"\u0458", "j"}, {"\u0455", "s"},
             {"\u03b1", "a"}, {"\u03b2", "b"}, {"\u03b5", "e"}, {"\u03b6", "z"}, {"\u03b7", "h"},
             {"\u03b9", "i"}, {"\u03ba", "k"}, {"\u03bc", "m"}, {"\u03bd", "n"}, {"\u03bf", "o"},
             {"\u03c1", "p"}, {"\u03c4", "t"}, {"\u03c5", "y"}, {"\u03c7", "x"}});
}

}  // namespace

std::string normalize_domain_label(std::string_view label) {
  std::string key = map_characters(label, UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT | UTF8PROC_IGNORE |
                                              UTF8PROC_CASEFOLD | UTF8PROC_LUMP);
  std::ranges::replace_if(key, absl::ascii_isspace, ' ');
  absl::RemoveExtraAsciiWhitespace(&key);
  return map_homoglyphs(key);
}

}  // namespace seamfs
