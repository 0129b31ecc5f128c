#include "client/api/lost_stripes.h"

#include <algorithm>
#include <cerrno>

#include "shared/cluster/stripe_set_loss.h"

namespace seamfs {
namespace {

constexpr uint64_t kReadBytes = 4 * kMiB;

}  // namespace

bool may_include_file(const wire::LostStripes& lost, InodeId inode) {
  uint64_t listed_count = 0;
  for (const wire::LostStripes::File& file : lost.files()) {
    if (file.inode() == inode) return true;
    listed_count += file.stripe_count();
  }
  return listed_count < lost.stripe_count();
}

Result<bool> check_lost_stripes(BlockingClient& client, InodeId inode) {
  const auto map = client.call(&Client::get_cluster_map);
  SEAMFS_RETURN_IF_ERROR(map);
  bool has_accepted_loss = false;
  for (const auto& [id, set] : map->stripe_sets) {
    if (may_have_lost_stripes(*map, set) || may_include_file(set.pending_loss(), inode)) {
      return make_error(EIO, "stripe set {} may have lost bytes of this file; see `seamfs status`",
                        id);
    }
    has_accepted_loss |= inode <= set.last_inode_with_unlisted_loss() ||
                         may_include_file(set.accepted_loss(), inode);
  }
  return has_accepted_loss;
}

Result<bool> is_range_readable(BlockingClient& client, HandleId handle, ByteRange range) {
  for (uint64_t offset = range.begin; offset < range.end; offset += kReadBytes) {
    const auto result = client.call(&Client::read, handle,
                                    ByteRange{offset, std::min(range.end, offset + kReadBytes)});
    if (!result && result.error().code == EIO) return false;
    SEAMFS_RETURN_IF_ERROR(result);
  }
  return true;
}

}  // namespace seamfs
