#include "server/replication/resync/resync.h"

#include <spdlog/spdlog.h>

#include "server/replication/resync/file_totals.h"
#include "server/replication/resync/resync_scheduler.h"
#include "shared/common/extent_checks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

// The comparison waits above this many chunks to copy.
constexpr size_t kMaxPendingChunkCount = 4096;
// Commits do not wait for the backup yet, so nothing else limits the writes queued for it.
constexpr size_t kMaxQueuedBytes = 64 * kMiB;
// A page of references is read under the runtime lock, and counts as one step.
constexpr size_t kPageChunkCount = 512;
constexpr size_t kPageReferenceCount = 8192;
constexpr size_t kMaxChunkReferenceCount = 1024;
// In a longer file, only the buckets of the key directory that have a listed chunk are looked up.
// Each scan has proved by point lookups that the other buckets are absent (D1).
constexpr uint64_t kMaxLookupChunkCount = uint64_t{1} << 24;
constexpr uint64_t kBucketChunkCount = 256;
constexpr Duration kInconsistencyRetryDelay = std::chrono::seconds(10);

// A step takes further inline chunks within these limits.
constexpr size_t kStepChunkCount = 32;
constexpr uint64_t kStepBytes = kChunkBytes;
constexpr uint64_t kStepBytesUnderLoad = 64 * kKiB;

struct IndexedChunk {
  // The whole chunk, which may be absent, unless it has inline bytes or too many extents.
  std::optional<ChunkData> data;
  uint64_t inline_bytes = 0;
};

IndexedChunk query_chunk(Store& store, ChunkId chunk) {
  std::ignore = store.get_file_state(chunk.group, chunk.inode);
  const auto ranges = store.list_written_ranges(chunk, kWholeFile, kMaxChunkReferenceCount + 1);
  if (ranges.size() > kMaxChunkReferenceCount) return {.inline_bytes = kChunkBytes};
  ChunkData data = store.list_references(chunk, kWholeFile);
  if (data.extents.size() == ranges.size()) return {.data = std::move(data)};
  uint64_t written_bytes = 0;
  for (const WrittenRange& written : ranges) written_bytes += written.range.size();
  return {.inline_bytes = written_bytes - count_bytes(data.extents)};
}

}  // namespace

Resync::Resync(ReplicationContext& context, const GroupLog& log, const CopyState& backup,
               Route route, Task on_finished)
    : context_(context), route_(route), on_finished_(std::move(on_finished)) {
  *context_.channels.add_message(route_).mutable_start_resync() = log.get_history();
  // CopyReconciler needs the full listing first if the copy may have missed a truncate of format 3.
  if (backup.version <= decode_version(log.get_history().format3_truncates().start_version()) ||
      !SEAMFS_RULE("resync.changes")) {
    return;
  }
  changed_regions_ = log.get_changes().list_regions_after(backup.committed_version);
  move_to_next_change();
}

void Resync::move_to_next_change() {
  const auto next = changed_regions_.lower_bound(cursor_);
  if (next != changed_regions_.end()) {
    SEAMFS_COVER("replication.resync_changed_region");
    phase_ = Phase::kChanges;
    cursor_ = *next;
    return;
  }
  changed_regions_.clear();
  has_unsent_changes_ = std::exchange(phase_, Phase::kListing) == Phase::kChanges;
  cursor_ = {};
}

bool Resync::must_skip_writes() const {
  return is_backup_full_ || context_.channels.get_queued_bytes(route_) > kMaxQueuedBytes;
}

void Resync::forward_entry(const LogEntry& entry) {
  if (reads_.empty() && !must_skip_writes()) {
    send_entry(context_.channels, route_, entry);
    return;
  }
  for (const LogEntry& part : split_by_chunk(entry)) forward_chunk_entry(part);
}

void Resync::forward_chunk_entry(const LogEntry& entry) {
  const ChunkId chunk = get_affected_chunk(entry.mutation);
  if (entry.mutation.kind == Mutation::Kind::kTruncate) {
    for (auto& [read_chunk, read] : reads_) read.is_truncated |= read_chunk.inode == chunk.inode;
    send_entry(context_.channels, route_, entry);
  } else if (const auto read = reads_.find(chunk); read != reads_.end()) {
    SEAMFS_COVER("replication.resync_held_write");
    read->second.held_writes.push_back(entry);
  } else if (must_skip_writes()) {
    SEAMFS_COVER("replication.resync_skipped_write");
    add_pending_chunk(chunk);
  } else {
    send_entry(context_.channels, route_, entry);
  }
}

Status Resync::handle_difference(const wire::ListingDifference& difference) {
  const ListingKey end = decode_key(difference.end());
  if (!is_comparing_ || end <= cursor_) {
    return make_error(EPROTO, "unexpected listing difference: end_inode={}", end.inode);
  }
  for (const wire::ChunkAddress& address : difference.chunks()) {
    const auto chunk = decode_chunk(route_.group, address);
    SEAMFS_RETURN_IF_ERROR(chunk);
    if (context_.map.is_deleted(chunk->inode)) continue;
    if (phase_ == Phase::kTotals) {
      differing_inodes_.insert(chunk->inode);
      if (recopied_inodes_.contains(chunk->inode)) plan_lookups(chunk->inode);
    } else {
      plan_bucket_lookups(chunk->inode, chunk->index);
    }
    add_pending_chunk(*chunk);
  }
  cursor_ = std::min(end, kListingEnd);
  is_comparing_ = false;
  if (phase_ == Phase::kChanges) move_to_next_change();
  if (cursor_ == kListingEnd) finish_phase();
  finish_step();
  return {};
}

void Resync::finish_phase() {
  if (phase_ == Phase::kListing) {
    phase_ = Phase::kTotals;
    cursor_ = {};
  } else if (!differing_inodes_.empty()) {
    SEAMFS_COVER("replication.resync_totals_differ");
    spdlog::error("resync of group={}: {} files from inode={} on still differ; copying them whole",
                  route_.group, differing_inodes_.size(), *differing_inodes_.begin());
    inconsistent_inodes_ = differing_inodes_;
    std::erase_if(inconsistent_inodes_,
                  [this](InodeId inode) { return !recopied_inodes_.contains(inode); });
    recopied_inodes_ = std::exchange(differing_inodes_, {});
    phase_ = Phase::kListing;
    cursor_ = {};
    if (!inconsistent_inodes_.empty()) {
      retry_timer_.start(kInconsistencyRetryDelay,
                         [this] { context_.resync_scheduler.schedule_steps(); });
    }
  }
}

void Resync::plan_lookups(InodeId inode) {
  for (const wire::FileTotalsPage::File& file : sent_totals_.files()) {
    const uint64_t end_index = get_chunk_index(file.data_end()) + 1;
    if (file.inode() != inode || lookups_.contains(inode)) continue;
    FileLookups& lookups = lookups_[inode];
    lookups.is_by_bucket = end_index > kMaxLookupChunkCount;
    if (!lookups.is_by_bucket) lookups.indexes.insert({0, end_index});
  }
}

void Resync::plan_bucket_lookups(InodeId inode, uint64_t chunk_index) {
  const auto lookups = lookups_.find(inode);
  if (lookups == lookups_.end() || !lookups->second.is_by_bucket) return;
  const uint64_t begin = chunk_index - chunk_index % kBucketChunkCount;
  lookups->second.indexes.insert({begin, begin + kBucketChunkCount});
}

// Leaves a chunk pending while any remains, so that the totals wait for all of them.
void Resync::queue_lookups() {
  for (auto& [inode, lookups] : lookups_) {
    RangeSet& indexes = lookups.indexes;
    while (!indexes.empty() && get_pending_chunk_count() < kMaxPendingChunkCount) {
      const uint64_t index = indexes.get_bounds().begin;
      indexes.erase({index, index + 1});
      add_pending_chunk({route_.group, inode, index});
    }
  }
}

Status Resync::finish_copy() {
  if (sent_copies_.empty()) return make_error(EPROTO, "acknowledgement of an unsent copy");
  const bool ends_step = sent_copies_.front().use_count() == 1;
  const std::optional<TimePoint> send_time = sent_copies_.front()->inline_send_time;
  sent_copies_.pop_front();
  if (!ends_step) return {};
  if (send_time)
    context_.resync_scheduler.pause_after_copy(context_.runtime.get_time() - *send_time);
  finish_step();
  return {};
}

Status Resync::handle_refused_copy(const wire::ChunkAddress& address) {
  const auto chunk = decode_chunk(route_.group, address);
  SEAMFS_RETURN_IF_ERROR(chunk);
  add_pending_chunk(*chunk);
  return finish_copy();
}

void Resync::set_conditions(bool is_urgent, bool is_backup_full) {
  is_urgent_ = is_urgent;
  is_backup_full_ = is_backup_full;
  context_.resync_scheduler.schedule_steps();
}

bool Resync::can_compare_page() const {
  const size_t max_pending_count = phase_ == Phase::kTotals ? 0 : kMaxPendingChunkCount;
  return !is_comparing_ && cursor_ != kListingEnd && !has_unsent_changes_ &&
         get_pending_chunk_count() <= max_pending_count && !retry_timer_.is_pending();
}

bool Resync::start_step() {
  queue_lookups();
  // The listing may free space on a full backup.
  if (is_backup_full_ || (pending_chunks_.empty() && unread_chunks_.empty() && reads_.empty())) {
    has_unsent_changes_ = false;
  }
  if (can_compare_page()) {
    is_comparing_ = true;
    phase_ == Phase::kTotals ? send_totals() : send_page();
    return true;
  }
  if (!pending_chunks_.empty() && !std::exchange(is_loading_references_, true)) {
    load_reference_page();
    return true;
  }
  // An urgent copy uses the backup's reserve, because a full cluster must still serve reads.
  if (unread_chunks_.empty() || (is_backup_full_ && !is_urgent_)) return false;
  read_inline_chunks();
  return true;
}

size_t Resync::get_running_step_count() const {
  return (is_comparing_ ? 1 : 0) + (is_loading_references_ ? 1 : 0) +
         std::ranges::count_if(copy_steps_, [](const auto& step) { return !step.expired(); });
}

size_t Resync::get_pending_chunk_count() const {
  return pending_chunks_.size() + unread_chunks_.size() + reads_.size() + chunks_in_repair_.size() +
         sent_copies_.size();
}

void Resync::send_page() {
  const auto read_page = [&context = context_, group = route_.group, cursor = cursor_] {
    return read_listing_page(context.store, context.map, group, cursor);
  };
  const auto send = [this](ListingPage page) {
    if (recopied_inodes_.contains(page.end.inode)) page.last_file_digest = 0;
    encode_page(page, context_.channels.add_message(route_).mutable_page());
    for (const auto& [key, value] : page.items) {
      if (key.position > 0 && recopied_inodes_.contains(key.inode)) {
        add_pending_chunk({route_.group, key.inode, key.position - 1});
        plan_bucket_lookups(key.inode, key.position - 1);
      }
    }
  };
  context_.store.run_query(read_page, scope_.bind(send));
}

// The copies are equal only at a point of the stream at which no chunk is pending.
void Resync::send_totals() {
  const auto read_totals = [&store = context_.store, group = route_.group,
                            first_inode = cursor_.inode] {
    return read_file_totals(store, group, first_inode);
  };
  const auto send = [this](wire::FileTotalsPage page) {
    queue_lookups();
    is_comparing_ = get_pending_chunk_count() == 0;
    if (!is_comparing_) return context_.resync_scheduler.schedule_steps();
    sent_totals_ = std::move(page);
    for (auto& file : *sent_totals_.mutable_files()) {
      if (lookups_.contains(file.inode())) file.clear_stored_bytes();
    }
    *context_.channels.add_message(route_).mutable_totals() = sent_totals_;
  };
  context_.store.run_query(read_totals, scope_.bind(send));
}

void Resync::load_reference_page() {
  context_.store.load_index(
      scope_.bind([this] { query_chunk(context_.store, *pending_chunks_.begin()); }),
      scope_.bind([this] { send_reference_page(); }));
}

// References come from the index, so no write can come between reading and sending them. A chunk
// whose row is not in memory is loaded by the failed query, and goes into a later page.
void Resync::send_reference_page() {
  is_loading_references_ = false;
  const StepPointer step = add_copy_step();
  size_t reference_count = 0;
  auto next = pending_chunks_.begin();
  for (size_t count = 0; next != pending_chunks_.end() && count < kPageChunkCount &&
                         reference_count < kPageReferenceCount;
       ++count) {
    const ChunkId chunk = *next++;
    const auto indexed =
        context_.store.try_query([&] { return query_chunk(context_.store, chunk); });
    if (!indexed) continue;
    const std::optional<ChunkData>& data = indexed->data;
    pending_chunks_.erase(chunk);
    if (!data || context_.map.is_deleted(chunk.inode) ||
        (is_backup_full_ && !is_urgent_ && !data->extents.empty())) {
      unread_chunks_[chunk] = indexed->inline_bytes;
      continue;
    }
    if (!data->extents.empty()) SEAMFS_COVER("replication.resync_reference_copy");
    unrepaired_chunks_.erase(chunk);
    send_copy(chunk, *data, step);
    reference_count += data->extents.size();
  }
  context_.resync_scheduler.schedule_steps();
}

Resync::StepPointer Resync::add_copy_step() {
  std::erase_if(copy_steps_, [](const auto& step) { return step.expired(); });
  auto step = std::make_shared<CopyStep>();
  copy_steps_.push_back(step);
  return step;
}

void Resync::read_inline_chunks() {
  const StepPointer step = add_copy_step();
  const uint64_t max_bytes =
      !is_urgent_ && context_.resync_scheduler.has_client_load() ? kStepBytesUnderLoad : kStepBytes;
  uint64_t byte_count = 0;
  for (size_t count = 0; !unread_chunks_.empty() && count < kStepChunkCount; ++count) {
    byte_count += unread_chunks_.begin()->second;
    if (count > 0 && byte_count > max_bytes) return;
    read_chunk(unread_chunks_.extract(unread_chunks_.begin()).key(), step);
  }
}

void Resync::read_chunk(ChunkId chunk, StepPointer step) {
  Store& store = context_.store;
  const auto handle_data = [this, &store, chunk](Result<ChunkData> data) {
    if (data) add_placeholders(*data);
    store.load_index(
        [&store, chunk] { std::ignore = store.get_file_state(chunk.group, chunk.inode); },
        scope_.bind([this, chunk, data = std::move(data)] { finish_read(chunk, data); }));
  };
  reads_[chunk] = {std::move(step)};
  store.load_index(
      [&store, chunk] { store.prefetch_chunk(chunk, kWholeFile); },
      scope_.bind([this, &store, chunk, handle_data] {
        ChunkRead& read = reads_.at(chunk);
        read = {read.step};  // The read sees the mutations so far.
        // While the group cannot serve, DamageHandler looks for a better primary.
        if (unrepaired_chunks_.contains(chunk) && !is_urgent_ && SEAMFS_RULE("D3.placeholder")) {
          store.read_intact_parts(chunk, scope_.bind(handle_data));
        } else {
          store.read(chunk, kWholeFile, scope_.bind(handle_data));
        }
      }));
}

void Resync::finish_read(ChunkId chunk, const Result<ChunkData>& data) {
  const ChunkRead read = std::move(reads_.extract(chunk).mapped());
  if (data || context_.map.is_deleted(chunk.inode)) unrepaired_chunks_.erase(chunk);
  if (context_.map.is_deleted(chunk.inode)) {
    finish_step();
  } else if (!data) {
    repair_chunk(chunk);
  } else if (read.is_truncated) {
    SEAMFS_COVER("replication.resync_truncated_read");
    read_chunk(chunk, read.step);
  } else {
    SEAMFS_COVER("replication.resync_copy");
    send_copy(chunk, *data, read.step);
    read.step->inline_send_time = context_.runtime.get_time();
    for (const LogEntry& write : read.held_writes) send_entry(context_.channels, route_, write);
  }
}

void Resync::send_copy(ChunkId chunk, const ChunkData& data, StepPointer step) {
  // An empty copy deletes the backup's chunk.
  SEAMFS_CHECK(data.extents.empty() == (data.version == Version{}), "inode={} chunk_index={}",
               chunk.inode, chunk.index);
  check_extent_order(chunk.inode, chunk.get_range(), data.extents);
  const FileState file = context_.store.get_file_state(chunk.group, chunk.inode);
  sent_copies_.push_back(std::move(step));
  wire::ChunkCopy& copy = *context_.channels.add_message(route_, data).mutable_copy();
  encode_chunk(chunk, copy.mutable_chunk());
  encode_version(data.version, copy.mutable_version());
  copy.set_is_urgent(is_urgent_);
  encode_file(describe_file(file), copy.mutable_file());
  if (const std::pair metadata(chunk.inode, file.metadata); metadata == sent_file_metadata_) {
    copy.set_repeats_file_metadata(true);
    copy.mutable_file()->clear_metadata();
  } else {
    sent_file_metadata_ = metadata;
  }
  context_.resync_bytes_total += count_inline_bytes(data.extents);
}

// After a failed repair, read_chunk() copies the intact parts or comes here again.
void Resync::repair_chunk(ChunkId chunk) {
  chunks_in_repair_.insert(chunk);
  const auto finish_repair = [this, chunk](const Status& status) {
    if (!status) unrepaired_chunks_.insert(chunk);
    chunks_in_repair_.erase(chunk);
    add_pending_chunk(chunk);
  };
  context_.repairer.repair_chunk(chunk, scope_.bind(finish_repair));
  context_.resync_scheduler.schedule_steps();
}

void Resync::add_pending_chunk(ChunkId chunk) {
  if (unread_chunks_.contains(chunk) || reads_.contains(chunk) || chunks_in_repair_.contains(chunk))
    return;
  if (pending_chunks_.insert(chunk).second) context_.resync_scheduler.schedule_steps();
}

void Resync::finish_step() {
  context_.resync_scheduler.schedule_steps();
  if (cursor_ == kListingEnd && get_pending_chunk_count() == 0) {
    Task on_finished = std::move(on_finished_);
    on_finished();  // May destroy this object.
  }
}

}  // namespace seamfs::replication
