#pragma once

#include <absl/container/flat_hash_set.h>
#include "shared/cluster/cluster_map.h"
#include "shared/protocol/network.h"

namespace seamfs::server {

// Fails with EACCES if `certificate` is revoked, if it is read-only and `header` could change a
// file, or if `header` names another server as its sender.
Status check_permissions(const ClusterMap& map, const CertificateInfo& certificate,
                         const wire::Envelope& header);

// Checks the tokens in the requests of restricted certificates (M16). It remembers valid tokens, so
// that only the first request for a file computes a signature.
class AccessVerifier {
 public:
  // These fail with EACCES.
  Status verify_request(const wire::Authorization& authorization, const wire::DataRequest& request);
  Status verify_token(const wire::Authorization& authorization, InodeId inode, uint64_t token,
                      bool is_write);

 private:
  Status verify_report(const wire::Authorization& authorization, const wire::LeaseReport& report);

  absl::flat_hash_set<std::tuple<uint64_t, InodeId, uint64_t>> valid_tokens_;  // With their keys.
};

}  // namespace seamfs::server
