#pragma once

#include <cstdint>

namespace seamfs {

// `dividend + divisor` must not overflow.
constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Returns the smallest multiple of `unit` that is at least `value`.
constexpr uint64_t round_up(uint64_t value, uint64_t unit) {
  return divide_rounding_up(value, unit) * unit;
}

constexpr uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend > subtrahend ? minuend - subtrahend : 0;
}

}  // namespace seamfs
