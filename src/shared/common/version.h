#pragma once

#include <compare>
#include <cstdint>

namespace seamfs {

// Orders the mutations of one group. The default value precedes all of them.
struct Version {
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  auto operator<=>(const Version&) const = default;
};

}  // namespace seamfs
