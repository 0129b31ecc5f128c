#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "shared/common/runtime.h"
#include "shared/protocol/inode_lease.h"

namespace seamfs {

// A client's inodes and their names, with the leases that keep them current (M11). It holds no
// sizes. Returned pointers are valid until the next change.
class InodeCache {
 public:
  using Name = std::pair<InodeId, std::string>;  // With its directory.
  using ReleaseSender = std::function<void(wire::InodeLeaseList)>;

  InodeCache(Runtime& runtime, ReleaseSender send_releases)
      : runtime_(runtime), send_releases_(std::move(send_releases)) {}

  // These take the manager's messages in the order of their arrival.
  void handle_grant(TimePoint renewal_send_time);
  void handle_reply(const wire::NamespaceReply& reply);
  void handle_revokes(const wire::InodeLeaseList& revokes);
  // The leases stay in use until the first of those messages on the new connection.
  void handle_reconnect();
  void handle_session_end();

  // The manager revokes no lease for this client's own change. So the leases that it affects are
  // unusable from its start, and are lowered before its reply is handled or when it fails.
  void start_change(const wire::NamespaceRequest& request);
  void finish_change(const wire::NamespaceRequest& request);
  void release_data_lease(InodeId inode);
  // As Client::hold_name() and Client::release_name().
  [[nodiscard]] bool hold_name(const Name& name, InodeId inode);
  void release_name(InodeId inode);

  // These return null without a usable lease of `level`, or of level NAME.
  const wire::Inode* find_leased(InodeId inode, LeaseLevel level);
  const wire::Inode* find_leased(const Name& name);
  // Identifies an uninterrupted lease of level DATA. Returns 0 if none is usable.
  [[nodiscard]] uint64_t get_data_lease_id(InodeId inode) const;
  // These may return outdated values.
  [[nodiscard]] const wire::Inode* find_last_known(InodeId inode) const;
  [[nodiscard]] const Name* find_last_name(InodeId inode) const;
  // No lease is usable from then on, unless a manager grants another renewal.
  [[nodiscard]] TimePoint get_validity_end() const { return validity_end_; }
  [[nodiscard]] bool is_valid() const { return runtime_.get_time() < validity_end_; }

  // The entry of an open file is not evicted.
  void pin(const wire::Inode& inode);
  void unpin(InodeId inode);
  // Neither is that of a root: a mount needs its own to lower the size of an open file.
  void set_mount_root(InodeId inode);
  [[nodiscard]] bool is_root(InodeId inode) const {
    return inode == kRootInode || inode == mount_root_;
  }
  // Returns at most `max_count` open files that lack a usable lease of level NAME.
  [[nodiscard]] std::vector<InodeId> list_unconfirmed_files(size_t max_count) const;
  // Whether an open file has set-ID bits, or no lease that excludes them. Ignores the validity.
  [[nodiscard]] bool may_have_set_id_bits(InodeId inode) const {
    return set_id_candidates_.contains(inode);
  }
  // The same for any open file. Thread-safe.
  [[nodiscard]] bool has_set_id_candidates() const { return has_set_id_candidates_; }
  // `handler` gets each directory whose lease falls below level NAME. It must not call this cache.
  void set_directory_handler(std::function<void(InodeId)> handler) {
    directory_handler_ = std::move(handler);
  }
  // As Client::set_permission_handler().
  void set_permission_handler(std::function<void(InodeId)> handler) {
    permission_handler_ = std::move(handler);
  }
  // The same for each open file whose lease falls below level ATTRIBUTES.
  void set_attribute_handler(std::function<void(InodeId)> handler) {
    attribute_handler_ = std::move(handler);
  }

 private:
  struct Entry {
    wire::Inode inode;  // Has id 0 if a revoke has overtaken the first grant.
    Name name;
    LeaseLevel level = wire::InodeLease::NONE;
    uint64_t last_id = 0;  // Of the newest grant or revoke.
    uint64_t last_grant_id = 0;
    uint64_t data_lease_id = 0;
    bool is_pinned = false;
    std::list<InodeId>* recency_list = nullptr;  // Null if the entry is not evicted.
    std::list<InodeId>::iterator recency_position;
  };

  struct Hold {
    explicit Hold(Runtime& runtime) : timer(runtime) {}

    std::vector<wire::InodeLease> revokes;  // Not acknowledged yet.
    Timer timer;
  };

  void drop_earlier_leases();
  void drop_all_leases();
  void apply_grant(const wire::Inode& inode, const wire::InodeLease& lease);
  [[nodiscard]] LeaseLevel get_usable_level(InodeId inode, const Entry& entry) const;
  void set_level(InodeId inode, Entry& entry, LeaseLevel level);
  void notify_permission_handler(InodeId inode, const Entry& entry);
  void lower_level(InodeId inode, LeaseLevel level);
  void update_open_file_sets(InodeId inode, const Entry& entry);
  void record_use(InodeId inode, Entry& entry);
  void evict_entries();
  void queue_release(InodeId inode, LeaseLevel level, uint64_t id);
  void send_releases();

  Runtime& runtime_;
  const ReleaseSender send_releases_;
  std::function<void(InodeId)> directory_handler_;
  std::function<void(InodeId)> permission_handler_;
  std::function<void(InodeId)> attribute_handler_;
  std::map<InodeId, Entry> entries_;
  absl::flat_hash_map<Name, InodeId> inode_by_name_;  // Of the leases of level NAME or higher.
  // Least recently used first. A scan of many files evicts no directory.
  std::list<InodeId> recent_files_;
  std::list<InodeId> recent_directories_;
  InodeId mount_root_ = kRootInode;
  uint64_t max_evicted_id_ = 0;  // A grant up to this ID may precede an evicted revoke.
  uint64_t last_data_lease_id_ = 0;
  TimePoint validity_end_ = TimePoint::min();
  bool has_connected_ = false;
  bool has_earlier_leases_ = false;  // Of an earlier connection.
  wire::InodeLeaseList releases_;    // Not sent yet.

  std::multiset<std::pair<InodeId, LeaseLevel>> changing_inodes_;  // With the compatible level.
  std::multiset<Name> changing_names_;
  std::map<InodeId, Hold> holds_;

  std::set<InodeId> open_files_;
  std::set<InodeId> unleased_open_files_;  // Below level NAME.
  std::set<InodeId> set_id_candidates_;
  std::atomic<bool> has_set_id_candidates_ = false;
};

}  // namespace seamfs
