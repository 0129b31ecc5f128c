#pragma once

#include "server/replication/peers/group_channels.h"
#include "server/store/store.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/peer.pb.h"

namespace seamfs::replication {

// An ordered mutation of a group: a kWrite, a kTruncate, or the marker that begins a lease epoch,
// which is a kSetGroupMetadata.
struct LogEntry {
  Version previous_version;
  Mutation mutation;
  Version previous_chunk_version;             // Of get_affected_chunk().
  std::vector<Version> later_chunk_versions;  // Likewise, of each further chunk of a kWrite.
};

// Returns one entry for each chunk of `entry`. They all have its version, so they serve only
// where chunks are handled separately: in a resync or a repair.
std::vector<LogEntry> split_by_chunk(const LogEntry& entry);

// Queues `entry` on `route`, and returns its header.
wire::LogEntry& send_entry(GroupChannels& channels, const Route& route, const LogEntry& entry);
Result<LogEntry> decode_entry(GroupId group, const wire::LogEntry& entry, MessagePayload payload);

Result<ChunkId> decode_chunk(GroupId group, const wire::ChunkAddress& chunk);
void encode_chunk(ChunkId chunk, wire::ChunkAddress* output);

// Returns the first chunk that a kWrite changes, or the one that a kTruncate may crop.
ChunkId get_affected_chunk(const Mutation& mutation);
// Returns a kReplaceChunk that leaves the group's version alone.
Mutation make_chunk_replacement(ChunkId chunk, Version version, MessagePayload payload);
// Fails with EINVAL unless the extents lie in `chunk`.
Status check_payload(ChunkId chunk, const MessagePayload& payload);

}  // namespace seamfs::replication
