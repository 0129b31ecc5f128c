#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <set>

#include "server/service/flush_rounds.h"
#include "server/service/lease_service.h"

namespace seamfs::server {

// Serves the reads and extent lists of one group (L3).
//
// A coherent read first has the other sessions' write leases on its range flushed. From then on
// any committed state answers it, so it may be delayed or repeated without new callbacks.
class ReadService {
 public:
  ReadService(GroupContext& group, CallbackTracker& callbacks, LeaseService& leases);

  // These two require can_serve().
  void handle_request(Request request);
  void advance();

  // A flush of bytes within `range` has been ordered. Wakes the WAIT reads that it may complete.
  void handle_flush(InodeId inode, ByteRange range);
  // The grace period or a truncation may have ended.
  void wake_blocked();
  void cancel(const Request& cancel_request);
  void drop_connection(ConnectionId connection);
  void fail_deleted_files(const RangeSet& inodes);

 private:
  using Key = std::pair<ConnectionId, uint64_t>;  // With the request ID.
  struct Read {
    Request request;
    uint64_t serial_number = 0;  // Distinguishes this read from a cancelled one with the same key.
    bool needs_flush = false;
    bool is_paced = false;
    size_t awaited_holder_count = 0;
    std::optional<uint64_t> awaited_offset;  // The first hole of a WAIT read.
  };
  struct Reference {
    Key key;
    uint64_t serial_number = 0;
  };

  static Reference make_reference(const Read& read);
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
  void start_store_read(Read& read);
  void finish_store_read(Read& read, Version version, ExtentList extents);
  void start_listing(Read& read);
  // Returns the read if `result` is a success. Otherwise fails or drops it.
  Read* check_result(Reference reference, const Status& result);
  void erase(const Read& read);

  GroupContext& group_;
  LeaseService& leases_;
  FlushRounds flush_rounds_;
  std::map<Key, Read> reads_;
  uint64_t last_serial_number_ = 0;
  std::set<Key> blocked_;  // By the grace period or a truncation.
  std::set<Key> ready_;    // Waiting for can_serve().
  absl::btree_set<std::tuple<InodeId, uint64_t, Key>> waiting_reads_;
};

}  // namespace seamfs::server
