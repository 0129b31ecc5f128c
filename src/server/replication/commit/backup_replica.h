#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "server/replication/commit/backup_space.h"
#include "server/replication/commit/group_log.h"
#include "server/replication/resync/copy_reconciler.h"
#include "server/replication/resync/listing.h"
#include "shared/common/callback_scope.h"

namespace seamfs::replication {

// Applies one stream from a group's primary to the local copy.
class BackupReplica {
 public:
  // `view` is the newest description of the group that this target has seen.
  BackupReplica(ReplicationContext& context, GroupLog& log, const wire::Group& view, Route route);

  [[nodiscard]] const Route& get_route() const { return route_; }
  void reply_to_attach(const wire::Attach& attach, const std::vector<OutstandingLease>& old_leases);
  Status handle_request(const wire::GroupMessage& request, MessagePayload payload);
  // Tells the primary if the store has become full or has space again.
  void check_space();

 private:
  enum class State { kAttached, kResyncing, kStreaming, kFailed };
  using HeldRequests = std::deque<std::pair<wire::GroupMessage, MessagePayload>>;

  // Returns false if the request must wait for the store, which then resumes `held_requests_`.
  bool load_index(const wire::GroupMessage& request, const MessagePayload& payload);
  void resume_held_requests();
  Status apply_request(const wire::GroupMessage& request, MessagePayload payload);

  Status start_stream(const wire::StartStream& start);
  Status handle_entry(const wire::LogEntry& header, MessagePayload payload);
  void apply_during_resync(LogEntry entry, Version local_version);
  Status compare_page(const wire::ListingPage& header);
  void compare_totals(const wire::FileTotalsPage& expected);
  void send_digests(uint64_t request_id, ListingKey begin);
  Status answer_probe(InodeId inode);
  Status send_chunk(const wire::MergeRequest& request);
  Status apply_copy(const wire::ChunkCopy& copy, MessagePayload payload);
  // Returns the primary's attributes of the file of `copy`.
  [[nodiscard]] wire::FileAttributes get_file_attributes(const wire::ChunkCopy& copy) const;
  void set_file_state(InodeId inode, const ListingValue& file);
  // Returns the task that acknowledges `version`, and counts `byte_count` as backlog until then.
  Task make_acknowledger(Version version, uint64_t byte_count);
  void schedule_acknowledgement();
  [[nodiscard]] bool refuses_moves() const;

  ReplicationContext& context_;
  GroupLog& log_;
  const wire::Group& view_;
  const Route route_;
  BackupSpace space_{context_, route_};
  State state_ = State::kAttached;
  // Shared with the load in progress, which removes them from the backlog if this backup ends.
  const std::shared_ptr<HeldRequests> held_requests_ = std::make_shared<HeldRequests>();
  std::optional<CopyReconciler> reconciler_;   // During a resync.
  std::string file_metadata_;                  // Of the last copy.
  std::set<InodeId> inodes_with_kept_chunks_;  // Their totals cannot match.
  std::set<ChunkId> kept_chunks_;              // They have bytes that the primary's copy lacked.
  // The chunk that the first held request replaces, if some of its bytes stay.
  std::optional<ChunkData> replaced_chunk_;
  Version durable_version_;
  bool is_acknowledgement_scheduled_ = false;
  bool is_reported_full_ = false;
  bool is_shortage_reported_ = false;
  bool is_move_refusal_reported_ = false;
  CallbackScope scope_;
};

}  // namespace seamfs::replication
