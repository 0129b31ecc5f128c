#pragma once

#include <optional>
#include <set>

#include "server/fragments/maintenance/conversion.h"
#include "server/fragments/maintenance/inline_scan.h"
#include "server/fragments/maintenance/reference_client.h"

namespace seamfs::fragments {

// Selects the inline bytes and narrow stripes that become wide stripes, in the groups that this
// target leads. It follows the writers by the conversion delay, and pauses while any stripe set
// awaits repair.
class InlineConverter {
 public:
  InlineConverter(const FragmentContext& context, ReferenceClient& references);

  // To be called just before `mutation` is submitted. `stripe_bytes` is as in a FlushRequest.
  void record_write(const Mutation& mutation, uint64_t stripe_bytes);
  void handle_map_change();
  // To be called once per heartbeat interval.
  void run_periodic_work();

 private:
  // The file bytes of a new stripe.
  struct StripeSizes {
    uint64_t min_bytes = 0;     // From here on it takes less space than replicas.
    uint64_t narrow_bytes = 0;  // Below this it is worth merging.
    uint64_t wide_bytes = 0;    // From here on it has all data fragments.
  };
  struct Selection {
    SourceExtents sources;
    uint64_t byte_count = 0;
    std::vector<uint64_t> chunk_indexes;  // All that were examined, also without sources.
    bool is_full = false;
  };

  void update_sizes();
  void add_candidates(GroupFile file, const ConversionCandidates& candidates);
  void retry_later(GroupFile file, const SourceExtents& sources);
  void select_next_file();
  [[nodiscard]] Selection query_selection(GroupFile file) const;
  [[nodiscard]] SourceExtents query_sources(ChunkId chunk, const ConversionCandidates& candidates,
                                            size_t& examined_count) const;
  void convert_selection(GroupFile file, Selection selection);

  const FragmentContext& context_;
  stripe::StripeReader& reader_;
  GroupStripeWriter writer_;
  ConversionQueue queue_{context_.collection.conversion_delay};
  InlineScan scan_{context_, queue_};
  StripeSizes sizes_;  // Of the last writable set.
  bool has_writable_set_ = false;
  bool has_map_changed_ = false;
  bool is_selecting_ = false;
  size_t running_count_ = 0;
  std::set<ChunkId> converting_chunks_;
  TimePoint resume_time_ = TimePoint::min();
};

}  // namespace seamfs::fragments
