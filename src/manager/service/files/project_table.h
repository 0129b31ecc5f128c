#pragma once

#include <map>
#include <vector>

#include "manager/service/control_state.h"

namespace seamfs {

// The inode of the project's top directory. 0: none.
using ProjectId = InodeId;

// The projects, which are directory trees that may be nested, with their quotas and usage (M15).
// An inode gets its directory's project when it is created, and no name in another. Each change of
// an inode's charge is in the transaction that changes its project's usage.
class ProjectTable {
 public:
  struct Usage {
    uint64_t byte_count = 0;
    uint64_t name_count = 0;
  };
  struct Project {
    metadata::ProjectRecord record;
    Usage total;  // Includes the projects in it.

    [[nodiscard]] bool lacks_bytes() const {
      return record.has_max_bytes() && total.byte_count >= record.max_bytes();
    }
    [[nodiscard]] bool lacks_names() const {
      return record.has_max_name_count() && total.name_count >= record.max_name_count();
    }
  };

  explicit ProjectTable(ControlState& state) : state_(state) {}

  void load_project(const metadata::ProjectRecord& record) { projects_[record.id()] = {record}; }
  // Must follow the last load_project().
  void compute_totals();

  [[nodiscard]] bool empty() const { return projects_.empty(); }
  [[nodiscard]] const std::map<ProjectId, Project>& get_projects() const { return projects_; }
  // Returns the project and those that contain it, innermost first. Includes removed ones.
  [[nodiscard]] std::vector<const Project*> list_enclosing_projects(ProjectId id) const;
  // True for the top directory of a project that is not removed.
  [[nodiscard]] bool is_top_directory(const metadata::InodeRecord& record) const;
  // True if the project, or one that contains it, has reached its quota on bytes.
  [[nodiscard]] bool lacks_bytes(ProjectId id) const;
  // True if lacks_bytes() may have changed for a project since the previous call.
  [[nodiscard]] bool take_limit_change() { return std::exchange(has_limit_change_, false); }

  // These fail with EDQUOT.
  [[nodiscard]] Status check_quota(ProjectId id, Usage added) const;
  [[nodiscard]] Status check_creation(const metadata::InodeRecord& directory, uint32_t mode) const;
  // For a hard link or a restore. Also fails as check_move() if the file has a name.
  [[nodiscard]] Status check_new_name(const metadata::InodeRecord& file,
                                      const metadata::InodeRecord& directory) const;
  // Fails with EXDEV if `directory` is in another project than the present name of `record`.
  [[nodiscard]] Status check_move(const metadata::InodeRecord& record,
                                  const metadata::InodeRecord& directory) const;

  // Replaces the inode's charge, and counts its present names. The caller saves `record`.
  void charge_inode(metadata::InodeRecord& record, ProjectId id, uint64_t byte_count);
  void recount_names(metadata::InodeRecord& record) {
    charge_inode(record, record.project_id(), record.charged_bytes());
  }
  // Adds the project, or replaces all of it but its usage.
  void save_project(metadata::ProjectRecord record);

 private:
  // Unsigned arithmetic wraps, so `delta` may be negative.
  void add_usage(ProjectId id, Usage delta);
  void add_to_totals(ProjectId id, Usage delta);
  void erase_if_unused(ProjectId id);

  ControlState& state_;
  std::map<ProjectId, Project> projects_;
  bool has_limit_change_ = false;
};

}  // namespace seamfs
