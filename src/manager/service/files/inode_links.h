#pragma once

#include <string>
#include <vector>

#include "shared/common/result.h"
#include "shared/common/types.h"
#include "shared/protocol/metadata.pb.h"

// The names of an inode. Its record lists them all, so that each directory entry can be checked
// against it (M6) and a path is known for as long as any name remains. The oldest is in the fields
// `directory` and `name`, which give the path in events. No function changes `link_count`.
namespace seamfs {

// These bound the size of the record.
inline constexpr int kMaxLinkCount = 1000;
inline constexpr size_t kMaxLinkNameBytes = 32 * kKiB;  // Of all names of one inode.

using InodeLink = metadata::InodeRecord::Link;

std::vector<InodeLink> list_links(const metadata::InodeRecord& record);
// True also if the record does not have its only name yet.
bool has_link(const metadata::InodeRecord& record, InodeId directory, const std::string& name);
// Requires has_link().
int64_t get_link_time_ns(const metadata::InodeRecord& record, InodeId directory,
                         const std::string& name);
// Fails with EMLINK if `name` would exceed a limit, after `replaced_name` has been removed.
Status check_link_capacity(const metadata::InodeRecord& record, const std::string& name,
                           const std::string& replaced_name = {});
// For an inode that has a name. Also fails with ESTALE if its record does not have that yet.
Status check_further_link(const metadata::InodeRecord& record, const std::string& name);
// The link gets the inode's change time.
void add_link(metadata::InodeRecord& record, InodeId directory, const std::string& name);
void remove_link(metadata::InodeRecord& record, InodeId directory, const std::string& name);

}  // namespace seamfs
