#include "server/replication/resync/truncate_history.h"

#include <algorithm>

#include "shared/placement/evidence.h"

namespace seamfs::replication {

wire::TruncateHistory make_truncate_history(Version version) {
  wire::TruncateHistory history;
  encode_version(version, history.mutable_start_version());
  return history;
}

void add_truncate(wire::TruncateHistory& history, const Mutation& truncate) {
  auto& entries = *history.mutable_entries();
  const auto is_superseded = [&](const wire::TruncateHistory::Entry& entry) {
    return entry.inode() == truncate.inode && entry.size() >= truncate.truncate_size;
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_superseded), entries.end());
  if (entries.size() >= kMaxTruncateHistorySize) {
    *history.mutable_start_version() = entries.begin()->version();
    entries.erase(entries.begin());
  }
  wire::TruncateHistory::Entry& entry = *entries.Add();
  encode_version(truncate.version, entry.mutable_version());
  entry.set_inode(truncate.inode);
  entry.set_size(truncate.truncate_size);
}

Version get_truncate_bound(const wire::TruncateHistory& history, InodeId inode, uint64_t end) {
  Version bound = decode_version(history.start_version());
  for (const wire::TruncateHistory::Entry& entry : history.entries()) {
    if (entry.inode() == inode && entry.size() < end) {
      bound = std::max(bound, decode_version(entry.version()));
    }
  }
  return bound;
}

std::vector<ExtentVersion> list_partial_truncate_bounds(const wire::TruncateHistory& history,
                                                        ChunkId chunk) {
  const ByteRange range = chunk.get_range();
  std::vector<ExtentVersion> bounds;
  for (const wire::TruncateHistory::Entry& entry : history.entries()) {
    if (entry.inode() == chunk.inode && entry.size() > range.begin && entry.size() < range.end) {
      bounds.push_back(
          {{range.begin, entry.size()}, get_truncate_bound(history, chunk.inode, entry.size())});
    }
  }
  return bounds;
}

}  // namespace seamfs::replication
