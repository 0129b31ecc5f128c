#pragma once

#include <list>

#include "client/data/read_cache.h"

namespace seamfs::client {

// Fills the cache ahead of the sequential and strided read streams of one file. Streams are
// recognized by their offsets, so concurrent threads may share a handle. It never causes a
// callback (L3).
class ReadAhead {
 public:
  struct ObservedRead {
    ByteRange range;
    std::weak_ptr<const void> operation;  // Expires when the read has finished.
  };

  ReadAhead(const Context& context, ReadCache& read_cache)
      : context_(context), read_cache_(read_cache) {}

  // `is_cache_miss` is true if the read had to send requests of its own.
  void observe_read(ObservedRead read, bool is_cache_miss);
  // Runs `task` once the requests that now overlap `range` are answered, possibly at once.
  void wait_for_requests(ByteRange range, Task task);

 private:
  struct Stream {
    ObservedRead last_read;
    uint64_t stride = 0;           // 0 for a sequential stream.
    uint64_t predicted_bytes = 0;  // Read since the stream began or its read-ahead last failed.
    uint64_t requested_end = 0;
    ReadStreamCounter::Token token;

    [[nodiscard]] bool predicts_range(ByteRange range) const;
  };
  struct Request {
    ByteRange range;
    MemoryBudget::Charge charge;
    std::vector<Task> waiters;
  };

  void detect_stream(ObservedRead read);
  // Returns the unmatched read that is adjacent to `range`, or midway between it and another one.
  [[nodiscard]] const ObservedRead* find_predecessor(ByteRange range) const;
  void advance_stream(Stream& stream, ObservedRead read, bool is_cache_miss);
  void request_window(Stream& stream, uint64_t max_window_bytes);
  void request_slots(Stream& stream, uint64_t max_window_bytes);
  bool send_request(ByteRange piece);

  const Context& context_;
  ReadCache& read_cache_;
  std::list<Stream> streams_;                  // The most recently used first.
  std::vector<ObservedRead> unmatched_reads_;  // The oldest first.
  std::list<Request> requests_;
};

}  // namespace seamfs::client
