#pragma once

#include "server/store/store.h"
#include "shared/protocol/peer.pb.h"

// A group's recent truncates, which tell truncated bytes from lost ones in a resync (D2).
namespace seamfs::replication {

inline constexpr int kMaxTruncateHistorySize = 64;

// Returns the history of a copy whose truncates up to `version` are unknown.
wire::TruncateHistory make_truncate_history(Version version);
void add_truncate(wire::TruncateHistory& history, const Mutation& truncate);
// Returns a version after which no truncate has removed bytes of `inode` below `end`.
Version get_truncate_bound(const wire::TruncateHistory& history, InodeId inode, uint64_t end);
// Returns the part of `chunk` below each truncate that ends inside it, with that part's bound.
std::vector<ExtentVersion> list_partial_truncate_bounds(const wire::TruncateHistory& history,
                                                        ChunkId chunk);

}  // namespace seamfs::replication
