#include "server/fragments/maintenance/inline_converter.h"

#include <algorithm>

#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"

namespace seamfs::fragments {
namespace {

constexpr size_t kMaxStepFileCount = 256;
constexpr size_t kMaxStepChunkCount = 64;
constexpr size_t kMaxStepRangeCount = 2048;
constexpr Duration kPausePerStep = std::chrono::seconds(1);  // Between two passes.
constexpr uint64_t kMinMeanExtentBytes = 512;                // A reference takes space too.

}  // namespace

void InlineConverter::run_periodic_work() {
  const TimePoint now = context_.runtime.get_time();
  if (is_busy_ || now < next_pass_time_) return;
  const wire::StripeSet* set = find_writable_set();
  if (set == nullptr) return;
  if (cursor_.inode == 0) select_group();
  if (cursor_.group >= context_.map.groups.size()) {
    cursor_ = {};
    next_pass_time_ = now + (std::exchange(step_count_, 0) + 1) * kPausePerStep;
    return;
  }
  is_busy_ = true;
  ++step_count_;
  const uint64_t min_bytes = set->min_stripe_bytes();
  const int64_t max_time_ns = context_.runtime.get_wall_time_ns() -
                              context_.collection.conversion_delay / std::chrono::nanoseconds(1);
  context_.store.load_index([=, this] { std::ignore = query_step(min_bytes, max_time_ns); },
                            [=, this] {
                              ScanStep step = query_step(min_bytes, max_time_ns);
                              if (step.has_busy_file) scanned_versions_.erase(cursor_.group);
                              cursor_ = step.next_chunk;
                              queue_ = std::move(step.chunks);
                              convert_next_chunk();
                            });
}

const wire::StripeSet* InlineConverter::find_writable_set() const {
  const wire::StripeSet* writable_set = nullptr;
  for (const auto& [id, set] : context_.map.stripe_sets) {
    if (set.repaired_epoch() != set.epoch()) return nullptr;
    if (context_.get_cleaner_session(id, set.epoch()) == 0) continue;
    const MemberTable members(context_.map, set);
    if (members.absent_domain_count == 0 && members.max_data_count >= stripe::kMinDataCount &&
        members.max_data_count + set.parity_count() < kReplicaCount * members.max_data_count) {
      writable_set = &set;
    }
  }
  return writable_set;
}

void InlineConverter::select_group() {
  for (; cursor_.group < context_.map.groups.size(); ++cursor_.group) {
    if (context_.map.groups.at(cursor_.group).primary() != context_.target) continue;
    const Version version = context_.store.get_group_version(cursor_.group);
    if (std::exchange(scanned_versions_[cursor_.group], version) != version) return;
  }
}

InlineConverter::ScanStep InlineConverter::query_step(uint64_t min_bytes,
                                                      int64_t max_time_ns) const {
  Store& store = context_.store;
  const GroupId group = cursor_.group;
  ScanStep step{.next_chunk = {group + 1}};
  size_t remaining_count = kMaxStepChunkCount;
  size_t range_count = 0;
  const auto files = store.list_files(group, cursor_.inode, kMaxStepFileCount);
  for (const FileState& file : files) {
    if (is_band_table(file.inode) || std::min(file.stored_bytes, file.data_end) < min_bytes)
      continue;
    if (file.modification_time_ns > max_time_ns) {
      step.has_busy_file = true;
      continue;
    }
    const ChunkId first{group, file.inode, file.inode == cursor_.inode ? cursor_.index : 0};
    for (const ChunkInfo& info : store.list_chunks(first, remaining_count)) {
      const ChunkId chunk{group, file.inode, info.index};
      const auto ranges =
          store.list_written_ranges(chunk, chunk.get_range(), stripe::kMaxStripeExtentCount + 1);
      if (has_inline_bytes(chunk, ranges, min_bytes)) step.chunks.push_back(chunk);
      range_count += ranges.size();
      if (--remaining_count > 0 && range_count < kMaxStepRangeCount) continue;
      step.next_chunk = {group, file.inode, info.index + 1};
      return step;
    }
  }
  if (files.size() == kMaxStepFileCount) step.next_chunk = {group, files.back().inode + 1};
  return step;
}

bool InlineConverter::has_inline_bytes(ChunkId chunk, const std::vector<WrittenRange>& ranges,
                                       uint64_t min_bytes) const {
  uint64_t byte_count = 0;
  for (const WrittenRange& written : ranges) byte_count += written.range.size();
  return ranges.size() <= stripe::kMaxStripeExtentCount && byte_count >= min_bytes &&
         byte_count >=
             min_bytes +
                 count_bytes(context_.store.list_references(chunk, chunk.get_range()).extents);
}

void InlineConverter::convert_next_chunk() {
  is_busy_ = !queue_.empty();
  if (!is_busy_) return;
  const ChunkId chunk = queue_.front();
  context_.store.read_from_disk(chunk, chunk.get_range(),
                                std::bind_front(&InlineConverter::write_stripe, this, chunk));
}

void InlineConverter::write_stripe(ChunkId chunk, const Result<ChunkData>& data) {
  if (!data) return finish_chunk(std::unexpected(data.error()));
  const wire::StripeSet* set = find_writable_set();
  const wire::Group& group = context_.map.groups.at(chunk.group);
  if (set == nullptr || group.primary() != context_.target || may_supersede_absent_disk(group)) {
    queue_.resize(1);
    return finish_chunk(make_error(EAGAIN, "group {} or a stripe set is degraded", chunk.group));
  }
  ChunkData bytes{.version = data->version};
  for (size_t index = 0; index < data->extents.size(); ++index) {
    if (data->extents[index].is_reference()) continue;
    bytes.extents.push_back(data->extents[index]);
    bytes.writers.push_back(data->writers[index]);
  }
  if (bytes.extents.empty() || bytes.extents.size() > stripe::kMaxStripeExtentCount ||
      count_bytes(bytes.extents) < kMinMeanExtentBytes * bytes.extents.size()) {
    return finish_chunk({});
  }
  const uint64_t byte_count = count_bytes(bytes.extents);
  references_.convert_inline_bytes(*set, context_.get_cleaner_session(set->id(), set->epoch()),
                                   chunk, std::move(bytes),
                                   [this, byte_count](const Status& status) {
                                     if (status) {
                                       SEAMFS_COVER("collection.inline_bytes_converted");
                                       wire::TargetStatistics& counters = context_.counters;
                                       counters.set_rewritten_stripe_bytes_total(
                                           counters.rewritten_stripe_bytes_total() + byte_count);
                                     }
                                     finish_chunk(status);
                                   });
}

void InlineConverter::finish_chunk(const Status& status) {
  if (!status) scanned_versions_.erase(queue_.front().group);
  queue_.pop_front();
  convert_next_chunk();
}

}  // namespace seamfs::fragments
