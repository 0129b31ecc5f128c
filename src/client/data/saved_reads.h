#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "client/data/open_file.h"

namespace seamfs::client {

// Implements DataClient::read_when_saved(). The requests wait at the primaries, and all reads
// share one timer. At its deadline a read stops waiting for writers, and its transfer continues.
class SavedReads {
 public:
  explicit SavedReads(const Context& context) : context_(context), timer_(context.runtime) {}

  // `file` must live until `callback` has run.
  void read(OpenFile& file, ByteRange range, Duration timeout, Callback<ReadResult> callback);

 private:
  using ReadId = uint64_t;
  // The part of a read that one request covers.
  struct Piece {
    ByteRange range;
    RequestId request = 0;  // 0 while it is queued, and once it is answered.
    bool is_waiting = false;
  };
  struct Read {
    const FileLayout* layout = nullptr;
    ByteRange range;
    Callback<ReadResult> callback;
    TimePoint deadline;
    TimePoint check_time;
    TimePoint previous_check_time;
    bool is_overdue = false;
    // If one of several parts has had to wait, the others are outdated, and all are read again.
    bool has_several_parts = false;
    bool has_waited = false;
    std::vector<Piece> pieces;
    size_t unanswered_count = 0;
    ExtentList extents;
  };

  void start_read(ReadId id, OpenFile& file);
  void send_requests(ReadId id, ExtentList prefetched);
  void send_piece(ReadId id, Read& read, size_t index, bool may_wait = true);
  void send_queued_pieces();
  void handle_reply(ReadId id, size_t index, Result<Reply> reply);
  void finish_read(ReadId id, const Status& status);
  void schedule_check(ReadId id, Read& read, TimePoint time);
  void start_timer(TimePoint time);
  void run_due_checks();
  void check_read(ReadId id);

  const Context& context_;
  CallbackScope scope_;
  std::map<ReadId, Read> reads_;
  absl::btree_set<std::pair<TimePoint, ReadId>> checks_;
  // Unsaved pieces, by read and index, that exceed the limit of waiting requests.
  absl::btree_set<std::pair<ReadId, size_t>> queued_pieces_;
  size_t waiting_count_ = 0;
  uint64_t pending_bytes_ = 0;  // Of all reads.
  ReadId next_id_ = 0;
  Timer timer_;
  TimePoint timer_deadline_;
};

}  // namespace seamfs::client
