#pragma once

#include "client/api/blocking_client.h"
#include "seamfs/seamfs.h"

namespace seamfs {

// Runs the reads concurrently, in rounds of bounded size, and sets each `result`. With a
// `timeout` they wait until their ranges are saved. Returns the error of a failed request.
Status read_batch(BlockingClient& client, HandleId handle, std::span<seamfs_read_request> requests,
                  std::optional<Duration> timeout);

// Returns the range that a read covers. No byte lies beyond kMaxFileBytes.
ByteRange get_read_range(uint64_t offset, uint64_t length);

// Calls `visit(bytes)` for the consecutive parts of the result of a read at `offset`. A hole is
// visited as spans of zeros.
void visit_read_result(const ReadResult& result, uint64_t offset,
                       const std::function<void(std::span<const std::byte>)>& visit);

}  // namespace seamfs
