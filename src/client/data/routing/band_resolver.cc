#include "client/data/routing/band_resolver.h"

#include "client/data/routing/band_agreement.h"
#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

// A wrong stride costs commits until its band ends. A stride is therefore proposed only if it has
// held for this many rows, and for this fraction of the band's size.
constexpr uint64_t kMinEvidenceRowCount = 12;
constexpr uint64_t kMinEvidenceDivisor = 4;
// A decision needs every group, so it is made early enough to outlast a failover.
constexpr std::chrono::duration<double> kLookaheadTime(3);
constexpr uint64_t kMaxLookaheadBandCount = 8;
// After a lookahead that found no stride.
constexpr Duration kLookaheadPause = std::chrono::milliseconds(100);

}  // namespace

BandResolver::BandResolver(Runtime& runtime, RequestRouter& router, FileLayout& layout,
                           bool proposes_random_strides)
    : runtime_(runtime),
      router_(router),
      layout_(layout),
      proposes_random_strides_(proposes_random_strides) {
  if (layout_.has_bands) layout_.band_strides = std::make_shared<BandStrides>();
}

std::optional<Band> BandResolver::find_unresolved_band(ByteRange range) const {
  for (range = range.intersect(kWholeFile); !range.empty();) {
    const Band band = layout_.get_band(range.begin);
    if (!layout_.find_band_stride(band.index) || unverified_bands_.contains(band.index))
      return band;
    range.begin = band.range.end;
  }
  return std::nullopt;
}

void BandResolver::resolve_range(ByteRange range, std::optional<StrideEvidence> evidence,
                                 Callback<void> callback) {
  const auto band = find_unresolved_band(range);
  if (!band) return callback({});
  SEAMFS_COVER("client.band_awaited");
  if (!queries_.contains(band->index)) start_query(band->index, choose_stride(*band, evidence));
  queries_.at(band->index)
      .push_back(
          on_success<void>(std::move(callback), [this, range, evidence](Callback<void> next) {
            resolve_range(range, evidence, std::move(next));
          }));
}

void BandResolver::observe_write(ByteRange range, const StrideEvidence& evidence) {
  const uint64_t band_bytes = layout_.get_band(range.begin).range.size();
  if (!layout_.has_bands || range.end < layout_.get_band(0).range.end / 2) return;
  // Each client has its own factor, so that one of them decides before the others ask.
  if (!lookahead_factor_) {
    lookahead_factor_ = 0.5 + static_cast<double>(runtime_.generate_random() % 1024) / 2048;
  }
  const TimePoint now = runtime_.get_time();
  // The distance that the writes cover in kLookaheadTime, but at most half of the evidence.
  const double evidence_fraction =
      kLookaheadTime /
      std::max<std::chrono::duration<double>>(now - evidence.start_time, 2 * kLookaheadTime);
  const double distance = std::clamp(static_cast<double>(evidence.range.size()) * evidence_fraction,
                                     static_cast<double>(band_bytes) / 2,
                                     static_cast<double>(band_bytes * kMaxLookaheadBandCount));
  const uint64_t end = range.end + static_cast<uint64_t>(distance * *lookahead_factor_);
  // One band at a time. Writes with very long strides touch only the bands of their slots.
  const auto band = find_unresolved_band({range.end, end});
  if (!band || queries_.contains(band->index) || now < next_lookahead_time_ ||
      evidence.stride > band->range.size() || !SEAMFS_RULE("B2")) {
    return;
  }
  start_query(band->index, choose_stride(*band, evidence));
}

void BandResolver::observe_read(ByteRange range) {
  if (!layout_.has_bands || range.empty()) return;
  const ByteRange current = layout_.get_band(range.end - 1).range;
  if (range.end < current.begin + current.size() / 2) return;
  const auto band = find_unresolved_band({current.end, current.end + 1});
  if (band && !queries_.contains(band->index) && runtime_.get_time() >= next_lookahead_time_) {
    start_query(band->index, std::nullopt);
  }
}

void BandResolver::handle_loss() {
  ++loss_count_;
  if (!layout_.has_bands || !SEAMFS_RULE("B1.loss")) return;
  for (const auto& [index, stride] : *layout_.band_strides) unverified_bands_.insert(index);
}

uint64_t BandResolver::choose_stride(const Band& band,
                                     const std::optional<StrideEvidence>& evidence) {
  if (const auto known = layout_.find_band_stride(band.index)) return *known;
  if (proposes_random_strides_) {
    const uint64_t stride = runtime_.generate_random() % (4 * kMinColumnStride);
    return is_valid_stride(stride) ? stride : 0;
  }
  if (!evidence) return layout_.find_band_stride(band.index - 1).value_or(0);
  const bool is_stable = evidence->range.size() / kMinEvidenceRowCount >= evidence->stride &&
                         evidence->range.size() >= band.range.size() / kMinEvidenceDivisor;
  return is_stable && is_valid_stride(evidence->stride) ? evidence->stride : 0;
}

void BandResolver::start_query(uint64_t band_index, std::optional<uint64_t> proposal) {
  queries_.try_emplace(band_index);
  agree_on_stride(router_, scope_, layout_, band_index, proposal,
                  std::bind_front(&BandResolver::finish_query, this, band_index, loss_count_));
}

// A waiter starts another query if this one has not resolved the band.
void BandResolver::finish_query(uint64_t band_index, uint64_t loss_count,
                                const Result<std::optional<uint64_t>>& result) {
  Status status = result ? Status() : std::unexpected(result.error());
  const std::optional<uint64_t> stride = result.value_or(std::nullopt);
  if (stride && loss_count == loss_count_) {
    if (layout_.band_strides->try_emplace(band_index, *stride).first->second == *stride) {
      unverified_bands_.erase(band_index);
    } else {
      status = make_error(EIO, "every group has lost band={} of inode={}; close and open the file",
                          band_index, layout_.inode);
    }
  }
  if (!stride || !status) next_lookahead_time_ = runtime_.get_time() + kLookaheadPause;
  auto query = queries_.extract(band_index);
  for (Callback<void>& waiter : query.mapped()) waiter(status);
}

}  // namespace seamfs::client
