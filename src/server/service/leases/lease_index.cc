#include "server/service/leases/lease_index.h"

#include <algorithm>

namespace seamfs::server {
namespace {

// Every search, also that of a read or a flush, examines each stride.
constexpr size_t kMaxStrideCount = 64;

bool is_contiguous(const StridedRange& pattern) {
  return pattern.count == 1 || pattern.length == pattern.stride;
}

ByteRange get_held_bounds(const LeaseRegion& region) {
  return region.pattern.get_bounds().intersect(region.windows.get_bounds());
}

// The result begins below `stride` and may end above it.
ByteRange get_phases(ByteRange range, uint64_t stride) {
  return {range.begin % stride, range.begin % stride + range.size()};
}

ByteRange get_phases(const StridedRange& pattern) {
  return get_phases(pattern.get_slot(0), pattern.stride);
}

}  // namespace

void LeaseIndex::insert(const Lease& lease) {
  const StridedRange& pattern = lease.region.pattern;
  if (is_contiguous(pattern)) {
    by_bounds_.insert(get_held_bounds(lease.region), lease.key, &lease);
  } else {
    by_stride_[pattern.stride].insert(get_phases(pattern), lease.key, &lease);
  }
}

void LeaseIndex::erase(const Lease& lease) {
  const StridedRange& pattern = lease.region.pattern;
  if (is_contiguous(pattern)) {
    by_bounds_.erase(get_held_bounds(lease.region), lease.key);
    return;
  }
  const auto intervals = by_stride_.find(pattern.stride);
  intervals->second.erase(get_phases(pattern), lease.key);
  if (intervals->second.empty()) by_stride_.erase(intervals);
}

bool LeaseIndex::depends_on_windows(const Lease& lease) {
  return is_contiguous(lease.region.pattern);
}

bool LeaseIndex::has_space_for(const StridedRange& pattern) const {
  return is_contiguous(pattern) || by_stride_.size() < kMaxStrideCount ||
         by_stride_.contains(pattern.stride);
}

bool LeaseIndex::visit_candidates(const StridedRange& pattern, ByteRange window,
                                  Visitor visitor) const {
  window = window.intersect(pattern.get_bounds());
  if (window.empty()) return true;
  const auto visit = [&](const Lease* lease) { return visitor(*lease); };
  const auto visit_stride = [&](const auto& entry) {
    const auto& [stride, intervals] = entry;
    const bool has_constant_phase = !is_contiguous(pattern) && pattern.stride % stride == 0;
    const ByteRange phases = get_phases(has_constant_phase ? pattern.get_slot(0) : window, stride);
    if (phases.size() >= stride) return intervals.visit_while({0, stride}, visit);
    // Either of two phase intervals may wrap around the stride.
    return intervals.visit_while(phases, visit) &&
           intervals.visit_while({phases.begin + stride, phases.end + stride}, visit) &&
           (phases.end <= stride || intervals.visit_while({0, phases.end - stride}, visit));
  };
  return by_bounds_.visit_while(window, visit) && std::ranges::all_of(by_stride_, visit_stride);
}

}  // namespace seamfs::server
