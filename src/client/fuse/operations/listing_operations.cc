// Directory listings.
#include "client/api/directory_reader.h"
#include "client/fuse/operations/operations.h"

namespace seamfs {
namespace {

constexpr off_t kDotEntryCount = 2;

DirectoryReader* get_reader(const fuse_file_info* file) {
  return reinterpret_cast<DirectoryReader*>(file->fh);  // NOLINT(performance-no-int-to-ptr)
}

Status handle_releasedir(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  --request.mount.inodes.get_inode(inode)->directory_handle_count;
  delete get_reader(file);
  return {};
}

Status handle_opendir(Request& request, fuse_ino_t inode, fuse_file_info* file) {
  MountState& mount = request.mount;
  ++mount.inodes.get_inode(inode)->directory_handle_count;
  // The follower has ignored the revokes of a directory without handles.
  if (!update_permissions(mount, inode)) mount.owners.add_inode(inode);
  file->fh = reinterpret_cast<uintptr_t>(new DirectoryReader(mount.client, inode));
  if (!request.reply(fuse_reply_open, file)) return handle_releasedir(request, inode, file);
  return {};
}

// Offsets 0 and 1 are "." and "..". The kernel serializes the calls on one handle.
Status handle_readdir(Request& request, fuse_ino_t inode, size_t size, off_t offset,
                      fuse_file_info* file) {
  std::vector<char> buffer(size);
  size_t used_bytes = 0;
  const auto add_entry = [&](const char* name, InodeId id, mode_t mode) {
    const struct stat attributes{.st_ino = id, .st_mode = mode};
    const size_t entry_bytes = fuse_add_direntry(nullptr, buffer.data() + used_bytes,
                                                 size - used_bytes, name, &attributes, offset + 1);
    if (entry_bytes > size - used_bytes) return false;
    used_bytes += entry_bytes;
    ++offset;
    return true;
  };
  DirectoryReader& reader = *get_reader(file);
  if (offset == 0) {
    reader.rewind();
    add_entry(".", inode, S_IFDIR);
  }
  if (offset == 1) {
    const auto directory = request.mount.client.call(&Client::get_inode, inode);
    // The C library reads ENOENT as the end of a directory that was removed.
    if (!directory && directory.error().code == ESTALE) {
      return make_error(ENOENT, "directory={} was removed", inode);
    }
    SEAMFS_RETURN_IF_ERROR(directory);
    add_entry("..", inode == request.mount.root.get_inode() ? inode : directory->parent(), S_IFDIR);
  }
  while (offset >= kDotEntryCount) {
    const auto entry = reader.get_entry(offset - kDotEntryCount);
    SEAMFS_RETURN_IF_ERROR(entry);
    if (*entry == nullptr) break;
    if (!add_entry((*entry)->name().c_str(), (*entry)->inode(), (*entry)->mode())) break;
  }
  request.reply(fuse_reply_buf, buffer.data(), used_bytes);
  return {};
}

}  // namespace

void add_listing_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = run_handler<handle_opendir, HandlerKind::kControl>;
  operations.readdir = run_handler<handle_readdir, HandlerKind::kControl>;
  operations.releasedir = run_handler<handle_releasedir, HandlerKind::kControl>;
}

}  // namespace seamfs
