#include "manager/service/files/authorization_table.h"

#include <sys/stat.h>

#include "manager/service/files/audit_log.h"
#include "manager/service/storage/keys.h"
#include "shared/common/client_name.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

constexpr size_t kMaxAuthorizationCount = 10'000;
constexpr int kMaxDirectoryCount = 64;
constexpr int kAuthorizationsPerPage = 16;

}  // namespace

Result<wire::NamespaceReply> AuthorizationTable::set_authorization(
    const wire::NamespaceRequest& call) {
  const wire::Authorization& requested = call.set_authorization();
  const std::string& name = requested.certificate_name();
  SEAMFS_RETURN_IF_ERROR(validate_client_name(name));
  if (requested.is_removed() && state_.map.find_authorization(name) == nullptr) {
    return make_error(ENODATA, "certificate {} has no authorization", quote_bytes(name));
  }
  const auto& authorizations = state_.map.authorizations;
  if (!authorizations.contains(name) && authorizations.size() >= kMaxAuthorizationCount) {
    return make_error(ENOSPC, "{} names have had an authorization, which is the limit",
                      kMaxAuthorizationCount);
  }
  const auto description = describe_directories(requested);
  SEAMFS_RETURN_IF_ERROR(description);
  SEAMFS_RETURN_IF_ERROR(check_read_directories(requested));
  const auto is_withdrawal = withdraws_access(requested);
  SEAMFS_RETURN_IF_ERROR(is_withdrawal);

  wire::MapUpdate change;
  wire::Authorization& record = *change.add_authorizations() = requested;
  record.set_revision(state_.get_next_revision());
  record.set_key(*is_withdrawal ? state_.context.runtime.generate_random()
                                : authorizations.at(name).key());
  state_.put_record(keys::make_authorization_key(name), record);
  state_.change_map(std::move(change));
  append_audit_event(state_, {.name = requested.is_removed() ? "remove-authorization" : "authorize",
                              .actor = &call.actor(),
                              .detail = fmt::format("certificate={}{}", name, *description)});
  wire::NamespaceReply reply;
  if (*is_withdrawal) reply.set_ended_session_count(sessions_.evict_certificate_name(name));
  return reply;
}

Result<std::string> AuthorizationTable::describe_directories(
    const wire::Authorization& authorization) {
  if (authorization.directories_size() > kMaxDirectoryCount) {
    return make_error(E2BIG, "directory_count={} exceeds {}", authorization.directories_size(),
                      kMaxDirectoryCount);
  }
  std::string description;
  for (const wire::Authorization::Directory& directory : authorization.directories()) {
    const bool is_writable = directory.access() == wire::WRITE_ACCESS;
    if (!is_writable && directory.access() != wire::READ_ACCESS) {
      return make_error(EINVAL, "directory={} has access={}, expected read or write",
                        directory.inode(), static_cast<int>(directory.access()));
    }
    const auto path = find_path(directory.inode());
    SEAMFS_RETURN_IF_ERROR(path);
    description += fmt::format(" {}={}", is_writable ? "write" : "read", *path);
  }
  return description;
}

Status AuthorizationTable::check_read_directories(const wire::Authorization& authorization) {
  for (const wire::Authorization::Directory& directory : authorization.directories()) {
    const auto chain = resolver_.find_chain(directory.inode());
    SEAMFS_RETURN_IF_ERROR(chain);
    if (get_chain_access(authorization, *chain) == directory.access()) continue;
    const auto path = find_path(directory.inode());
    SEAMFS_RETURN_IF_ERROR(path);
    return make_error(EINVAL, "{} cannot be read-only, because it is in a writable directory tree",
                      quote_bytes(*path));
  }
  return {};
}

Result<bool> AuthorizationTable::withdraws_access(const wire::Authorization& requested) {
  if (requested.is_removed()) return false;
  const wire::Authorization* previous = state_.map.find_authorization(requested.certificate_name());
  if (previous == nullptr) return true;
  for (const wire::Authorization::Directory& directory : previous->directories()) {
    const auto chain = resolver_.find_chain(directory.inode());
    // The deleted files of a removed directory may still have tokens.
    if (!chain && chain.error().code == ESTALE) return true;
    SEAMFS_RETURN_IF_ERROR(chain);
    if (get_chain_access(requested, *chain) < directory.access()) return true;
  }
  return false;
}

Result<wire::NamespaceReply> AuthorizationTable::list_authorizations(
    const wire::NamespaceRequest& call) {
  wire::NamespaceReply reply;
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  const auto& authorizations = state_.map.authorizations;
  for (auto entry = authorizations.upper_bound(call.name());
       entry != authorizations.end() && reply.authorizations_size() < kAuthorizationsPerPage;
       ++entry) {
    if (entry->second.is_removed()) continue;
    wire::Authorization& listed = *reply.add_authorizations() = entry->second;
    listed.clear_key();
    for (wire::Authorization::Directory& directory : *listed.mutable_directories()) {
      const auto path = find_path(directory.inode());
      if (!path && path.error().code != ESTALE) status = std::unexpected(path.error());
      directory.set_path(path.value_or(""));
    }
  }
  SEAMFS_RETURN_IF_ERROR(status);
  return reply;
}

Result<std::string> AuthorizationTable::find_path(InodeId directory) {
  const auto record = inodes_.find_inode(directory);
  SEAMFS_RETURN_IF_ERROR(record);
  auto path = inodes_.find_path(*record);
  if (!path || S_ISDIR(record->inode().mode())) return path;
  return make_error(ENOTDIR, "{} is not a directory", quote_bytes(*path));
}

}  // namespace seamfs
