#pragma once

#include <absl/container/btree_map.h>

#include "client/data/cache/file_cache.h"
#include "client/data/cache/frame_charges.h"
#include "client/data/context.h"
#include "shared/common/callback_scope.h"

namespace seamfs::client {

// The bytes of one file that were fetched ahead of their reads, under lookup leases (L15). They
// outlast their leases, and are used again if a later lookup returns the same references.
class PrefetchCache {
 public:
  PrefetchCache(const Context& context, const FileLayout& layout, const FileCache& cache)
      : context_(context), layout_(layout), cache_(cache), sweep_timer_(context.runtime) {}
  PrefetchCache(const PrefetchCache&) = delete;
  PrefetchCache& operator=(const PrefetchCache&) = delete;
  ~PrefetchCache() { drop_range(kWholeFile); }

  // Requests the bytes of `range` that are missing, and new leases for those that expire soon.
  void prefetch_range(ByteRange range);
  // The bytes were written or revoked. Also drops the requests for them.
  void drop_range(ByteRange range);
  // True if all of `range` is leased, or requested and not known to wait for a writer.
  [[nodiscard]] bool is_available(ByteRange range) const;
  // True if all of `range` is leased or requested.
  [[nodiscard]] bool is_requested(ByteRange range) const;
  // True if the last request for the byte at `offset` has been granted.
  [[nodiscard]] bool is_granted(uint64_t offset) const;

  using ExtentHandler = std::move_only_function<void(ExtentList)>;
  // Passes on the parts of `range` that were current at some time since this call, ascending,
  // possibly at once. Waits for requests in flight, but never for a writer.
  void read_range(ByteRange range, ExtentHandler handler);

 private:
  struct Entry {
    enum class State { kRequested, kDeferred, kFetching, kReady };

    ByteRange range;  // In one chunk.
    MemoryBudget::Charge charge;
    MemoryBudget::EvictionId eviction_id = 0;
    State state = State::kRequested;
    RequestId request_id = 0;
    TimePoint send_time;
    TimePoint lease_end_time;
    uint64_t route_version = 0;  // Of the reply.
    ExtentList references;       // Empty unless they name all of `extents`.
    ExtentList extents;
    std::vector<Task> waiters;
  };
  using EntryPointer = std::shared_ptr<Entry>;

  [[nodiscard]] std::vector<EntryPointer> list_entries(ByteRange range) const;
  [[nodiscard]] bool is_leased(const Entry& entry, TimePoint time) const;
  [[nodiscard]] bool is_covered(ByteRange range, bool includes_deferred) const;
  void add_entry(ByteRange piece);
  // Adds an entry with the lease and the bytes that `source` has for `part`.
  void copy_entry(const Entry& source, ByteRange part);
  void mark_newest(const EntryPointer& entry);
  void renew_unread_entries(MemoryBudget::EvictionId first_id);
  void send_lookup(const EntryPointer& entry);
  void handle_reply(const EntryPointer& entry, Result<Reply> reply);
  void crop_entry(const EntryPointer& entry, uint64_t end);
  void store_bytes(const EntryPointer& entry, Result<ExtentList> extents);
  void set_state(Entry& entry, Entry::State state);
  void erase_entry(const EntryPointer& entry);
  void continue_read(ByteRange range, TimePoint start_time, uint64_t awaited_offset,
                     ExtentHandler handler);
  ExtentList collect_bytes(ByteRange range, TimePoint start_time);
  void schedule_sweep();

  const Context& context_;
  const FileLayout& layout_;
  const FileCache& cache_;
  FrameCharges frame_charges_{context_.budget};
  CallbackScope scope_;
  absl::btree_map<uint64_t, EntryPointer> entries_by_end_;                  // Disjoint.
  absl::btree_map<MemoryBudget::EvictionId, EntryPointer> unread_entries_;  // The oldest first.
  Timer sweep_timer_;
};

}  // namespace seamfs::client
