#pragma once

#include "shared/cluster/cluster_map.h"
#include "shared/protocol/network.h"

namespace seamfs::server {

// Fails with EACCES if `certificate` is revoked, if it is read-only and `header` could change a
// file, or if `header` names another server as its sender.
Status check_permissions(const ClusterMap& map, const CertificateInfo& certificate,
                         const wire::Envelope& header);

}  // namespace seamfs::server
