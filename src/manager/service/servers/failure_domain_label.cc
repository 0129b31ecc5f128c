#include "manager/service/servers/failure_domain_label.h"

#include <absl/strings/ascii.h>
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

}  // namespace

std::string normalize_domain_label(std::string_view label) {
  std::string key = map_characters(label, UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT | UTF8PROC_IGNORE |
                                              UTF8PROC_CASEFOLD | UTF8PROC_LUMP);
  std::ranges::replace_if(key, absl::ascii_isspace, ' ');
  absl::RemoveExtraAsciiWhitespace(&key);
  return key;
}

}  // namespace seamfs
