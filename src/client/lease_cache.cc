#include "client/lease_cache.h"

#include "common/test_hooks.h"

namespace seamfs::client {

LeaseRegion LeaseCache::add_lease(GroupId group, const wire::Lease& grant, StreamId stream) {
  thaw_revision_ = std::max(thaw_revision_, grant.thaw_revision());
  auto region = decode_region(grant);
  if (!region) {
    router_.send_release(group, layout_.inode, grant.id(), kWholeFile, false);
    return {StridedRange::from_range(kWholeFile), {}};
  }
  if (const auto revoke = early_revokes_.extract(grant.id())) {
    for (const ByteRange range : revoke.mapped().list_ranges()) {
      region->windows.erase(range);
      router_.send_release(group, layout_.inode, grant.id(), range, false);
    }
  }
  if (!region->empty()) {
    const ByteRange bounds = region->pattern.get_bounds().intersect(region->windows.get_bounds());
    const uint64_t chunk =
        get_first_piece(bounds) == bounds ? get_chunk_index(bounds.begin) : kManyChunks;
    leases_.emplace(Key{group, chunk}, Lease{grant.id(), grant.is_write(), stream, *region});
  }
  return *std::move(region);
}

void LeaseCache::record_early_revoke(uint64_t lease_id, ByteRange range) {
  std::erase_if(early_revokes_,
                [this](const auto& entry) { return !router_.is_pending(entry.first); });
  if (!router_.is_pending(lease_id)) return;
  SEAMFS_COVER("client.revoke_before_grant");
  early_revokes_[lease_id].insert(range);
}

bool LeaseCache::is_writable(ByteRange piece) const {
  const GroupId group = layout_.get_group(piece.begin);
  const uint64_t chunk_index = get_chunk_index(piece.begin);
  uint64_t previous_begin = 0;
  do {
    previous_begin = piece.begin;
    for (const uint64_t chunk : {kManyChunks, chunk_index}) {
      const Key key{group, chunk};
      for (auto entry = leases_.lower_bound(key); entry != leases_.end() && entry->first == key;
           ++entry) {
        if (!entry->second.is_write) continue;
        const auto run = entry->second.region.find_first(piece);
        if (run && run->begin == piece.begin) piece.begin = run->end;
        if (piece.empty()) return true;
      }
    }
  } while (piece.begin != previous_begin);
  return false;
}

void LeaseCache::release_ranges(GroupId group, ByteRange range, bool is_lazy,
                                ReleaseSelector select) {
  if (range.empty()) return;
  release_between({group, get_chunk_index(range.begin)}, {group, get_chunk_index(range.end - 1)},
                  is_lazy, select);
  release_between({group, kManyChunks}, {group, kManyChunks}, is_lazy, select);
}

void LeaseCache::release_in_all_groups(ReleaseSelector select) {
  release_between({0, 0}, {UINT32_MAX, kManyChunks}, false, select);
}

void LeaseCache::release_between(Key first, Key last, bool is_lazy, ReleaseSelector select) {
  for (auto entry = leases_.lower_bound(first); entry != leases_.end() && entry->first <= last;) {
    const GroupId group = entry->first.first;
    Lease& lease = entry->second;
    bool has_changed = false;
    for (const ByteRange range : select(group, lease)) {
      if (!lease.region.windows.overlaps(range)) continue;
      lease.region.windows.erase(range);
      router_.send_release(group, layout_.inode, lease.id, range, is_lazy);
      has_changed = true;
    }
    entry = has_changed && lease.region.empty() ? leases_.erase(entry) : std::next(entry);
  }
}

void LeaseCache::fill_report(GroupId group, wire::LeaseReport& report) const {
  for (auto entry = leases_.lower_bound({group, 0});
       entry != leases_.end() && entry->first.first == group; ++entry) {
    wire::Lease* lease = report.add_leases();
    lease->set_id(entry->second.id);
    lease->set_inode(layout_.inode);
    lease->set_is_write(entry->second.is_write);
    encode_region(entry->second.region, lease);
  }
}

}  // namespace seamfs::client
