#pragma once

#include <cstddef>

#include "shared/common/types.h"

namespace seamfs {

inline constexpr size_t kHugePageBytes = 2 * kMiB;

// Maps `size` anonymous bytes at a multiple of kHugePageBytes. `size` is a multiple of the page
// size. The caller releases them with munmap(). Aborts if there is no memory.
std::byte* map_aligned_region(size_t size, bool uses_huge_pages);

}  // namespace seamfs
