#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "client/data/routing/request_router.h"

namespace seamfs::client {

// The strided writes that a client has made so far without a change of their pattern.
struct StrideEvidence {
  uint64_t stride = 0;  // 0 if it has no such pattern.
  ByteRange range;      // From the first of these writes to the last.
  TimePoint start_time;
};

// Learns the bands of one open file, and proposes the strides of undecided ones. No byte may be
// routed before its band is resolved.
class BandResolver {
 public:
  // Gives `layout` a table of bands, which this object fills.
  BandResolver(Runtime& runtime, RequestRouter& router, FileLayout& layout,
               bool proposes_random_strides = false);

  [[nodiscard]] bool is_resolved(ByteRange range) const { return !find_unresolved_band(range); }
  // Runs `callback` once is_resolved() is true, which may be within this call. A reader has no
  // `evidence`, and proposes the stride of the previous band.
  void resolve_range(ByteRange range, std::optional<StrideEvidence> evidence,
                     Callback<void> callback);
  // Decides the bands that the writes after `range` will reach, so that those need not wait.
  void observe_write(ByteRange range, const StrideEvidence& evidence);
  // Learns the band after that of `range`, if a writer has decided it.
  void observe_read(ByteRange range);
  // A group of the file has an accepted loss, so each band must be stored there again.
  void handle_loss();

 private:
  [[nodiscard]] std::optional<Band> find_unresolved_band(ByteRange range) const;
  [[nodiscard]] uint64_t choose_stride(const Band& band,
                                       const std::optional<StrideEvidence>& evidence);
  void start_query(uint64_t band_index, std::optional<uint64_t> proposal);
  void finish_query(uint64_t band_index, uint64_t loss_count,
                    const Result<std::optional<uint64_t>>& result);

  Runtime& runtime_;
  RequestRouter& router_;
  FileLayout& layout_;
  bool proposes_random_strides_;
  CallbackScope scope_;
  std::map<uint64_t, std::vector<Callback<void>>> queries_;  // The waiters, by band index.
  absl::flat_hash_set<uint64_t> unverified_bands_;           // Known from before the last loss.
  uint64_t loss_count_ = 0;
  std::optional<double> lookahead_factor_;
  TimePoint next_lookahead_time_;
};

}  // namespace seamfs::client
