#include "manager/service/files/quota_service.h"

#include <sys/stat.h>

#include <algorithm>

#include "manager/service/files/audit_log.h"
#include "shared/common/arithmetic.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

using metadata::InodeRecord;
using metadata::ProjectRecord;

constexpr size_t kMaxProjectCount = 10'000;
constexpr int kMaxAssignedCount = 1000;
constexpr size_t kMaxAwaitedCount = 5000;
constexpr int kQuotasPerPage = 250;

void apply_limits(const wire::NamespaceRequest::SetQuota& request, ProjectRecord& project) {
  if (request.has_max_bytes()) project.set_max_bytes(request.max_bytes());
  if (request.has_max_name_count()) project.set_max_name_count(request.max_name_count());
  if (request.is_removal() || project.max_bytes() == UINT64_MAX) project.clear_max_bytes();
  if (request.is_removal() || project.max_name_count() == UINT64_MAX) {
    project.clear_max_name_count();
  }
  project.set_is_removed(request.is_removal());
}

std::string describe_limits(const ProjectRecord& project) {
  const auto format_limit = [](bool is_limited, uint64_t limit) {
    return is_limited ? std::to_string(limit) : "unlimited";
  };
  return fmt::format("bytes={} names={}",
                     format_limit(project.has_max_bytes(), project.max_bytes()),
                     format_limit(project.has_max_name_count(), project.max_name_count()));
}

}  // namespace

Result<wire::NamespaceReply> QuotaService::set_quota(const wire::NamespaceRequest& call) {
  auto directory = inodes_.find_inode(call.inode());
  SEAMFS_RETURN_IF_ERROR(directory);
  const auto path = inodes_.find_path(*directory);
  SEAMFS_RETURN_IF_ERROR(path);
  if (!S_ISDIR(directory->inode().mode())) {
    return make_error(ENOTDIR, "{} is not a directory", quote_bytes(*path));
  }
  const bool is_removal = call.set_quota().is_removal();
  const auto entry = projects_.get_projects().find(call.inode());
  const bool is_new = entry == projects_.get_projects().end();
  if (is_new && is_removal) return make_error(ENODATA, "{} has no quota", quote_bytes(*path));
  if (is_new && projects_.get_projects().size() >= kMaxProjectCount) {
    return make_error(ENOSPC, "{} directories have a quota, which is the limit", kMaxProjectCount);
  }
  ProjectRecord project = is_new ? ProjectRecord() : entry->second.record;
  project.set_id(call.inode());
  if (!projects_.is_top_directory(*directory)) project.set_parent_id(directory->project_id());
  apply_limits(call.set_quota(), project);
  projects_.save_project(project);
  projects_.charge_inode(*directory, is_removal ? project.parent_id() : project.id(), 0);
  inodes_.save_inode(*directory);
  append_audit_event(state_, {is_removal ? "remove-quota" : "set-quota", &call.actor(),
                              call.inode(), *path, is_removal ? "" : describe_limits(project)});
  return wire::NamespaceReply();
}

Result<wire::NamespaceReply> QuotaService::assign_project(const wire::NamespaceRequest& call) {
  const auto& ids = call.assign_project().inodes();
  if (ids.size() > kMaxAssignedCount) {
    return make_error(E2BIG, "inode_count={} exceeds {}", ids.size(), kMaxAssignedCount);
  }
  // As after a miss, the call is repeated with each batch.
  if (meter_.get_awaited_count() > (ids.empty() ? 0 : kMaxAwaitedCount)) {
    return std::unexpected(Error{kCacheMiss});
  }
  const auto directory = inodes_.find_inode(call.inode());
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  std::map<InodeId, InodeRecord> records;
  for (const InodeId id : ids) {
    auto record = inodes_.find_inode(id);
    if (!record && record.error().code != ESTALE) status = std::unexpected(record.error());
    if (record && id != call.inode()) records.emplace(id, *std::move(record));
  }
  SEAMFS_RETURN_IF_ERROR(directory);
  SEAMFS_RETURN_IF_ERROR(status);
  wire::NamespaceReply reply;
  for (auto& [id, record] : records) {
    if (!needs_assignment(record, *directory)) continue;
    // Large records exceed one transaction. The repeated call assigns the rest.
    if (reply.has_assigned_inodes() && state_.is_batch_full()) {
      return std::unexpected(Error{kCacheMiss});
    }
    assign_inode(record, directory->project_id());
    reply.set_has_assigned_inodes(true);
    meter_.await_measurement(id);
  }
  if (call.assign_project().measures_all_files()) {
    for (const auto& [id, record] : records) meter_.await_measurement(id);
  }
  return reply;
}

bool QuotaService::needs_assignment(const InodeRecord& record, const InodeRecord& directory) const {
  if (projects_.check_move(record, directory)) return false;
  // It may have been renamed since the listing. A record of format 1 or 2 has no name. A file with
  // several names belongs to the project of its first, if that has one.
  const InodeId directory_id = directory.inode().id();
  const auto old_projects = projects_.list_enclosing_projects(record.project_id());
  const bool has_project = !old_projects.empty() && !old_projects.front()->record.is_removed();
  if (has_project && directory.project_id() == 0 && !record.other_links().empty()) return false;
  return record.name().empty() || record.directory() == directory_id ||
         (!has_project && std::ranges::count(record.other_links(), directory_id,
                                             &InodeRecord::Link::directory) != 0);
}

void QuotaService::assign_inode(InodeRecord& record, ProjectId id) {
  if (projects_.is_top_directory(record)) {
    ProjectRecord nested = projects_.get_projects().at(record.inode().id()).record;
    nested.set_parent_id(id);
    projects_.save_project(std::move(nested));
  } else {
    projects_.charge_inode(record, id, record.charged_bytes());
    inodes_.save_inode(record);
  }
}

Result<wire::NamespaceReply> QuotaService::list_quotas(const wire::NamespaceRequest& call) {
  wire::NamespaceReply reply;
  if (call.list_quotas().is_nearest()) {
    const auto record = inodes_.find_inode(call.inode());
    SEAMFS_RETURN_IF_ERROR(record);
    for (const auto* project : projects_.list_enclosing_projects(record->project_id())) {
      if (reply.quotas().empty()) SEAMFS_RETURN_IF_ERROR(add_quota(*project, reply));
    }
    return reply;
  }
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  const auto& projects = projects_.get_projects();
  for (auto entry = projects.lower_bound(call.inode());
       entry != projects.end() && reply.quotas_size() < kQuotasPerPage; ++entry) {
    if (const Status added = add_quota(entry->second, reply); !added) status = added;
  }
  SEAMFS_RETURN_IF_ERROR(status);
  return reply;
}

Status QuotaService::add_quota(const ProjectTable::Project& project, wire::NamespaceReply& reply) {
  const ProjectRecord& record = project.record;
  if (record.is_removed()) return {};
  wire::NamespaceReply::Quota& quota = *reply.add_quotas();
  quota.set_inode(record.id());
  if (record.has_max_bytes()) quota.set_max_bytes(record.max_bytes());
  if (record.has_max_name_count()) quota.set_max_name_count(record.max_name_count());
  quota.set_used_bytes(project.total.byte_count);
  quota.set_name_count(project.total.name_count);
  const auto directory = inodes_.find_inode(record.id());
  SEAMFS_RETURN_IF_ERROR(directory);
  const auto path = inodes_.find_path(*directory);
  SEAMFS_RETURN_IF_ERROR(path);
  quota.set_path(*path);
  return {};
}

Result<wire::NamespaceReply> QuotaService::get_capacity(const wire::NamespaceRequest& call) {
  const FileCapacity capacity = reservations_.compute_unreserved_capacity();
  wire::NamespaceReply reply;
  reply.set_total_bytes(capacity.total_bytes);
  reply.set_free_bytes(capacity.free_bytes);
  if (projects_.empty()) return reply;
  const auto record = inodes_.find_inode(call.inode());
  if (!record && record.error().code == ESTALE) return reply;
  SEAMFS_RETURN_IF_ERROR(record);
  // The innermost quota gives the usage, and the tightest one what is free.
  std::optional<uint64_t> used_bytes;
  std::optional<uint64_t> name_count;
  uint64_t free_name_count = UINT64_MAX;
  for (const auto* project : projects_.list_enclosing_projects(record->project_id())) {
    const auto& [limits, total] = *project;
    if (limits.has_max_bytes()) {
      used_bytes = used_bytes.value_or(total.byte_count);
      reply.set_free_bytes(
          std::min(reply.free_bytes(), subtract_saturating(limits.max_bytes(), total.byte_count)));
    }
    if (limits.has_max_name_count()) {
      name_count = name_count.value_or(total.name_count);
      free_name_count =
          std::min(free_name_count, subtract_saturating(limits.max_name_count(), total.name_count));
    }
  }
  if (used_bytes) reply.set_total_bytes(*used_bytes + reply.free_bytes());
  if (name_count) {
    reply.set_total_name_count(*name_count + free_name_count);
    reply.set_free_name_count(free_name_count);
  }
  return reply;
}

void QuotaService::fill_status(wire::ClusterStatus& status) const {
  const auto count = std::ranges::count_if(projects_.get_projects(), [](const auto& entry) {
    return entry.second.lacks_bytes() || entry.second.lacks_names();
  });
  if (count == 0) return;
  status.add_notes(
      fmt::format("{} directories have reached a quota: `seamfs quota list` shows them", count));
}

}  // namespace seamfs
