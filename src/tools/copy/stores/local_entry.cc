#include "tools/copy/stores/local_entry.h"

#include <fcntl.h>

#include "shared/common/escape.h"

namespace seamfs::copy {

std::unexpected<Error> make_system_error(std::string_view action, const Path& path) {
  const int code = errno;
  return make_error(code, "cannot {} {}: {}", action, quote_bytes(path.native()),
                    std::generic_category().message(code));
}

Result<LocalEntry> LocalEntry::open(const Path& path) {
  auto parent = open_directory(path.parent_path());
  if (!parent || !path.has_filename()) return parent;
  return parent->open_child(path.filename(), O_PATH);
}

Result<LocalEntry> LocalEntry::open_directory(const Path& path) {
  FileDescriptor root(::open("/", O_PATH | O_CLOEXEC));
  if (!root.is_open()) return make_system_error("open", "/");
  Result<LocalEntry> directory = LocalEntry("/", std::move(root));
  for (const Path& name : path.relative_path()) {
    if (directory) directory = directory->open_child(name, O_PATH | O_DIRECTORY);
  }
  return directory;
}

Result<LocalEntry> LocalEntry::create_directories(const Path& path, uint32_t mode) {
  auto directory = open_directory(path);
  if (directory || directory.error().code != ENOENT) return directory;
  const auto parent = create_directories(path.parent_path());
  SEAMFS_RETURN_IF_ERROR(parent);
  if (mkdirat(parent->get_descriptor(), path.filename().c_str(), mode) != 0 && errno != EEXIST) {
    return make_system_error("create the directory", path);
  }
  SEAMFS_RETURN_IF_ERROR(parent->sync());
  return parent->open_child(path.filename(), O_PATH | O_DIRECTORY);
}

Result<LocalEntry> LocalEntry::open_child(const Path& name, int flags, uint32_t mode) const {
  Path path = path_ / name;
  FileDescriptor child(
      openat(get_descriptor(), name.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, mode));
  if (child.is_open()) return LocalEntry(std::move(path), std::move(child));
  if (errno != ENOTDIR) return make_system_error("open", path);
  return make_error(ENOTDIR, "{} is not a directory, and no symbolic link is followed",
                    quote_bytes(path.native()));
}

Result<LocalEntry> LocalEntry::reopen(int flags) const {
  const std::string path = get_descriptor_path();
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC));
  if (file.is_open()) return LocalEntry(path_, std::move(file));
  // Callers take ENOENT for an absent entry.
  if (errno != ENOENT) return make_system_error("open", path_);
  return make_error(ESTALE, "cannot open {}: it was deleted, or /proc is not mounted",
                    quote_bytes(path_.native()));
}

Status LocalEntry::sync() const {
  const auto file = reopen(O_RDONLY);
  SEAMFS_RETURN_IF_ERROR(file);
  if (fsync(file->get_descriptor()) != 0) return make_system_error("sync", path_);
  return {};
}

std::string LocalEntry::get_descriptor_path() const {
  return fmt::format("/proc/self/fd/{}", get_descriptor());
}

}  // namespace seamfs::copy
