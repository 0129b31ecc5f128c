#pragma once

#include <optional>
#include <vector>

#include "manager/etcd/raft_log.h"
#include "shared/common/result.h"
#include "shared/common/types.h"
#include "shared/protocol/metadata.pb.h"

// When an etcd member starts and stops, and which copies of its data may be deleted (M2).

namespace seamfs {

// The contents of a member's data directory.
struct DataSummary {
  LogSummary log;
  // Its supervisor has moved its data aside. Unlike a blank member it may vote, because another
  // member had every committed entry of that data.
  bool is_catching_up = false;
  // The directory was restored from a copy, so it may lack entries that the member acknowledged.
  bool is_restored = false;

  [[nodiscard]] bool is_blank() const { return log.position.empty() && !is_catching_up; }
  bool operator==(const DataSummary&) const = default;
};

// The result of one probe of a member.
struct MemberProbe {
  enum class Kind {
    kUnreachable,
    kStopped,  // Its supervisor reports `data`.
    kRunning,  // It has no quorum, or has not caught up.
    kServing,  // It answered a linearizable read of `head`.
  };
  Kind kind = Kind::kUnreachable;
  std::optional<DataSummary> data;
  metadata::Head head;
  size_t member_count = 0;  // In the membership of one that serves. 0: as configured.

  // Head.revision_key of the member's data, or 0 if it is unknown.
  [[nodiscard]] uint64_t get_revision_key() const;
};

constexpr size_t compute_majority(size_t member_count) { return member_count / 2 + 1; }

// True if two values of Head.revision_key are known to be of different installations.
bool are_keys_in_conflict(uint64_t left, uint64_t right);

// What a supervisor has observed of another member since its own member stopped or started.
struct PeerState {
  // `was_read`: it has fetched the local member's DataSummary since the previous call.
  void record_probe(MemberProbe new_probe, bool was_read, TimePoint now);

  // A member that starts keeps the `data` that it last reported, until it serves.
  MemberProbe probe;
  TimePoint contact_time;  // Initially the start of the observation.
  // The start of its current presence. The unreachable interval of a start does not end it.
  std::optional<TimePoint> arrival_time;
  TimePoint change_time;  // When it was first seen stopped, or no longer stopped.
  bool has_lower_index = false;
  bool has_read_own_data = false;
};

enum class StartDecision {
  kWait,
  kBootstrap,    // Create the cluster.
  kRejoin,       // The others serve: make them elect a leader, move the data aside, and start.
  kMoveAside,    // Move the data aside, and decide again.
  kStartAsVoter  // Start with the current data, to form a quorum.
};

// Decides for a stopped member. `is_forced` means that an operator accepts the loss of the blank
// members' data.
StartDecision decide_start(const DataSummary& own, const std::vector<PeerState>& peers,
                           TimePoint now, bool is_forced = false);

struct RunningMember {
  // Read after the probes of the peers. Absent if the member does not serve.
  std::optional<Revision> revision;
  Revision applied_revision = 0;  // Of its own database, read before the probes of the peers.
  uint64_t revision_key = 0;      // Of the last head that it served.
  bool has_served = false;        // Since it started.
  bool is_catching_up = false;
  TimePoint service_time;  // When it last served or made progress, or else started.
};

// Returns the additional time that the next start gives the peers, if this one, which gave them
// `allowance`, finds no quorum.
Duration compute_next_allowance(Duration allowance, const std::vector<PeerState>& peers);

// True if a running member must stop, so that it takes part in a new comparison of the logs.
bool should_stop(const RunningMember& own, const std::vector<PeerState>& peers, TimePoint now);

// True if the peers serve a history that lacks a change of the local member. Raft cannot repair
// that.
bool is_ahead_of_quorum(const RunningMember& own, const std::vector<PeerState>& peers);

// True if the result of a linearizable read from the local member, after the probes of `peers`,
// shows that its database is damaged and that another one is not (M6).
bool has_damaged_head(const Result<metadata::Head>& own_head, const std::vector<PeerState>& peers);

// True if the history that ends in `head` is known to contain every change in `log`.
bool is_contained_in_history(const LogSummary& log, const metadata::Head& head);

}  // namespace seamfs
