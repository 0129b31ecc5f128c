#pragma once

#include "shared/common/version.h"
#include "shared/protocol/peer.pb.h"

// One primary orders all mutations of a lease epoch, and each history has a prefix of them. The end
// of each epoch therefore tells which versions a failover has abandoned (D2).
namespace seamfs::replication {

inline constexpr int kMaxEpochEndCount = 256;

// Returns the history of a stored copy, which begins one if it is of formats 1 to 3.
wire::GroupHistory load_history(const wire::ReplicaMetadata& metadata, Version version,
                                Version data_version);
// A marker follows `last_version`.
void record_epoch_end(wire::GroupHistory& history, Version last_version);
// True if `version` is provably not part of `history`, whose primary is at `lease_epoch`.
bool is_abandoned(const wire::GroupHistory& history, uint64_t lease_epoch, Version version);

}  // namespace seamfs::replication
