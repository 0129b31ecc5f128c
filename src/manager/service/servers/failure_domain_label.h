#pragma once

#include <string>
#include <string_view>

namespace seamfs {

// Returns a key that is equal for labels that an operator would read as one: those that differ only
// in case, Unicode normalization, Cyrillic or Greek homoglyphs, invisible characters, the kind of a
// space or dash, or repeated and surrounding spaces. Invalid UTF-8 is its own key.
std::string normalize_domain_label(std::string_view label);

}  // namespace seamfs
