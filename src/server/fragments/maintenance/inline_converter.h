#pragma once

#include <deque>

#include "server/fragments/fragment_context.h"
#include "server/fragments/maintenance/reference_client.h"

namespace seamfs::fragments {

// Turns the inline bytes of idle files into stripes, in the groups that this target leads. It
// converts one chunk at a time, and pauses while any stripe set awaits repair.
class InlineConverter {
 public:
  InlineConverter(const FragmentContext& context, ReferenceClient& references)
      : context_(context), references_(references) {}

  // To be called once per heartbeat interval.
  void run_periodic_work();

 private:
  struct ScanStep {
    std::deque<ChunkId> chunks;  // To be converted.
    ChunkId next_chunk;
    bool has_busy_file = false;
  };

  [[nodiscard]] const wire::StripeSet* find_writable_set() const;
  void select_group();
  [[nodiscard]] ScanStep query_step(uint64_t min_bytes, int64_t max_time_ns) const;
  [[nodiscard]] bool has_inline_bytes(ChunkId chunk, const std::vector<WrittenRange>& ranges,
                                      uint64_t min_bytes) const;
  void convert_next_chunk();
  void write_stripe(ChunkId chunk, const Result<ChunkData>& data);
  void finish_chunk(const Status& status);

  const FragmentContext& context_;
  ReferenceClient& references_;
  bool is_busy_ = false;
  ChunkId cursor_;
  std::deque<ChunkId> queue_;
  // A group with this version has nothing to convert, once the cursor has left it.
  std::map<GroupId, Version> scanned_versions_;
  int step_count_ = 0;  // In this pass.
  TimePoint next_pass_time_;
};

}  // namespace seamfs::fragments
