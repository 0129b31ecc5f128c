#include "server/service/files/change_listing.h"

#include "server/replication/truncate_record.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

constexpr uint64_t kMaxChunksPerReply = 2048;  // The store is queried under the runtime lock.
// A store's listing has no upper bound, and most groups have few chunks in a short range.
constexpr size_t kProbeChunkCount = 32;

}  // namespace

wire::ExtentListReply list_changes(Store& store, GroupId group, InodeId inode,
                                   const wire::ExtentListRequest& request) {
  const ByteRange range = decode_range(request.range());
  const Version since = decode_version(request.changed_since());
  const FileState file = store.get_file_state(group, inode);
  const replication::TruncateRecord truncates(file.metadata);
  wire::ExtentListReply reply;
  reply.set_listed_end(range.end);
  wire::ChangeList& changes = *reply.mutable_changes();
  changes.set_truncated_offset(
      truncates.get_evicted_version() > since ? 0 : truncates.find_truncated_offset(since));
  encode_version(file.write_version, changes.mutable_write_version());
  // A file of formats 1 to 3 has no write version.
  if (file.write_version != Version{} && file.write_version <= since) return reply;

  const uint64_t max_count = std::min<uint64_t>(request.max_count(), kMaxChunksPerReply);
  const ChunkId first{group, inode, get_chunk_index(range.begin)};
  auto chunks = store.list_chunk_versions(first, kProbeChunkCount);
  if (chunks.size() == kProbeChunkCount && get_chunk_range(chunks.back().index).begin < range.end) {
    chunks = store.list_chunk_versions(first, max_count + 1);
  }
  if (chunks.size() > max_count) {
    reply.set_listed_end(std::min(range.end, get_chunk_range(chunks[max_count].index).begin));
  }
  for (const ChunkInfo& chunk : chunks) {
    if (get_chunk_range(chunk.index).begin >= reply.listed_end()) break;
    if (chunk.version > since || since == Version{}) changes.add_chunk_indexes(chunk.index);
  }
  return reply;
}

}  // namespace seamfs::server
