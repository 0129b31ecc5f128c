#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "shared/common/buffer.h"
#include "shared/common/result.h"
#include "shared/protocol/data.pb.h"

// The wire format of references that lie in several chunks: an array of fixed-size entries, which
// costs no allocation for each reference.

namespace seamfs {

// Bounds the index rows that one mutation loads and changes under the runtime lock.
inline constexpr size_t kMaxChunksPerMutation = 64;

// `extents` are ascending, and each lies in one chunk.
inline bool has_several_chunks(const ExtentList& extents) {
  return !extents.empty() &&
         get_chunk_index(extents.front().offset) != get_chunk_index(extents.back().offset);
}

std::string pack_references(const ExtentList& references);

// Fills `extents` unless `packed` is empty. Fails with EINVAL unless `extents` was empty, and the
// references are valid, ascending, disjoint and each within one of up to kMaxChunksPerMutation
// chunks.
Status unpack_references(std::string_view packed, ExtentList& extents);

void append_packed_reply(uint64_t request_id, const Extent& reference, uint32_t lookup_lease_ms,
                         wire::ReadReply& output);

// Calls `visit` with `response`, or with each of its packed replies as a response of its own. Their
// references are not validated.
void visit_unpacked_responses(const wire::DataResponse& response,
                              absl::FunctionRef<void(const wire::DataResponse&)> visit);

}  // namespace seamfs
