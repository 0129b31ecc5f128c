#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory_resource>
#include <optional>

#include "client/data/flush/batch_extender.h"
#include "client/data/flush/batch_sender.h"
#include "client/data/flush/space_waiter.h"
#include "client/data/flush/utilization_meter.h"

namespace seamfs::client {

class BandResolver;

// All that the flusher sees of a file. It offers no file size (C2).
class FlushSource {
 public:
  virtual ~FlushSource() = default;

  [[nodiscard]] virtual const FileLayout& get_layout() const = 0;
  virtual BandResolver& get_bands() = 0;
  // Returns the wall time of the last write, which becomes the file's modification time.
  [[nodiscard]] virtual int64_t get_write_time_ns() const = 0;
  // Moves all dirty bytes of the chunk in flight and returns them, ascending. Returns nothing
  // while one of them overlaps a byte in flight.
  virtual ExtentList begin_flush(uint64_t chunk_index) = 0;
  // `ranges` are those of one begin_flush(). On failure their bytes are lost.
  virtual void finish_flush(const std::vector<ByteRange>& ranges, const Status& status) = 0;
  // Drop bytes that a pending truncation removes, or an append withdraws. That is no loss.
  virtual void discard_in_flight(ByteRange range) = 0;
  virtual void discard_dirty(ByteRange range) = 0;
  [[nodiscard]] virtual ByteRange get_dirty_bounds(uint64_t chunk_index) const = 0;
};

// Decides when dirty chunks are written back (C5): on demand, when a batch is full, on a
// periodic timer, or when a file's extended batch is due. A source must live until its flushes have
// finished.
class Flusher {
 public:
  Flusher(Runtime& runtime, RequestRouter& router, SessionView& session, uint64_t cache_bytes)
      : router_(router),
        session_(session),
        sender_(runtime, router, session),
        space_(runtime, sender_, session.get_map()),
        runtime_(runtime),
        max_extended_bytes_(cache_bytes / 4),
        timer_(runtime),
        release_task_(runtime,
                      [&router] { router.get_links().send_lazy_requests(TimePoint::max()); }) {}

  // Records that the bytes of `range` have become dirty.
  void add_write(FlushSource& source, ByteRange range);
  // Flushes the bytes of `range` (in `group`, if given) that are unsaved now, and runs `task` when
  // each has been acknowledged or lost, which may be at once.
  void flush_range(InodeId inode, ByteRange range, std::optional<GroupId> group, Task task);
  // As flush_range(), for another node's read, which may wait for a growing batch to be complete.
  // Only a poll waits for an extended one.
  void flush_for_reader(InodeId inode, ByteRange range, GroupId group, bool is_poll, Task task);
  // As flush_range(), but fails with ENOSPC, and keeps the bytes, once the file is out of space.
  void sync_range(InodeId inode, ByteRange range, Callback<void> callback);
  // As sync_range(), for all files.
  void flush_all_files(Task task);
  void flush_all();
  // Drops the file's refused bytes in `group` from `offset` on, so that the truncation that removes
  // them, and may be what frees the space, does not wait for them.
  void drop_refused_bytes(InodeId inode, uint64_t offset, GroupId group);
  // False while a request may still save some of the unsaved bytes of `range`.
  [[nodiscard]] bool can_withdraw_range(InodeId inode, ByteRange range);
  // Drops the unsaved bytes of `range`, which are of one write. Requires can_withdraw_range().
  void withdraw_range(InodeId inode, ByteRange range);
  void handle_route_change();
  // A held file has unsaved bytes that cannot be flushed yet (L13). flush_all_files(), and
  // flush_range() without a group, wait for its release and then flush again.
  void hold_file(InodeId inode) { held_files_.try_emplace(inode); }
  void release_file(InodeId inode);
  // Requires that the file has no unsaved bytes.
  void close_file(InodeId inode);

  BatchSender& get_sender() { return sender_; }
  SpaceWaiter& get_space_waiter() { return space_; }
  [[nodiscard]] bool has_unsaved_bytes(InodeId inode) const;
  [[nodiscard]] uint64_t get_request_count() const { return request_count_; }

 private:
  using ChunkKey = std::pair<InodeId, uint64_t>;
  struct Barrier;
  using Barriers = std::vector<std::shared_ptr<Barrier>>;
  struct Barrier {
    size_t remaining_count = 0;
    Task task;
    ByteRange range;
  };
  // The bytes of one flush request.
  struct Batch {
    ByteRange bounds;
    Barriers barriers;
    std::vector<ByteRange> runs;  // Once it is in flight.
    bool is_extended = false;

    void attach_barrier(const std::shared_ptr<Barrier>& barrier) {
      barriers.push_back(barrier);
      ++barrier->remaining_count;
    }
    // Moves the barriers that wait only for bytes from `end` on to `detached`.
    void crop_bounds(uint64_t end, Barriers& detached);
    [[nodiscard]] bool has_run_in(ByteRange range) const;
  };
  struct Chunk {
    FlushSource* source = nullptr;
    GroupId group = 0;
    std::optional<Batch> dirty;
    uint64_t written_bytes = 0;  // Since flush_chunk(), unless its batch is extended.
    bool is_queued = false;
    bool is_blocked = false;  // A dirty byte overlaps a byte in flight.
    std::list<Batch> in_flight;
  };
  struct File {
    explicit File(Runtime& runtime) : timer(runtime) {}

    BatchExtender extender;
    Timer timer;  // Pending while the batch is extended.
    TimePoint timer_deadline;
    bool is_reader_waiting = false;  // Other than a poll.
    bool may_have_quota = true;
    TimePoint next_quota_query_time = TimePoint::min();
  };
  // `kNow`, or who waits until a timer sends the dirty bytes.
  enum class Urgency { kNow, kRead, kPoll };
  struct ServerQueue {
    std::deque<ChunkKey> chunks;
    uint64_t in_flight_bytes = 0;
  };

  void flush_leased_range(InodeId inode, ByteRange range, std::optional<GroupId> group, Task task,
                          Urgency urgency = Urgency::kNow);
  void withdraw_from_chunk(ChunkKey key, Chunk& chunk, ByteRange range, Barriers& detached);
  void start_timer(Duration delay);
  void handle_timer();
  [[nodiscard]] bool is_batch_growing() const;
  void flush_files(bool may_extend);
  void flush_file(InodeId inode);
  void finish_file_batch(File& file);
  bool can_extend_batch(InodeId inode, File& file);
  // Also starts a query of the quota, if one is due.
  bool may_exceed_quota(InodeId inode, File& file);
  void extend_batch(InodeId inode, File& file);
  void start_extension_timer(InodeId inode, File& file);
  ServerQueue& get_queue(GroupId group);
  void flush_chunk(ChunkKey key, Chunk& chunk);
  void drain_queue(ServerQueue& queue);
  void send_flush(ChunkKey key, Chunk& chunk, ServerQueue& queue);
  void finish_flush(ChunkKey key, std::list<Batch>::iterator batch, ServerQueue& queue,
                    FlushSource& source, const Status& status);
  void finish_batch(ChunkKey key, std::list<Batch>::iterator batch, ServerQueue& queue);
  static void count_down_barriers(const Barriers& barriers);

  RequestRouter& router_;
  SessionView& session_;
  CallbackScope scope_;
  BatchSender sender_;
  SpaceWaiter space_;
  UtilizationMeter utilization_;  // Of the flush requests.
  Runtime& runtime_;
  std::pmr::unsynchronized_pool_resource node_pool_;
  std::pmr::map<ChunkKey, Chunk> chunks_{&node_pool_};  // Those with unsaved bytes.
  std::map<std::optional<TargetId>, ServerQueue> queues_;
  std::map<InodeId, std::vector<Task>> held_files_;  // With the tasks that await their release.
  uint64_t unqueued_bytes_ = 0;                      // The sum of Chunk::written_bytes.
  std::map<InodeId, File> files_;  // Those that were written since they were opened.
  uint64_t extended_bytes_ = 0;    // Of all extended batches.
  const uint64_t max_extended_bytes_;
  Timer timer_;
  CoalescedTask release_task_;
  int idle_period_count_ = 0;
  int batch_period_count_ = 0;      // Since unqueued_bytes_ was last 0.
  int active_period_count_ = 0;     // Consecutive periods with a write.
  bool is_reader_waiting_ = false;  // For the growing batch.
  // Readers do not wait until this time, because the writer may be waiting for them.
  TimePoint reader_backoff_end_;
  Duration reader_backoff_{};
  uint64_t request_count_ = 0;
};

}  // namespace seamfs::client
