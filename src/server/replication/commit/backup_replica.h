#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "server/replication/commit/backup_space.h"
#include "server/replication/commit/group_log.h"
#include "server/replication/resync/listing.h"

namespace seamfs::replication {

// Applies one stream from a group's primary to the local copy. Must be owned by a shared_ptr.
class BackupReplica : public std::enable_shared_from_this<BackupReplica> {
 public:
  // `view` is the newest description of the group that this target has seen.
  BackupReplica(ReplicationContext& context, GroupLog& log, const wire::Group& view, Route route);

  [[nodiscard]] const Route& get_route() const { return route_; }
  void reply_to_attach(const wire::Attach& attach);
  Status handle_request(const wire::GroupMessage& request, MessagePayload payload);
  // Tells the primary if the store has become full or has space again.
  void check_space();

 private:
  enum class State { kAttached, kResyncing, kStreaming, kFailed };
  // What the primary's listing has shown of the file that is being compared.
  struct ListedFile {
    InodeId inode = 0;
    uint64_t size_floor = UINT64_MAX;
    bool has_equal_state = false;  // The size floor and the modification time equal this copy's.
    uint64_t untruncated_end_index = 0;  // This copy has missed no truncate of the chunks below it.
  };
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
  Status apply_copy(const wire::GroupMessage& request, MessagePayload payload);
  void record_truncate_evidence(ListingKey key, const ListingValue& value);
  [[nodiscard]] bool is_listed_file_unchanged(ListingKey compared_end) const;
  void raise_untruncated_end_index(uint64_t end_index);
  // Returns the part of `chunk` of which this copy is known to have missed no truncate.
  [[nodiscard]] ByteRange get_untruncated_range(ChunkId chunk,
                                                const wire::GroupMessage& request) const;
  // True if the local mutation `version` is known to precede `copy` in the primary's history.
  [[nodiscard]] bool precedes_copy(Version version, const wire::ChunkCopy& copy) const;
  // Which of the local bytes that the copy in `request` lacks may stay.
  enum class Retention { kNone, kPartial, kAll };
  [[nodiscard]] Retention select_retention(ChunkId chunk, const wire::GroupMessage& request,
                                           const ExtentList& extents) const;
  // Adds the bytes of `local` that the primary has lost. Returns false if there are none.
  bool add_lost_bytes(const ChunkData& local, const wire::GroupMessage& request,
                      Mutation& replacement) const;
  void set_file_state(InodeId inode, uint64_t size_floor, int64_t modification_time_ns,
                      uint64_t stored_layout);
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
  Version known_commit_;              // Of the copy before its resync.
  bool was_exact_ = false;            // Likewise.
  std::set<InodeId> changed_inodes_;  // By the resync, or by a possibly uncommitted mutation.
  ListedFile listed_file_;
  std::map<InodeId, uint64_t> untruncated_end_indexes_;  // Of the files that differ.
  std::set<InodeId> inodes_with_kept_chunks_;            // Their totals cannot match.
  std::set<ChunkId> kept_chunks_;  // They have bytes that the primary's copy lacked.
  // The chunk that the first held request replaces, if its retention is kPartial.
  std::optional<ChunkData> replaced_chunk_;
  Version durable_version_;
  bool is_acknowledgement_scheduled_ = false;
  bool is_reported_full_ = false;
  bool is_shortage_reported_ = false;
  bool is_move_refusal_reported_ = false;
};

}  // namespace seamfs::replication
