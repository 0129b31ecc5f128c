#include "client/data/flush/flusher.h"

#include <set>

#include "client/data/routing/band_resolver.h"
#include "shared/common/extent_checks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kMaxInFlightBytesPerServer = 4 * kMiB;
// Replaces that while stripes can be written, because the server then gets only references.
constexpr uint64_t kMaxReferencedBytesPerServer = 24 * kMiB;
// After this many written bytes one chunk, or all of them, are sent without waiting for the timer.
constexpr uint64_t kChunkBatchBytes = 512 * kKiB;
constexpr uint64_t kTotalBatchBytes = 4 * kMiB;
// Replaces both while stripes can be written.
constexpr uint64_t kStripeBatchBytes = 1536 * kKiB;
// Lets the first write after a pause merge with adjacent ones, as a header with its samples.
constexpr Duration kIdleDelay = std::chrono::milliseconds(1);
// The timer keeps running for kMaxIdlePeriodCount periods after a write, so that the next write
// needs no system call to start it.
constexpr Duration kPeriod = std::chrono::milliseconds(20);
constexpr int kMaxIdlePeriodCount = 50;
// A batch that keeps growing towards a stripe waits for up to this many periods.
constexpr int kMaxStripePeriodCount = 8;
// Readers wait for a batch only after this many consecutive periods with writes.
constexpr int kSteadyPeriodCount = 2;
constexpr Duration kMinReaderBackoff = std::chrono::milliseconds(50);
constexpr Duration kMaxReaderBackoff = std::chrono::seconds(10);
constexpr Duration kQuotaQueryInterval = std::chrono::seconds(10);

std::vector<ByteRange> list_runs(const ExtentList& extents) {
  std::vector<ByteRange> runs;
  for (const Extent& extent : extents) {
    if (runs.empty() || runs.back().end != extent.offset) runs.push_back(extent.get_range());
    runs.back().end = extent.get_range().end;
  }
  return runs;
}

auto select_chunks(auto& chunks, InodeId inode, ByteRange range) {
  return std::ranges::subrange(chunks.lower_bound({inode, get_chunk_index(range.begin)}),
                               chunks.upper_bound({inode, get_chunk_index(range.end - 1)}));
}

void for_each_inode(const auto& chunks, const auto& visit) {
  for (auto entry = chunks.begin(); entry != chunks.end();) {
    const InodeId inode = entry->first.first;
    visit(inode);
    entry = chunks.upper_bound({inode, UINT64_MAX});
  }
}

}  // namespace

void Flusher::add_write(FlushSource& source, ByteRange range) {
  const FileLayout& layout = source.get_layout();
  File& file = files_.try_emplace(layout.inode, runtime_).first->second;
  file.extender.record_write(runtime_.get_time(), range);
  const bool is_extended = file.extender.is_extended();
  bool has_full_chunk = false;
  for_each_piece(range, [&](ByteRange piece) {
    Chunk& chunk = chunks_[{layout.inode, get_chunk_index(piece.begin)}];
    chunk.source = &source;
    chunk.group = layout.get_group(piece.begin);
    if (!chunk.dirty) chunk.dirty = Batch{piece};
    ByteRange& bounds = chunk.dirty->bounds;
    bounds = {std::min(bounds.begin, piece.begin), std::max(bounds.end, piece.end)};
    chunk.dirty->is_extended = is_extended;
    if (!is_extended) chunk.written_bytes += piece.size();
    has_full_chunk |= chunk.written_bytes >= kChunkBatchBytes;
  });
  // A flush takes all that the cache has of a chunk, so every piece must be recorded first.
  if (is_extended) {
    extended_bytes_ += range.size();
    if (file.extender.get_batch_bytes() >= kStripeBatchBytes ||
        extended_bytes_ > max_extended_bytes_) {
      flush_file(layout.inode);
    } else if (file.extender.get_due_time() < file.timer_deadline) {
      start_extension_timer(layout.inode, file);
    }
    return;
  }
  if (unqueued_bytes_ == 0) {
    batch_period_count_ = 0;
    if (std::exchange(is_reader_waiting_, false)) reader_backoff_ /= 2;
  }
  unqueued_bytes_ += range.size();
  const bool has_stripes = sender_.get_min_stripe_bytes().has_value();
  if (unqueued_bytes_ >= (has_stripes ? kStripeBatchBytes : kTotalBatchBytes)) {
    flush_files(/*may_extend=*/false);
  } else if (has_full_chunk && !has_stripes) {
    for_each_piece(range, [&](ByteRange piece) {
      auto& [key, chunk] = *chunks_.find({layout.inode, get_chunk_index(piece.begin)});
      if (chunk.written_bytes >= kChunkBatchBytes) flush_chunk(key, chunk);
    });
  }
  idle_period_count_ = 0;
  if (!timer_.is_pending()) start_timer(kIdleDelay);
}

void Flusher::flush_range(InodeId inode, ByteRange range, std::optional<GroupId> group, Task task) {
  if (group) return flush_leased_range(inode, range, group, std::move(task));
  if (const auto held = held_files_.find(inode); held != held_files_.end()) {
    held->second.emplace_back([this, inode, range, task = std::move(task)]() mutable {
      flush_range(inode, range, std::nullopt, std::move(task));
    });
    return;
  }
  flush_leased_range(inode, range, group, [this, inode, range, task = std::move(task)]() mutable {
    if (!held_files_.contains(inode) || !SEAMFS_RULE("L13.sync")) return task();
    flush_range(inode, range, std::nullopt, std::move(task));
  });
}

void Flusher::release_file(InodeId inode) {
  auto held = held_files_.extract(inode);
  for (Task& task : held.mapped()) task();
}

void Flusher::close_file(InodeId inode) {
  if (auto entry = files_.extract(inode)) finish_file_batch(entry.mapped());
}

void Flusher::flush_leased_range(InodeId inode, ByteRange range, std::optional<GroupId> group,
                                 Task task, Urgency urgency) {
  const auto barrier = std::make_shared<Barrier>(Barrier{0, std::move(task), range});
  const auto attach_barrier = [&](Batch& batch) {
    if (!batch.bounds.overlaps(range)) return false;
    batch.attach_barrier(barrier);
    return true;
  };
  bool has_flushed = false;
  const auto end = chunks_.upper_bound({inode, get_chunk_index(range.end)});
  for (auto entry = chunks_.lower_bound({inode, get_chunk_index(range.begin)});
       !range.empty() && entry != end; ++entry) {
    auto& [key, chunk] = *entry;
    if (group && chunk.group != *group) continue;
    for (Batch& batch : chunk.in_flight) attach_barrier(batch);
    if (!chunk.dirty || !attach_barrier(*chunk.dirty)) continue;
    if (urgency != Urgency::kNow && !chunk.is_queued) {
      if (urgency == Urgency::kPoll) SEAMFS_COVER("client.poll_awaits_batch");
      if (urgency == Urgency::kRead) is_reader_waiting_ = files_.at(inode).is_reader_waiting = true;
      continue;
    }
    // Another node waits for a callback, so its chunks overtake this client's own backlog.
    if (group) get_queue(chunk.group).chunks.push_front(key);
    flush_chunk(key, chunk);
    has_flushed = true;
  }
  // The file's other dirty bytes join these, which alone would often be too few for a stripe.
  if (has_flushed && sender_.get_min_stripe_bytes()) flush_file(inode);
  if (barrier->remaining_count == 0) barrier->task();
}

void Flusher::flush_for_reader(InodeId inode, ByteRange range, GroupId group, bool is_poll,
                               Task task) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return task();
  const bool is_extended = file->second.extender.is_extended();
  Urgency urgency = Urgency::kNow;
  if (is_poll && (is_extended || can_extend_batch(inode, file->second)) && SEAMFS_RULE("C5.poll")) {
    urgency = Urgency::kPoll;
  } else if (!is_extended && active_period_count_ >= kSteadyPeriodCount && is_batch_growing() &&
             runtime_.get_time() >= reader_backoff_end_ && SEAMFS_RULE("C5.reader")) {
    urgency = Urgency::kRead;
  }
  flush_leased_range(inode, range, group, std::move(task), urgency);
}

void Flusher::sync_range(InodeId inode, ByteRange range, Callback<void> callback) {
  const auto start = [&](Task task) {
    flush_range(inode, range, std::nullopt, [this, inode, task = std::move(task)]() mutable {
      if (const auto file = files_.find(inode); file != files_.end()) {
        file->second.extender.record_sync(runtime_.get_time());
      }
      task();
    });
  };
  space_.wait_while_space_remains(inode, start, std::move(callback));
}

void Flusher::flush_file(InodeId inode) {
  finish_file_batch(files_.at(inode));
  for (auto entry = chunks_.lower_bound({inode, 0});
       entry != chunks_.end() && entry->first.first == inode; ++entry) {
    if (entry->second.dirty) flush_chunk(entry->first, entry->second);
  }
}

void Flusher::flush_all_files(Task task) {
  std::set<InodeId> inodes;
  for (const auto& [key, chunk] : chunks_) inodes.insert(key.first);
  for (const auto& [inode, tasks] : held_files_) inodes.insert(inode);
  const auto barrier = std::make_shared<Barrier>(Barrier{inodes.size() + 1, std::move(task)});
  const auto count_file = [barrier](const Status& /*status*/) {
    if (--barrier->remaining_count == 0) barrier->task();
  };
  for (const InodeId inode : inodes) sync_range(inode, kWholeFile, count_file);
  count_file({});
}

void Flusher::flush_all() {
  for_each_inode(chunks_, [this](InodeId inode) { flush_file(inode); });
}

// Leaves out the batches that are extended.
void Flusher::flush_files(bool may_extend) {
  for_each_inode(chunks_, [&](InodeId inode) {
    File& file = files_.at(inode);
    if (file.extender.is_extended()) return;
    if (may_extend && can_extend_batch(inode, file)) return extend_batch(inode, file);
    flush_file(inode);
  });
}

void Flusher::finish_file_batch(File& file) {
  if (file.extender.is_extended()) extended_bytes_ -= file.extender.get_batch_bytes();
  file.extender.finish_batch();
  file.timer.cancel();
  file.is_reader_waiting = false;
}

bool Flusher::can_extend_batch(InodeId inode, File& file) {
  const auto min_bytes = sender_.get_min_stripe_bytes();
  return min_bytes && !file.is_reader_waiting &&
         extended_bytes_ + file.extender.get_batch_bytes() <= max_extended_bytes_ &&
         file.extender.can_extend(runtime_.get_time(), *min_bytes) && SEAMFS_RULE("C5.extension") &&
         !may_exceed_quota(inode, file);
}

// A quota counts saved bytes, so extended batches would exceed it by seconds of writes (M15). That
// includes a reserved file, because no writer knows when all of them have used up the reservation.
bool Flusher::may_exceed_quota(InodeId inode, File& file) {
  if (runtime_.get_time() >= file.next_quota_query_time) {
    file.next_quota_query_time = TimePoint::max();
    session_.query_quota(inode, scope_.bind([this, inode](const Result<bool>& has_quota) {
      const auto entry = files_.find(inode);
      if (entry == files_.end()) return;
      entry->second.may_have_quota = has_quota.value_or(entry->second.may_have_quota);
      entry->second.next_quota_query_time = runtime_.get_time() + kQuotaQueryInterval;
    }));
  }
  return file.may_have_quota;
}

void Flusher::extend_batch(InodeId inode, File& file) {
  SEAMFS_COVER("client.batch_extended");
  file.extender.extend_batch();
  extended_bytes_ += file.extender.get_batch_bytes();
  for (auto& [key, chunk] : select_chunks(chunks_, inode, kWholeFile)) {
    if (chunk.dirty) chunk.dirty->is_extended = true;
    unqueued_bytes_ -= std::exchange(chunk.written_bytes, 0);
  }
  start_extension_timer(inode, file);
}

// A write that postpones the due time leaves the timer alone, and so needs no system call.
void Flusher::start_extension_timer(InodeId inode, File& file) {
  file.timer_deadline = file.extender.get_due_time();
  const Duration delay = std::max(file.timer_deadline - runtime_.get_time(), Duration{});
  file.timer.start(delay, [this, inode, &file] {
    if (file.extender.get_due_time() > file.timer_deadline) {
      return start_extension_timer(inode, file);
    }
    if (SEAMFS_RULE("C5.backoff")) file.extender.record_timeout();
    flush_file(inode);
  });
}

void Flusher::drop_refused_bytes(InodeId inode, uint64_t offset, GroupId group) {
  space_.drop_flushes(inode, offset, group);
  const auto entry = chunks_.find({inode, get_chunk_index(offset)});
  if (entry == chunks_.end() || entry->second.group != group) return;
  auto& [key, chunk] = *entry;
  const ByteRange removed{offset, get_chunk_range(key.second).end};
  Barriers detached;
  for (Batch& batch : chunk.in_flight) {
    if (batch.runs.front().begin >= offset || batch.runs.back().end <= offset ||
        !space_.erase_from_flush(inode, group, batch.runs.front().begin, removed)) {
      continue;
    }
    for (ByteRange& run : batch.runs) {
      if (run.overlaps(removed)) chunk.source->discard_in_flight(run.intersect(removed));
      run.end = std::min(run.end, offset);
    }
    std::erase_if(batch.runs, [](ByteRange run) { return run.begin >= run.end; });
    batch.crop_bounds(batch.runs.back().end, detached);
  }
  // A rewrite waits for the flush that it overlaps.
  if (chunk.is_blocked && chunk.dirty && space_.has_flushes(inode)) {
    if (chunk.dirty->bounds.begin < offset) {
      chunk.source->discard_dirty(removed);
      chunk.dirty->crop_bounds(offset, detached);
    }
    chunk.is_blocked = false;
    flush_chunk(key, chunk);
  }
  count_down_barriers(detached);
}

bool Flusher::can_withdraw_range(InodeId inode, ByteRange range) {
  bool may_be_saved = held_files_.contains(inode);
  for (const auto& [key, chunk] : select_chunks(chunks_, inode, range)) {
    may_be_saved |= chunk.dirty && chunk.dirty->bounds.overlaps(range) && !chunk.is_blocked;
    for (const Batch& batch : chunk.in_flight) {
      may_be_saved |= batch.has_run_in(range) &&
                      !space_.is_flush_queued(inode, chunk.group, batch.runs.front().begin);
    }
  }
  return !may_be_saved;
}

void Flusher::withdraw_range(InodeId inode, ByteRange range) {
  SEAMFS_COVER("client.append_withdrawn");
  Barriers detached;
  for (auto& [key, chunk] : select_chunks(chunks_, inode, range)) {
    withdraw_from_chunk(key, chunk, range, detached);
  }
  space_.finish_empty_flushes(inode);
  count_down_barriers(detached);
}

void Flusher::withdraw_from_chunk(ChunkKey key, Chunk& chunk, ByteRange range, Barriers& detached) {
  for (Batch& batch : chunk.in_flight) {
    if (!batch.has_run_in(range)) continue;
    space_.erase_from_flush(key.first, chunk.group, batch.runs.front().begin, range);
    RangeSet remaining;
    for (const ByteRange run : batch.runs) remaining.insert(run);
    for (const ByteRange run : remaining.list_ranges(range)) chunk.source->discard_in_flight(run);
    remaining.erase(range);
    batch.runs = remaining.list_ranges();
    if (remaining.empty()) continue;
    batch.bounds = remaining.get_bounds();
    batch.crop_bounds(batch.bounds.end, detached);
  }
  if (!chunk.dirty || !chunk.dirty->bounds.overlaps(range)) return;
  // The rewrite that blocks the chunk stays dirty.
  chunk.source->discard_dirty(range.intersect(get_chunk_range(key.second)));
  chunk.dirty->bounds = chunk.source->get_dirty_bounds(key.second);
  chunk.dirty->crop_bounds(chunk.dirty->bounds.end, detached);
}

bool Flusher::Batch::has_run_in(ByteRange range) const {
  return std::ranges::any_of(runs, [range](ByteRange run) { return run.overlaps(range); });
}

void Flusher::Batch::crop_bounds(uint64_t end, Barriers& detached) {
  bounds.end = std::min(bounds.end, end);
  std::erase_if(barriers, [&](const auto& barrier) {
    if (barrier->range.overlaps(bounds)) return false;
    detached.push_back(barrier);
    return true;
  });
}

void Flusher::handle_route_change() {
  for (auto& [server, queue] : queues_) queue.chunks.clear();
  for (auto& [key, chunk] : chunks_) chunk.is_queued = false;
  flush_all();
}

bool Flusher::has_unsaved_bytes(InodeId inode) const {
  const auto entry = chunks_.lower_bound({inode, 0});
  return (entry != chunks_.end() && entry->first.first == inode) || held_files_.contains(inode);
}

void Flusher::start_timer(Duration delay) {
  timer_.start(delay, [this] { handle_timer(); });
}

void Flusher::handle_timer() {
  // While the application waits for a slow fsync, the timer pauses until finish_batch(). So it does
  // beside an extended batch.
  const bool is_waiting = unqueued_bytes_ == 0 && !chunks_.empty();
  if (idle_period_count_ == 0) {
    active_period_count_ = std::min(active_period_count_ + 1, kSteadyPeriodCount);
  } else if (!is_waiting) {
    active_period_count_ = 0;
    if (std::exchange(is_reader_waiting_, false) && unqueued_bytes_ > 0) {
      reader_backoff_ = std::clamp(4 * reader_backoff_, kMinReaderBackoff, kMaxReaderBackoff);
      reader_backoff_end_ = runtime_.get_time() + reader_backoff_;
    }
  }
  if (idle_period_count_ == 0 && is_batch_growing() &&
      batch_period_count_ + 1 < kMaxStripePeriodCount) {
    ++batch_period_count_;
  } else {
    flush_files(/*may_extend=*/true);
  }
  if (++idle_period_count_ <= kMaxIdlePeriodCount && !is_waiting) start_timer(kPeriod);
}

// True if the batch grows at a rate that fills two minimal stripes before it is due.
bool Flusher::is_batch_growing() const {
  const uint64_t expected_bytes =
      unqueued_bytes_ * kMaxStripePeriodCount / (batch_period_count_ + 1);
  return expected_bytes / 2 >= sender_.get_min_stripe_bytes().value_or(UINT64_MAX) &&
         unqueued_bytes_ > 0;
}

Flusher::ServerQueue& Flusher::get_queue(GroupId group) {
  const Route route = router_.get_route(group);
  return queues_[route.lease_epoch != 0 ? std::optional(route.primary) : std::nullopt];
}

void Flusher::flush_chunk(ChunkKey key, Chunk& chunk) {
  ServerQueue& queue = get_queue(chunk.group);
  if (!std::exchange(chunk.is_queued, true)) queue.chunks.push_back(key);
  unqueued_bytes_ -= std::exchange(chunk.written_bytes, 0);
  drain_queue(queue);
}

void Flusher::drain_queue(ServerQueue& queue) {
  while (!queue.chunks.empty()) {
    if (queue.in_flight_bytes >= kMaxInFlightBytesPerServer &&
        (queue.in_flight_bytes >= kMaxReferencedBytesPerServer ||
         !sender_.get_min_stripe_bytes())) {
      return;
    }
    const auto entry = chunks_.find(queue.chunks.front());
    queue.chunks.pop_front();
    if (entry == chunks_.end()) continue;
    entry->second.is_queued = false;
    if (entry->second.dirty) send_flush(entry->first, entry->second, queue);
  }
}

void Flusher::send_flush(ChunkKey key, Chunk& chunk, ServerQueue& queue) {
  FlushSource& source = *chunk.source;
  ExtentList extents = source.begin_flush(key.second);
  if (extents.empty()) {
    SEAMFS_CHECK(!chunk.in_flight.empty() || !SEAMFS_RULE("C3"), "chunk_index={}", key.second);
    SEAMFS_COVER("client.rewrite_during_flush");
    chunk.is_blocked = true;
    return;
  }
  check_extent_order(key.first, get_chunk_range(key.second), extents);
  const auto batch = chunk.in_flight.insert(chunk.in_flight.end(), *std::move(chunk.dirty));
  batch->runs = list_runs(extents);
  batch->bounds.end = std::min(batch->bounds.end, batch->runs.back().end);  // After a truncate.
  chunk.dirty.reset();
  unqueued_bytes_ -= std::exchange(chunk.written_bytes, 0);

  // The minimum per request also bounds the number of requests in flight.
  const uint64_t byte_count = kKiB + count_bytes(extents);
  queue.in_flight_bytes += byte_count;
  ++request_count_;
  utilization_.begin_operation(runtime_.get_time());
  router_.get_fragment_client().set_flush_utilization(utilization_.get_utilization());
  auto handle_reply = [this, key, batch, byte_count, &queue, &source,
                       extents](const Status& status) mutable {
    queue.in_flight_bytes -= byte_count;
    utilization_.end_operation(runtime_.get_time());
    auto finish = [this, key, batch, &queue, &source](const Status& result) {
      finish_flush(key, batch, queue, source, result);
    };
    if (status || status.error().code != ENOSPC || !SEAMFS_RULE("C7")) return finish(status);
    space_.add_flush(source.get_layout(),
                     {std::move(extents), std::move(finish), source.get_write_time_ns()});
    drain_queue(queue);
  };
  sender_.send_flush(source.get_layout(),
                     {std::move(extents), std::move(handle_reply), source.get_write_time_ns()});
}

void Flusher::finish_flush(ChunkKey key, std::list<Batch>::iterator batch, ServerQueue& queue,
                           FlushSource& source, const Status& status) {
  if (batch->runs.empty()) return finish_batch(key, batch, queue);
  // A loss since the write may have erased the stride by which the flush was routed (B1).
  if (status && !source.get_bands().is_resolved(batch->runs.front()) && SEAMFS_RULE("B1.flush")) {
    return source.get_bands().resolve_range(
        batch->runs.front(), std::nullopt,
        [this, key, batch, &queue, &source](const Status& resolved) {
          finish_flush(key, batch, queue, source, resolved);
        });
  }
  source.finish_flush(batch->runs, status);
  finish_batch(key, batch, queue);
}

void Flusher::finish_batch(ChunkKey key, std::list<Batch>::iterator batch, ServerQueue& queue) {
  const auto entry = chunks_.find(key);
  Chunk& chunk = entry->second;
  const auto barriers = std::move(batch->barriers);
  // No flush would carry the releases soon, and the readers' prefetches wait for them.
  if (batch->is_extended && SEAMFS_RULE("C5.release")) release_task_.request();
  chunk.in_flight.erase(batch);
  if (std::exchange(chunk.is_blocked, false)) {
    flush_chunk(key, chunk);
  } else if (!chunk.dirty && chunk.in_flight.empty()) {
    chunks_.erase(entry);
    if (chunks_.empty() && !timer_.is_pending()) start_timer(kPeriod);
  }
  drain_queue(queue);
  count_down_barriers(barriers);
}

void Flusher::count_down_barriers(const Barriers& barriers) {
  for (const auto& barrier : barriers) {
    if (--barrier->remaining_count == 0) barrier->task();
  }
}

}  // namespace seamfs::client
