#include "client/data/flush/flusher.h"

#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

constexpr uint64_t kMaxInFlightBytesPerServer = 4 * kMiB;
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
constexpr int kMaxStripePeriodCount = 4;

std::vector<ByteRange> list_runs(const ExtentList& extents) {
  std::vector<ByteRange> runs;
  for (const Extent& extent : extents) {
    if (runs.empty() || runs.back().end != extent.offset) runs.push_back(extent.get_range());
    runs.back().end = extent.get_range().end;
  }
  return runs;
}

}  // namespace

void Flusher::add_write(FlushSource& source, ByteRange range) {
  const FileLayout& layout = source.get_layout();
  bool has_full_chunk = false;
  for_each_piece(range, [&](ByteRange piece) {
    Chunk& chunk = chunks_[{layout.inode, get_chunk_index(piece.begin)}];
    chunk.source = &source;
    chunk.group = layout.get_group(piece.begin);
    if (!chunk.dirty) chunk.dirty = Batch{piece};
    ByteRange& bounds = chunk.dirty->bounds;
    bounds = {std::min(bounds.begin, piece.begin), std::max(bounds.end, piece.end)};
    chunk.written_bytes += piece.size();
    has_full_chunk |= chunk.written_bytes >= kChunkBatchBytes;
  });
  // A flush takes all that the cache has of a chunk, so every piece must be recorded first.
  if (unqueued_bytes_ == 0) batch_period_count_ = 0;
  unqueued_bytes_ += range.size();
  const bool has_stripes = sender_.get_min_stripe_bytes().has_value();
  if (unqueued_bytes_ >= (has_stripes ? kStripeBatchBytes : kTotalBatchBytes)) {
    flush_all();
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
  const auto barrier = std::make_shared<Barrier>(Barrier{0, std::move(task)});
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
    // Another node waits for a callback, so its chunks overtake this client's own backlog.
    if (group) get_queue(chunk.group).chunks.push_front(key);
    flush_chunk(key, chunk);
    has_flushed = true;
  }
  // The file's other dirty bytes join these, which alone would often be too few for a stripe.
  if (has_flushed && sender_.get_min_stripe_bytes()) flush_file(inode);
  if (barrier->remaining_count == 0) barrier->task();
}

void Flusher::flush_file(InodeId inode) {
  for (auto entry = chunks_.lower_bound({inode, 0});
       entry != chunks_.end() && entry->first.first == inode; ++entry) {
    if (entry->second.dirty) flush_chunk(entry->first, entry->second);
  }
}

void Flusher::flush_all_files(Task task) {
  const auto barrier = std::make_shared<Barrier>(Barrier{0, std::move(task)});
  for (auto& [key, chunk] : chunks_) {
    for (Batch& batch : chunk.in_flight) batch.attach_barrier(barrier);
    if (chunk.dirty) chunk.dirty->attach_barrier(barrier);
  }
  if (barrier->remaining_count == 0) return barrier->task();
  flush_all();
}

void Flusher::flush_all() {
  for (auto& [key, chunk] : chunks_) {
    if (chunk.dirty) flush_chunk(key, chunk);
  }
}

void Flusher::handle_route_change() {
  for (auto& [server, queue] : queues_) queue.chunks.clear();
  for (auto& [key, chunk] : chunks_) chunk.is_queued = false;
  flush_all();
}

bool Flusher::has_unsaved_bytes(InodeId inode) const {
  const auto entry = chunks_.lower_bound({inode, 0});
  return entry != chunks_.end() && entry->first.first == inode;
}

void Flusher::start_timer(Duration delay) {
  timer_.start(delay, [this] {
    // While the application waits for a slow fsync, the timer pauses until finish_batch().
    const bool is_waiting = unqueued_bytes_ == 0 && !chunks_.empty();
    if (!is_batch_growing()) flush_all();
    if (++idle_period_count_ <= kMaxIdlePeriodCount && !is_waiting) start_timer(kPeriod);
  });
}

// Counts one period of the batch's age.
bool Flusher::is_batch_growing() {
  if (unqueued_bytes_ == 0 || idle_period_count_ > 0) return false;
  ++batch_period_count_;
  const uint64_t expected_bytes = unqueued_bytes_ * kMaxStripePeriodCount / batch_period_count_;
  return batch_period_count_ < kMaxStripePeriodCount &&
         expected_bytes / 2 >= sender_.get_min_stripe_bytes().value_or(UINT64_MAX);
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
    if (queue.in_flight_bytes >= kMaxInFlightBytesPerServer) return;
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
  const auto batch = chunk.in_flight.insert(chunk.in_flight.end(), *std::move(chunk.dirty));
  chunk.dirty.reset();
  unqueued_bytes_ -= std::exchange(chunk.written_bytes, 0);

  // The minimum per request also bounds the number of requests in flight.
  const uint64_t byte_count = kKiB + count_bytes(extents);
  queue.in_flight_bytes += byte_count;
  ++request_count_;
  auto handle_reply = [this, key, batch, byte_count, &queue, &source,
                       runs = list_runs(extents)](const Status& status) {
    queue.in_flight_bytes -= byte_count;
    source.finish_flush(runs, status);
    finish_batch(key, batch, queue);
  };
  sender_.send_flush(source.get_layout(), {std::move(extents), std::move(handle_reply)});
}

void Flusher::finish_batch(ChunkKey key, std::list<Batch>::iterator batch, ServerQueue& queue) {
  const auto entry = chunks_.find(key);
  Chunk& chunk = entry->second;
  const auto barriers = std::move(batch->barriers);
  chunk.in_flight.erase(batch);
  if (std::exchange(chunk.is_blocked, false)) {
    flush_chunk(key, chunk);
  } else if (!chunk.dirty && chunk.in_flight.empty()) {
    chunks_.erase(entry);
    if (chunks_.empty() && !timer_.is_pending()) start_timer(kPeriod);
  }
  drain_queue(queue);
  for (const auto& barrier : barriers) {
    if (--barrier->remaining_count == 0) barrier->task();
  }
}

}  // namespace seamfs::client
