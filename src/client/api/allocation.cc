#include "client/api/allocation.h"

#include <fcntl.h>

#include <algorithm>

#include "client/api/open_path.h"
#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

Result<ByteRange> make_range(uint64_t offset, uint64_t length) {
  if (length == 0) return make_error(EINVAL, "cannot reserve length=0");
  if (offset > kMaxFileBytes || length > kMaxFileBytes - offset) {
    return make_error(EFBIG, "offset={} length={} exceeds the size limit of {}", offset, length,
                      kMaxFileBytes);
  }
  return ByteRange{offset, offset + length};
}

Status reserve_range(BlockingClient& client, const CallingProcess& process,
                     const FileAttributes& file, ByteRange range, bool survives_truncation) {
  wire::NamespaceRequest request;
  request.set_inode(file.inode.id());
  wire::NamespaceRequest::Reserve& reserve = *request.mutable_reserve();
  encode_range(range, reserve.mutable_range());
  reserve.set_file_size(file.size);
  reserve.set_stored_bytes(file.stored_bytes);
  reserve.set_survives_truncation(survives_truncation);
  SEAMFS_RETURN_IF_ERROR(client.call_for(process, &Client::execute_call, std::move(request)));
  return {};
}

// The reply lists the file's reservation, or none.
Result<wire::NamespaceReply> find_reservation(BlockingClient& client, InodeId inode) {
  wire::NamespaceRequest request;
  request.set_inode(inode);
  request.mutable_list_reservations()->set_max_count(1);
  auto reply = client.call(&Client::execute_call, std::move(request));
  if (reply && !reply->reservations().empty() && reply->reservations(0).inode() != inode) {
    reply->clear_reservations();
  }
  return reply;
}

}  // namespace

Status allocate_range(BlockingClient& client, const CallingProcess& process, HandleId handle,
                      uint64_t offset, uint64_t length, bool keeps_size) {
  const auto range = make_range(offset, length);
  SEAMFS_RETURN_IF_ERROR(range);
  const auto file = client.call(&Client::get_file_attributes, handle);
  SEAMFS_RETURN_IF_ERROR(file);
  SEAMFS_RETURN_IF_ERROR(
      reserve_range(client, process, *file, *range, /*survives_truncation=*/false));
  // Extending freezes the file on all nodes, so it is skipped when it would change nothing.
  if (keeps_size || file->size >= range->end) return {};
  return client.call(&Client::extend_file, handle, range->end);
}

Status reserve_space(BlockingClient& client, std::string_view path, uint64_t byte_count) {
  const auto range = make_range(0, byte_count);
  SEAMFS_RETURN_IF_ERROR(range);
  const auto handle = open_path(client, path, O_WRONLY | O_CREAT, 0666);
  SEAMFS_RETURN_IF_ERROR(handle);
  const auto file = client.call(&Client::get_file_attributes, *handle);
  std::ignore = client.call(&Client::close, *handle);
  SEAMFS_RETURN_IF_ERROR(file);
  return reserve_range(client, get_own_process(), *file, *range, /*survives_truncation=*/true);
}

Status unreserve_space(BlockingClient& client, std::string_view path) {
  const auto file = resolve_existing_path(client, path, FinalSymlink::kFollow);
  SEAMFS_RETURN_IF_ERROR(file);
  const auto reply = find_reservation(client, file->inode->id());
  SEAMFS_RETURN_IF_ERROR(reply);
  if (!reply->is_admin()) SEAMFS_RETURN_IF_ERROR(check_ownership(*file->inode));
  wire::NamespaceRequest request;
  request.set_inode(file->inode->id());
  request.mutable_unreserve();
  SEAMFS_RETURN_IF_ERROR(
      client.call_for(get_own_process(), &Client::execute_call, std::move(request)));
  return {};
}

Result<uint64_t> get_reservation(BlockingClient& client, std::string_view path) {
  const auto file = resolve_existing_path(client, path, FinalSymlink::kFollow);
  SEAMFS_RETURN_IF_ERROR(file);
  const auto reply = find_reservation(client, file->inode->id());
  SEAMFS_RETURN_IF_ERROR(reply);
  return reply->reservations().empty() ? 0 : reply->reservations(0).unwritten_bytes();
}

Result<std::vector<wire::NamespaceReply::Reservation>> list_reservations(BlockingClient& client) {
  std::vector<wire::NamespaceReply::Reservation> reservations;
  wire::NamespaceRequest request;
  request.mutable_list_reservations()->set_max_count(UINT32_MAX);
  while (true) {
    const auto reply = client.call(&Client::execute_call, request);
    SEAMFS_RETURN_IF_ERROR(reply);
    if (reply->reservations().empty()) return reservations;
    reservations.insert(reservations.end(), reply->reservations().begin(),
                        reply->reservations().end());
    request.set_inode(reservations.back().inode() + 1);
  }
}

}  // namespace seamfs
