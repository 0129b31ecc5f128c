#include "server/replication/commit/group_history.h"

#include <algorithm>

#include "shared/placement/evidence.h"

namespace seamfs::replication {

wire::GroupHistory load_history(const wire::ReplicaMetadata& metadata, Version version,
                                Version data_version) {
  if (metadata.has_history()) return metadata.history();
  wire::GroupHistory history;
  // Format 1 has no data version.
  const Version last_write = data_version == Version{} ? version : data_version;
  encode_version(last_write, history.mutable_migration_version());
  history.set_first_epoch(last_write.epoch);
  if (last_write.epoch < version.epoch) record_epoch_end(history, last_write);
  *history.mutable_format3_truncates() = metadata.format3_truncates();
  if (!metadata.has_format3_truncates()) {  // Formats 1 and 2 stored no truncates.
    encode_version(last_write, history.mutable_format3_truncates()->mutable_start_version());
  }
  return history;
}

void record_epoch_end(wire::GroupHistory& history, Version last_version) {
  if (last_version.sequence == 0) return;
  auto& ends = *history.mutable_epoch_ends();
  encode_version(last_version, ends.Add());
  if (ends.size() <= kMaxEpochEndCount) return;
  history.set_first_epoch(ends.begin()->epoch() + 1);
  ends.erase(ends.begin());
}

bool is_abandoned(const wire::GroupHistory& history, uint64_t lease_epoch, Version version) {
  return version.epoch >= history.first_epoch() && version.epoch != lease_epoch &&
         std::ranges::none_of(history.epoch_ends(), [version](const wire::Version& end) {
           return end.epoch() == version.epoch && end.sequence() >= version.sequence;
         });
}

}  // namespace seamfs::replication
