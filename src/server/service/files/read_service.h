#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include "server/service/flush_rounds.h"
#include "server/service/leases/lease_service.h"

namespace seamfs::server {

// Serves the reads, lookups and extent lists of one group (L3).
//
// A coherent read first has the other sessions' write leases on its range flushed. From then on
// any committed state answers it, so it may be delayed or repeated without new callbacks.
class ReadService {
 public:
  ReadService(GroupContext& group, CallbackTracker& callbacks, LeaseService& leases);

  // These two require can_serve().
  void handle_request(Request request);
  void process_waiters();

  // A flush of bytes within `range` has been ordered. Wakes the waiting reads that it may complete.
  void handle_flush(InodeId inode, ByteRange range);
  // The grace period or a truncation may have ended.
  void wake_blocked();
  void cancel(const Request& cancel_request);
  void drop_connection(ConnectionId connection);
  void fail_deleted_files(const RangeSet& inodes);

 private:
  using Key = std::pair<ConnectionId, uint64_t>;  // With the request ID.
  // A read, an extent list or one range of a lookup.
  struct Read {
    std::shared_ptr<const Request> request;  // That of a lookup has no body.
    Key key;
    uint64_t serial_number = 0;  // Distinguishes this read from a cancelled one with the same key.
    ByteRange range;
    wire::ReadRequest::Mode mode = wire::ReadRequest::COHERENT;
    Charge count_charge;
    bool needs_flush = false;
    bool is_paced = false;
    bool may_wait = true;  // False after a cancel with is_wait_only.
    size_t awaited_holder_count = 0;
    std::optional<uint64_t> awaited_offset;  // The first hole of a WAIT or PREFETCH read.
    // Of a PREFETCH read.
    std::optional<LeaseKey> awaited_lease;  // The write lease on its first byte.
    TimePoint arrival_time;
    bool is_deferred = false;
    uint32_t lookup_lease_ms = 0;  // 0 until the lease is granted.

    [[nodiscard]] ChunkId get_chunk() const;
    [[nodiscard]] bool is_listing() const { return request->message.has_list_extents(); }
    [[nodiscard]] bool needs_read_lease() const;
    [[nodiscard]] bool needs_lookup_lease() const {
      return mode == wire::ReadRequest::PREFETCH && lookup_lease_ms == 0;
    }
  };
  struct Reference {
    Key key;
    uint64_t serial_number = 0;
  };

  // The replies that wait for one commit.
  struct UncommittedReplies {
    Version version;
    std::vector<std::pair<Reference, ChunkData>> replies;
  };

  void start_lookup(const std::shared_ptr<const Request>& request,
                    const wire::LookupRequest& lookup);
  void start_read(const std::shared_ptr<const Request>& request, uint64_t request_id,
                  ByteRange range, wire::ReadRequest::Mode mode);
  static Reference make_reference(const Read& read) { return {read.key, read.serial_number}; }
  Read* find(Reference reference);
  // Returns a task that continues the read, if it still exists.
  Task make_continuation(const Read& read);
  void resume(Reference reference);
  void continue_read(Read& read);
  // Returns true if no holder has to flush.
  bool flush_holders(Read& read);
  // Returns true if the index rows of the read are in memory. Otherwise the read continues later.
  bool load_index(const Read& read);
  bool suspend_if_incomplete(Read& read);
  // Both return false if the read has been suspended or answered.
  bool crop_to_unleased_prefix(Read& read);
  bool grant_lookup_lease(Read& read);
  // Tells the client once that its PREFETCH read waits.
  static void announce_deferral(Read& read);
  void handle_release(LeaseKey lease, ByteRange range);
  // Returns false if the read needs the store's bytes or listing.
  bool answer_or_suspend(Read& read);
  // Returns false unless a few references cover the range.
  bool answer_from_index(Read& read);
  void await_commit(const Read& read, ChunkData references);
  void start_store_read(Read& read);
  void finish_read(Read& read, Version version, ExtentList extents);
  void start_listing(Read& read);
  // Returns the read if `result` is a success. Otherwise fails or drops it.
  Read* check_result(Reference reference, const Status& result);
  // These three erase the read.
  void decline(const Read& read);
  void respond(const Read& read, wire::DataResponse response, BufferList payload = {});
  void fail(const Read& read, const Error& error);
  void erase(const Read& read);

  GroupContext& group_;
  LeaseService& leases_;
  FlushRounds flush_rounds_;
  FlushRounds poll_rounds_;  // These may take long, so no other read waits behind them.
  absl::node_hash_map<Key, Read> reads_;
  uint64_t last_serial_number_ = 0;
  absl::btree_set<Key> blocked_;  // By the grace period or a truncation.
  absl::btree_set<Key> ready_;    // Waiting for can_serve().
  absl::btree_set<std::tuple<InodeId, uint64_t, Key>> waiting_reads_;
  absl::btree_set<std::tuple<LeaseKey, uint64_t, Key>> reads_awaiting_release_;
  std::weak_ptr<UncommittedReplies> last_uncommitted_;
};

}  // namespace seamfs::server
