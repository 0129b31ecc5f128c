#pragma once

#include <fuse_lowlevel.h>

#include <shared_mutex>

#include "shared/common/types.h"

namespace seamfs {

// Changes the kernel's caches. A call waits for the READ requests of the pages that it touches.
// Thread-safe.
class KernelNotifier {
 public:
  // Waits for the calls in progress. With a null `session`, later calls do nothing.
  void set_session(fuse_session* session);

  // The kernel then ignores the attributes in the replies to all earlier GETATTR and LOOKUP
  // requests. Never waits.
  void invalidate_attributes(InodeId inode);
  // Also drops the pages that overlap `range`.
  void invalidate_pages(InodeId inode, ByteRange range);
  // Raises the cached size to `size`, which is not 0. Call one of the above first.
  void raise_size(InodeId inode, uint64_t size);

 private:
  std::shared_mutex mutex_;
  fuse_session* session_ = nullptr;
};

}  // namespace seamfs
