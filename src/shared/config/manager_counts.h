#pragma once

#include <array>

namespace seamfs {

// The supported numbers of managers, which tolerate the loss of one and of two.
inline constexpr std::array kManagerCounts{3, 5};

}  // namespace seamfs
