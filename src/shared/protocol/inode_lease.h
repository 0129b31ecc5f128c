#pragma once

#include <sys/stat.h>

#include "shared/common/types.h"
#include "shared/protocol/namespace.pb.h"

namespace seamfs {

using LeaseLevel = wire::InodeLease::Level;

// A client uses its inode leases for this long after it has sent a renewal that was granted (M11).
inline constexpr Duration kInodeLeaseValidity = std::chrono::seconds(3);
inline constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;

// Returns the highest level that a lease on `request.inode()` may have when the call takes effect.
// For a call with a name, that inode is the directory.
inline LeaseLevel get_compatible_level(const wire::NamespaceRequest& request) {
  if (request.has_set_attributes()) {
    const wire::NamespaceRequest::SetAttributes& changes = request.set_attributes();
    if ((changes.mode() & kSetIdBits) != 0) return wire::InodeLease::NONE;
    const bool changes_permissions =
        changes.has_mode() || changes.has_uid() || changes.has_gid() ||
        changes.set_id_removal() != wire::NamespaceRequest::SetAttributes::KEEP_BITS;
    return changes_permissions ? wire::InodeLease::SET_ID : wire::InodeLease::NAME;
  }
  if (request.has_set_protection() || request.has_set_extended_attribute()) {
    return wire::InodeLease::SET_ID;
  }
  if (request.has_truncate() || request.has_create() || request.has_remove() ||
      request.has_rename() || request.has_restored_id() || request.has_linked_inode()) {
    return wire::InodeLease::NAME;
  }
  return request.has_revoke_data_leases() ? wire::InodeLease::ATTRIBUTES : wire::InodeLease::DATA;
}

}  // namespace seamfs
