#include "server/replication/resync.h"

#include "server/replication/resync_scheduler.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

// The comparison waits above this many chunks to copy.
constexpr size_t kMaxPendingChunkCount = 4096;
// Commits do not wait for the backup yet, so nothing else limits the writes queued for it.
constexpr size_t kMaxQueuedBytes = 64 * kMiB;

}  // namespace

Resync::Resync(ReplicationContext& context, Route route, Task on_finished)
    : context_(context), route_(route), on_finished_(std::move(on_finished)) {
  context_.channels.add_message(route_).set_start_resync(true);
}

void Resync::forward_entry(const LogEntry& entry) {
  const ChunkId chunk = get_affected_chunk(entry.mutation);
  if (entry.mutation.kind == Mutation::Kind::kTruncate) {
    for (auto& [read_chunk, read] : reads_) read.is_truncated |= read_chunk.inode == chunk.inode;
    send_entry(context_.channels, route_, entry);
  } else if (const auto read = reads_.find(chunk); read != reads_.end()) {
    SEAMFS_COVER("replication.resync_held_write");
    read->second.held_writes.push_back(entry);
  } else if (is_backup_full_ || context_.channels.get_queued_bytes(route_) > kMaxQueuedBytes) {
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
    add_pending_chunk(*chunk);
  }
  cursor_ = std::min(end, kListingEnd);
  is_comparing_ = false;
  finish_step();
  return {};
}

Status Resync::finish_copy() {
  if (copy_send_times_.empty()) return make_error(EPROTO, "acknowledgement of an unsent copy");
  context_.resync_scheduler.pause_after_copy(context_.runtime.get_time() -
                                             copy_send_times_.front());
  copy_send_times_.pop_front();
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

bool Resync::start_step() {
  if (!is_comparing_ && cursor_ != kListingEnd && pending_chunks_.size() < kMaxPendingChunkCount) {
    is_comparing_ = true;
    send_page();
    return true;
  }
  // An urgent copy uses the backup's reserve, because a full cluster must still serve reads.
  if (pending_chunks_.empty() || (is_backup_full_ && !is_urgent_)) return false;
  read_chunk(pending_chunks_.extract(pending_chunks_.begin()).value());
  return true;
}

size_t Resync::get_running_step_count() const {
  return (is_comparing_ ? 1 : 0) + reads_.size() + copy_send_times_.size();
}

size_t Resync::get_pending_chunk_count() const {
  return pending_chunks_.size() + reads_.size() + chunks_in_repair_.size() +
         copy_send_times_.size();
}

void Resync::run_when_loaded(Task queries, Task task) {
  context_.store.load_index(std::move(queries),
                            [weak = weak_from_this(), task = std::move(task)]() mutable {
                              if (const auto resync = weak.lock()) task();
                            });
}

void Resync::send_page() {
  const auto page = std::make_shared<ListingPage>();
  run_when_loaded(
      [&context = context_, group = route_.group, cursor = cursor_, page] {
        *page = read_listing_page(context.store, context.map, group, cursor);
      },
      [this, page] { encode_page(*page, context_.channels.add_message(route_).mutable_page()); });
}

void Resync::read_chunk(ChunkId chunk) {
  Store& store = context_.store;
  const auto finish_read = [this, weak = weak_from_this(), &store, chunk](Result<ChunkData> data) {
    if (weak.expired()) return;
    run_when_loaded(
        [&store, chunk] { std::ignore = store.get_file_state(chunk.group, chunk.inode); },
        [this, chunk, data = std::move(data)] { send_copy(chunk, data); });
  };
  reads_[chunk] = {};
  run_when_loaded([&store, chunk] { store.prefetch_chunk(chunk, kWholeFile); },
                  [this, &store, chunk, finish_read] {
                    reads_[chunk] = {};  // The read sees the mutations so far.
                    store.read(chunk, kWholeFile, finish_read);
                  });
}

void Resync::send_copy(ChunkId chunk, const Result<ChunkData>& data) {
  const ChunkRead read = std::move(reads_.extract(chunk).mapped());
  if (data || context_.map.is_deleted(chunk.inode)) unrepaired_chunks_.erase(chunk);
  if (context_.map.is_deleted(chunk.inode)) {
    finish_step();
  } else if (!data) {
    repair_chunk(chunk);
  } else if (read.is_truncated) {
    SEAMFS_COVER("replication.resync_truncated_read");
    read_chunk(chunk);
  } else {
    SEAMFS_COVER("replication.resync_copy");
    const FileState file = context_.store.get_file_state(chunk.group, chunk.inode);
    wire::ChunkCopy& copy =
        *context_.channels.add_message(route_, data->extents, data->writers).mutable_copy();
    encode_chunk(chunk, copy.mutable_chunk());
    encode_version(data->version, copy.mutable_version());
    copy.set_is_urgent(is_urgent_);
    copy.set_size_floor(file.size_floor);
    copy.set_modification_time_ns(file.modification_time_ns);
    context_.resync_bytes_total += count_inline_bytes(data->extents);
    copy_send_times_.push_back(context_.runtime.get_time());
    for (const LogEntry& write : read.held_writes) send_entry(context_.channels, route_, write);
  }
}

// A repair that fails is repeated for as long as the resync lasts.
void Resync::repair_chunk(ChunkId chunk) {
  chunks_in_repair_.insert(chunk);
  context_.repairer.repair_chunk(chunk, [weak = weak_from_this(), chunk](const Status& status) {
    const auto resync = weak.lock();
    if (!resync) return;
    if (!status) resync->unrepaired_chunks_.insert(chunk);
    resync->chunks_in_repair_.erase(chunk);
    resync->add_pending_chunk(chunk);
  });
  context_.resync_scheduler.schedule_steps();
}

void Resync::add_pending_chunk(ChunkId chunk) {
  if (reads_.contains(chunk) || chunks_in_repair_.contains(chunk)) return;
  if (pending_chunks_.insert(chunk).second) context_.resync_scheduler.schedule_steps();
}

void Resync::finish_step() {
  context_.resync_scheduler.schedule_steps();
  if (cursor_ == kListingEnd && get_pending_chunk_count() == 0) {
    Task on_finished = std::move(on_finished_);
    on_finished();
  }
}

}  // namespace seamfs::replication
