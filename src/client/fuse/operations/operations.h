#pragma once

#include "client/api/blocking_client.h"
#include "client/fuse/appender.h"
#include "client/fuse/caller.h"
#include "client/fuse/device_filter.h"
#include "client/fuse/inode_follower.h"
#include "client/fuse/kernel/kernel_inodes.h"
#include "client/fuse/kernel/page_cache.h"
#include "client/fuse/kernel/size_refresher.h"
#include "client/fuse/lock_registry.h"
#include "client/fuse/lookup_history.h"
#include "client/fuse/loss_record.h"
#include "client/fuse/mount_root.h"
#include "client/fuse/name_resolver.h"
#include "client/fuse/request.h"
#include "client/fuse/request_poller.h"

// The FUSE request handlers. Each blocks its worker thread, and libfuse starts another worker when
// all are busy. FUSE node IDs are inode numbers, except that of the root, and file handles are the
// Client's.

namespace seamfs {

// Moves or drops the dentry of a directory that another node has renamed or removed. Returns false
// if the directory may still change without a revoke, or the kernel could not move the dentry.
bool update_dentry(MountState& mount, InodeId directory);
// Gives the kernel the mode and owner of the root or an open inode that another node has changed.
// Returns false if they may still change without a revoke.
bool update_permissions(MountState& mount, InodeId inode_id);

// The user data of the FUSE session.
struct MountState {
  BlockingClient& client;
  MountRoot root;
  InodeProbe probe;
  DeviceFilter device;
  KernelNotifier notifier;
  LockRegistry locks;
  LossRecord losses;
  KernelInodes inodes;
  SizePublisher sizes{client, notifier, probe};
  SizeRefresher refresher{client, inodes, sizes};
  PageCache pages{client, notifier, sizes};
  Appender appender{client};
  NameResolver names{client};
  LookupHistory lookups;
  RequestTable requests;
  RequestPoller poller;
  KernelPermissions root_permissions;  // The kernel does not look up the root.
  InodeFollower directories{client, &Client::set_directory_handler,
                            [this](InodeId id) { return update_dentry(*this, id); }};
  InodeFollower owners{client, &Client::set_permission_handler,
                       [this](InodeId id) { return update_permissions(*this, id); }};
};

// Otherwise replies with the error. Waits for the cluster if the mount has started without it.
bool resolve_root(Request& request);

// Adapts a handler that returns a Status. Unless the handler has replied, that is the reply.
template <auto kHandler, HandlerKind kKind = HandlerKind::kChange, typename... Arguments>
void run_handler(fuse_req_t fuse_request, fuse_ino_t node_id, Arguments... arguments) {
  Request request(fuse_request);
  if (!resolve_root(request)) return;
  const InodeId inode = request.mount.root.translate_node(node_id);
  const bool is_back_to_back = request.mount.poller.is_back_to_back();
  if (node_id == kRootInode) ++request.mount.sizes.root_request_count;
  RequestTable& requests = request.mount.requests;
  const uint64_t id = requests.insert(request, inode, kKind);
  DeviceFilter::wait_for_earlier_requests();
  const Status status = kHandler(request, inode, arguments...);
  if (!status && status.error().code == ESTALE) request.mount.names.expect_retry();
  request.reply(fuse_reply_err, status ? 0 : status.error().code);
  request.mount.device.finish_request();
  requests.erase(id);
  if (node_id == kRootInode) --request.mount.sizes.root_request_count;
  request.mount.poller.finish_request(is_back_to_back);
}

// For a request whose caller holds the kernel's inode lock, which shows that no write is under way.
std::shared_ptr<KernelInode> record_locked_request(Request& request, InodeId inode);
// Makes every later call on this node use the file's current size.
Result<FileAttributes> refresh_size(Request& request, InodeId inode,
                                    bool may_have_inode_lock = true);
// True if the caller is a thread of the mount process.
bool is_probe_request(const Request& request);
// Returns the entry of the InodeProbe's directory, which the kernel may cache without limit.
fuse_entry_param make_probe_directory_entry();
// Returns the entry for a reply, and counts the reference that the kernel takes with it.
fuse_entry_param register_entry(MountState& mount, FileAttributes attributes);
// Moves the dentry of a `directory` that has a new parent. The kernel resolves ".." from dentries,
// after a permission check that sends GETATTR.
void refresh_parent(MountState& mount, KernelInode& inode, const wire::Inode& directory);
// Moves the dentry of a directory that the caller's last LOOKUP has found under a new parent, in
// case the kernel could not and repeats the call. `entry` is empty for a GETATTR.
void finish_directory_move(Request& request, const EntryName& entry = {});

// Returns the attributes that the kernel has cached after its lookup of `entry`.
Result<struct statx> look_up_in_kernel(MountState& mount, const EntryName& entry, Duration timeout);

KernelPermissions& get_kernel_permissions(MountState& mount, KernelInode& inode);
// As SizePublisher::publish_permissions(). If the directory's path cannot be resolved at once, the
// kernel gets only the replies.
void publish_directory_permissions(MountState& mount, KernelInode& inode,
                                   const wire::Inode& current);
// `access` combines R_OK, W_OK and X_OK. Returns nothing if that depends on groups that /proc
// hides.
std::optional<bool> find_access(const Request& request, const wire::Inode& inode, unsigned access);
// For an OPEN with `flags`, or a truncate by path. Repeats the kernel's check unless that is known
// to have used the mode and owner of `file`. A write fails with ESTALE if the file was deleted and
// this node does not have it open.
Status check_open(Request& request, const wire::Inode& file, int flags);
// Repeats the kernel's check for a SETATTR of times, which may have used an earlier owner.
// `is_touch` means that both become the current time.
Status check_time_change(Request& request, KernelInode& inode, bool is_touch);

// Makes a change whose ownership check the manager repeats. Reads the caller's capabilities only
// after a refusal.
template <typename... Arguments>
Status call_for_caller(Request& request, const Arguments&... arguments) {
  CallingProcess process = request.get_process();
  const auto send_call = [&]() -> Status {
    SEAMFS_RETURN_IF_ERROR(request.mount.client.call_for(process, arguments...));
    return {};
  };
  Status status = send_call();
  if (status || status.error().code != EPERM || process.uid == 0) return status;
  process.overridden_uids = list_overridden_uids(request.caller.pid);
  if (process.overridden_uids.empty()) return status;
  SEAMFS_RETURN_IF_ERROR(request.check_unanswered());
  return send_call();
}

// For a change of the file's content. Does nothing if the caller is root. Without managers it
// returns after a timeout, and the removal stays queued.
void remove_set_id_bits(Request& request, InodeId inode);

// For close(): releases the fcntl locks of the closing process.
void release_process_locks(Request& request, InodeId inode, const fuse_file_info& file);
// For the last close(): releases flock and open file description locks.
void release_handle_locks(Request& request, InodeId inode, HandleId handle);

void add_namespace_operations(fuse_lowlevel_ops& operations);
void add_attribute_operations(fuse_lowlevel_ops& operations);
void add_extended_attribute_operations(fuse_lowlevel_ops& operations);
void add_listing_operations(fuse_lowlevel_ops& operations);
void add_file_operations(fuse_lowlevel_ops& operations);
void add_write_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);

}  // namespace seamfs
