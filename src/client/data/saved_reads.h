#pragma once

#include <map>

#include "client/data/open_file.h"

namespace seamfs::client {

// Implements DataClient::read_when_saved(). The requests wait at the primaries, and all reads
// share one timer.
class SavedReads {
 public:
  explicit SavedReads(const Context& context) : context_(context), timer_(context.runtime) {}

  // `file` must live until `callback` has run.
  void read(OpenFile& file, ByteRange range, Duration timeout, Callback<ReadResult> callback);

 private:
  using Key = std::pair<TimePoint, uint64_t>;  // The deadline and a sequence number.
  struct Read {
    ByteRange range;
    Callback<ReadResult> callback;
    std::vector<RequestId> requests;
    size_t unanswered_count = 0;
    ExtentList extents;
  };

  void send_requests(Key key, const FileLayout& layout, ExtentList prefetched);
  void handle_reply(Key key, ByteRange piece, Result<Reply> reply);
  void finish_read(Key key, const Status& status);
  void start_timer(TimePoint deadline);
  void expire_reads();

  const Context& context_;
  RequestScope scope_;
  std::map<Key, Read> reads_;
  uint64_t next_sequence_ = 0;
  Timer timer_;
  TimePoint timer_deadline_;
};

}  // namespace seamfs::client
