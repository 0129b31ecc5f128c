#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "shared/common/interval_index.h"
#include "shared/common/strided_range.h"

namespace seamfs::server {

struct LeaseKey {
  SessionId session = 0;
  uint64_t id = 0;
  auto operator<=>(const LeaseKey&) const = default;
};

struct Lease {
  LeaseKey key;
  InodeId inode = 0;
  bool is_write = false;
  LeaseRegion region;
};

// Limits the leases that one search for conflicts examines.
class SearchBudget {
 public:
  SearchBudget() = default;
  explicit SearchBudget(size_t lease_count) : remaining_count_(lease_count) {}

  // Returns false if the search must stop. Its result is then incomplete.
  bool try_spend() {
    is_exceeded_ = remaining_count_ == 0;
    if (!is_exceeded_) --remaining_count_;
    return !is_exceeded_;
  }
  [[nodiscard]] bool is_exceeded() const { return is_exceeded_; }

 private:
  size_t remaining_count_ = SIZE_MAX;
  bool is_exceeded_ = false;
};

// Narrows a search among the leases of one file. Contiguous leases are indexed by their bounds.
// Strided leases are grouped by stride and indexed by phase (offset modulo stride), because the
// bounds of interleaved writers all overlap and their phases do not.
class LeaseIndex {
 public:
  // Returns false to stop the search.
  using Visitor = absl::FunctionRef<bool(const Lease&)>;

  // The lease must not move, and only its windows may change, until it is erased.
  void insert(const Lease& lease);
  void erase(const Lease& lease);
  // If true, the lease must be erased before its windows change.
  [[nodiscard]] static bool depends_on_windows(const Lease& lease);
  [[nodiscard]] bool empty() const { return by_bounds_.empty() && by_stride_.empty(); }
  // False if `pattern` would add a stride to an index that has the maximum number of them.
  [[nodiscard]] bool has_space_for(const StridedRange& pattern) const;

  // Visits every lease that shares a byte with `pattern` in `window`, and possibly others. A
  // lease may be visited more than once. The order is deterministic. Returns false if `visitor`
  // has stopped the search.
  bool visit_candidates(const StridedRange& pattern, ByteRange window, Visitor visitor) const;

 private:
  using Intervals = IntervalIndex<LeaseKey, const Lease*>;

  Intervals by_bounds_;
  std::map<uint64_t, Intervals> by_stride_;
};

}  // namespace seamfs::server
