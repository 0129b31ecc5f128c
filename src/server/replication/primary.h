#pragma once

#include <map>
#include <memory>

#include "server/replication/commit_queue.h"
#include "server/replication/group_log.h"
#include "server/replication/resync.h"

namespace seamfs::replication {

// Leads a group for one lease epoch: recovers it (R3, R4), orders and commits its mutations (R1),
// and maintains its in-sync set. Must be owned by a shared_ptr.
class Primary : public std::enable_shared_from_this<Primary> {
 public:
  // Serves only after `old_leases` have ended.
  Primary(ReplicationContext& context, GroupLog& log, const wire::Group& group,
          std::vector<OutstandingLease> old_leases);

  // Fails the waiting callbacks. No other method may be called afterwards.
  void step_down();
  // A newer epoch with the same lease epoch.
  void set_group(const wire::Group& group);
  // Acts on the current map, peers and leases, and repeats requests that may have been lost.
  void reconcile();
  // Lets the backups trim their tails when no entry has followed the last commit.
  void announce_commit();
  void detach_backup(TargetId target);
  Status handle_reply(TargetId target, const Route& route, const wire::GroupMessage& reply,
                      MessagePayload payload);

  // As is_serving(), but ignores an interruption of less than two seconds. For statistics.
  [[nodiscard]] bool has_served_recently();

  // See Replicator.
  [[nodiscard]] bool is_serving();
  // True if `version` continues the log that this primary recovered, and nothing is committed in
  // its lease epoch yet. No client has then seen that the mutation is absent, so a corrupt chunk
  // may be replaced by one that includes it, as if it had been rolled forward.
  [[nodiscard]] bool can_adopt_version(Version version) const;
  void submit(Mutation mutation, Callback<void> callback);
  void wait_for_commit(Callback<void> callback);
  void read(ChunkId chunk, ByteRange range, int repair_count, Callback<ChunkData> callback);

 private:
  struct Follower {
    enum class State {
      kAttaching,
      kAttached,   // Sealed. Waits for the end of the recovery.
      kResyncing,  // Gets the mutations that it can apply. Commits do not wait for it.
      kStreaming,  // Gets every entry. Commits wait for it.
    };
    MemberId member;
    Route route;
    State state = State::kAttaching;
    Version attach_version;
    bool is_exact = false;
    Version durable_version;
    uint64_t view_epoch = 0;
    bool is_full = false;
    std::shared_ptr<Resync> resync;
  };

  // Membership and recovery, in primary_membership.cc.
  [[nodiscard]] bool is_reachable(TargetId target) const;
  void update_followers();
  void attach_follower(TargetId target);
  Status roll_forward(const wire::LogEntry& header, MessagePayload payload);
  void recover_group();
  void synchronize_follower(Follower& follower);
  void start_stream(Follower& follower, Version version);
  void resign_if_damaged();
  void hand_over_if_damaged();
  void check_old_leases();
  [[nodiscard]] MemberSet choose_in_sync_set() const;
  void request_in_sync_set();
  void send_in_sync_request(const MemberSet& members, std::optional<MemberId> successor);

  // Ordering and commit, in primary.cc.
  [[nodiscard]] const Follower* find_streaming_follower(MemberId member) const;
  Task make_durability_recorder(Version version);
  void append_entry(Mutation mutation);
  void handle_acknowledgement(Follower& follower, const wire::Acknowledgement& acknowledgement);
  void advance_commit();
  void notify_if_serving();
  void finish_read(ChunkId chunk, ByteRange range, int repair_count, Version truncate_version,
                   Result<ChunkData> data, Callback<ChunkData> callback);

  ReplicationContext& context_;
  GroupLog& log_;
  wire::Group group_;
  const Version marker_version_;
  CommitQueue commit_queue_;
  std::vector<OutstandingLease> old_leases_;
  Timer old_lease_timer_;
  std::map<TargetId, Follower> followers_;
  MemberSet in_sync_;
  // The in-sync set and all sets requested at this epoch, any of which may be in the map by now.
  MemberSet required_;
  MemberSet last_requested_;
  TimePoint next_request_time_ = TimePoint::min();
  TimePoint last_serving_time_ = TimePoint::min();
  Version durable_version_;
  Version announced_version_;
  Version truncate_version_;  // Of the last truncate.
  bool is_recovered_ = false;
  std::optional<Version> recovered_version_;  // Of an exact copy, before the marker.
  bool is_serving_notified_ = false;
};

}  // namespace seamfs::replication
