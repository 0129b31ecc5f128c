#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "client/data/open_file.h"
#include "client/data/saved_reads.h"

namespace seamfs::client {

// All state of a live session: the shared components and the table of open files. Destroying it
// drops the cache and every pending callback.
class DataPath : private RequestRouter::Listener {
 public:
  struct FileEntry {
    std::unique_ptr<OpenFile> file;
    size_t reference_count = 0;  // Handles and running operations.
  };

  DataPath(Runtime& runtime, Network& network, SessionView& session, const ClientOptions& options,
           ClientStatistics& statistics);
  ~DataPath() override { budget_.stop(); }

  void handle_map_change();
  void close_connections() { router_.stop(); }
  // The session has ended, and with it all unsaved bytes.
  void report_lost_files();

  // Opens the file if necessary, and adds a reference.
  FileEntry& acquire_file(const FileLayout& layout);
  // Returns null if the file is not open.
  FileEntry* find_file(InodeId inode);
  [[nodiscard]] bool is_file_in_use(InodeId inode) const;
  // After the last reference, the file is saved, its leases are released and its cache is dropped.
  void release_file(FileEntry& entry);

  [[nodiscard]] const Context& get_context() const { return context_; }
  [[nodiscard]] const CallbackScope& get_scope() const { return scope_; }
  SizeQueries& get_sizes() { return sizes_; }
  SavedReads& get_saved_reads() { return saved_reads_; }
  HeldLocks& get_locks() { return locks_; }
  [[nodiscard]] ClientStatistics get_statistics() const;
  [[nodiscard]] wire::DataPathReport make_report() const;

 private:
  // A callback's group, route version and ID.
  using CallbackKey = std::tuple<GroupId, uint64_t, uint64_t>;

  void handle_lookup_revoke(InodeId inode, ByteRange range) override;
  void handle_refused_overwrite(InodeId inode, ByteRange range) override;
  void fill_report(GroupId group, wire::LeaseReport& report) override;
  void handle_callback(const wire::DataResponse& response) override;
  void handle_suspension(const wire::Session& session) override;
  [[nodiscard]] bool has_lost_locks(const wire::Session& session) const;
  void resume_session(uint64_t lease_generation);
  void send_callback_reply(CallbackKey key, InodeId inode, bool is_complete);
  void revoke_group_leases(GroupId group);
  void handle_renewal();
  void close_unused_files();
  void release_unlocked_files();
  [[nodiscard]] uint64_t find_access_token(InodeId inode) const;

  SessionView& session_;
  RequestRouter router_;
  Flusher flusher_;
  MemoryBudget budget_;
  SessionGate gate_;
  ReadStreamCounter read_streams_;
  std::vector<SlotPattern> learned_patterns_;
  Context context_;
  CallbackScope scope_;
  SizeQueries sizes_;
  SavedReads saved_reads_;
  HeldLocks locks_;
  std::map<InodeId, FileEntry> files_;
  std::map<GroupId, Revision> loss_revisions_;  // Of the accepted losses in the last map.
  std::vector<InodeId> unused_files_;
  // Closed, but with locks. They stay declared, so their groups' new primaries await a report (L7).
  std::map<InodeId, FileLayout> locked_files_;
  Timer locked_file_timer_{context_.runtime};
  absl::btree_set<CallbackKey> running_callbacks_;
  CoalescedTask close_task_;
};

}  // namespace seamfs::client
