#pragma once

#include <sys/types.h>

#include "shared/common/file_descriptor.h"
#include "shared/common/result.h"

namespace seamfs {

// A child process that aborts the FUSE connection when the thread that started it exits. The kernel
// does that only at the last close of /dev/fuse, which a killed thread prevents if it is blocked on
// a page whose READ has no reply.
class Watchdog {
 public:
  // The process must have no other thread.
  static Result<Watchdog> start();

  // Returns once the child has opened the connection of the mount with that `device_number`.
  Status watch_connection(dev_t device_number);

 private:
  explicit Watchdog(FileDescriptor socket) : socket_(std::move(socket)) {}

  FileDescriptor socket_;
};

}  // namespace seamfs
