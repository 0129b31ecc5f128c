#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "shared/common/range_set.h"
#include "shared/common/version.h"

namespace seamfs::fragments {

// One group's part of a file.
struct GroupFile {
  GroupId group = 0;
  InodeId inode = 0;

  auto operator<=>(const GroupFile&) const = default;
};

// Where a file may have bytes that a wide stripe would store in less space. This is only a hint.
struct ConversionCandidates {
  RangeSet chunk_indexes;
  RangeSet narrow_ranges;  // File offsets in these chunks, with references to narrow stripes.
  Version max_version;     // Later extents are too recent.

  void merge(const ConversionCandidates& other);
};

// Keeps candidates until they are old enough, and then offers their files in turn. Its memory is
// bounded.
class ConversionQueue {
 public:
  explicit ConversionQueue(Duration delay) : delay_(delay) {}

  // The candidates are due after the delay. Returns false, and drops them, if the queue is full.
  [[nodiscard]] bool add_delayed(GroupFile file, const ConversionCandidates& candidates,
                                 TimePoint now);
  void add_due(GroupFile file, const ConversionCandidates& candidates);
  void advance_time(TimePoint now);

  [[nodiscard]] bool has_ready_file() const { return !ready_files_.empty(); }
  // Requires has_ready_file(). The file is ready again when it gets further due candidates.
  GroupFile take_ready_file();
  // Does nothing if the file has no due candidates.
  void mark_as_ready(GroupFile file);
  // Requires that the file has been ready since its due candidates were last removed.
  [[nodiscard]] const ConversionCandidates& get_due(GroupFile file) const { return due_.at(file); }
  [[nodiscard]] bool has_delayed(GroupFile file) const { return last_periods_.contains(file); }
  // Removes the due candidates of these chunks.
  void erase_due(GroupFile file, ByteRange chunk_indexes);

 private:
  // The candidates that one file has got within a small fraction of the delay.
  struct Period {
    GroupFile file;
    TimePoint start_time;
    ConversionCandidates candidates;
  };

  void merge_candidates(ConversionCandidates& destination, const ConversionCandidates& source);

  const Duration delay_;
  std::deque<Period> periods_;  // Oldest first.
  std::map<GroupFile, Period*> last_periods_;
  std::map<GroupFile, ConversionCandidates> due_;
  std::set<GroupFile> ready_files_;
  GroupFile last_taken_file_;
  size_t range_count_ = 0;  // Of all candidates.
};

}  // namespace seamfs::fragments
