#pragma once

#include <string_view>

namespace seamfs {

// True if `name` is `prefix` and digits. "server-2" is a server, and "server-room" a client.
inline bool is_numbered_name(std::string_view name, std::string_view prefix) {
  return name.starts_with(prefix) && name.size() > prefix.size() &&
         name.find_first_not_of("0123456789", prefix.size()) == std::string_view::npos;
}

}  // namespace seamfs
