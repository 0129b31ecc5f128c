#pragma once

#include "client/api/blocking_client.h"
#include "seamfs/seamfs.h"

namespace seamfs {

// Runs the reads concurrently, in rounds of bounded size, and sets each `result`. With a
// `timeout` they wait until their ranges are saved. Returns the error of a failed request.
Status read_batch(BlockingClient& client, HandleId handle, std::span<seamfs_read_request> requests,
                  std::optional<Duration> timeout);

// Returns `result`, the read of `range` within a call that ends at `call_end`. If it is short and
// the rest of the call has bytes, whose writers save them for this, reads `range` again (P6).
Result<ReadResult> confirm_short_read(BlockingClient& client, HandleId handle, ByteRange range,
                                      uint64_t call_end, Result<ReadResult> result);

// Returns the range that a read covers. No byte lies beyond kMaxFileBytes.
ByteRange get_read_range(uint64_t offset, uint64_t length);

// Calls `visit(bytes)` for the consecutive parts of the result of a read at `offset`. A hole is
// visited as spans of zeros.
void visit_read_result(const ReadResult& result, uint64_t offset,
                       const std::function<void(std::span<const std::byte>)>& visit);

}  // namespace seamfs
