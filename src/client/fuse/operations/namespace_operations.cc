// Lookups and changes of names.
#include <linux/fs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "client/api/posix_types.h"
#include "client/api/removal.h"
#include "client/fuse/operations/operations.h"

namespace seamfs {
namespace {

constexpr Duration kPathLookupTimeout = std::chrono::seconds(2);
constexpr Duration kLastPathLookupTimeout = std::chrono::milliseconds(250);
constexpr Duration kMoveRetryInterval = std::chrono::microseconds(200);

// Returns the path from the mount's root, or fails with EXDEV. Concurrent renames can make it
// wrong.
Result<std::filesystem::path> find_path(MountState& mount, const EntryName& entry) {
  std::filesystem::path path = entry.name;
  for (InodeId id = entry.parent; id != mount.root.get_inode();) {
    if (id == kRootInode) return make_error(EXDEV, "the entry is outside the mount's directory");
    const auto name = mount.client.call(&Client::get_inode_name, id);
    SEAMFS_RETURN_IF_ERROR(name);
    path = name->name / path;
    if (path.native().size() >= PATH_MAX) {
      return make_error(ENAMETOOLONG, "the path exceeds PATH_MAX");
    }
    id = name->directory;
  }
  return path;
}

// Makes the kernel move the dentry of `inode` to `entry`, from a thread that holds no lock. The
// kernel only tries the locks of the old parent and of renames, and otherwise reports ESTALE.
int try_move_dentry(MountState& mount, KernelInode& inode, const EntryName& entry,
                    Duration timeout = kPathLookupTimeout) {
  const auto cached = look_up_in_kernel(mount, entry, timeout);
  const int error_code = cached ? 0 : cached.error().code;
  if (error_code != ESTALE && error_code != ETIMEDOUT && error_code != ENOENT &&
      error_code != EXDEV) {
    inode.set_entry(entry);
  }
  return error_code;
}

// Repeats the move. That delays the caller, and the lookup of the old path makes getcwd() fail in
// the directory until the dentry has moved. The caller may itself hold a lock that the move needs,
// so the attempts go on only while another cause is known.
void force_dentry_move(Request& request, KernelInode& inode, const EntryName& entry) {
  using Clock = std::chrono::steady_clock;
  MountState& mount = request.mount;
  const EntryName old_entry = inode.get_entry();
  int error_code = try_move_dentry(mount, inode, entry);
  // This frees the old dentry unless it is in use, and the move then needs no lock.
  if (error_code == ESTALE) std::ignore = look_up_in_kernel(mount, old_entry, kPathLookupTimeout);
  auto deadline = Clock::now() + kPathLookupTimeout;
  while (error_code == ESTALE && Clock::now() < deadline && request.check_unanswered()) {
    std::this_thread::sleep_for(kMoveRetryInterval);
    if (mount.requests.has_running_change(old_entry.parent)) {
      deadline = Clock::now() + kPathLookupTimeout;
    }
    error_code = try_move_dentry(mount, inode, entry);
  }
  if (error_code != ESTALE && error_code != ETIMEDOUT) return;
  // The lookups, or the holder of a lock, may have waited for the managers.
  std::ignore = mount.client.call(&Client::refresh_inode, inode.id);
  try_move_dentry(mount, inode, entry, kLastPathLookupTimeout);
}

bool may_be_renaming(pid_t thread_id) {
  if (thread_id == 0) return false;  // Its last lookup may be another thread's.
  const auto call = read_system_call(thread_id, true);
  if (!call || call->number == SYS_io_uring_enter) return true;
#ifdef SYS_rename
  if (call->number == SYS_rename) return true;
#endif
  return call->number == SYS_renameat || call->number == SYS_renameat2;
}

// Call before the reply, for a directory that has been through register_entry().
void record_directory_entry(Request& request, InodeId id, const EntryName& entry) {
  const auto inode = request.mount.inodes.get_inode(id);
  if (inode->parent == entry.parent) return inode->set_entry(entry);
  inode->parent = 0;
  if (is_probe_request(request)) return;
  request.mount.lookups.record_move(request.caller.pid, {entry, id, true});
}

// The kernel repeats a rename only once, so its destination must not change again before it. A
// hold is short, so the flush that the rename needs comes first.
Result<wire::Inode> look_up_and_hold(MountState& mount, pid_t thread_id, const EntryName& entry) {
  // A failed revalidation causes a second LOOKUP, which gets no lease while the hold of the first
  // delays another node's change.
  const InodeId held_directory = mount.lookups.find_directory(thread_id, entry);
  mount.client.run_exclusive([&](Client& client) { client.release_name(held_directory); });
  const auto flush_start_time = std::chrono::steady_clock::now();
  std::ignore = mount.client.call(&Client::flush_all_files);
  mount.lookups.extend_retry_deadline(thread_id,
                                      std::chrono::steady_clock::now() - flush_start_time);
  const auto deadline = std::chrono::steady_clock::now() + kPathLookupTimeout;
  while (true) {
    auto inode = mount.names.look_up(entry.parent, entry.name.c_str());
    if (!inode || !S_ISDIR(inode->mode())) return inode;
    bool is_held = false;
    mount.client.run_exclusive(
        [&](Client& client) { is_held = client.hold_name(entry.parent, entry.name, inode->id()); });
    if (is_held || std::chrono::steady_clock::now() >= deadline) return inode;
    std::this_thread::sleep_for(kMoveRetryInterval);  // Another node's change is under way.
  }
}

// True if `alias`, at which an earlier lookup has found `inode`, is a further name of it.
bool is_hard_link(MountState& mount, const wire::Inode& inode, const EntryName& alias) {
  if (S_ISDIR(inode.mode()) || inode.link_count() < 2) return false;
  const auto current = mount.client.call(&Client::lookup, alias.parent, alias.name);
  return current && current->id() == inode.id();
}

// Looks up `entry`, and records the result in the caller's history.
Result<wire::Inode> look_up_entry(Request& request, const EntryName& entry) {
  MountState& mount = request.mount;
  const pid_t thread_id = request.caller.pid;
  mount.requests.wait_for_name_changes(request, entry.parent);
  finish_directory_move(request, entry);
  const bool is_repeated = mount.lookups.is_repeated_destination(thread_id, entry);
  auto inode = is_repeated ? look_up_and_hold(mount, thread_id, entry)
                           : mount.names.look_up(entry.parent, entry.name.c_str());
  if (!inode) {
    mount.lookups.record_lookup(thread_id, {entry});
    return inode;
  }
  const LookupHistory::Lookup lookup{entry, inode->id(), S_ISDIR(inode->mode()), is_repeated};
  // A rename whose two names have one inode returns 0 without a request. That is wrong if
  // another node has renamed the file between the lookups.
  const auto alias = mount.lookups.find_alias(thread_id, lookup);
  if (alias && may_be_renaming(thread_id) && !is_hard_link(mount, *inode, *alias)) {
    if (lookup.is_directory) record_directory_entry(request, lookup.inode, entry);
    mount.lookups.record_refusal(thread_id, entry);
    return make_error(ESTALE, "inode={} was renamed after its last lookup", inode->id());
  }
  mount.lookups.record_lookup(thread_id, lookup);
  return inode;
}

// Creates `name` for the request's user. Fails with EEXIST.
Result<FileAttributes> create_entry(Request& request, InodeId parent, const char* name, mode_t mode,
                                    const char* symlink_target = "", dev_t device = 0) {
  auto create = make_create_request(mode, request.caller.uid, request.caller.gid);
  create.set_symlink_target(symlink_target);
  create.set_device_number(device);
  auto created =
      request.mount.client.call_for(request.get_process(), &Client::create, parent, name, create);
  SEAMFS_RETURN_IF_ERROR(created);
  return FileAttributes{std::move(created->inode), create.symlink_target().size()};
}

Status reply_entry(Request& request, const Result<FileAttributes>& attributes) {
  SEAMFS_RETURN_IF_ERROR(attributes);
  const fuse_entry_param entry = register_entry(request.mount, *attributes);
  request.reply(fuse_reply_entry, &entry);
  return {};
}

// The kernel sends "." and ".." only to decode a file handle, which holds an inode number (M4).
Result<wire::Inode> look_up_file_handle(MountState& mount, InodeId id, bool is_parent) {
  auto inode = mount.client.call(&Client::get_inode, id);
  SEAMFS_RETURN_IF_ERROR(inode);
  if (inode->link_count() == 0) return make_error(ENOENT, "inode={} was deleted", id);
  if (!is_parent) return inode;
  if (inode->parent() == kRootInode && mount.root.get_inode() != kRootInode) {
    return make_error(ENOENT, "the parent of inode={} is outside the mount's directory", id);
  }
  return mount.client.call(&Client::get_inode, inode->parent());
}

// The kernel sends GETATTR before it shows a size or opens a file, so this asks no server.
Status handle_lookup(Request& request, fuse_ino_t parent, const char* name) {
  BlockingClient& client = request.mount.client;
  const auto probe_name = request.mount.probe.parse_name(name);
  if (probe_name && probe_name->inode == 0) {
    const fuse_entry_param entry = make_probe_directory_entry();
    request.reply(fuse_reply_entry, &entry);
    return {};
  }
  const bool is_parent = std::string_view(name) == "..";
  const bool is_file_handle = is_parent || std::string_view(name) == ".";
  const auto inode = [&] {
    if (is_file_handle) return look_up_file_handle(request.mount, parent, is_parent);
    return probe_name ? client.call(&Client::get_inode, probe_name->inode)
                      : look_up_entry(request, {parent, name});
  }();
  SEAMFS_RETURN_IF_ERROR(inode);
  SizePublisher& sizes = request.mount.sizes;
  const auto kernel_inode = request.mount.inodes.get_inode(inode->id());
  if (!probe_name && kernel_inode->has_pages) std::ignore = sizes.lower_size(*kernel_inode);
  // The kernel counts this mount's unlinks, and refuses a link at a count of 0. It learns of other
  // nodes' links from this reply, which it must ignore while its size may be too small.
  if (!probe_name && S_ISREG(inode->mode())) {
    if (inode->link_count() > 1) kernel_inode->has_had_hard_links = true;
    if (kernel_inode->has_had_hard_links && !kernel_inode->has_pages)
      sizes.raise_size(*kernel_inode);
    // The checks of chmod, chown, utimes and the sticky bit send no GETATTR. The caller may hold
    // the lock of the root, so the origin has no request ID.
    std::ignore =
        sizes.publish_permissions(*kernel_inode, *inode, {.thread_id = request.caller.pid});
  }
  fuse_entry_param entry = register_entry(request.mount, {*inode, inode->symlink_target().size()});
  if (is_file_handle && entry.ino == request.mount.root.get_inode()) entry.ino = kRootInode;
  if (S_ISDIR(inode->mode()) && !is_file_handle) {
    record_directory_entry(request, inode->id(), {parent, name});
  }
  if (S_ISREG(inode->mode())) {
    const auto registered = request.mount.inodes.get_inode(inode->id());
    entry.attr.st_size = static_cast<off_t>(
        probe_name && probe_name->lookup_index ? sizes.prepare_probe_reply(*registered, *probe_name)
                                               : sizes.prepare_reply(*registered));
  }
  request.reply(fuse_reply_entry, &entry);
  return {};
}

void handle_forget(fuse_req_t request, fuse_ino_t inode, uint64_t lookup_count) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  mount.inodes.forget_lookups(mount.root.translate_node(inode), lookup_count);
  if (inode == InodeProbe::kDirectoryId) mount.probe.cache_directory(Duration::zero());
  fuse_reply_none(request);
}

Status handle_readlink(Request& request, fuse_ino_t inode) {
  // The target never changes, and stays readable after the link's removal.
  const auto link = request.mount.inodes.get_inode(inode)->get_last_attributes();
  if (!link) return make_error(EINVAL, "inode={} is not a symbolic link", inode);
  request.reply(fuse_reply_readlink, link->symlink_target().c_str());
  return {};
}

Status handle_mknod(Request& request, fuse_ino_t parent, const char* name, mode_t mode,
                    dev_t device) {
  return reply_entry(request, create_entry(request, parent, name, mode, "", device));
}

Status handle_mkdir(Request& request, fuse_ino_t parent, const char* name, mode_t mode) {
  const auto directory = create_entry(request, parent, name, S_IFDIR | (mode & ALLPERMS));
  SEAMFS_RETURN_IF_ERROR(directory);
  const fuse_entry_param entry = register_entry(request.mount, *directory);
  record_directory_entry(request, entry.ino, {parent, name});
  request.reply(fuse_reply_entry, &entry);
  return {};
}

Status handle_symlink(Request& request, fuse_ino_t parent, const char* name, const char* target) {
  return reply_entry(request, create_entry(request, parent, name, S_IFLNK | ACCESSPERMS, target));
}

// The caller holds the inode lock, and the kernel applies the size in the reply unconditionally.
// Both are as for a SETATTR.
Status handle_link(Request& request, fuse_ino_t parent, const char* name, fuse_ino_t inode) {
  MountState& mount = request.mount;
  const auto linked =
      mount.client.call_for(request.get_process(), &Client::link, inode, parent, name);
  SEAMFS_RETURN_IF_ERROR(linked);
  if (!S_ISREG(linked->mode())) {
    return reply_entry(request, FileAttributes{*linked, linked->symlink_target().size()});
  }
  fuse_entry_param entry = register_entry(mount, {*linked});
  const auto kernel_inode = record_locked_request(request, inode);
  mount.sizes.reply_to_setattr(*kernel_inode, [&](uint64_t size) {
    entry.attr.st_size = static_cast<off_t>(size);
    request.reply([&](fuse_req_t fuse_request) {
      kernel_inode->record_forced_reply(request.origin, *linked, size);
      return fuse_reply_entry(fuse_request, &entry);
    });
  });
  return {};
}

// After an rmdir or a replacing rename, the kernel marks the directory that it has looked up as
// dead, and lists it as empty. So neither may succeed on another directory of that name.
template <bool kIsDirectory>
Status handle_remove(Request& request, fuse_ino_t parent, const char* name) {
  wire::NamespaceRequest removal;
  removal.set_inode(parent);
  removal.set_name(name);
  removal.mutable_remove()->set_is_directory(kIsDirectory);
  removal.mutable_remove()->set_expected_inode(
      request.mount.lookups.find_directory(request.caller.pid, {parent, name}));
  Status status = remove_entry(request.mount.client, request.get_process().process_id, removal,
                               [&](const wire::NamespaceRequest& call) {
                                 return call_for_caller(request, &Client::execute_call, call);
                               });
  // A rename has moved the directory since the lookup, so the name was absent during the call.
  if (!status && status.error().code == ESTALE && removal.remove().expected_inode() != 0 &&
      request.caller.pid != 0) {
    return make_error(ENOENT, "expected_inode={} was renamed", removal.remove().expected_inode());
  }
  if (status) request.mount.inodes.get_inode(removal.remove().expected_inode())->set_entry({});
  return status;
}

Status handle_rename(Request& request, fuse_ino_t parent, const char* name,
                     fuse_ino_t new_parent_node, const char* new_name, unsigned flags) {
  const InodeId new_parent = request.mount.root.translate_node(new_parent_node);
  if ((flags & ~RENAME_NOREPLACE) != 0) return make_error(EINVAL, "rename flags {:#x}", flags);
  wire::NamespaceRequest::Rename rename;
  rename.set_new_parent(new_parent);
  rename.set_new_name(new_name);
  rename.set_is_no_replace(flags != 0);
  LookupHistory& lookups = request.mount.lookups;
  const EntryName new_entry{new_parent, new_name};
  const InodeId directory = lookups.find_directory(request.caller.pid, {parent, name});
  rename.set_expected_replaced_inode(lookups.find_directory(request.caller.pid, new_entry));
  request.has_flushed_files = lookups.has_flushed_files(request.caller.pid, new_entry);
  const Status status = call_for_caller(request, &Client::rename, parent, name, rename);
  request.mount.client.run_exclusive(
      [&](Client& client) { client.release_name(rename.expected_replaced_inode()); });
  const bool is_stale = !status && status.error().code == ESTALE;
  lookups.record_rename(request.caller.pid, is_stale ? new_entry : EntryName{});
  SEAMFS_RETURN_IF_ERROR(status);
  request.mount.inodes.get_inode(rename.expected_replaced_inode())->set_entry({});
  if (directory != 0 && request.check_unanswered()) {
    request.mount.inodes.get_inode(directory)->set_entry(new_entry);
  }
  return {};
}

}  // namespace

bool resolve_root(Request& request) {
  MountState& mount = request.mount;
  if (mount.root.get_inode() != 0) return true;
  const uint64_t id = mount.requests.insert(request, kRootInode, HandlerKind::kQuery);
  const Status status = mount.root.resolve_inode(mount.client);
  if (!status) request.reply(fuse_reply_err, status.error().code);
  mount.requests.erase(id);
  return status.has_value();
}

Result<struct statx> look_up_in_kernel(MountState& mount, const EntryName& entry,
                                       Duration timeout) {
  const auto path = find_path(mount, entry);
  SEAMFS_RETURN_IF_ERROR(path);
  return mount.probe.look_up_path(*path, timeout);
}

bool is_probe_request(const Request& request) {
  return tgkill(getpid(), request.caller.pid, 0) == 0;
}

fuse_entry_param make_probe_directory_entry() {
  constexpr double kTimeoutSeconds = 1e9;
  fuse_entry_param entry{.ino = InodeProbe::kDirectoryId,
                         .attr_timeout = kTimeoutSeconds,
                         .entry_timeout = kTimeoutSeconds};
  entry.attr.st_ino = entry.ino;
  entry.attr.st_nlink = 2;
  entry.attr.st_mode = S_IFDIR | S_IXUSR;
  entry.attr.st_uid = geteuid();
  entry.attr.st_gid = getegid();
  return entry;
}

fuse_entry_param register_entry(MountState& mount, FileAttributes attributes) {
  const auto inode = mount.inodes.add_lookup(attributes.inode);
  get_kernel_permissions(mount, *inode).record_reply(get_permissions(attributes.inode));
  // The times of a lookup may be older than those of the last GETATTR.
  if (!inode->get_last_attributes()) inode->set_last_attributes(attributes.inode);
  if (S_ISREG(attributes.inode.mode())) {
    attributes.size = inode->size.get_known_size();
    if (const int64_t time_ns = inode->modification_time_ns) {
      attributes.inode.set_modification_time_ns(time_ns);
    } else {
      inode->modification_time_ns = attributes.inode.modification_time_ns();
    }
  }
  // The kernel caches no names or attributes, so each use of them checks the client's lease (P3).
  return {.ino = attributes.inode.id(),
          .attr = make_stat(attributes),
          .attr_timeout = 0,
          .entry_timeout = 0};
}

void refresh_parent(MountState& mount, KernelInode& inode, const wire::Inode& directory) {
  if (inode.id == mount.root.get_inode() || inode.parent == directory.parent()) return;
  if (const auto name = mount.client.call(&Client::get_inode_name, inode.id)) {
    try_move_dentry(mount, inode, {name->directory, name->name});
  }
}

bool update_dentry(MountState& mount, InodeId directory) {
  const auto inode = mount.inodes.get_inode(directory);
  if (inode->get_entry().parent == 0) return true;  // The kernel has no name for it.
  const auto name = mount.client.call(&Client::get_inode_name, directory);
  const EntryName old_entry = inode->get_entry();
  if (old_entry.parent == 0) return true;
  if (!name) {
    // A lookup that finds another inode or none drops the dentry.
    if (name.error().code == ESTALE || name.error().code == EACCES)
      std::ignore = look_up_in_kernel(mount, old_entry, kPathLookupTimeout);
    return true;
  }
  const EntryName entry{name->directory, name->name};
  if (entry != old_entry && try_move_dentry(mount, *inode, entry) == EXDEV) {
    std::ignore = look_up_in_kernel(mount, old_entry, kPathLookupTimeout);
    return true;
  }
  return name->is_leased && inode->get_entry() == entry;
}

void finish_directory_move(Request& request, const EntryName& entry) {
  const auto move = request.mount.lookups.start_request(request.caller.pid, entry);
  if (!move) return;
  const auto inode = request.mount.inodes.get_inode(move->inode);
  if (inode->parent != 0) return;
  force_dentry_move(request, *inode, move->entry);
  // The call may use further directories that have moved, and has no second retry.
  if (inode->parent != 0) request.mount.directories.update_recent_inodes();
}

void add_namespace_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = run_handler<handle_lookup, HandlerKind::kQuery>;
  operations.forget = handle_forget;
  operations.readlink = run_handler<handle_readlink, HandlerKind::kQuery>;
  operations.mknod = run_handler<handle_mknod>;
  operations.mkdir = run_handler<handle_mkdir>;
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    run_handler<handle_symlink>(request, parent, name, target);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t inode, fuse_ino_t parent, const char* name) {
    run_handler<handle_link>(request, parent, name, inode);
  };
  operations.unlink = run_handler<handle_remove<false>>;
  operations.rmdir = run_handler<handle_remove<true>>;
  operations.rename = run_handler<handle_rename, HandlerKind::kRename>;
}

}  // namespace seamfs
