#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/data/cache/external_cache.h"
#include "client/data/routing/session_view.h"
#include "shared/cluster/file_layout.h"
#include "shared/common/buffer.h"
#include "shared/common/runtime.h"
#include "shared/common/strided_range.h"
#include "shared/common/survey_layout.h"
#include "shared/common/version.h"
#include "shared/config/client_options.h"
#include "shared/protocol/network.h"

namespace seamfs {

using HandleId = uint64_t;
using OperationId = uint64_t;

// The first `length` bytes of the requested range. Those that `extents` do not cover are zero.
// The extents are ascending and disjoint; their checksum fields have no meaning.
struct ReadResult {
  uint64_t length = 0;
  ExtentList extents;
};

struct FileSize {
  uint64_t size = 0;
  int64_t modification_time_ns = 0;  // Of the newest write, or 0.
  uint64_t stored_bytes = 0;         // At least the saved bytes. May exceed `size`.
  bool has_accepted_loss = false;
  bool is_lower_bound = false;     // That loss may include the end of the file.
  bool is_hidden = false;          // The file may have been longer, and has not been salvaged (R8).
  bool has_other_writers = false;  // Another session may have unsaved writes.
};

inline std::unexpected<Error> make_hidden_size_error(InodeId inode, uint64_t size) {
  return make_error(EIO,
                    "inode={} may have lost its end beyond size={}; see `seamfs status`. After an "
                    "accepted loss, `seamfs salvage` makes it readable",
                    inode, size);
}

// As in wire::ExtentListRequest.
struct ListingOptions {
  bool is_coherent = false;  // Includes other nodes' unsaved writes, which are flushed for it.
  bool ignores_writers = false;
  Revision base_revision = 0;
};

struct ExtentListing {
  std::vector<wire::ExtentListReply::Entry> entries;
  uint64_t listed_end = 0;                      // The list is complete below this offset.
  bool has_accepted_loss = false;               // Holes in the range may be lost bytes (R8).
  std::optional<uint64_t> min_truncation_size;  // As in wire::ExtentListReply.
};

// The saved piece that precedes the next one of an append.
struct PreviousPiece {
  uint64_t end = 0;          // 0 if there is none.
  bool is_adjacent = false;  // The next piece starts at `end` instead of the end of the file.
};

// Counters, except where noted.
struct ClientStatistics {
  uint64_t written_bytes = 0;
  uint64_t saved_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t cache_hit_bytes = 0;
  uint64_t flush_requests = 0;
  uint64_t lease_round_trips = 0;  // Requests sent to several primaries at once count as one.
  uint64_t lease_waits = 0;        // Writes that waited for a lease.
  uint64_t revokes = 0;
  uint64_t callbacks = 0;
  uint64_t cached_bytes = 0;  // Gauge.
  uint64_t dirty_bytes = 0;   // Gauge.
};

// The data path of one session: cache, leases, write-back, reads, sizes and locks (C1 to C6, L1
// to L3, L6, L8). Every method requires the runtime lock. A callback may run before its call
// returns, and must not call the DataClient except through Runtime::defer(). Operations wait
// without limit while servers are unavailable.
class DataClient {
 public:
  static std::unique_ptr<DataClient> create(Runtime& runtime, Network& network,
                                            SessionView& session, const ClientOptions& options);
  virtual ~DataClient() = default;

  virtual void handle_map_change() = 0;
  // Has a few servers tell the manager that this session is live (L10).
  virtual void send_keepalive() = 0;
  // The manager says that `target` misses a reply or a report of this session.
  virtual void handle_waiting_target(TargetId target) = 0;
  // For the session's next renewal.
  [[nodiscard]] virtual wire::DataPathReport make_report() const = 0;
  // True if the session may hold leases or locks on the file.
  [[nodiscard]] virtual bool is_file_in_use(InodeId inode) const = 0;
  // Drops the cache, closes the connections and fails all current and later operations with
  // EIO (P7). The object may be destroyed from a deferred task afterwards.
  virtual void handle_session_end() = 0;

  virtual HandleId open(const FileLayout& layout) = 0;
  // Includes the handle's progress in make_report().
  virtual void track_writes(HandleId handle, const std::optional<SurveyLayout>& survey) = 0;
  // As sync(), and ends the handle also on failure. The last handle of a file releases its leases.
  // Locks stay until they are unlocked.
  virtual void close(HandleId handle, Callback<void> callback) = 0;

  // `extents` are contiguous, from copy_to_extents(), and at most 4 MiB in total. Succeeds once
  // they are cached under write leases.
  virtual void write(HandleId handle, ExtentList extents, Callback<void> callback) = 0;
  // As write(), but fails with EEXIST unless the whole range is a hole.
  virtual void write_exclusive(HandleId handle, ExtentList extents, Callback<void> callback) = 0;
  // Writes `data` at the end of the file, atomically across nodes, saves it and returns its offset.
  // With `is_lock_held` the caller has the file's APPEND lock, which keeps several calls adjacent.
  // After ENOSPC none of its bytes is saved later, unless some already are.
  virtual void append(HandleId handle, Buffer data, bool is_lock_held,
                      Callback<uint64_t> callback) = 0;
  // As append() with `is_lock_held`. Fails with ENODATA if a truncate has removed the last byte of
  // `previous`, and with EEXIST if an adjacent piece would replace bytes, or if another session has
  // replaced that byte and its primary cannot rule out a truncate.
  virtual void continue_append(HandleId handle, Buffer data, PreviousPiece previous,
                               Callback<uint64_t> callback) = 0;
  // Succeeds once every earlier write of this client to the file is saved. If accepted bytes of
  // the file were lost while the handle was open, it fails, now and on every later call (P7).
  // While the file is out of space it fails with ENOSPC, and the bytes are saved later (C7).
  virtual void sync(HandleId handle, Callback<void> callback) = 0;
  // Completes once every earlier write of this client to any file is saved, lost or out of space.
  // Fails with ENOSPC if a file is out of space.
  virtual void flush_all_files(Callback<void> callback) = 0;
  // Completes once this client stores no more fragments of stripes that are saved already (S11).
  virtual void complete_stripes(Callback<void> callback) = 0;
  // These enclose a truncate by this client. The refused bytes that it drops are no loss (C7).
  virtual void begin_truncation(InodeId inode) = 0;
  virtual void end_truncation(InodeId inode) = 0;
  // Leases these future writes ahead.
  virtual void hint_writes(HandleId handle, const StridedRange& pattern) = 0;

  // A coherent read (P6), short only at the end of the file.
  virtual void read(HandleId handle, ByteRange range, Callback<ReadResult> callback) = 0;
  // Takes a read lease on `piece`, which is in one chunk, and tells `cache` when the lease begins
  // and ends. All calls pass the same `cache`, which must outlive the session.
  virtual void lease_for_external_cache(HandleId handle, ByteRange piece, ExternalCache* cache,
                                        Callback<void> callback) = 0;
  // As above, for a file lease, which covers all bytes and the size, and ends at the first revoke.
  // Returns until when it is valid without a further call. Revokes nothing, and fails with EAGAIN
  // if another session has a write lease. Without `may_request`, only confirms an earlier lease.
  virtual void lease_file_for_external_cache(HandleId handle, bool may_request,
                                             ExternalCache* cache,
                                             Callback<TimePoint> callback) = 0;
  // Waits until every byte of `range` is saved, then reads it. Fails with ETIMEDOUT if one is not
  // saved after `timeout`, or if the servers then do not answer.
  virtual void read_when_saved(HandleId handle, ByteRange range, Duration timeout,
                               Callback<ReadResult> callback) = 0;
  // Includes this client's unsaved writes. Needs no handle.
  virtual void get_size(const FileLayout& layout, Callback<FileSize> callback) = 0;
  // Lists the written bytes from range.begin on, ascending, with progress in every call.
  virtual void list_extents(HandleId handle, ByteRange range, ListingOptions options,
                            Callback<ExtentListing> callback) = 0;
  // Returns one page of a group's saved changes in `range` after `version`. See wire::ChangeList.
  virtual void list_changes(HandleId handle, GroupId group, ByteRange range, Version version,
                            Callback<wire::ExtentListReply> callback) = 0;
  // Returns the stride of the band at `offset`, or nothing if the band is undecided.
  virtual void find_stride(HandleId handle, uint64_t offset,
                           Callback<std::optional<uint64_t>> callback) = 0;

  // Returns the conflicting lock for a test. Fails with EAGAIN on a conflict if not blocking.
  virtual OperationId lock(HandleId handle, wire::LockRequest request,
                           Callback<std::optional<wire::FileLock>> callback) = 0;
  // Makes a blocked lock() fail with EINTR, unless it is granted first.
  virtual void cancel_lock(OperationId operation) = 0;

  [[nodiscard]] virtual ClientStatistics get_statistics() const = 0;
};

}  // namespace seamfs
