#include "server/replication/log_entry.h"

namespace seamfs::replication {

wire::LogEntry& send_entry(GroupChannels& channels, const Route& route, const LogEntry& entry) {
  const Mutation& mutation = entry.mutation;
  wire::LogEntry& output =
      *channels.add_message(route, mutation.extents, mutation.writers).mutable_entry();
  if (mutation.kind == Mutation::Kind::kTruncate) output.set_kind(wire::LogEntry::TRUNCATE);
  if (mutation.kind == Mutation::Kind::kSetGroupMetadata) output.set_kind(wire::LogEntry::MARKER);
  encode_version(mutation.version, output.mutable_version());
  encode_version(entry.previous_version, output.mutable_previous_version());
  encode_version(entry.previous_chunk_version, output.mutable_previous_chunk_version());
  output.set_inode(mutation.inode);
  output.set_chunk_index(mutation.chunk_index);
  output.set_truncate_size(mutation.truncate_size);
  output.set_size_floor(mutation.size_floor);
  output.set_modification_time_ns(mutation.modification_time_ns);
  return output;
}

Result<LogEntry> decode_entry(GroupId group, const wire::LogEntry& entry, MessagePayload payload) {
  const bool is_write = entry.kind() == wire::LogEntry::WRITE;
  const Version version = decode_version(entry.version());
  const Version previous_version = decode_version(entry.previous_version());
  if (!wire::LogEntry::Kind_IsValid(entry.kind()) || version <= previous_version ||
      entry.truncate_size() > kMaxFileBytes || is_write == payload.extents.empty()) {
    return make_error(EINVAL, "invalid log entry: kind={} epoch={} sequence={} extent_count={}",
                      static_cast<int>(entry.kind()), version.epoch, version.sequence,
                      payload.extents.size());
  }
  SEAMFS_RETURN_IF_ERROR(check_payload({group, entry.inode(), entry.chunk_index()}, payload));
  Mutation mutation{.group = group,
                    .version = version,
                    .inode = entry.inode(),
                    .chunk_index = entry.chunk_index(),
                    .extents = std::move(payload.extents),
                    .writers = std::move(payload.writers),
                    .truncate_size = entry.truncate_size(),
                    .size_floor = entry.size_floor(),
                    .modification_time_ns = entry.modification_time_ns()};
  if (entry.kind() == wire::LogEntry::TRUNCATE) mutation.kind = Mutation::Kind::kTruncate;
  if (entry.kind() == wire::LogEntry::MARKER) mutation.kind = Mutation::Kind::kSetGroupMetadata;
  return LogEntry{previous_version, std::move(mutation),
                  decode_version(entry.previous_chunk_version())};
}

Result<ChunkId> decode_chunk(GroupId group, const wire::ChunkAddress& chunk) {
  if (chunk.index() >= get_chunk_index(kMaxFileBytes)) {
    return make_error(EINVAL, "chunk_index={} is beyond the maximum file size", chunk.index());
  }
  return ChunkId{group, chunk.inode(), chunk.index()};
}

void encode_chunk(ChunkId chunk, wire::ChunkAddress* output) {
  output->set_inode(chunk.inode);
  output->set_index(chunk.index);
}

ChunkId get_affected_chunk(const Mutation& mutation) {
  const bool is_truncate = mutation.kind == Mutation::Kind::kTruncate;
  return {mutation.group, mutation.inode,
          is_truncate ? get_chunk_index(mutation.truncate_size) : mutation.chunk_index};
}

Mutation make_chunk_replacement(ChunkId chunk, Version version, MessagePayload payload) {
  return {.kind = Mutation::Kind::kReplaceChunk,
          .group = chunk.group,
          .version = version,
          .sets_group_version = false,
          .inode = chunk.inode,
          .chunk_index = chunk.index,
          .extents = std::move(payload.extents),
          .writers = std::move(payload.writers)};
}

Status check_payload(ChunkId chunk, const MessagePayload& payload) {
  // PayloadReader has checked that all extents are in one chunk.
  if (payload.extents.empty() || get_chunk_index(payload.extents[0].offset) == chunk.index)
    return {};
  return make_error(EINVAL, "extent at offset={} is outside chunk_index={}",
                    payload.extents[0].offset, chunk.index);
}

}  // namespace seamfs::replication
