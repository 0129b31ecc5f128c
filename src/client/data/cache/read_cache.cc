#include "client/data/cache/read_cache.h"

namespace seamfs::client {

ReadCache::~ReadCache() {
  for (const auto id : eviction_ids_) context_.budget.remove_evictable(id);
}

void ReadCache::fetch(ByteRange piece, Callback<Reply> callback) {
  const auto read = pending_reads_.insert(pending_reads_.end(), {piece});
  cache_.for_each_unsaved_range(piece, [&](ByteRange range) { read->outdated.insert(range); });
  wire::DataRequest request = make_read_request(layout_, piece, wire::ReadRequest::COHERENT);
  request.mutable_read()->set_is_lease_requested(true);
  context_.gate.renew_if_due(request.group());
  context_.router.submit(scope_, std::move(request),
                         [this, read, callback = std::move(callback)](Result<Reply> reply) mutable {
                           if (reply && reply->response->read().has_lease()) {
                             cache_reply(*read, *reply);
                           }
                           pending_reads_.erase(read);
                           callback(std::move(reply));
                         });
}

void ReadCache::invalidate_pending_reads(ByteRange range) {
  if (SEAMFS_RULE("L15.drop_written")) prefetched_.drop_range(range);
  if (!SEAMFS_RULE("C4")) return;
  for (PendingRead& read : pending_reads_) {
    if (!read.range.overlaps(range)) continue;
    SEAMFS_COVER("client.read_outdated_in_flight");
    read.outdated.insert(range);
  }
}

void ReadCache::cache_reply(const PendingRead& read, const Reply& reply) {
  const GroupId group = layout_.get_group(read.range.begin);
  const wire::Lease& grant = reply.response->read().lease();
  // A small reply is copied, so that it does not keep a large frame allocated. All eviction
  // precedes add_lease(), because it could release the new lease.
  const bool is_copied = read.range.size() <= kMaxExtentBytes || reply.frame_bytes == 0;
  const auto frame_charge = is_copied ? nullptr : charge_frame(reply);
  auto own_charge = context_.budget.try_charge((reply.extents.size() + 1) * kExtentOverheadBytes +
                                               (is_copied ? read.range.size() : 0));
  if (!own_charge || (!is_copied && !frame_charge)) {
    context_.router.send_release(group, layout_.inode, grant.id(), kWholeFile, true);
    return;
  }
  const MemoryBudget::Charge charge =
      std::make_shared<std::array<MemoryBudget::Charge, 2>>(std::array{own_charge, frame_charge});
  const auto id = std::make_shared<MemoryBudget::EvictionId>();
  *id = context_.budget.add_evictable([this, id, own_charge, range = read.range] {
    eviction_ids_.erase(*id);
    evict_range(range);
  });
  eviction_ids_.insert(*id);

  RangeSet cacheable;
  const LeaseRegion region = leases_.add_lease(group, grant);
  for (ByteRange window : read.outdated.list_gaps(read.range)) {
    while (const auto run = region.find_first(window)) {
      cacheable.insert(*run);
      window.begin = run->end;
    }
  }
  ExtentList extents;
  for (const Extent& extent : reply.extents) fill_missing_ranges(extent, cacheable, extents);
  for (Extent& extent : extents) {
    if (is_copied) extent.data = Buffer::copy_from(extent.data.get_bytes());
    cache_.insert_clean({std::move(extent), charge});
  }
}

MemoryBudget::Charge ReadCache::charge_frame(const Reply& reply) {
  auto charge = reply.frame_sequence == charged_frame_sequence_ ? frame_charge_.lock() : nullptr;
  if (!charge) charge = context_.budget.try_charge(reply.frame_bytes);
  charged_frame_sequence_ = reply.frame_sequence;
  frame_charge_ = charge;
  return charge;
}

void ReadCache::evict_range(ByteRange range) {
  cache_.erase_clean(range);
  leases_.release_ranges(layout_.get_group(range.begin), range, true,
                         [range](GroupId, const LeaseCache::Lease& lease) {
                           const bool is_kept = lease.is_write || lease.stream != 0;
                           return is_kept ? std::vector<ByteRange>{} : std::vector{range};
                         });
}

}  // namespace seamfs::client
