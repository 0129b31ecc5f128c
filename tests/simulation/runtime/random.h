#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>

#include "shared/common/types.h"

namespace seamfs::simulation {

// A seeded generator whose results do not depend on the standard library's distributions.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t generate() { return engine_(); }
  // Both bounds are inclusive.
  uint64_t draw_integer(uint64_t minimum, uint64_t maximum) {
    return minimum + generate() % (maximum - minimum + 1);
  }
  size_t draw_index(size_t count) { return generate() % count; }
  bool draw_boolean(double probability) {
    return probability > 0 && static_cast<double>(generate() >> 11) * 0x1p-53 < probability;
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }
  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return values.begin()[draw_index(values.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace seamfs::simulation
