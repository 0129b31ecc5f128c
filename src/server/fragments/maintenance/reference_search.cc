#include "server/fragments/maintenance/reference_search.h"

#include <algorithm>
#include <memory>

#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/error_codes.h"

namespace seamfs::fragments {
namespace {

struct Search {
  stripe::FragmentClient& client;
  Callback<LiveExtents> callback;
  size_t unfinished_count = 0;
  Result<LiveExtents> result;
};

// Bisects `ranges` until each has at most one chunk of the group.
void search_group(const std::shared_ptr<Search>& search, TargetId target, bool is_backup,
                  wire::FragmentRequest request, std::vector<ByteRange> ranges) {
  if (ranges.empty() || !search->result || !search->result->references.empty()) {
    if (--search->unfinished_count == 0) search->callback(std::move(search->result));
    return;
  }
  encode_range(ranges.back(), request.mutable_close()->mutable_range());
  auto handle_reply = [search, target, is_backup, request, ranges = std::move(ranges)](
                          const Result<stripe::FragmentReply>& reply) mutable {
    if (reply) {
      ranges.pop_back();
      // The rest of the range has no other stored chunk.
      if (const uint64_t offset = reply->response->next_offset(); offset != 0) {
        ranges.push_back(get_first_piece({offset, kMaxFileBytes}));
      }
      if (search->result &&
          (is_backup ? !reply->extents.empty() : reply->response->maintenance().is_lost())) {
        search->result->liveness.may_have_lost_references = true;
      }
      if (search->result && !is_backup && !reply->extents.empty()) {
        search->result->references = reply->extents;
        search->result->liveness.live_bytes = count_bytes(reply->extents);
      }
    } else if (reply.error().code == kRangeHasSeveralChunks && ranges.back().size() > kChunkBytes) {
      const ByteRange range = ranges.back();
      const uint64_t middle = range.begin + range.size() / kChunkBytes / 2 * kChunkBytes;
      ranges.back().begin = middle;
      ranges.push_back({range.begin, middle});
    } else if (reply.error().code != kIndexMiss) {
      search->result = std::unexpected(reply.error());
    }
    search_group(search, target, is_backup, std::move(request), std::move(ranges));
  };
  search->client.submit(target, std::move(request), std::move(handle_reply));
}

// True if the group may have lost a reference to a stripe of any revision from `write_epoch` on.
bool may_have_lost_references(const ClusterMap& map, const wire::Group& group,
                              const ListedStripe& stripe) {
  return (stripe.write_epoch < group.loss().revision() &&
          map.get_lost_end(group.id(), stripe.address.inode) > 0) ||
         std::ranges::any_of(group.gaps(), [&](const wire::HistoryGap& gap) {
           return retains_stripes(group, gap) && stripe.write_epoch < gap.lease_epoch();
         });
}

}  // namespace

void search_references(stripe::FragmentClient& client, const ClusterMap& map,
                       const ListedStripe& stripe, Callback<LiveExtents> callback) {
  const auto search = std::make_shared<Search>(client, std::move(callback));
  wire::FragmentRequest request = stripe::make_fragment_request(stripe.address, 0);
  // The writer's revision is below the epoch that followed the stripe's.
  request.mutable_close()->set_stripe_revision(map.revision);
  for (const auto& [id, group] : map.groups) {
    search->result->liveness.may_have_lost_references |=
        may_have_lost_references(map, group, stripe) && SEAMFS_RULE("S5.search");
    request.mutable_close()->set_group(id);
    request.mutable_close()->set_group_epoch(group.epoch());
    std::vector<TargetId> targets = list_backups(map, group);
    targets.push_back(group.primary());
    for (const TargetId target : targets) {
      ++search->unfinished_count;
      search_group(search, target, target != group.primary(), request, {{0, kMaxFileBytes}});
    }
  }
}

}  // namespace seamfs::fragments
