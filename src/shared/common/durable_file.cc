#include "shared/common/durable_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "shared/common/file_descriptor.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

fs::path get_parent(const fs::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

// One call writes at most 2 GiB. Sets errno if it returns false.
bool write_all_bytes(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(descriptor, bytes.data(), bytes.size());
    if (count < 0) return false;
    bytes.remove_prefix(count);
  }
  return true;
}

}  // namespace

Status sync_directory(const fs::path& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || fsync(directory.get()) != 0) {
    const int code = errno;
    return make_error(code, "cannot sync {}: {}", path.string(), std::strerror(code));
  }
  return {};
}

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
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (file.is_open() && fchmod(file.get(), mode) == 0 && write_all_bytes(file.get(), contents) &&
      fsync(file.get()) == 0 && rename(temporary_path.c_str(), path.c_str()) == 0) {
    return sync_directory(get_parent(path));
  }
  const int code = errno;
  if (file.is_open()) unlink(temporary_path.c_str());
  return make_error(code, "cannot write {}: {}", path.string(), std::strerror(code));
}

}  // namespace seamfs
