#pragma once

#include <vector>

#include "shared/stripe/fragment_client.h"

namespace seamfs::fragments {

// The order of a set's stripes in all listings.
using StripeKey = std::pair<InodeId, StripeId>;
inline constexpr StripeKey kEndKey{UINT64_MAX, UINT64_MAX};

inline constexpr uint32_t kBucketCount = 64;
inline constexpr uint32_t kMaxListedCount = 1024;    // Entries in one member's reply.
inline constexpr uint32_t kMaxExaminedCount = 8192;  // Index rows for one member's reply.

// A writer's consecutive stripes are in consecutive buckets.
constexpr uint32_t get_stripe_bucket(StripeId stripe) {
  return (stripe + (stripe >> 32) * 37) % kBucketCount;
}

struct ListedFragment {
  TargetId holder = 0;
  uint32_t index = 0;
  bool is_corrupt = false;

  bool operator==(const ListedFragment&) const = default;
};

struct ListedStripe {
  stripe::StripeAddress address;
  uint64_t write_epoch = 0;  // If it is the set's epoch, the writer may still add fragments.
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  std::vector<ListedFragment> fragments;  // Durable. An index may occur repeatedly.

  [[nodiscard]] StripeKey get_key() const { return {address.inode, address.stripe}; }
  [[nodiscard]] uint32_t get_width() const { return data_count + parity_count; }
};

// The members of a set at one epoch. It is replaced when one goes down or comes up.
struct MemberTable {
  struct Member {
    size_t domain = 0;  // Equal for members in one failure domain.
    bool is_leaving = false;
    uint32_t weight = 0;
    float utilization = 0;  // The used share of its space.
    size_t host = 0;        // Equal for members of one failure domain that are on one host.
  };

  MemberTable() = default;
  MemberTable(const ClusterMap& map, const wire::StripeSet& entry);

  [[nodiscard]] std::vector<TargetId> list_running_targets() const;

  StripeSetId set = 0;
  uint64_t epoch = 0;
  std::map<TargetId, Member> running_members;
  uint32_t max_fragments_per_domain = 1;
  double share = 1;  // See compute_set_share(). Only the maintainer sets it.
  // The most fragments of one stripe that may be on members that are down and not out.
  size_t absent_domain_count = 0;
  bool has_new_domains = false;        // A member's domain or host differs from the last repair's.
  bool has_lost_disks = false;         // More than parity replaces, and not accepted yet.
  bool has_interrupted_drain = false;  // See is_drain_interrupted().
  // The limits of a stripe that is written now.
  uint32_t max_data_count = 0;
  uint32_t min_fragment_bytes = 1;
};

struct ListingRange {
  StripeKey first;
  StripeKey end = kEndKey;
  uint64_t skipped_buckets = 0;  // One bit for each.
  // Compares digests first, and skips each bucket whose stripes have exactly one intact copy of
  // each fragment, on members that are not leaving.
  bool skips_complete_buckets = false;
  // Before that, skips the leading files in which all stripes of earlier epochs are complete. This
  // reads one index row for each file.
  bool skips_complete_files = false;
};

struct StripePage {
  std::vector<ListedStripe> stripes;  // Ascending. May include stripes of skipped buckets.
  StripeKey next_key;                 // Above the range's first key, and at most its end.
};

// Merges the running members' fragments at the start of `range` into stripes. Fails if a member is
// unreachable or at another epoch. `callback` runs after this call has returned.
void list_stripes(stripe::FragmentClient& client, const MemberTable& members,
                  const ListingRange& range, Callback<StripePage> callback);

}  // namespace seamfs::fragments
