#include "server/service/files/extent_listing.h"

#include "server/service/files/change_listing.h"
#include "server/service/leases/lease_reclaim.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

// The store is queried under the runtime lock, so a reply covers a limited number of chunks
// and stored extents.
constexpr size_t kMaxChunksPerReply = 256;
constexpr size_t kMaxExtentsPerReply = 65'536;
constexpr uint32_t kMaxEntriesPerReply = 16'384;

// Returns false if `written` needs an entry and the reply is full.
bool add_entry(const WrittenRange& written, const wire::ExtentListRequest& request,
               wire::ExtentListReply& reply) {
  const SessionId writer = request.ignores_writers() ? 0 : get_writer_session(written.writer);
  if (!reply.entries().empty()) {
    wire::ExtentListReply::Entry& last = *reply.mutable_entries()->rbegin();
    if (last.range().end() == written.range.begin && last.writer_session() == writer) {
      last.mutable_range()->set_end(written.range.end);
      return true;
    }
  }
  if (static_cast<uint32_t>(reply.entries_size()) ==
      std::min(request.max_count(), kMaxEntriesPerReply))
    return false;
  wire::ExtentListReply::Entry& entry = *reply.add_entries();
  encode_range(written.range, entry.mutable_range());
  entry.set_writer_session(writer);
  return true;
}

}  // namespace

wire::ExtentListReply list_extents(Store& store, GroupId group, InodeId inode,
                                   const wire::ExtentListRequest& request) {
  if (request.has_changed_since()) return list_changes(store, group, inode, request);
  const ByteRange range = decode_range(request.range());
  wire::ExtentListReply reply;
  reply.set_listed_end(range.end);

  const uint64_t first_index = get_chunk_index(range.begin);
  const uint64_t range_chunk_count = get_chunk_index(range.end - 1) - first_index + 1;
  auto chunks = store.list_chunks({group, inode, first_index},
                                  std::min(range_chunk_count, kMaxChunksPerReply + 1));
  if (chunks.size() > kMaxChunksPerReply) {
    reply.set_listed_end(std::min(range.end, get_chunk_range(chunks.back().index).begin));
    chunks.pop_back();
  }
  size_t remaining_count = kMaxExtentsPerReply;
  for (const ChunkInfo& chunk : chunks) {
    if (get_chunk_range(chunk.index).begin >= range.end) break;
    const ChunkId id{group, inode, chunk.index};
    store.prefetch_chunk(id, {});
    for (const WrittenRange& written : store.list_written_ranges(id, range, remaining_count + 1)) {
      if (remaining_count-- == 0 || !add_entry(written, request, reply)) {
        reply.set_listed_end(written.range.begin);
        return reply;
      }
    }
  }
  return reply;
}

std::optional<uint64_t> find_first_hole(Store& store, ChunkId chunk, ByteRange range) {
  for (const WrittenRange& written : store.list_written_ranges(chunk, range, SIZE_MAX)) {
    if (written.range.begin > range.begin) break;
    range.begin = written.range.end;
  }
  if (range.empty()) return std::nullopt;
  return range.begin;
}

}  // namespace seamfs::server
