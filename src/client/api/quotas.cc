#include "client/api/quotas.h"

#include <sys/stat.h>

#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

// A pass misses the entries that are renamed during it, so passes repeat until one changes nothing.
constexpr int kMaxPassCount = 5;

Result<wire::NamespaceReply> send_request(BlockingClient& client, InodeId inode,
                                          wire::NamespaceRequest request) {
  request.set_inode(inode);
  return client.call_for(get_own_process(), &Client::execute_call, std::move(request));
}

// Adds the subdirectories to `directories`. Returns whether an entry has changed its project.
Result<bool> assign_entries(BlockingClient& client, InodeId directory, bool measures_all_files,
                            std::vector<InodeId>& directories) {
  bool has_changes = false;
  for (std::string previous_name;;) {
    const auto page = client.call(&Client::read_directory, directory, previous_name);
    SEAMFS_RETURN_IF_ERROR(page);
    if (page->entries.empty()) return has_changes;
    wire::NamespaceRequest request;
    request.mutable_assign_project()->set_measures_all_files(measures_all_files);
    for (const auto& entry : page->entries) {
      request.mutable_assign_project()->add_inodes(entry.inode());
      if (S_ISDIR(entry.mode())) directories.push_back(entry.inode());
    }
    const auto reply = send_request(client, directory, std::move(request));
    SEAMFS_RETURN_IF_ERROR(reply);
    has_changes |= reply->has_assigned_inodes();
    if (!page->has_more_entries) return has_changes;
    previous_name = page->entries.back().name();
  }
}

Result<bool> assign_tree(BlockingClient& client, InodeId top, bool measures_all_files) {
  bool has_changes = false;
  for (std::vector<InodeId> directories{top}; !directories.empty();) {
    const InodeId directory = directories.back();
    directories.pop_back();
    const auto result = assign_entries(client, directory, measures_all_files, directories);
    const bool is_deleted =
        !result && (result.error().code == ENOENT || result.error().code == ESTALE);
    if (is_deleted) continue;
    SEAMFS_RETURN_IF_ERROR(result);
    has_changes |= *result;
  }
  return has_changes;
}

Status change_quota(BlockingClient& client, std::string_view path,
                    const wire::NamespaceRequest& request) {
  const auto directory = resolve_existing_path(client, path, FinalSymlink::kFollow);
  SEAMFS_RETURN_IF_ERROR(directory);
  const InodeId top = directory->inode->id();
  SEAMFS_RETURN_IF_ERROR(send_request(client, top, request));
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    const auto has_changes = assign_tree(client, top, /*measures_all_files=*/pass == 0);
    SEAMFS_RETURN_IF_ERROR(has_changes);
    if (*has_changes) continue;
    wire::NamespaceRequest wait_request;
    wait_request.mutable_assign_project();
    SEAMFS_RETURN_IF_ERROR(send_request(client, kRootInode, std::move(wait_request)));
    return {};
  }
  return make_error(EBUSY,
                    "the quota of {} is changed, but may miscount files that were renamed during "
                    "each of {} passes; repeat the command",
                    quote_bytes(path), kMaxPassCount);
}

}  // namespace

Status set_quota(BlockingClient& client, std::string_view path, std::optional<uint64_t> max_bytes,
                 std::optional<uint64_t> max_name_count) {
  wire::NamespaceRequest request;
  wire::NamespaceRequest::SetQuota& limits = *request.mutable_set_quota();
  if (max_bytes) limits.set_max_bytes(*max_bytes);
  if (max_name_count) limits.set_max_name_count(*max_name_count);
  return change_quota(client, path, request);
}

Status remove_quota(BlockingClient& client, std::string_view path) {
  wire::NamespaceRequest request;
  request.mutable_set_quota()->set_is_removal(true);
  return change_quota(client, path, request);
}

Result<Quota> get_quota(BlockingClient& client, std::string_view path) {
  const auto file = resolve_existing_path(client, path, FinalSymlink::kFollow);
  SEAMFS_RETURN_IF_ERROR(file);
  wire::NamespaceRequest request;
  request.mutable_list_quotas()->set_is_nearest(true);
  const auto reply = send_request(client, file->inode->id(), std::move(request));
  SEAMFS_RETURN_IF_ERROR(reply);
  if (reply->quotas().empty())
    return make_error(ENODATA, "no quota applies to {}", quote_bytes(path));
  return reply->quotas(0);
}

Result<std::vector<Quota>> list_quotas(BlockingClient& client) {
  std::vector<Quota> quotas;
  wire::NamespaceRequest request;
  request.mutable_list_quotas();
  while (true) {
    const auto reply =
        send_request(client, quotas.empty() ? 0 : quotas.back().inode() + 1, request);
    SEAMFS_RETURN_IF_ERROR(reply);
    if (reply->quotas().empty()) return quotas;
    quotas.insert(quotas.end(), reply->quotas().begin(), reply->quotas().end());
  }
}

}  // namespace seamfs
