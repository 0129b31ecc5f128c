// Extended attributes. The kernel has checked the permissions.
#include "client/api/extended_attributes.h"
#include "client/fuse/operations/operations.h"
#include "shared/common/escape.h"
#include "shared/common/mount_attribute.h"

namespace seamfs {
namespace {

Result<wire::Inode> read_inode(Request& request, InodeId id) {
  if (id == InodeProbe::kDirectoryId) return wire::Inode();
  auto inode = request.mount.client.call(&Client::get_inode, id);
  if (inode || inode.error().code != ESTALE) return inode;
  // A process uses a directory or special file after its removal.
  auto removed = request.mount.inodes.get_inode(id)->get_last_attributes();
  return removed ? *std::move(removed) : inode;
}

// A `buffer_size` of 0 asks for the size.
Status reply_with_bytes(Request& request, const std::string& bytes, size_t buffer_size) {
  if (buffer_size == 0) {
    request.reply(fuse_reply_xattr, bytes.size());
  } else if (bytes.size() <= buffer_size) {
    request.reply(fuse_reply_buf, bytes.data(), bytes.size());
  } else {
    return make_error(ERANGE, "{} bytes exceed buffer_size={}", bytes.size(), buffer_size);
  }
  return {};
}

Status reply_with_mount_attribute(Request& request, InodeId id, size_t buffer_size) {
  const auto inode = read_inode(request, id);
  SEAMFS_RETURN_IF_ERROR(inode);
  MountAttribute value{.flags = (inode->is_protected() ? MountAttribute::kProtected : 0) |
                                (inode->is_write_once() ? MountAttribute::kWriteOnce : 0) |
                                (inode->is_sealed() ? MountAttribute::kSealed : 0)};
  request.mount.client.run_exclusive(
      [&](Client& client) { value.installation_id = client.get_installation_id(); });
  return reply_with_bytes(request, {reinterpret_cast<const char*>(&value), sizeof(value)},
                          buffer_size);
}

// The kernel asks for security.capability before it changes a file's content or owner. No inode
// has that attribute, so the answer needs neither the client nor a manager.
Status handle_getxattr(Request& request, fuse_ino_t id, const char* name, size_t buffer_size) {
  if (std::string_view(name) == kMountAttributeName) {
    return reply_with_mount_attribute(request, id, buffer_size);
  }
  SEAMFS_RETURN_IF_ERROR(validate_extended_attribute_name(name));
  const auto inode = read_inode(request, id);
  SEAMFS_RETURN_IF_ERROR(inode);
  const auto value = get_extended_attribute(*inode, name);
  SEAMFS_RETURN_IF_ERROR(value);
  return reply_with_bytes(request, *value, buffer_size);
}

Status handle_listxattr(Request& request, fuse_ino_t id, size_t buffer_size) {
  const auto inode = read_inode(request, id);
  SEAMFS_RETURN_IF_ERROR(inode);
  return reply_with_bytes(request, list_extended_attributes(*inode, request.caller.uid == 0),
                          buffer_size);
}

Status handle_setxattr(Request& request, fuse_ino_t inode, const char* name, const char* value,
                       size_t size, int flags) {
  const auto change = make_attribute_assignment(name, {value, size}, flags);
  SEAMFS_RETURN_IF_ERROR(change);
  return request.mount.client.call_for(request.get_process(), &Client::set_extended_attribute,
                                       inode, *change);
}

Status handle_removexattr(Request& request, fuse_ino_t inode, const char* name) {
  ExtendedAttributeChange change;
  change.set_name(name);
  return request.mount.client.call_for(request.get_process(), &Client::set_extended_attribute,
                                       inode, change);
}

// InodeProbe removes a "system." attribute to take the kernel's inode lock. That changes nothing,
// and must not wait for an abandoned change.
Status handle_system_removexattr(Request& request, fuse_ino_t inode, const char* name) {
  const auto kernel_inode = record_locked_request(request, inode);
  if (std::string_view(name) == InodeProbe::kQueuedLockAttribute) {
    request.mount.sizes.publish_under_lock(*kernel_inode);
  }
  return make_error(EOPNOTSUPP, "extended attribute {}", quote_bytes(name));
}

}  // namespace

void add_extended_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getxattr = run_handler<handle_getxattr, HandlerKind::kQuery>;
  operations.listxattr = run_handler<handle_listxattr, HandlerKind::kQuery>;
  operations.setxattr = run_handler<handle_setxattr>;
  operations.removexattr = [](fuse_req_t request, fuse_ino_t inode, const char* name) {
    if (std::string_view(name).starts_with("system.")) {
      return run_handler<handle_system_removexattr, HandlerKind::kQuery>(request, inode, name);
    }
    run_handler<handle_removexattr>(request, inode, name);
  };
}

}  // namespace seamfs
