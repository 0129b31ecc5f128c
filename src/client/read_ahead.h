#pragma once

#include <map>

#include "client/read_cache.h"

namespace seamfs::client {

// The position of one handle's sequential reads.
struct ReadStream {
  uint64_t next_offset = UINT64_MAX;
  uint64_t sequential_bytes = 0;
  uint64_t requested_end = 0;
};

// Fills the cache ahead of sequential readers of one file. It never causes a callback (L3).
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

  bool send_request(ByteRange piece);

  const Context& context_;
  ReadCache& read_cache_;
  std::list<Request> requests_;
  // The last request that was not answered in full: the end of the file, a hole or a write lease.
  ByteRange incomplete_range_;
};

}  // namespace seamfs::client
