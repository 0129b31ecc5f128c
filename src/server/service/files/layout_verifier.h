#pragma once

#include <absl/container/flat_hash_map.h>

#include "shared/cluster/file_layout.h"
#include "shared/common/buffer.h"
#include "shared/common/result.h"
#include "shared/protocol/data.pb.h"

namespace seamfs::server {

// Fails with EINVAL unless `layout` assigns all of the ascending `extents` to `group`.
Status check_routing(const FileLayout& layout, GroupId group, const ExtentList& extents);

// Checks that requests name files and layouts that the manager has issued. It remembers valid
// layouts, so that only the first request for a file computes a signature.
class LayoutVerifier {
 public:
  // `request` has a response and has passed validate_request(). Fails with EINVAL unless its
  // layout is signed with `key` and assigns the requested bytes to the request's groups.
  // A flush also needs check_routing().
  Status verify_request(uint64_t key, const wire::DataRequest& request);
  bool is_signed(uint64_t key, const FileLayout& layout);

 private:
  uint64_t key_ = 0;
  absl::flat_hash_map<InodeId, FileLayout> signed_layouts_;  // With key_.
};

}  // namespace seamfs::server
