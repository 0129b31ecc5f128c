#pragma once

#include "shared/cluster/file_layout.h"

namespace seamfs {

// A manager's greeting answers no request. Its `request_id` is the installation ID (M12).
inline constexpr uint64_t kUnknownInstallationId = 0;  // No manager has greeted yet.
inline constexpr uint64_t kPendingInstallationId = 1;  // The store has no revision key yet.

// The result does not disclose `revision_key`, with which a client could sign layouts.
inline uint64_t derive_installation_id(uint64_t revision_key) {
  if (revision_key == 0) return kPendingInstallationId;
  return std::max(sign_layout(revision_key, {}).signature, kPendingInstallationId + 1);
}

}  // namespace seamfs
