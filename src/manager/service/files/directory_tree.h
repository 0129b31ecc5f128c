#pragma once

#include <optional>
#include <vector>

#include "manager/service/files/auxiliary_files.h"
#include "manager/service/files/empty_file_checker.h"
#include "manager/service/files/inode_leases.h"
#include "manager/service/files/reservation_table.h"
#include "manager/service/files/trash_table.h"

namespace seamfs {

// The namespace calls that involve names. Each reads all its records before it changes one, so
// a call that fails, with kCacheMiss or otherwise, has no effect.
class DirectoryTree {
 public:
  DirectoryTree(ControlState& state, InodeTable& inodes, TrashTable& trash,
                const OpenFileTable& open_files, const ReservationTable& reservations,
                EmptyFileChecker& empty_files)
      : state_(state),
        inodes_(inodes),
        trash_(trash),
        open_files_(open_files),
        reservations_(reservations),
        empty_files_(empty_files) {}

  // Returns what `request` may change of any inode or its name.
  Result<std::vector<InodeChange>> list_changes(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> look_up(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> create(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> link(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> remove(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> rename(const wire::NamespaceRequest& request);
  Result<wire::NamespaceReply> restore(const wire::NamespaceRequest& request);
  // Calls `callback` later, unless it fails.
  Status read_directory(const wire::NamespaceRequest& request,
                        Callback<wire::NamespaceReply> callback);

 private:
  using InodeRecord = metadata::InodeRecord;

  // A name in a directory, and what it refers to.
  struct Entry {
    InodeRecord directory;
    std::string name;
    std::optional<InodeRecord> target;
  };

  Result<wire::NamespaceReply> add_listed_entries(wire::NamespaceReply reply, const RangePage& page,
                                                  uint32_t max_count);
  Result<InodeRecord> find_directory(InodeId id);
  Result<Entry> find_entry(InodeId directory, const std::string& name);
  // True if the entry `name` of `inode` was deleted before. Damage to a deletion marker of etcd
  // revives it in one member, whose copy is valid and so replaces the others (M6).
  Result<bool> is_obsolete_entry(InodeId directory, const std::string& name, InodeId inode);
  void delete_obsolete_entry(const std::string& key);
  // Fails with EINVAL if `directory` is `ancestor` or lies below it.
  Status check_outside_subtree(InodeRecord directory, InodeId ancestor);
  // As find_main_file_access(), but the creator of a journal counts as a writer of its database.
  Result<MainFileAccess> determine_main_file_access(const wire::NamespaceRequest& request,
                                                    const InodeRecord& file);
  // True if the removal `request` may delete `file` although that has inherited a protection (M8).
  Result<bool> is_exempt_from_protection(const wire::NamespaceRequest& request,
                                         const InodeRecord& file, bool is_auxiliary);
  // Saves both records.
  void link_entry(InodeRecord& directory, const std::string& name, InodeRecord& child);
  // Saves only the directory.
  void unlink_entry(InodeRecord& directory, const std::string& name, InodeRecord& child);
  void save_directory(InodeRecord& directory, int entry_delta, const wire::Inode& child);
  // Takes an inode that has lost a name by `action`, and returns its attributes. With its last
  // name it enters the trash, or is deleted.
  wire::NamespaceReply drop_link(InodeRecord record, const AuditedAction& action,
                                 wire::FileOrigin origin, bool skips_trash);

  ControlState& state_;
  InodeTable& inodes_;
  ProjectTable& projects_ = inodes_.get_projects();
  TrashTable& trash_;
  const OpenFileTable& open_files_;
  const ReservationTable& reservations_;
  EmptyFileChecker& empty_files_;
};

}  // namespace seamfs
