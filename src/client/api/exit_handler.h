#pragma once

#include <memory>

#include "client/api/blocking_client.h"

namespace seamfs {

// Makes exit() save the client's writes and close its session, unless the client has been
// destroyed by then. A child of fork() leaves it alone. A loss is reported on stderr.
void disconnect_at_exit(const std::shared_ptr<BlockingClient>& client);

// Never returns if exit() on another thread has begun to close the sessions. The caller then ends
// with the process, as it would in a system call, and sees no error that the exit has caused.
void block_during_exit();

// Call before each write. Reports the first one of the exiting thread after exit() has closed the
// sessions on stderr: the final flush of the stdio streams discards its error.
void report_write_after_exit();

}  // namespace seamfs
