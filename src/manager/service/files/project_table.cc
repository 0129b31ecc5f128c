#include "manager/service/files/project_table.h"

#include <sys/stat.h>

#include <algorithm>

#include "manager/service/storage/keys.h"
#include "shared/common/arithmetic.h"

namespace seamfs {
namespace {

// A file in the trash keeps one name. The top directory does not use its own quota.
uint32_t count_names(const wire::Inode& inode, ProjectId project) {
  if (project == 0 || project == inode.id()) return 0;
  return S_ISDIR(inode.mode()) ? 1 : std::max(inode.link_count(), 1U);
}

Status check_limits(const ProjectTable::Project& project, ProjectTable::Usage added) {
  const metadata::ProjectRecord& record = project.record;
  const auto check_limit = [&](const char* unit, uint64_t limit, uint64_t used,
                               uint64_t count) -> Status {
    if (count <= subtract_saturating(limit, used)) return {};
    return make_error(EDQUOT,
                      "directory={} uses {} of its quota of {} {}, with its reservations and "
                      "trash, and cannot take {} more; see `seamfs quota list`",
                      record.id(), used, limit, unit, count);
  };
  if (record.has_max_bytes()) {
    SEAMFS_RETURN_IF_ERROR(
        check_limit("bytes", record.max_bytes(), project.total.byte_count, added.byte_count));
  }
  if (!record.has_max_name_count()) return {};
  return check_limit("names", record.max_name_count(), project.total.name_count, added.name_count);
}

}  // namespace

void ProjectTable::compute_totals() {
  for (auto& [id, project] : projects_) project.total = {};
  for (const auto& [id, project] : projects_) {
    add_to_totals(id, {project.record.used_bytes(), project.record.name_count()});
  }
  has_limit_change_ = true;
}

std::vector<const ProjectTable::Project*> ProjectTable::list_enclosing_projects(
    ProjectId id) const {
  std::vector<const Project*> projects;
  // Renames during interrupted assignments could link the projects in a cycle.
  for (auto entry = projects_.find(id);
       entry != projects_.end() && std::ranges::count(projects, &entry->second) == 0;
       entry = projects_.find(entry->second.record.parent_id())) {
    projects.push_back(&entry->second);
  }
  return projects;
}

bool ProjectTable::is_top_directory(const metadata::InodeRecord& record) const {
  const auto entry = projects_.find(record.inode().id());
  return entry != projects_.end() && !entry->second.record.is_removed();
}

bool ProjectTable::lacks_bytes(ProjectId id) const {
  return std::ranges::any_of(list_enclosing_projects(id), &Project::lacks_bytes);
}

Status ProjectTable::check_quota(ProjectId id, Usage added) const {
  for (const Project* project : list_enclosing_projects(id)) {
    SEAMFS_RETURN_IF_ERROR(check_limits(*project, added));
  }
  return {};
}

Status ProjectTable::check_creation(const metadata::InodeRecord& directory, uint32_t mode) const {
  return check_quota(directory.project_id(), {S_ISREG(mode) ? 1U : 0U, 1});
}

Status ProjectTable::check_new_name(const metadata::InodeRecord& file,
                                    const metadata::InodeRecord& directory) const {
  if (file.inode().link_count() != 0) {
    SEAMFS_RETURN_IF_ERROR(check_move(file, directory));
    return check_quota(directory.project_id(), {0, 1});
  }
  const auto charged_projects = list_enclosing_projects(file.project_id());
  for (const Project* project : list_enclosing_projects(directory.project_id())) {
    if (std::ranges::count(charged_projects, project) != 0) break;
    SEAMFS_RETURN_IF_ERROR(
        check_limits(*project, {std::max<uint64_t>(file.charged_bytes(), 1), 1}));
  }
  return {};
}

Status ProjectTable::check_move(const metadata::InodeRecord& record,
                                const metadata::InodeRecord& directory) const {
  const ProjectId source = is_top_directory(record)
                               ? projects_.at(record.inode().id()).record.parent_id()
                               : record.project_id();
  if (source == directory.project_id()) return {};
  return make_error(EXDEV, "inode={} and directory={} are under different quotas, so copy it",
                    record.inode().id(), directory.inode().id());
}

void ProjectTable::charge_inode(metadata::InodeRecord& record, ProjectId id, uint64_t byte_count) {
  const ProjectId old_id = record.project_id();
  const Usage old_charge{record.charged_bytes(), record.charged_name_count()};
  record.set_project_id(id);
  record.set_charged_bytes(id != 0 ? byte_count : 0);
  record.set_charged_name_count(count_names(record.inode(), id));
  Usage delta{record.charged_bytes(), record.charged_name_count()};
  if (id == old_id) {
    delta = {delta.byte_count - old_charge.byte_count, delta.name_count - old_charge.name_count};
  } else {
    add_usage(old_id, {-old_charge.byte_count, -old_charge.name_count});
  }
  add_usage(id, delta);
  erase_if_unused(old_id);
}

void ProjectTable::add_usage(ProjectId id, Usage delta) {
  const auto entry = projects_.find(id);
  if (entry == projects_.end() || (delta.byte_count == 0 && delta.name_count == 0)) return;
  metadata::ProjectRecord& record = entry->second.record;
  record.set_used_bytes(record.used_bytes() + delta.byte_count);
  record.set_name_count(record.name_count() + delta.name_count);
  state_.put_record(keys::make_key(keys::kProject, id), record);
  add_to_totals(id, delta);
}

void ProjectTable::add_to_totals(ProjectId id, Usage delta) {
  for (const Project* enclosing : list_enclosing_projects(id)) {
    Project& project = projects_.at(enclosing->record.id());
    const bool lacked_bytes = project.lacks_bytes();
    project.total.byte_count += delta.byte_count;
    project.total.name_count += delta.name_count;
    has_limit_change_ |= project.lacks_bytes() != lacked_bytes;
  }
}

void ProjectTable::save_project(metadata::ProjectRecord record) {
  metadata::ProjectRecord& stored = projects_[record.id()].record;
  record.set_used_bytes(stored.used_bytes());
  record.set_name_count(stored.name_count());
  stored = std::move(record);
  state_.put_record(keys::make_key(keys::kProject, stored.id()), stored);
  compute_totals();
}

void ProjectTable::erase_if_unused(ProjectId id) {
  const auto entry = projects_.find(id);
  if (entry == projects_.end() || !entry->second.record.is_removed() ||
      entry->second.record.name_count() != 0) {
    return;
  }
  const ProjectId parent_id = entry->second.record.parent_id();
  projects_.erase(entry);
  state_.delete_record(keys::make_key(keys::kProject, id));
  for (auto& [child_id, child] : projects_) {
    if (child.record.parent_id() != id) continue;
    child.record.set_parent_id(parent_id);
    state_.put_record(keys::make_key(keys::kProject, child_id), child.record);
  }
}

}  // namespace seamfs
