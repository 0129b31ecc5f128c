#pragma once

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// A cache of file contents outside the client, such as the kernel's page cache. The client calls
// it under the runtime lock.
class ExternalCache {
 public:
  // No other node changes `piece`, holes included, until an invalidate() of it has completed.
  virtual void handle_grant(InodeId inode, ByteRange piece) = 0;
  // Must drop `range`, also from reads in progress, and later run `task` under the runtime lock.
  virtual void invalidate(InodeId inode, ByteRange range, Task task) = 0;

 protected:
  ~ExternalCache() = default;
};

}  // namespace seamfs
