// The kernel checks permissions against its cache. These keep that current, or repeat a check.
#include <unistd.h>

#include <algorithm>

#include "client/api/open_path.h"
#include "client/fuse/operations/operations.h"

namespace seamfs {
namespace {

// The path may need a lock that the caller holds.
constexpr Duration kPathLookupTimeout = std::chrono::milliseconds(250);
constexpr int kMaxPathLookupCount = 8;
constexpr int kExecutionFlag = 0x20;  // __FMODE_EXEC, in the flags of the OPEN of execve().

// A secret name would move the directory's dentry. The root gets a GETATTR when it is searched.
Result<struct statx> look_up_directory(MountState& mount, InodeId directory) {
  if (directory == mount.root.get_inode()) return mount.probe.look_up_path(".", kPathLookupTimeout);
  const auto name = mount.client.call(&Client::get_inode_name, directory);
  SEAMFS_RETURN_IF_ERROR(name);
  return look_up_in_kernel(mount, {name->directory, name->name}, kPathLookupTimeout);
}

// True if the caller is privileged in a user namespace that maps the owner.
bool can_override_owner(const Request& request, const wire::Inode& inode) {
  return request.caller.uid == 0 ||
         std::ranges::any_of(list_overridden_uids(request.caller.pid), [&](ByteRange uids) {
           return uids.contains(ByteRange{inode.uid(), inode.uid() + 1ULL});
         });
}

bool is_file_open(MountState& mount, InodeId inode) {
  bool is_open = false;
  mount.client.run_exclusive([&](Client& client) { is_open = client.is_open(inode); });
  return is_open;
}

}  // namespace

KernelPermissions& get_kernel_permissions(MountState& mount, KernelInode& inode) {
  return inode.id == mount.root.get_inode() ? mount.root_permissions : inode.permissions;
}

// The kernel ignores a reply if it has applied another one since the request, even an older one.
void publish_directory_permissions(MountState& mount, KernelInode& inode,
                                   const wire::Inode& current) {
  KernelPermissions& record = get_kernel_permissions(mount, inode);
  const Permissions expected = get_permissions(current);
  for (int count = 0; count < kMaxPathLookupCount && !record.is_confirmed(expected); ++count) {
    const auto sequence = record.start_check(expected);
    const auto cached = look_up_directory(mount, inode.id);
    if (!cached) return;
    if (cached->stx_ino == inode.id &&
        Permissions{cached->stx_mode, cached->stx_uid, cached->stx_gid} == expected) {
      record.finish_check(sequence);
    }
  }
}

bool update_permissions(MountState& mount, InodeId inode_id) {
  const auto inode = mount.inodes.get_inode(inode_id);
  // A probe makes umount fail with EBUSY, as a descriptor does anyway. A call by path gets the new
  // values from LOOKUP or GETATTR, except that neither precedes the check of the root's owner.
  const bool is_root = inode_id == mount.root.get_inode();
  const bool is_open = inode->directory_handle_count > 0 || is_file_open(mount, inode_id);
  if (!is_open && !is_root) return true;
  const auto current = mount.client.call(&Client::get_inode, inode_id);
  if (!current) return true;
  const KernelPermissions& record = get_kernel_permissions(mount, *inode);
  const Permissions permissions = get_permissions(*current);
  if (is_open ? record.is_outdated(permissions) : record.is_owner_outdated(permissions)) {
    if (S_ISDIR(current->mode())) {
      publish_directory_permissions(mount, *inode, *current);
    } else {
      std::ignore = mount.sizes.publish_permissions(*inode, *current);
    }
  }
  bool is_leased = false;
  mount.client.run_exclusive(
      [&](Client& client) { is_leased = client.has_permission_lease(inode_id); });
  return is_leased || current->link_count() == 0;
}

std::optional<bool> find_access(const Request& request, const wire::Inode& inode, unsigned access) {
  const auto is_granted = [&](int shift) { return (inode.mode() >> shift & access) == access; };
  const fuse_ctx& caller = request.caller;
  if (can_override_permissions(caller.pid)) return true;
  if (caller.uid == inode.uid()) return is_granted(6);
  if (caller.gid == inode.gid() || is_granted(3) == is_granted(0)) return is_granted(3);
  const auto groups = read_groups(caller.pid);
  if (!groups) return std::nullopt;
  return is_granted(std::ranges::count(*groups, inode.gid()) > 0 ? 3 : 0);
}

Status check_open(Request& request, const wire::Inode& file, int flags) {
  const int access = (flags & kExecutionFlag) != 0 ? X_OK : get_required_access(flags);
  // A file handle reaches a deleted file through the kernel's cache, and the trash may restore it.
  if ((access & W_OK) != 0 && file.link_count() == 0 && !is_file_open(request.mount, file.id())) {
    return make_error(ESTALE, "inode={} was deleted", file.id());
  }
  // The probe fails once the mount has been moved or lazily unmounted.
  if (request.mount.inodes.get_inode(file.id())->permissions.is_confirmed(get_permissions(file)) ||
      can_override_owner(request, file) || find_access(request, file, access).value_or(true)) {
    return {};
  }
  return make_error(EACCES, "uid={} may not open inode={}", request.caller.uid, file.id());
}

Status check_time_change(Request& request, KernelInode& inode, bool is_touch) {
  if (request.caller.uid == 0) return {};
  const auto current = request.mount.client.call(&Client::get_inode, inode.id);
  SEAMFS_RETURN_IF_ERROR(current);
  if (request.caller.uid == current->uid() || can_override_owner(request, *current)) return {};
  if (!is_touch) {
    return make_error(EPERM, "inode={} belongs to uid={}", inode.id, current->uid());
  }
  // A kernel with the current owner has checked the write access, and knows the caller's groups.
  const bool is_checked =
      get_kernel_permissions(request.mount, inode).is_confirmed(get_permissions(*current));
  if (find_access(request, *current, W_OK).value_or(is_checked)) return {};
  return make_error(EACCES, "uid={} may not write inode={}", request.caller.uid, inode.id);
}

}  // namespace seamfs
