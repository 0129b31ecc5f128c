#pragma once

#include "tools/copy/stores/local_entry.h"

// Reads and sets the attributes of local entries. A change that the file system does not support or
// permit is no error: exFAT has no owners, modes or extended attributes, and the manifest has them.
namespace seamfs::copy {

Result<struct statx> query_status(const LocalEntry& entry);
int64_t count_nanoseconds(const statx_timestamp& time);
// In a mount of a cluster, this precedes the installation's ID in an identity.
inline constexpr std::string_view kMountIdentitySeparator = "-mount-";
// These return EntryStatus::identity and EntryStatus::stamp.
Result<std::string> query_identity(const LocalEntry& entry);
std::string make_stamp(const struct statx& status);
bool is_seamfs_mount(const struct statx& status);

// The mode of an entry with an ACL has only the permissions that give nobody more than the ACL.
Result<EntryStatus> get_local_status(const LocalEntry& entry);

// Also removes the ACL, which the entry may have inherited and whose mask the mode would raise.
Status set_local_access(const LocalEntry& entry, const Access& access);
Status set_local_extended_attributes(const LocalEntry& entry, const Attributes& attributes);
Status set_local_modification_time(const LocalEntry& entry, int64_t time_ns);

}  // namespace seamfs::copy
