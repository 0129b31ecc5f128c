#include "client/api/protection.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/api/lost_stripes.h"
#include "client/api/open_path.h"
#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "client/api/seek.h"
#include "shared/common/escape.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

Status send_request(BlockingClient& client, wire::NamespaceRequest request) {
  SEAMFS_RETURN_IF_ERROR(
      client.call_for(get_own_process(), &Client::execute_call, std::move(request)));
  return {};
}

// Reads the bytes of `range` that known damage may include.
Status check_readable(BlockingClient& client, HandleId handle, ByteRange range) {
  const auto attributes = client.call(&Client::get_file_attributes, handle);
  SEAMFS_RETURN_IF_ERROR(attributes);
  const auto may_lack_stripes = check_lost_stripes(client, attributes->inode.id());
  SEAMFS_RETURN_IF_ERROR(may_lack_stripes);
  while (!range.empty()) {
    const auto listing = client.call(&Client::list_extents, handle, range, false);
    SEAMFS_RETURN_IF_ERROR(listing);
    for (const auto& entry : listing->entries) {
      if (!*may_lack_stripes && !listing->has_accepted_loss && !entry.may_be_unreadable()) continue;
      const auto is_readable = is_range_readable(client, handle, decode_range(entry.range()));
      SEAMFS_RETURN_IF_ERROR(is_readable);
      if (!*is_readable) {
        return make_error(EIO,
                          "the file has lost stripes or corrupt bytes, or outdated ones after an "
                          "accepted loss; `seamfs holes` lists their records");
      }
    }
    range.begin = listing->listed_end;
  }
  return {};
}

Status check_complete(BlockingClient& client, std::string_view path, ByteRange range) {
  if (range.empty()) return {};
  const auto handle = open_path(client, path, O_RDONLY, 0);
  SEAMFS_RETURN_IF_ERROR(handle);
  auto hole_offset = find_hole(client, *handle, range.begin);
  const Status read_status =
      hole_offset && *hole_offset >= range.end ? check_readable(client, *handle, range) : Status();
  std::ignore = client.call(&Client::close, *handle);
  SEAMFS_RETURN_IF_ERROR(read_status);
  if (!hole_offset && hole_offset.error().code == ENXIO) hole_offset = range.begin;
  SEAMFS_RETURN_IF_ERROR(hole_offset);
  if (*hole_offset >= range.end) return {};
  return make_error(ENODATA, "{} is incomplete: offset={} has not been written", quote_bytes(path),
                    *hole_offset);
}

Status send_for_owned_path(BlockingClient& client, std::string_view path,
                           wire::NamespaceRequest request) {
  const auto file = resolve_existing_path(client, path, FinalSymlink::kFollow);
  SEAMFS_RETURN_IF_ERROR(file);
  // The manager requires the admin certificate for the opposite.
  if (request.set_protection().is_protected() || request.set_protection().is_sealed()) {
    SEAMFS_RETURN_IF_ERROR(check_ownership(*file->inode));
  }
  if (request.set_protection().is_sealed() && S_ISDIR(file->inode->mode())) {
    return make_error(EISDIR, "{} is a directory; seal each of its files", quote_bytes(path));
  }
  request.set_inode(file->inode->id());
  return send_request(client, std::move(request));
}

}  // namespace

Status set_protected(BlockingClient& client, std::string_view path, bool is_protected) {
  wire::NamespaceRequest request;
  request.mutable_set_protection()->set_is_protected(is_protected);
  return send_for_owned_path(client, path, std::move(request));
}

Status set_write_once(BlockingClient& client, std::string_view path) {
  wire::NamespaceRequest request;
  request.mutable_set_protection()->set_is_protected(true);
  request.mutable_set_protection()->set_is_write_once(true);
  return send_for_owned_path(client, path, std::move(request));
}

Status set_sealed(BlockingClient& client, std::string_view path, bool is_sealed) {
  wire::NamespaceRequest request;
  request.mutable_set_protection()->set_is_sealed(is_sealed);
  return send_for_owned_path(client, path, std::move(request));
}

Status seal_if_complete(BlockingClient& client, std::string_view path, ByteRange range,
                        std::optional<uint64_t> max_size) {
  SEAMFS_RETURN_IF_ERROR(check_complete(client, path, range));
  wire::NamespaceRequest request;
  request.mutable_set_protection()->set_is_sealed(true);
  if (max_size) request.mutable_set_protection()->set_max_sealed_size(*max_size);
  SEAMFS_RETURN_IF_ERROR(send_for_owned_path(client, path, std::move(request)));
  // A truncate or a rename may have come between the check and the seal.
  Status status = check_complete(client, path, range);
  if (status) return status;
  return make_error(status.error().code, "the file is sealed, but its second check failed: {}",
                    status.error().message);
}

Result<std::vector<wire::AuditEvent>> list_events(BlockingClient& client, EventSource source,
                                                  uint64_t previous_id) {
  std::vector<wire::AuditEvent> events;
  while (events.empty()) {
    wire::NamespaceRequest request;
    request.mutable_list_events()->set_previous_id(previous_id);
    request.mutable_list_events()->set_is_trash(source == EventSource::kTrash);
    const auto reply = client.call(&Client::execute_call, std::move(request));
    SEAMFS_RETURN_IF_ERROR(reply);
    if (reply->events().empty()) break;
    for (const wire::AuditEvent& event : reply->events()) {
      previous_id = event.id();
      if (reply->is_admin() || is_root_user() || event.actor().uid() == geteuid()) {
        events.push_back(event);
      }
    }
  }
  return events;
}

Status purge_file(BlockingClient& client, uint64_t id) {
  wire::NamespaceRequest request;
  request.set_purged_id(id);
  return send_request(client, std::move(request));
}

}  // namespace seamfs
