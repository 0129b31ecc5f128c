#pragma once

#include "server/service/files/wait_queues.h"
#include "server/service/leases/callback_tracker.h"
#include "server/service/leases/lease_table.h"
#include "server/service/leases/lookup_leases.h"

namespace seamfs::server {

// Grants, queues and revokes the leases of one group (L1, L2).
//
// Requests whose needed ranges overlap are granted in order of arrival, and no other grant takes
// bytes that a queued request needs. A request therefore waits only for the current holders and
// for earlier requests.
class LeaseService {
 public:
  LeaseService(GroupContext& group, CallbackTracker& callbacks);

  // These three require can_serve().
  void handle_request(Request request);
  void process_waiters();
  // Grants a read lease on those of `extents` that no other session holds or needs. The
  // extents must be current.
  void grant_read_lease(const Request& request, const ExtentList& extents, wire::ReadReply& reply);

  // Requires can_grant(), and that no other session holds `range` for writing. Returns false if a
  // write waits for it.
  bool try_grant_lookup_lease(const Request& request, ByteRange range);

  // Removes the queued requests whose blocked writes `flush` overwrites, so that many writers of
  // the same bytes share one commit instead of taking turns.
  std::vector<Request> take_overwritten_requests(const Request& flush);

  void release(LeaseKey key, ByteRange range);
  // Fails if the session has split its leases into too many windows.
  [[nodiscard]] Status check_window_limit(SessionId session) const;
  // Revokes every lease on the file's frozen bytes. Returns true if there is none left.
  bool revoke_frozen_range(InodeId inode);
  // The same for the leases under which clients cache the end of the file (C8).
  bool revoke_tail_leases(InodeId inode);
  void revoke_write_leases(InodeId inode) { revoke_conflicts({.inode = inode}, kWholeFile); }

  // Fails if the leases are invalid, or conflict with those of another session.
  [[nodiscard]] Result<std::vector<Lease>> decode_report(SessionId session,
                                                         const wire::LeaseReport& report) const;
  void replace_session(SessionId session, std::vector<Lease> leases);
  void erase_files(const RangeSet& inodes);

  [[nodiscard]] const LeaseTable& get_table() const { return table_; }
  WaitQueues& get_queues() { return queues_; }
  LookupLeases& get_lookup_leases() { return lookup_leases_; }
  using ReleaseObserver = std::function<void(LeaseKey, ByteRange)>;
  void set_release_observer(ReleaseObserver observer) { release_observer_ = std::move(observer); }

 private:
  void wake_file(InodeId inode);
  void process_queue(InodeId inode, WaitQueues::Queue& queue);
  void mark_overwritable_requests(const Request& granted, WaitQueues::Queue& queue) const;
  // Returns true if no lease conflicts with `access` in `range`.
  bool revoke_conflicts(Access access, ByteRange range);
  void revoke(const Lease& lease, ByteRange range);
  void finish_revoke(LeaseKey key, ByteRange range);
  void grant(Request request);
  // Returns false after taking the request, to handle it again once the index rows are loaded.
  bool load_index(Request& request);
  [[nodiscard]] ByteRange crop_speculation(Access access, const StridedRange& pattern,
                                           ByteRange needed) const;
  // Returns the offset up to which `pattern` is known to have no conflict in `window`.
  [[nodiscard]] uint64_t find_free_end(Access access, const StridedRange& pattern,
                                       ByteRange window) const;
  [[nodiscard]] std::optional<uint64_t> find_first_taken(Access access, const StridedRange& pattern,
                                                         ByteRange window,
                                                         SearchBudget& budget) const;
  [[nodiscard]] bool is_needed_by_queue(InodeId inode, ByteRange range) const;
  [[nodiscard]] Status check_new_lease(LeaseKey key, size_t window_count) const;
  void add_lease(Lease lease, wire::Lease& output);

  GroupContext& group_;
  CallbackTracker& callbacks_;
  LeaseTable table_;
  WaitQueues queues_;
  std::map<LeaseKey, RangeSet> pending_revokes_;
  LookupLeases lookup_leases_{group_, [this](InodeId inode) { wake_file(inode); }};
  ReleaseObserver release_observer_;
};

}  // namespace seamfs::server
