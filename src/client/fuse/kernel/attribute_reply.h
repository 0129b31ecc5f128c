#pragma once

#include <fuse_lowlevel.h>

#include "shared/common/types.h"

namespace seamfs {

// As fuse_reply_attr(). The kernel caches `attributes` briefly, and never beyond `lease_end`, even
// if this process is stopped at any point of the call. `lease_end` is on CLOCK_BOOTTIME.
int reply_with_attributes(fuse_req_t request, const struct stat& attributes, TimePoint lease_end);

// As writev(). Every message of libfuse to /dev/fuse must pass through this function.
ssize_t write_device_message(int device, iovec* parts, int part_count);

}  // namespace seamfs
