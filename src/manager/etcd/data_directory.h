#pragma once

#include "manager/etcd/options.h"
#include "manager/etcd/start_decision.h"

namespace seamfs {

inline constexpr std::string_view kForeignDirectoryAdvice =
    "Mount the right directory or an empty one in its place.";

// The data directory of the local etcd member:
//   member/           etcd's files
//   member.previous/  the data that was moved aside, until the member has caught up
//   member.kept-N/    data that is not known to be contained in the cluster's history
//   identity          the inode number and creation time of the directory, which a copy lacks,
//                     and the member index
// All changes are durable. Those of member/ require that the member is stopped.
class EtcdDirectory {
 public:
  explicit EtcdDirectory(const EtcdOptions& options)
      : path_(options.data_directory),
        member_count_(options.members.size()),
        member_index_(options.member_index) {}

  [[nodiscard]] DataSummary read_summary() const;
  // Fails with EXDEV for the directory of another member, whose ID etcd would take from the log.
  [[nodiscard]] Status check_member_index() const;
  [[nodiscard]] bool is_catching_up() const;
  [[nodiscard]] uint64_t get_database_bytes() const;  // 0 if there is none.

  // Leaves the member without a log, and catching up.
  Status move_data_aside();
  // Leaves the member without any file. Requires that it has no readable log.
  Status prepare_bootstrap();
  // Gives a member without a log file an empty one, with which etcd asks no peer at its start.
  Status prepare_empty_start(RaftIdentity identity);
  // Clears DataSummary::is_restored.
  Status record_identity();
  // Ends the catching up of a member that serves `head`, and deletes the redundant copies.
  Status finish_catch_up(const metadata::Head& head);

 private:
  // Renames `copy` to an unused member.kept-N. Throws filesystem_error.
  void keep_copy(const std::filesystem::path& copy) const;

  const std::filesystem::path path_;
  const size_t member_count_;
  const uint32_t member_index_;
};

}  // namespace seamfs
