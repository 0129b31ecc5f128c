// Lookups and changes of names.
#include <linux/fs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "client/api/directory_reader.h"
#include "client/api/posix_types.h"
#include "client/api/removal.h"
#include "client/fuse/operations/operations.h"

namespace seamfs {
namespace {

constexpr Duration kPathLookupTimeout = std::chrono::seconds(2);
constexpr Duration kMoveRetryInterval = std::chrono::microseconds(200);

Result<std::string> find_name(BlockingClient& client, const wire::Inode& directory) {
  DirectoryReader reader(client, directory.parent());
  for (uint64_t index = 0;; ++index) {
    const auto entry = reader.get_entry(index);
    SEAMFS_RETURN_IF_ERROR(entry);
    if (*entry == nullptr) return make_error(ENOENT, "inode={} has moved again", directory.id());
    if ((*entry)->inode() == directory.id()) return (*entry)->name();
  }
}

// Returns the path from the root. Concurrent renames can make it wrong.
Result<std::string> find_path(BlockingClient& client, InodeId id) {
  std::string path;
  while (id != kRootInode) {
    const auto directory = client.call(&Client::refresh_inode, id);
    SEAMFS_RETURN_IF_ERROR(directory);
    const auto name = find_name(client, *directory);
    SEAMFS_RETURN_IF_ERROR(name);
    path.insert(0, path.empty() ? *name : *name + "/");
    if (path.size() >= PATH_MAX) return make_error(ENAMETOOLONG, "the path exceeds PATH_MAX");
    id = directory->parent();
  }
  return path;
}

// Makes the kernel move the dentry of `inode` to `entry`, from a thread that holds no lock. The
// kernel only tries the locks of the old parent and of renames, and otherwise reports ESTALE.
// Makes one attempt unless `is_required`: retries delay the caller, and the lookup of the old path
// makes getcwd() fail in the directory until the dentry has moved.
void move_dentry(MountState& mount, KernelInode& inode, const EntryName& entry, bool is_required) {
  const auto find_entry_path = [&](const EntryName& name) -> Result<std::filesystem::path> {
    const auto directory = find_path(mount.client, name.parent);
    SEAMFS_RETURN_IF_ERROR(directory);
    return std::filesystem::path(*directory) / name.name;
  };
  const auto look_up_path = [&](const std::filesystem::path& path) {
    const Status status = mount.probe.look_up_path(path, kPathLookupTimeout);
    return status ? 0 : status.error().code;
  };
  const auto path = find_entry_path(entry);
  if (!path) return;
  int error_code = look_up_path(*path);
  if (error_code == ESTALE) {
    if (!is_required) return;
    // This frees the old dentry unless it is in use, and the move then needs no lock.
    if (const auto old_path = find_entry_path(inode.get_entry())) look_up_path(*old_path);
  }
  const auto deadline = std::chrono::steady_clock::now() + kPathLookupTimeout;
  while (error_code == ESTALE && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kMoveRetryInterval);
    error_code = look_up_path(*path);
  }
  if (error_code == ESTALE || error_code == ETIMEDOUT || error_code == ENOENT) return;
  inode.set_entry(entry);
}

bool is_probe_request(const Request& request) {
  return tgkill(getpid(), request.caller.pid, 0) == 0;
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
  request.mount.notifier.invalidate_attributes(entry.parent);
}

// Looks up `entry`, and records the result in the caller's history.
Result<wire::Inode> look_up_entry(Request& request, const EntryName& entry) {
  MountState& mount = request.mount;
  const pid_t thread_id = request.caller.pid;
  mount.requests.wait_for_name_changes(request, entry.parent);
  finish_directory_move(request, entry);
  auto inode = mount.names.look_up(entry.parent, entry.name.c_str());
  if (!inode) {
    mount.lookups.record_lookup(thread_id, {entry});
    return inode;
  }
  const LookupHistory::Lookup lookup{entry, inode->id(), S_ISDIR(inode->mode())};
  // A rename whose two names have one inode returns 0 without a request. There are no hard links,
  // so another node has renamed the file between the lookups.
  if (mount.lookups.is_alias(thread_id, lookup) && may_be_renaming(thread_id)) {
    if (lookup.is_directory) record_directory_entry(request, lookup.inode, entry);
    mount.lookups.record_refusal(thread_id, entry);
    mount.notifier.invalidate_attributes(entry.parent);
    return make_error(ESTALE, "inode={} was renamed after its last lookup", inode->id());
  }
  mount.lookups.record_lookup(thread_id, lookup);
  return inode;
}

// Creates `name` for the request's user. Fails with EEXIST.
Result<FileAttributes> create_entry(Request& request, InodeId parent, const char* name, mode_t mode,
                                    const char* symlink_target = "") {
  auto create = make_create_request(mode, request.caller.uid, request.caller.gid);
  create.set_symlink_target(symlink_target);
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

// The kernel sends GETATTR before it shows a size or opens a file, so this asks no server.
Status handle_lookup(Request& request, fuse_ino_t parent, const char* name) {
  BlockingClient& client = request.mount.client;
  const auto probe_name = request.mount.probe.parse_name(name);
  if (probe_name && probe_name->inode == 0) {
    const fuse_entry_param entry = make_probe_directory_entry();
    request.reply(fuse_reply_entry, &entry);
    return {};
  }
  const auto inode = probe_name ? client.call(&Client::get_inode, probe_name->inode)
                                : look_up_entry(request, {parent, name});
  SEAMFS_RETURN_IF_ERROR(inode);
  SizePublisher& sizes = request.mount.sizes;
  const auto kernel_inode = request.mount.inodes.get_inode(inode->id());
  if (!probe_name && kernel_inode->has_pages) std::ignore = sizes.lower_size(*kernel_inode);
  fuse_entry_param entry = register_entry(request.mount, {*inode, inode->symlink_target().size()});
  if (S_ISDIR(inode->mode())) record_directory_entry(request, inode->id(), {parent, name});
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
  mount.inodes.forget_lookups(inode, lookup_count);
  if (inode == InodeProbe::kDirectoryId) mount.probe.cache_directory(Duration::zero());
  fuse_reply_none(request);
}

Status handle_readlink(Request& request, fuse_ino_t inode) {
  const auto link = request.mount.client.call(&Client::get_inode, inode);
  SEAMFS_RETURN_IF_ERROR(link);
  request.reply(fuse_reply_readlink, link->symlink_target().c_str());
  return {};
}

Status handle_mknod(Request& request, fuse_ino_t parent, const char* name, mode_t mode,
                    dev_t /*device*/) {
  if (!S_ISREG(mode)) return make_error(EPERM, "special files are not supported");
  return reply_entry(request, create_entry(request, parent, name, mode));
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

Status handle_link(Request& /*request*/, fuse_ino_t /*inode*/, fuse_ino_t /*new_parent*/,
                   const char* /*new_name*/) {
  return make_error(EPERM, "hard links are not supported");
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
  return status;
}

Status handle_rename(Request& request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                     const char* new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return make_error(EINVAL, "rename flags {:#x}", flags);
  wire::NamespaceRequest::Rename rename;
  rename.set_new_parent(new_parent);
  rename.set_new_name(new_name);
  rename.set_is_no_replace(flags != 0);
  LookupHistory& lookups = request.mount.lookups;
  const EntryName new_entry{new_parent, new_name};
  const InodeId directory = lookups.find_directory(request.caller.pid, {parent, name});
  rename.set_expected_replaced_inode(lookups.find_directory(request.caller.pid, new_entry));
  SEAMFS_RETURN_IF_ERROR(call_for_caller(request, &Client::rename, parent, name, rename));
  if (directory != 0 && request.check_unanswered()) {
    request.mount.inodes.get_inode(directory)->set_entry(new_entry);
  }
  return {};
}

}  // namespace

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
  if (S_ISREG(attributes.inode.mode())) {
    inode->observe_mode(attributes.inode.mode());
    attributes.size = inode->size.get_known_size();
    if (const int64_t time_ns = inode->modification_time_ns) {
      attributes.inode.set_modification_time_ns(time_ns);
    }
  }
  // The kernel caches no names, so every path resolution sees other nodes' renames (P3).
  return {.ino = attributes.inode.id(),
          .attr = make_stat(attributes),
          .attr_timeout = get_attribute_timeout(mount, attributes),
          .entry_timeout = 0};
}

void refresh_parent(MountState& mount, KernelInode& inode, const wire::Inode& directory) {
  if (inode.id == kRootInode || inode.parent == directory.parent()) return;
  if (const auto name = find_name(mount.client, directory)) {
    move_dentry(mount, inode, {directory.parent(), *name}, /*is_required=*/false);
  }
}

void finish_directory_move(Request& request, const EntryName& entry) {
  const auto move = request.mount.lookups.start_request(request.caller.pid, entry);
  if (!move) return;
  const auto inode = request.mount.inodes.get_inode(move->inode);
  if (inode->parent == 0) move_dentry(request.mount, *inode, move->entry, /*is_required=*/true);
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
  operations.link = run_handler<handle_link>;
  operations.unlink = run_handler<handle_remove<false>>;
  operations.rmdir = run_handler<handle_remove<true>>;
  operations.rename = run_handler<handle_rename, HandlerKind::kRename>;
}

}  // namespace seamfs
