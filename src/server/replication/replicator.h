#pragma once

#include <functional>
#include <memory>

#include "server/replication/finding_list.h"
#include "server/replication/tail_limits.h"
#include "server/space/space_ledger.h"
#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/failure_timeouts.h"
#include "shared/common/runtime.h"
#include "shared/protocol/network.h"

namespace seamfs {

// The space that one write needs on every member of its group.
struct SpaceDemand {
  SpaceAccount account = kUnreservedAccount;
  InodeId inode = 0;
  ByteRange range;  // The bounds of the write.
  uint64_t byte_count = 0;
};

// `extents` are ascending.
inline SpaceDemand make_space_demand(SpaceAccount account, InodeId inode,
                                     const ExtentList& extents) {
  if (extents.empty()) return {};
  return {account,
          inode,
          {extents.front().offset, extents.back().get_range().end},
          compute_physical_bytes(extents)};
}

enum class SpaceVerdict {
  kAdmitted,
  kRefused,
  kUnknown,  // The credit of a backup is too small.
};

// Keeps this target's groups replicated (R1 to R5): ordering, peer heartbeats, recovery, resync
// and repair. Callbacks never run from within the call that got them. They fail with ECANCELED
// if this target stops being the group's primary at that lease epoch; the outcome of a mutation
// is then unknown. They survive a change of backups.
class Replicator {
 public:
  struct Dependencies {
    Runtime& runtime;
    Network& network;
    Store& store;  // Open.
    SpaceLedger& ledger;
    const ClusterMap& map;
    TargetId target = 0;
    FailureTimeouts failure_timeouts;
    TailLimits tail_limits;
    // Sends a FailureReport or InSyncRequest. May lose it.
    std::function<void(wire::ManagerRequest)> send_to_manager;
    // is_serving() has become true for the group.
    std::function<void(GroupId)> handle_group_serving;
    // A write that repairs the chunk has been submitted.
    std::function<void(ChunkId)> handle_restored_chunk = [](ChunkId) {};
    // See StripeLocator.
    std::function<void(InodeId, const StripeReference&, Callback<void>)> locate_stripe;
    // These two carry PeerHeartbeatReply.live_sessions. The TargetId is the reply's receiver.
    std::function<void(TargetId, wire::PeerHeartbeatReply&)> extend_heartbeat_reply =
        [](TargetId, wire::PeerHeartbeatReply&) {};
    std::function<void(const wire::PeerHeartbeatReply&)> handle_heartbeat_reply =
        [](const wire::PeerHeartbeatReply&) {};
  };

  static std::unique_ptr<Replicator> create(Dependencies dependencies);
  virtual ~Replicator() = default;

  // The map changed. From the first call on, it has this process's incarnation.
  virtual void handle_map_change() = 0;
  // Events of connections that the target accepted from peers with the role kServer.
  virtual void handle_peer_message(ReceivedMessage message) = 0;
  virtual void handle_peer_close(ConnectionId connection) = 0;
  virtual void repair_chunk(ChunkId chunk) = 0;
  // A client has sent file bytes, so resyncs yield to clients for a while.
  virtual void record_client_load() = 0;

  // True if this target is the group's primary, has recovered it, and holds its backups' lease
  // now. Then no other target can have committed anything that the local store lacks, and the
  // store's metadata may be used. It includes uncommitted mutations: see wait_for_commit().
  [[nodiscard]] virtual bool is_serving(GroupId group) = 0;

  // The following require is_serving().

  [[nodiscard]] virtual Version get_committed_version(GroupId group) = 0;
  // False if a member of the group has only the space left that clients' writes need.
  [[nodiscard]] virtual bool accepts_moves(GroupId group) = 0;
  [[nodiscard]] virtual SpaceVerdict check_space(GroupId group, const SpaceDemand& demand) = 0;
  // Asks the backups for the credit that check_space() lacks. ENOSPC: one has refused.
  virtual void request_space(GroupId group, const SpaceDemand& demand, Callback<void> callback) = 0;
  // Calls SpaceLedger::update_grant() on every member. ENOSPC: one has refused.
  virtual void update_grant(GroupId group, InodeId inode, const SpaceLedger::GrantRequest& request,
                            Callback<void> callback) = 0;
  // Returns the damage that scrubs and resyncs have found. Unlike the others, it also works while
  // the primary does not serve.
  [[nodiscard]] virtual const replication::FindingList& get_findings(GroupId group) = 0;
  // True if a scrub has compared all replicas, so that the findings have every older difference.
  [[nodiscard]] virtual bool has_compared_all_replicas(GroupId group) = 0;
  // The result is true if the file has a size on a backup, or a holder is not streaming. EAGAIN:
  // one was detached. The callback does not run once this target is no longer the primary.
  virtual void probe_backups(GroupId group, InodeId inode, Callback<bool> callback) = 0;
  // Orders a kWrite or kTruncate, assigns its version and applies it to the local store before
  // it returns. Succeeds once it is committed. A client's write must have passed check_space().
  // ENOSPC: a member is full and nothing was changed. Successful callbacks of a group run in order.
  // `keeps_data_version` has an effect only while can_undo_rewrites() is true.
  virtual void submit(Mutation mutation, Callback<void> callback) = 0;
  // Succeeds once every mutation submitted to the group so far is committed.
  virtual void wait_for_commit(GroupId group, Callback<void> callback) = 0;
  // Returns committed bytes that include every mutation submitted before this call. Repairs
  // corrupt bytes from a replica, and fails with EIO if none has them.
  virtual void read(ChunkId chunk, ByteRange range, Callback<ChunkData> callback) = 0;

  // Adds the delays of heartbeats and commits since the previous call to `report`.
  virtual void take_member_delays(wire::PerformanceReport& report) = 0;
  // Sets the resync, repair, scrub and group fields.
  virtual void fill_report(wire::TargetReport& report) const = 0;
};

}  // namespace seamfs
