#pragma once

#include <map>
#include <set>
#include <vector>

#include "manager/service/disk_client.h"
#include "manager/service/files/inode_table.h"
#include "manager/service/servers/server_registry.h"
#include "shared/placement/capacity.h"

namespace seamfs {

// The space that files have reserved and not written yet (M10). Measures their progress, and
// publishes the bytes that each target must keep free for them. See docs/capacity.md.
class ReservationTable {
 public:
  ReservationTable(ControlState& state, DiskClient& disks, const ServerRegistry& servers,
                   const OpenFileTable& open_files, InodeTable& inodes)
      : state_(state), disks_(disks), servers_(servers), open_files_(open_files), inodes_(inodes) {}

  void load_reservation(const metadata::ReservationRecord& record);
  void load_reserved_space(const metadata::ReservedSpaceRecord& record);

  // These may fail with kCacheMiss, and have no effect if they fail.
  Result<wire::NamespaceReply> reserve_space(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> unreserve_space(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> list_reservations(const wire::NamespaceRequest& call);

  // These ignore a file without a reservation.
  void release_reservation(InodeId inode);
  void handle_truncation(InodeId inode, uint64_t size);
  // The file has no name. It keeps its reservation while a session other than `deleter` has it
  // open.
  void handle_deletion(InodeId inode, SessionId deleter = 0);

  // Called periodically.
  void advance_measurement();
  // Called at the end of each batch.
  void publish_reserved_space();

  [[nodiscard]] bool has_reservation(InodeId inode) const { return reservations_.contains(inode); }
  // Returns what the file stores once its reservation is written, or 0 without one.
  [[nodiscard]] uint64_t get_final_stored_bytes(InodeId inode) const;
  // As total_bytes, but excludes what other users of the servers' file systems have stored.
  [[nodiscard]] uint64_t compute_own_capacity(SpaceTable space) const;
  [[nodiscard]] uint64_t count_unwritten_bytes() const;
  // The free bytes include the trash, and exclude the unwritten bytes.
  [[nodiscard]] FileCapacity compute_unreserved_capacity() const;
  void fill_status(wire::ClusterStatus& status) const;

 private:
  [[nodiscard]] Status check_free_space(const wire::Actor& actor, uint64_t added_bytes,
                                        const std::string& path) const;
  [[nodiscard]] FileCapacity compute_capacity_with_trash(const SpaceTable& space) const;
  void save_reservation(const metadata::ReservationRecord& record);
  void release_if_unwritable(InodeId inode);
  void record_progress(const wire::StoredFile& file);

  ControlState& state_;
  DiskClient& disks_;
  const ServerRegistry& servers_;
  const OpenFileTable& open_files_;
  InodeTable& inodes_;
  std::map<InodeId, metadata::ReservationRecord> reservations_;

  InodeId next_measured_inode_ = 0;
  // The files of the running measurement whose reservation has not changed since it started.
  std::set<InodeId> measured_inodes_;
  bool is_measuring_ = false;
  bool is_publication_urgent_ = false;  // A reservation may have grown.
  // Active times.
  TimePoint next_measurement_time_;
  TimePoint next_publication_time_;
};

}  // namespace seamfs
