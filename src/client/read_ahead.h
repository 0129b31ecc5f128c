#pragma once

#include <map>

#include "client/read_cache.h"

namespace seamfs::client {

// The recent reads of one handle.
struct ReadStream {
  struct Sequential {
    uint64_t next_offset = UINT64_MAX;
    uint64_t byte_count = 0;
    uint64_t requested_end = 0;
  };
  // Reads of one size at a constant distance, such as a scan of trace headers.
  struct Strided {
    ByteRange last_read;
    uint64_t stride = 0;
    uint64_t read_count = 0;       // Those that the stride predicted.
    uint64_t requested_count = 0;  // Slots after last_read.
  };

  Sequential sequential;
  Strided strided;
  std::weak_ptr<const void> previous_read;  // Expires when that read has finished.
};

// Fills the cache ahead of sequential and strided readers of one file. It never causes a callback
// (L3).
class ReadAhead {
 public:
  ReadAhead(const Context& context, ReadCache& read_cache)
      : context_(context), read_cache_(read_cache) {}

  void observe_read(ReadStream& stream, ByteRange range);
  // Runs `task` once the requests that now overlap `range` are answered, possibly at once.
  void wait_for_requests(ByteRange range, Task task);

 private:
  struct Request {
    ByteRange range;
    MemoryBudget::Charge charge;
    std::vector<Task> waiters;
  };

  [[nodiscard]] uint64_t get_max_window_bytes() const;
  void advance_sequential(ReadStream::Sequential& stream, ByteRange range);
  void advance_strided(ReadStream::Strided& stream, ByteRange range);
  bool send_request(ByteRange piece);

  const Context& context_;
  ReadCache& read_cache_;
  std::list<Request> requests_;
  // The last request that was not answered in full: the end of the file, a hole or a write lease.
  ByteRange incomplete_range_;
};

}  // namespace seamfs::client
