#include "shared/common/huge_pages.h"

#include <sys/mman.h>

#include "shared/common/result.h"

namespace seamfs {

std::byte* map_aligned_region(size_t size, bool uses_huge_pages) {
  void* mapping = mmap(nullptr, size + kHugePageBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  SEAMFS_CHECK(mapping != MAP_FAILED, "out of memory: size={}", size);
  const size_t skipped_bytes = -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  std::byte* region = static_cast<std::byte*>(mapping) + skipped_bytes;
  if (skipped_bytes > 0) munmap(mapping, skipped_bytes);
  munmap(region + size, kHugePageBytes - skipped_bytes);
  if (uses_huge_pages) madvise(region, size, MADV_HUGEPAGE);
  return region;
}

}  // namespace seamfs
