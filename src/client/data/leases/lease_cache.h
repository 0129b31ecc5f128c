#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "client/data/routing/request_router.h"
#include "shared/cluster/file_layout.h"

namespace seamfs::client {

using StreamId = uint64_t;
// Marks the read leases of ExternalLeases.
inline constexpr StreamId kExternalCacheStream = UINT64_MAX;
// Marks the tail lease of HoleCache.
inline constexpr StreamId kTailStream = UINT64_MAX - 1;
// Marks the file lease of ExternalLeases.
inline constexpr StreamId kFileLeaseStream = UINT64_MAX - 2;

// The leases that this client holds on one file. Each mirrors the server's record exactly: it
// changes only by the releases that are also sent.
class LeaseCache {
 public:
  struct Lease {
    uint64_t id = 0;
    bool is_write = false;
    StreamId stream = 0;  // The speculation that obtained it, or 0.
    LeaseRegion region;
    uint64_t grant_index = 0;
  };
  // Returns the ranges to release from a lease.
  using ReleaseSelector = absl::FunctionRef<std::vector<ByteRange>(GroupId, const Lease&)>;

  LeaseCache(RequestRouter& router, const FileLayout& layout) : router_(router), layout_(layout) {}

  // Returns the granted bytes without those that were revoked before the grant arrived.
  LeaseRegion add_lease(GroupId group, const wire::Lease& grant, StreamId stream = 0);
  // Makes add_lease() release `range` if the request `lease_id` is still unanswered.
  void record_early_revoke(uint64_t lease_id, ByteRange range);

  // At or above the end of every truncation that preceded the grant of a lease.
  [[nodiscard]] Revision get_thaw_revision() const { return thaw_revision_; }
  // The watched range becomes empty when a byte of it is released.
  void set_watched_range(ByteRange range) { watched_range_ = range; }
  [[nodiscard]] ByteRange get_watched_range() const { return watched_range_; }
  // True if write leases cover `piece`, which is in one chunk.
  [[nodiscard]] bool is_writable(ByteRange piece) const;
  [[nodiscard]] uint64_t get_grant_count() const { return grant_count_; }
  // True if leases of any kind among the first `grant_count` cover `piece`, which is in one chunk.
  [[nodiscard]] bool is_readable(ByteRange piece, uint64_t grant_count) const;
  // Offers `select` the leases of `group` that may overlap `range`.
  void release_ranges(GroupId group, ByteRange range, bool is_lazy, ReleaseSelector select);
  void release_in_all_groups(ReleaseSelector select);
  void fill_report(GroupId group, wire::LeaseReport& report) const;

 private:
  using ChunkKey = std::pair<GroupId, uint64_t>;  // A group and a chunk index.

  template <typename Predicate>
  [[nodiscard]] bool is_covered(ByteRange piece, Predicate is_eligible) const;
  [[nodiscard]] std::span<const Lease> get_wide_leases(GroupId group) const;
  void release_chunk_leases(ChunkKey first, ChunkKey last, bool is_lazy, ReleaseSelector select);
  void release_wide_leases(GroupId group, bool is_lazy, ReleaseSelector select);
  // Returns true if the releases have left the lease empty.
  bool release_selected(GroupId group, Lease& lease, bool is_lazy, ReleaseSelector select);

  RequestRouter& router_;
  const FileLayout& layout_;
  absl::btree_multimap<ChunkKey, Lease> chunk_leases_;  // Those within one chunk.
  std::vector<std::vector<Lease>> wide_leases_;         // The others, by group. Grows on demand.
  std::map<uint64_t, RangeSet> early_revokes_;          // By lease ID.
  uint64_t grant_count_ = 0;
  Revision thaw_revision_ = 0;
  ByteRange watched_range_;
};

}  // namespace seamfs::client
