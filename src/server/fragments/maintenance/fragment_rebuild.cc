#include "server/fragments/maintenance/fragment_rebuild.h"

#include <algorithm>
#include <functional>
#include <memory>

#include "server/fragments/maintenance/manifest_fetch.h"
#include "server/fragments/maintenance/partial_sum.h"
#include "shared/common/test_hooks.h"
#include "shared/stripe/degraded_read.h"

namespace seamfs::fragments {
namespace {

constexpr Duration kLateTime = std::chrono::seconds(1);

// Owned by the callback of its pending read.
class FragmentDecoding : public std::enable_shared_from_this<FragmentDecoding> {
 public:
  FragmentDecoding(Runtime& runtime, stripe::FragmentClient& client,
                   HolderDelayTable& holder_delays, FragmentRebuild rebuild,
                   const FetchedManifest& fetched, Callback<ExtentList> callback)
      : runtime_(runtime),
        client_(client),
        holder_delays_(holder_delays),
        rebuild_(std::move(rebuild)),
        manifest_extent_(fetched.extent),
        callback_(std::move(callback)) {
    const bool is_parity = rebuild_.shape.index >= rebuild_.shape.data_count;
    if (is_parity) data_checksums_.resize(fetched.manifest.extent_counts_size());
    for (const Extent& extent :
         stripe::list_references(fetched.manifest, rebuild_.address.set, rebuild_.address.stripe)) {
      if (!is_parity && extent.reference.fragment_index != rebuild_.shape.index) continue;
      const ByteRange range = extent.reference.get_stored_range();
      fragment_bytes_ = std::max(fragment_bytes_, range.end);
      (is_parity ? data_checksums_.at(extent.reference.fragment_index) : checksums_)
          .emplace_back(range, extent.checksum);
    }
  }

  void start_decoding() {
    std::vector<uint32_t> indexes;
    wire::FragmentRequest request = stripe::make_fragment_request(rebuild_.address, rebuild_.epoch);
    auto& terms = *request.mutable_sum()->mutable_terms();
    for (size_t position = 0; position < rebuild_.source_indexes.size(); ++position) {
      const uint32_t index = rebuild_.source_indexes[position];
      if (index == rebuild_.shape.index) return start_read(/*is_single_extent=*/false);
      if (indexes.size() == rebuild_.shape.data_count || std::ranges::count(indexes, index) > 0) {
        continue;
      }
      indexes.push_back(index);
      chain_.push_back(rebuild_.sources.at(position));
      auto& term = *terms.Add();
      term.set_holder(chain_.back());
      term.set_index(index);
    }
    // The manifest has no checksums of parity, so nothing would verify a sum of parity for parity.
    const bool is_verifiable = data_checksums_.empty() || !SEAMFS_RULE("S4.parity_source") ||
                               std::ranges::all_of(indexes, [this](uint32_t index) {
                                 return index < rebuild_.shape.data_count;
                               });
    if (indexes.size() < rebuild_.shape.data_count || !is_verifiable ||
        !SEAMFS_RULE("repair.partial_sums")) {
      return start_read(/*is_single_extent=*/false);
    }
    const auto coefficients = stripe::compute_decoding_coefficients(indexes, rebuild_.shape.index);
    for (int index = 0; index < terms.size(); ++index) {
      terms[index].set_coefficient(coefficients[index]);
    }
    request.mutable_sum()->set_byte_count(fragment_bytes_);
    request_sum(runtime_, client_, std::move(request),
                std::bind_front(&FragmentDecoding::handle_sum, shared_from_this()));
  }

 private:
  // A chain cannot tell which of its fragments is wrong, or bypass a holder.
  void handle_sum(const Result<PartialSum>& sum) {
    if (sum) {
      holder_delays_.record_chain(chain_, sum->elapsed_times);
      const Buffer bytes = concatenate_extents(sum->extents);
      if (stripe::verify_checksums(bytes, 0, checksums_) || !SEAMFS_RULE("S4.sum")) {
        return handle_bytes({.range = {0, fragment_bytes_}, .checksums = checksums_}, bytes);
      }
    }
    SEAMFS_COVER("repair.failed_sum");
    // The holder has reported the corrupt source, whose repair precedes that of parity.
    if (!sum && sum.error().code == EBADMSG && checksums_.empty()) {
      return callback_(std::unexpected(sum.error()));
    }
    start_read(/*is_single_extent=*/false);
  }

  // Reads the sources of the whole fragment, or only of the next extent of a data fragment.
  void start_read(bool is_single_extent) {
    stripe::DegradedRead read{.address = rebuild_.address,
                              .fragment_index = rebuild_.shape.index,
                              .range = {0, fragment_bytes_},
                              .checksums = checksums_,
                              .data_checksums = data_checksums_,
                              .late_time = kLateTime};
    if (is_single_extent) {
      read.checksums = {checksums_[extents_.size()]};
      read.range = read.checksums.front().first;
    }
    for (size_t index = 0; index < rebuild_.source_indexes.size(); ++index) {
      stripe::FragmentShape shape = rebuild_.shape;
      shape.index = rebuild_.source_indexes[index];
      read.known_sources.emplace_back(rebuild_.sources.at(index), shape);
    }
    std::ranges::stable_sort(read.known_sources, std::greater(), [this](const auto& source) {
      return client_.get_oldest_request_time(source.first);
    });
    wire::StripeSet sources;
    sources.set_epoch(rebuild_.epoch);
    for (const TargetId source : rebuild_.sources) sources.add_members()->set_target(source);
    stripe::start_degraded_read(
        runtime_, client_, sources, read,
        std::bind_front(&FragmentDecoding::handle_bytes, shared_from_this(), read));
  }

  void handle_bytes(const stripe::DegradedRead& read, const Result<Buffer>& bytes) {
    if (!bytes) {
      // The sources may be corrupt at different positions.
      if (bytes.error().code == ENOENT && read.checksums.size() > 1) {
        return start_read(/*is_single_extent=*/true);
      }
      return callback_(std::unexpected(bytes.error()));
    }
    if (checksums_.empty()) extents_ = stripe::split_into_extents(*bytes);
    for (const auto& [range, checksum] : read.checksums) {
      extents_.push_back(
          {range.begin, bytes->slice(range.begin - read.range.begin, range.size()), checksum});
    }
    if (extents_.size() < checksums_.size()) return start_read(/*is_single_extent=*/true);
    extents_.push_back(manifest_extent_);
    callback_(std::move(extents_));
  }

  Runtime& runtime_;
  stripe::FragmentClient& client_;
  HolderDelayTable& holder_delays_;
  const FragmentRebuild rebuild_;
  const Extent manifest_extent_;
  Callback<ExtentList> callback_;
  uint64_t fragment_bytes_ = 0;
  stripe::RangeChecksums checksums_;                    // Empty for parity.
  std::vector<stripe::RangeChecksums> data_checksums_;  // Only for parity.
  std::vector<TargetId> chain_;
  ExtentList extents_;
};

}  // namespace

void rebuild_fragment(Runtime& runtime, stripe::FragmentClient& client,
                      HolderDelayTable& holder_delays, const FragmentRebuild& rebuild,
                      Callback<ExtentList> callback) {
  fetch_manifest(client, rebuild.address, rebuild.sources,
                 [&runtime, &client, &holder_delays, rebuild,
                  callback = std::move(callback)](const Result<FetchedManifest>& fetched) mutable {
                   if (!fetched) return callback(std::unexpected(fetched.error()));
                   std::make_shared<FragmentDecoding>(runtime, client, holder_delays, rebuild,
                                                      *fetched, std::move(callback))
                       ->start_decoding();
                 });
}

}  // namespace seamfs::fragments
