#pragma once

#include "seamfs/seamfs.h"
#include "shared/common/result.h"

// exit() ends the remaining clients in three steps. A loss is reported on stderr.
//   1. An exit handler saves their writes.
//   2. After all exit handlers and static destructors, each further write is saved before it
//   returns.
//   3. After glibc has flushed the program's stdio streams, the sessions are closed, which releases
//      their leases and locks.
// If OpenSSL was initialized before this library was loaded, the sessions are closed earlier:
// before OpenSSL's exit handler.

namespace seamfs {

// A child of fork() leaves the parent's clients alone.
void register_for_exit(seamfs_client& client);
void unregister_for_exit(seamfs_client& client);

// True from step 2 on.
bool is_write_through();

// Fails once the clients have been stopped for OpenSSL's exit handler. No call would complete.
Status check_clients_running();

// Fails if the exit has timed out. A call could then wait for a lock that its own thread holds.
Status check_exit_timeout();

// Reports a failed write of the exiting thread from step 2 on, because the final flush of the
// stdio streams discards its error.
void report_failed_write(const Error& error);

// Never returns if exit() on another thread has reached step 2. The caller then ends with the
// process, as it would in a system call, and sees no error that the exit has caused.
void block_during_exit();

}  // namespace seamfs
