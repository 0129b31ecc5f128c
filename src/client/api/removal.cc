#include "client/api/removal.h"

#include <sys/stat.h>

#include <ranges>

#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

std::vector<OpenHandle> list_handles(BlockingClient& client) {
  std::vector<OpenHandle> handles;
  client.run_exclusive([&](Client& locked_client) { handles = locked_client.list_handles(); });
  return handles;
}

// Returns the inode of the entry if it is an empty protected file that no other process of this
// node has open, and otherwise 0. The manager knows the handles of other nodes.
InodeId find_empty_file(BlockingClient& client, uint32_t process_id,
                        const wire::NamespaceRequest& request) {
  const auto inode = client.call(&Client::lookup, request.inode(), request.name());
  if (!inode || !S_ISREG(inode->mode()) || !inode->is_protected()) return 0;
  const auto file = client.call(&Client::get_attributes, inode->id());
  if (!file || file->size != 0 || file->has_accepted_loss || file->is_size_hidden) return 0;
  const bool is_in_use = std::ranges::any_of(list_handles(client), [&](const OpenHandle& handle) {
    return handle.inode == inode->id() && handle.process_id != kPinningProcessId &&
           (handle.process_id != process_id || process_id == 0);
  });
  return is_in_use ? 0 : inode->id();
}

}  // namespace

Status remove_entry(BlockingClient& client, uint32_t process_id, wire::NamespaceRequest request,
                    absl::FunctionRef<Status(const wire::NamespaceRequest&)> send_request) {
  wire::NamespaceRequest::Remove& remove = *request.mutable_remove();
  if (remove.is_directory()) return send_request(request);
  const std::vector<OpenHandle> handles = list_handles(client);
  for (const OpenHandle& handle : std::views::reverse(handles)) {
    if (handle.process_id != process_id) continue;
    auto& file = *remove.add_open_files();
    file.set_inode(handle.inode);
    file.set_is_writable(handle.is_writable);
    if (remove.open_files_size() == kMaxReportedOpenFiles) break;
  }
  Status status = send_request(request);
  if (status || status.error().code != EPERM) return status;
  remove.set_empty_inode(find_empty_file(client, process_id, request));
  return remove.empty_inode() != 0 ? send_request(request) : status;
}

}  // namespace seamfs
