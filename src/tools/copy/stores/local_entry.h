#pragma once

#include <sys/stat.h>

#include "shared/common/file_descriptor.h"
#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Describes errno after a failure to `action` the local `path`.
std::unexpected<Error> make_system_error(std::string_view action, const Path& path);

// A descriptor of a local file, directory, link or special file. Other users may rename and replace
// the entries of a tree at any time, so a path is resolved once, and follows no symbolic link.
class LocalEntry {
 public:
  // These three return an O_PATH descriptor, and fail with ENOTDIR if an ancestor is a link.
  static Result<LocalEntry> open(const Path& path);
  static Result<LocalEntry> open_directory(const Path& path);
  // Durably creates `path` with `mode` and its ancestors with 0777, less the umask, if missing.
  static Result<LocalEntry> create_directories(const Path& path, uint32_t mode = ACCESSPERMS);

  // As openat() with O_NOFOLLOW.
  [[nodiscard]] Result<LocalEntry> open_child(const Path& name, int flags, uint32_t mode = 0) const;
  // Opens the same inode with `flags`.
  [[nodiscard]] Result<LocalEntry> reopen(int flags) const;
  // For a directory or a regular file.
  [[nodiscard]] Status sync() const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // For messages.
  [[nodiscard]] const Path& get_path() const { return path_; }
  // Names the same inode, for the system calls that take no O_PATH descriptor.
  [[nodiscard]] std::string get_descriptor_path() const;

 private:
  LocalEntry(Path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  Path path_;
  FileDescriptor descriptor_;
};

}  // namespace seamfs::copy
