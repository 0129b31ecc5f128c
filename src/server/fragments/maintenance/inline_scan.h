#pragma once

#include <map>
#include <optional>

#include "server/fragments/fragment_context.h"
#include "server/fragments/maintenance/conversion_queue.h"

namespace seamfs::fragments {

// Finds the inline bytes that the queue was not told about. It lists each group once after this
// target has become its primary, and again if the queue has dropped candidates.
class InlineScan {
 public:
  InlineScan(const FragmentContext& context, ConversionQueue& queue)
      : context_(context), queue_(queue) {}

  void handle_map_change();
  // Schedules a scan for the group's extents up to `max_version`, after the conversion delay.
  void request_scan(GroupId group, Version max_version);
  // Starts a bounded step, if one is due. Files with fewer than `min_bytes` are skipped.
  void start_step(uint64_t min_bytes);

 private:
  struct Request {
    TimePoint start_time;
    Version max_version;
  };
  struct Cursor {
    ChunkId chunk;
    uint64_t end_offset = 0;  // The end of the chunk's file when the scan reached it, or 0.
  };
  struct Step {
    std::vector<ChunkId> inline_chunks;
    std::optional<Cursor> next_cursor;
  };

  [[nodiscard]] Step query_step(uint64_t min_bytes) const;

  const FragmentContext& context_;
  ConversionQueue& queue_;
  std::map<GroupId, uint64_t> lease_epochs_;  // Of the groups that this target leads.
  std::map<GroupId, Request> requests_;
  std::optional<Cursor> cursor_;
  Version max_version_;  // Of the scan in progress.
  bool is_loading_ = false;
};

}  // namespace seamfs::fragments
