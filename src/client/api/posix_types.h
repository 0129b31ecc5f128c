#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include "client/filesystem/client.h"

// Conversions between POSIX structures and the protocol, for the C API and the mount.

namespace seamfs {

struct stat make_stat(const FileAttributes& attributes);
struct statvfs make_statvfs(const Capacity& capacity);

// Saturates outside the years 1678 to 2261. UTIME_NOW is the current time.
int64_t convert_to_nanoseconds(const timespec& time);

// The manager applies the inheritance of a set-group-ID directory.
wire::NamespaceRequest::Create make_create_request(mode_t mode, uid_t uid, gid_t gid);

// `type` is F_RDLCK, F_WRLCK or F_UNLCK. A `length` of 0 has no end.
Result<wire::LockRequest> make_lock_request(wire::FileLock::Kind kind, uint64_t owner, int type,
                                            uint64_t offset, uint64_t length);

}  // namespace seamfs
