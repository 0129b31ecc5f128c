#include "server/fragments/maintenance/reference_search.h"

#include <algorithm>
#include <memory>

#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/error_codes.h"

namespace seamfs::fragments {
namespace {

struct Search {
  stripe::FragmentClient& client;
  Result<LiveExtents> result;
};

// Bisects `ranges` until each has at most one chunk of the group.
void search_group(const std::shared_ptr<Search>& search, TargetId target, bool is_backup,
                  wire::FragmentRequest request, std::vector<ByteRange> ranges,
                  Callback<void> done) {
  if (ranges.empty() || !search->result || !search->result->references.empty()) {
    return done({});
  }
  encode_range(ranges.back(), request.mutable_close()->mutable_range());
  auto handle_reply = [search, target, is_backup, request, ranges = std::move(ranges),
                       done = std::move(done)](const Result<stripe::FragmentReply>& reply) mutable {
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
    search_group(search, target, is_backup, std::move(request), std::move(ranges), std::move(done));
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
  const auto search = std::make_shared<Search>(client);
  std::vector<std::pair<const wire::Group*, TargetId>> replicas;
  for (const auto& [id, group] : map.groups) {
    search->result->liveness.may_have_lost_references |=
        may_have_lost_references(map, group, stripe) && SEAMFS_RULE("S5.search");
    for (const TargetId target : list_backups(map, group)) replicas.emplace_back(&group, target);
    replicas.emplace_back(&group, group.primary());
  }
  // An empty result would permit the deletion of the stripe.
  if (replicas.empty()) return callback(make_error(EAGAIN, "the cluster has no groups yet"));
  const auto search_replica = [&](size_t index, Callback<void> done) {
    const auto [group, target] = replicas[index];
    wire::FragmentRequest request = stripe::make_fragment_request(stripe.address, 0);
    // The writer's revision is below the epoch that followed the stripe's.
    request.mutable_close()->set_stripe_revision(map.revision);
    request.mutable_close()->set_group(group->id());
    request.mutable_close()->set_group_epoch(group->epoch());
    search_group(search, target, target != group->primary(), std::move(request), {kWholeFile},
                 std::move(done));
  };
  join_all<void>(replicas.size(), search_replica,
                 [search, callback = std::move(callback)](const auto& /*results*/) mutable {
                   callback(std::move(search->result));
                 });
}

}  // namespace seamfs::fragments
