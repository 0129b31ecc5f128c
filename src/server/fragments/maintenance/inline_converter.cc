#include "server/fragments/maintenance/inline_converter.h"

#include <algorithm>

#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/packed_references.h"

namespace seamfs::fragments {
namespace {

constexpr size_t kMaxRunningCount = 4;
constexpr uint64_t kMinMeanExtentBytes = 512;  // A reference takes space too.
// A stripe is merged if it takes this many times the space of a wide one.
constexpr double kMaxSizeRatio = 1.08;
constexpr Duration kPauseAfterFailure = std::chrono::milliseconds(200);
constexpr ByteRange kAllChunkIndexes{0, get_chunk_index(kMaxFileBytes)};

uint64_t count_source_bytes(const SourceExtents& sources) {
  uint64_t byte_count = 0;
  for (const SourceExtent& source : sources) byte_count += source.range.size();
  return byte_count;
}

void add_range(ByteRange range, bool is_reference, ConversionCandidates& candidates) {
  const uint64_t index = get_chunk_index(range.begin);
  candidates.chunk_indexes.insert({index, index + 1});
  if (is_reference) candidates.narrow_ranges.insert(range);
}

}  // namespace

InlineConverter::InlineConverter(const FragmentContext& context, ReferenceClient& references)
    : context_(context),
      reader_(references.get_reader()),
      writer_(context, references.get_writer(), stripe::SpacePolicy::kUseReserve) {}

void InlineConverter::record_write(const Mutation& mutation, uint64_t stripe_bytes) {
  if (context_.map.stripe_sets.empty()) return;
  const bool is_reference = mutation.extents.front().is_reference();
  if (is_reference &&
      (stripe_bytes == 0 || stripe_bytes >= sizes_.narrow_bytes || !SEAMFS_RULE("S6.narrow"))) {
    return;
  }
  const Version version = context_.store.get_group_version(mutation.group);
  ConversionCandidates candidates{.max_version = {version.epoch, version.sequence + 1}};
  for (const Extent& extent : mutation.extents) {
    add_range(extent.get_range(), is_reference, candidates);
  }
  add_candidates({mutation.group, mutation.inode}, candidates);
}

void InlineConverter::add_candidates(GroupFile file, const ConversionCandidates& candidates) {
  if (queue_.add_delayed(file, candidates, context_.runtime.get_time())) return;
  scan_.request_scan(file.group, candidates.max_version);
}

void InlineConverter::retry_later(GroupFile file, const SourceExtents& sources) {
  if (sources.empty()) return;
  ConversionCandidates candidates;
  for (const SourceExtent& source : sources) {
    add_range(source.range, source.is_reference, candidates);
    candidates.max_version = std::max(candidates.max_version, source.version);
  }
  add_candidates(file, candidates);
}

void InlineConverter::handle_map_change() {
  writer_.handle_map_change();
  has_map_changed_ = true;
}

void InlineConverter::run_periodic_work() {
  if (std::exchange(has_map_changed_, false)) {
    update_sizes();
    scan_.handle_map_change();
  }
  queue_.advance_time(context_.runtime.get_time());
  if (has_writable_set_ && !queue_.has_ready_file()) scan_.start_step(sizes_.min_bytes);
  select_next_file();
}

void InlineConverter::update_sizes() {
  has_writable_set_ = false;
  bool awaits_repair = false;
  for (const auto& [id, set] : context_.map.stripe_sets) {
    awaits_repair |= set.repaired_epoch() != set.epoch();
    if (context_.get_cleaner_session(id, set.epoch()) == 0) continue;
    const MemberTable members(context_.map, set);
    const uint32_t data_count = members.max_data_count;
    if (members.absent_domain_count > 0 || data_count < stripe::kMinDataCount ||
        data_count + set.parity_count() >= kReplicaCount * data_count) {
      continue;
    }
    has_writable_set_ = true;
    const auto get_size_ratio = [&set](double count) { return 1 + set.parity_count() / count; };
    uint32_t min_data_count = 1;
    while (get_size_ratio(min_data_count) > kMaxSizeRatio * get_size_ratio(data_count)) {
      ++min_data_count;
    }
    const uint64_t fragment_bytes = members.min_fragment_bytes;
    sizes_ = {
        .min_bytes = set.min_stripe_bytes(),
        .narrow_bytes = min_data_count * fragment_bytes,
        .wide_bytes = std::max<uint64_t>(data_count * fragment_bytes, set.min_stripe_bytes())};
  }
  has_writable_set_ &= !awaits_repair;
}

void InlineConverter::select_next_file() {
  while (!is_selecting_ && running_count_ < kMaxRunningCount && queue_.has_ready_file() &&
         has_writable_set_ && writer_.is_available() &&
         context_.runtime.get_time() >= resume_time_) {
    const GroupFile file = queue_.take_ready_file();
    if (context_.map.groups.at(file.group).primary() != context_.target ||
        context_.map.is_deleted(file.inode)) {
      queue_.erase_due(file, kAllChunkIndexes);
      continue;
    }
    is_selecting_ = true;
    context_.store.load_index([this, file] { std::ignore = query_selection(file); },
                              [this, file] {
                                convert_selection(file, query_selection(file));
                                is_selecting_ = false;
                                select_next_file();
                              });
  }
}

InlineConverter::Selection InlineConverter::query_selection(GroupFile file) const {
  const ConversionCandidates& candidates = queue_.get_due(file);
  Selection selection;
  size_t examined_count = 0;
  for (auto indexes = candidates.chunk_indexes.find_first(kAllChunkIndexes); indexes;
       indexes = candidates.chunk_indexes.find_first({indexes->begin + 1, kAllChunkIndexes.end})) {
    const ChunkId chunk{file.group, file.inode, indexes->begin};
    if (converting_chunks_.contains(chunk)) continue;
    selection.is_full = selection.chunk_indexes.size() == kMaxChunksPerMutation ||
                        examined_count > stripe::kMaxStripeExtentCount;
    if (selection.is_full) break;
    const SourceExtents sources = query_sources(chunk, candidates, examined_count);
    const uint64_t byte_count = selection.byte_count + count_source_bytes(sources);
    selection.is_full = byte_count > stripe::kMaxStripeBytes ||
                        selection.sources.size() + sources.size() > stripe::kMaxStripeExtentCount;
    if (selection.is_full) break;
    selection.sources.insert(selection.sources.end(), sources.begin(), sources.end());
    selection.byte_count = byte_count;
    selection.chunk_indexes.push_back(chunk.index);
  }
  return selection;
}

SourceExtents InlineConverter::query_sources(ChunkId chunk, const ConversionCandidates& candidates,
                                             size_t& examined_count) const {
  Store& store = context_.store;
  store.prefetch_chunk(chunk, {});
  const std::vector<WrittenRange> extents =
      store.list_written_ranges(chunk, chunk.get_range(), stripe::kMaxStripeExtentCount + 1);
  examined_count += extents.size();
  if (extents.size() > stripe::kMaxStripeExtentCount) return {};
  const ExtentList references = store.list_references(chunk, chunk.get_range()).extents;
  SourceExtents sources;
  for (const WrittenRange& extent : extents) {
    const bool is_reference =
        std::ranges::binary_search(references, extent.range.begin, {}, &Extent::offset);
    if (extent.version <= candidates.max_version && !is_unverified(extent.version) &&
        (!is_reference || candidates.narrow_ranges.contains(extent.range))) {
      sources.push_back({extent.range, extent.version, is_reference});
    }
  }
  if (count_source_bytes(sources) < kMinMeanExtentBytes * sources.size()) return {};
  return sources;
}

void InlineConverter::convert_selection(GroupFile file, Selection selection) {
  SourceExtents& sources = selection.sources;
  if (selection.byte_count < sizes_.wide_bytes && !sources.empty()) {
    if (!selection.is_full && queue_.has_delayed(file)) return;  // It awaits further bytes.
    std::erase_if(sources, std::mem_fn(&SourceExtent::is_reference));
    if (count_source_bytes(sources) < sizes_.min_bytes) sources.clear();
  }
  for (const uint64_t index : selection.chunk_indexes) queue_.erase_due(file, {index, index + 1});
  if (selection.is_full) queue_.mark_as_ready(file);
  if (sources.empty()) return;
  if (may_supersede_absent_disk(context_.map.groups.at(file.group))) {
    return retry_later(file, sources);
  }
  ++running_count_;
  for (const uint64_t index : selection.chunk_indexes) {
    converting_chunks_.insert({file.group, file.inode, index});
  }
  auto finish_conversion =
      [this, file, indexes = std::move(selection.chunk_indexes)](const SourceExtents& unconverted) {
        --running_count_;
        for (const uint64_t index : indexes)
          converting_chunks_.erase({file.group, file.inode, index});
        if (!unconverted.empty()) resume_time_ = context_.runtime.get_time() + kPauseAfterFailure;
        retry_later(file, unconverted);
        queue_.mark_as_ready(file);
        select_next_file();
      };
  start_conversion(context_, reader_, writer_, file, std::move(sources),
                   std::move(finish_conversion));
}

}  // namespace seamfs::fragments
