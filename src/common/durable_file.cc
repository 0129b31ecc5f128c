#include "common/durable_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

namespace seamfs {
namespace {

namespace fs = std::filesystem;

Status sync_directory(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int code = descriptor >= 0 && fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) close(descriptor);
  if (code != 0) return make_error(code, "cannot sync {}: {}", path.string(), std::strerror(code));
  return {};
}

fs::path get_parent(const fs::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

}  // namespace

Status create_synced_directories(const fs::path& path) {
  std::error_code error;
  if (fs::is_directory(path, error)) return {};
  const fs::path parent = get_parent(path);
  if (parent != path) SEAMFS_RETURN_IF_ERROR(create_synced_directories(parent));
  fs::create_directory(path, error);
  if (error) {
    return make_error(error.value(), "cannot create directory {}: {}", path.string(),
                      error.message());
  }
  return sync_directory(parent);
}

Status replace_file(const fs::path& path, std::string_view contents, mode_t mode) {
  SEAMFS_RETURN_IF_ERROR(create_synced_directories(get_parent(path)));
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor >= 0) errno = ENOSPC;  // A short write sets no errno.
  const bool is_replaced =
      descriptor >= 0 && fchmod(descriptor, mode) == 0 &&
      write(descriptor, contents.data(), contents.size()) == std::ssize(contents) &&
      fsync(descriptor) == 0 && rename(temporary_path.c_str(), path.c_str()) == 0;
  const int code = errno;
  if (descriptor >= 0) close(descriptor);
  if (is_replaced) return sync_directory(get_parent(path));
  if (descriptor >= 0) unlink(temporary_path.c_str());
  return make_error(code, "cannot write {}: {}", path.string(), std::strerror(code));
}

}  // namespace seamfs
