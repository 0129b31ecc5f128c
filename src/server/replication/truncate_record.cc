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

void TruncateRecord::add_truncate(const Mutation& truncate, uint64_t data_end,
                                  Version shared_version) {
  auto& entries = *metadata_.mutable_truncates();
  bool is_beyond_data = truncate.truncate_size >= data_end;
  for (; !entries.empty() && entries.rbegin()->size() >= truncate.truncate_size;
       entries.RemoveLast()) {
    is_beyond_data = is_beyond_data && entries.rbegin()->is_beyond_data();
  }
  while (const auto index = select_evicted_entry(shared_version)) {
    const auto evicted = entries.begin() + *index;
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

std::optional<int> TruncateRecord::select_evicted_entry(Version shared_version) const {
  const auto& entries = metadata_.truncates();
  if (entries.size() < kMaxRecordedTruncateCount) return std::nullopt;
  // An intact replica that has missed a truncate beyond the data has no bytes to drop for it.
  if (const auto entry = std::ranges::find_if(entries, &wire::Truncate::is_beyond_data);
      entry != entries.end() && SEAMFS_RULE("D2.eviction")) {
    return static_cast<int>(entry - entries.begin());
  }
  if (decode_version(entries[0].version()) <= shared_version || !SEAMFS_RULE("D2.absent")) return 0;
  // The sizes ascend, so a replica needs only the first truncate that it has missed. That is among
  // the oldest entries, or among the newest if the replica has left recently.
  if (entries.size() < kMaxRetainedTruncateCount) return std::nullopt;
  return entries.size() - kMaxRecordedTruncateCount / 2;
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
