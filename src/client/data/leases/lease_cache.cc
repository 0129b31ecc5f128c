#include "client/data/leases/lease_cache.h"

#include "shared/common/test_hooks.h"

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
    Lease lease{grant.id(), grant.is_write(), stream, *region, grant_count_++};
    if (get_first_piece(bounds) == bounds) {
      chunk_leases_.emplace(ChunkKey{group, get_chunk_index(bounds.begin)}, std::move(lease));
    } else {
      if (group >= wide_leases_.size()) wide_leases_.resize(group + 1);
      wide_leases_[group].push_back(std::move(lease));
    }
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

template <typename Predicate>
bool LeaseCache::is_covered(ByteRange piece, Predicate is_eligible) const {
  const ChunkKey key{layout_.get_group(piece.begin), get_chunk_index(piece.begin)};
  const auto remove_leased_prefix = [&](const Lease& lease) {
    const auto run = is_eligible(lease) ? lease.region.find_first(piece) : std::nullopt;
    if (run && run->begin == piece.begin) piece.begin = run->end;
    return piece.empty();
  };
  uint64_t previous_begin = 0;
  do {
    previous_begin = piece.begin;
    if (std::ranges::any_of(get_wide_leases(key.first), remove_leased_prefix)) return true;
    for (auto entry = chunk_leases_.lower_bound(key);
         entry != chunk_leases_.end() && entry->first == key; ++entry) {
      if (remove_leased_prefix(entry->second)) return true;
    }
  } while (piece.begin != previous_begin);
  return false;
}

bool LeaseCache::is_writable(ByteRange piece) const {
  return is_covered(piece, [](const Lease& lease) { return lease.is_write; });
}

bool LeaseCache::is_readable(ByteRange piece, uint64_t grant_count) const {
  return is_covered(piece, [=](const Lease& lease) { return lease.grant_index < grant_count; });
}

void LeaseCache::release_ranges(GroupId group, ByteRange range, bool is_lazy,
                                ReleaseSelector select) {
  if (range.empty()) return;
  release_chunk_leases({group, get_chunk_index(range.begin)},
                       {group, get_chunk_index(range.end - 1)}, is_lazy, select);
  if (group < wide_leases_.size()) release_wide_leases(group, is_lazy, select);
}

void LeaseCache::release_in_all_groups(ReleaseSelector select) {
  release_chunk_leases({0, 0}, {UINT32_MAX, UINT64_MAX}, false, select);
  for (GroupId group = 0; group < wide_leases_.size(); ++group)
    release_wide_leases(group, false, select);
}

void LeaseCache::fill_report(GroupId group, wire::LeaseReport& report) const {
  const auto report_lease = [&](const Lease& lease) {
    wire::Lease* reported = report.add_leases();
    reported->set_id(lease.id);
    reported->set_inode(layout_.inode);
    reported->set_is_write(lease.is_write);
    encode_region(lease.region, reported);
  };
  for (auto entry = chunk_leases_.lower_bound({group, 0});
       entry != chunk_leases_.end() && entry->first.first == group; ++entry) {
    report_lease(entry->second);
  }
  std::ranges::for_each(get_wide_leases(group), report_lease);
}

std::span<const LeaseCache::Lease> LeaseCache::get_wide_leases(GroupId group) const {
  if (group >= wide_leases_.size()) return {};
  return wide_leases_[group];
}

void LeaseCache::release_chunk_leases(ChunkKey first, ChunkKey last, bool is_lazy,
                                      ReleaseSelector select) {
  for (auto entry = chunk_leases_.lower_bound(first);
       entry != chunk_leases_.end() && entry->first <= last;) {
    const bool is_empty = release_selected(entry->first.first, entry->second, is_lazy, select);
    entry = is_empty ? chunk_leases_.erase(entry) : std::next(entry);
  }
}

void LeaseCache::release_wide_leases(GroupId group, bool is_lazy, ReleaseSelector select) {
  std::vector<Lease>& leases = wide_leases_[group];
  for (auto lease = leases.begin(); lease != leases.end();) {
    lease =
        release_selected(group, *lease, is_lazy, select) ? leases.erase(lease) : std::next(lease);
  }
}

bool LeaseCache::release_selected(GroupId group, Lease& lease, bool is_lazy,
                                  ReleaseSelector select) {
  bool has_changed = false;
  for (const ByteRange range : select(group, lease)) {
    if (!lease.region.windows.overlaps(range)) continue;
    lease.region.windows.erase(range);
    router_.send_release(group, layout_.inode, lease.id, range, is_lazy);
    if (range.overlaps(watched_range_)) watched_range_ = {};
    has_changed = true;
  }
  return has_changed && lease.region.empty();
}

}  // namespace seamfs::client
