#pragma once

#include <fuse_lowlevel.h>

#include "api/blocking_client.h"
#include "fuse/appender.h"
#include "fuse/kernel_inodes.h"
#include "fuse/lock_registry.h"

// The FUSE request handlers. Each blocks its worker thread, and libfuse starts another worker when
// all are busy. FUSE node IDs are inode numbers and file handles are the Client's, so the mount
// keeps no tables of its own for them.

namespace seamfs {

// The user data of the FUSE session.
struct MountState {
  BlockingClient& client;
  bool is_read_only = false;
  LockRegistry locks;
  KernelInodes inodes;
  Appender appender{client};
};

inline MountState& get_mount(fuse_req_t request) {
  return *static_cast<MountState*>(fuse_req_userdata(request));
}

inline BlockingClient& get_client(fuse_req_t request) { return get_mount(request).client; }

// Adapts a handler that returns a Status. On success the handler has replied. Otherwise the
// adapter replies with the error.
template <auto kHandler, typename... Arguments>
void run_handler(fuse_req_t request, Arguments... arguments) {
  if (const Status status = kHandler(request, arguments...); !status) {
    fuse_reply_err(request, status.error().code);
  }
}

// Replies without a value, unless `result` is an error, which it returns.
template <typename T>
Status reply_empty(fuse_req_t request, const Result<T>& result) {
  SEAMFS_RETURN_IF_ERROR(result);
  fuse_reply_err(request, 0);
  return {};
}

// Returns the entry for a reply, and counts the reference that the kernel takes with it.
fuse_entry_param register_entry(MountState& mount, const FileAttributes& attributes);
// Creates `name` for the request's user. Fails with EEXIST.
Result<FileAttributes> create_entry(fuse_req_t request, InodeId parent, const char* name,
                                    mode_t mode, const char* symlink_target = "");

// For close(): releases the fcntl locks of the closing process.
void release_process_locks(MountState& mount, InodeId inode, const fuse_file_info& file);
// For the last close(): releases flock and open file description locks.
void release_handle_locks(MountState& mount, InodeId inode, HandleId handle);

void add_namespace_operations(fuse_lowlevel_ops& operations);
void add_file_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);

}  // namespace seamfs
