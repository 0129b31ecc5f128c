#include "server/replication/truncate_record.h"

#include <algorithm>

#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"

namespace seamfs::replication {

TruncateRecord::TruncateRecord(const std::string& file_metadata) {
  if (metadata_.ParseFromString(file_metadata)) return;
  metadata_.Clear();
  encode_version({UINT64_MAX, 0}, metadata_.mutable_last_evicted_truncate()->mutable_version());
}

void TruncateRecord::add_truncate(const Mutation& truncate, uint64_t data_end) {
  auto& entries = *metadata_.mutable_truncates();
  bool is_beyond_data = truncate.truncate_size >= data_end;
  for (; !entries.empty() && entries.rbegin()->size() >= truncate.truncate_size;
       entries.RemoveLast()) {
    is_beyond_data = is_beyond_data && entries.rbegin()->is_beyond_data();
  }
  if (entries.size() >= kMaxRecordedTruncateCount) {
    // An intact replica that has missed a truncate beyond the data has no bytes to drop for it.
    auto evicted = std::ranges::find_if(entries, &wire::Truncate::is_beyond_data);
    if (evicted == entries.end() || !SEAMFS_RULE("D2.eviction")) evicted = entries.begin();
    if (decode_version(evicted->version()) > get_evicted_version()) {
      *metadata_.mutable_last_evicted_truncate() = *evicted;
    }
    entries.erase(evicted);
  }
  wire::Truncate& entry = *entries.Add();
  encode_version(truncate.version, entry.mutable_version());
  entry.set_size(truncate.truncate_size);
  entry.set_revision(truncate.truncate_revision);
  entry.set_is_beyond_data(is_beyond_data);
}

void TruncateRecord::add_format3_truncates(const wire::Format3Truncates& truncates, InodeId inode) {
  for (const wire::Truncate& entry : truncates.entries()) {
    if (entry.inode() == inode) *metadata_.add_truncates() = entry;
  }
}

uint64_t TruncateRecord::find_truncated_offset(Version version) const {
  uint64_t offset = kMaxFileBytes;
  for (const wire::Truncate& entry : metadata_.truncates()) {
    if (decode_version(entry.version()) > version) offset = std::min(offset, entry.size());
  }
  return offset;
}

std::optional<uint64_t> TruncateRecord::find_min_size(Revision revision) const {
  if (metadata_.last_evicted_truncate().revision() > revision) return std::nullopt;
  const auto first = std::ranges::find_if(
      metadata_.truncates(), [revision](const auto& entry) { return entry.revision() > revision; });
  return first == metadata_.truncates().end() ? kMaxFileBytes : first->size();
}

Version TruncateRecord::get_evicted_version() const {
  return decode_version(metadata_.last_evicted_truncate().version());
}

Revision TruncateRecord::get_last_revision() const {
  return metadata_.truncates().empty() ? 0 : metadata_.truncates().rbegin()->revision();
}

}  // namespace seamfs::replication
