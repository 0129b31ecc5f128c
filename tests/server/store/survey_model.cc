#include "server/store/survey_model.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>
#include <random>

namespace seamfs {
namespace {

constexpr uint64_t kHeaderBytes = 3600;
constexpr uint64_t kSpanChunkCount = 2048;
constexpr SessionId kFirstSession = 5000;

Extent make_zero_extent(uint64_t position, uint64_t size) {
  static const Buffer kZeros = Buffer::copy_from(std::vector<std::byte>(kMaxExtentBytes));
  static thread_local std::vector<uint32_t> checksums(kMaxExtentBytes + 1);
  const Buffer bytes = kZeros.slice(0, size);
  if (checksums[size] == 0) checksums[size] = compute_crc32c(bytes.get_bytes());
  return {position, bytes, checksums[size]};
}

class StripeGenerator {
 public:
  StripeGenerator(const SurveyModel& model, uint64_t seed)
      : model_(model), random_(seed), sequences_(model.group_count), targets_(model.set_size) {
    std::iota(targets_.begin(), targets_.end(), 0);
  }

  SurveyModel::Stripe generate_stripe(uint64_t slot, SessionId writer, uint64_t first_row) {
    std::ranges::shuffle(targets_, random_);
    const StripeId id = writer << 32 | (first_row / model_.stripe_record_count + 1);
    const uint64_t fragment_record_count =
        (model_.stripe_record_count + model_.data_count - 1) / model_.data_count;
    std::map<GroupId, ExtentList> references;
    std::vector<ExtentList> fragments;
    size_t extent_count = 0;
    for (uint64_t index = 0; index < model_.stripe_record_count; ++index) {
      if (index % fragment_record_count == 0) fragments.emplace_back();
      const auto fragment_index = static_cast<uint32_t>(fragments.size() - 1);
      const uint64_t begin =
          kHeaderBytes + ((first_row + index) * model_.writer_count + slot) * model_.record_bytes;
      for (ByteRange rest{begin, begin + model_.record_bytes}; !rest.empty(); ++extent_count) {
        const uint64_t chunk_index = get_chunk_index(rest.begin);
        const auto size =
            static_cast<uint32_t>(rest.intersect(get_chunk_range(chunk_index)).size());
        const auto position = static_cast<uint32_t>(count_bytes(fragments.back()));
        fragments.back().push_back(make_zero_extent(position, size));
        references[model_.get_group(chunk_index)].push_back(
            {rest.begin,
             {},
             static_cast<uint32_t>(random_()),
             {id, 0, targets_[fragment_index], fragment_index, position, size, 0, size}});
        rest.begin += size;
      }
    }
    const uint64_t data_count = fragments.size();
    fragments.insert(fragments.end(), model_.parity_count, ExtentList(fragments.front()));

    SurveyModel::Stripe stripe;
    for (auto& [group, extents] : references) {
      stripe.commits.push_back({.group = group,
                                .version = {3, ++sequences_[group]},
                                .inode = model_.inode,
                                .chunk_index = get_chunk_index(extents.front().offset),
                                .extents = extents,
                                .writers = std::vector(extents.size(), writer)});
    }
    for (uint64_t index = 0; index < fragments.size(); ++index) {
      ExtentList& extents = fragments[index];
      extents.push_back(make_zero_extent(kManifestPosition, 80 + 13 * extent_count));
      stripe.fragments.emplace_back(
          targets_[index],
          Mutation{.kind = Mutation::Kind::kReplaceChunk,
                   .group = kFirstFragmentGroup,
                   .version = {2, index | data_count << 8 | model_.parity_count << 16},
                   .sets_group_version = false,
                   .inode = model_.inode,
                   .chunk_index = id,
                   .extents = extents,
                   .writers = std::vector<SessionId>(extents.size())});
    }
    return stripe;
  }

 private:
  const SurveyModel& model_;
  std::mt19937_64 random_;
  std::vector<uint64_t> sequences_;  // By group.
  std::vector<TargetId> targets_;
};

}  // namespace

GroupId SurveyModel::get_group(uint64_t chunk_index) const {
  const uint64_t stride = writer_count * record_bytes;
  if (!has_columns) return chunk_index / kSpanChunkCount % group_count;
  return chunk_index * kChunkBytes % stride * group_count / stride;
}

void SurveyModel::generate_stripes(uint64_t seed,
                                   const std::function<void(Stripe)>& handle_stripe) const {
  std::mt19937_64 random(seed);
  std::vector<std::pair<uint64_t, SessionId>> writers(writer_count);  // Slot and session.
  for (uint64_t slot = 0; slot < writer_count; ++slot) writers[slot].first = slot;
  std::ranges::shuffle(writers, random);
  for (uint64_t index = 0; index < writer_count; ++index) {
    writers[index].second = kFirstSession + index;
  }
  StripeGenerator generator(*this, random());
  for (uint64_t row = 0; row < row_count; row += stripe_record_count) {
    std::ranges::shuffle(writers, random);
    for (const auto& [slot, writer] : writers) {
      handle_stripe(generator.generate_stripe(slot, writer, row));
    }
  }
}

}  // namespace seamfs
