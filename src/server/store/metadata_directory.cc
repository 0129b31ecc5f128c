#include "server/store/metadata_directory.h"

#include <fcntl.h>

#include "server/store/posix_file.h"

namespace seamfs::store {
namespace {

namespace fs = std::filesystem;

Status write_durably(const fs::path& directory_path, const MetadataFiles::Write& write) {
  // Only this level: the data directory of a disk that was unmounted must stay absent.
  std::error_code ignored_error;
  fs::create_directory(directory_path, ignored_error);
  const auto file = PosixFile::open(directory_path / write.name,
                                    O_WRONLY | (write.offset == 0 ? O_CREAT | O_TRUNC : 0));
  SEAMFS_RETURN_IF_ERROR(file);
  SEAMFS_RETURN_IF_ERROR(file->write(write.offset, std::as_bytes(std::span(write.bytes))));
  SEAMFS_RETURN_IF_ERROR(file->sync());
  if (write.new_name.empty()) return {};
  SEAMFS_RETURN_IF_ERROR(rename_file(file->get_path(), directory_path / write.new_name));
  for (const fs::path& path : {directory_path, directory_path.parent_path()}) {
    const auto directory = PosixFile::open(path, O_RDONLY | O_DIRECTORY);
    SEAMFS_RETURN_IF_ERROR(directory);
    SEAMFS_RETURN_IF_ERROR(directory->sync());
  }
  return {};
}

Result<std::string> read_bytes(const fs::path& path, uint64_t offset, uint64_t max_size) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error && error.value() != ENOENT) return make_file_error(error.value(), "stat", path);
  if (error || offset >= size) return {};
  const auto file = PosixFile::open(path, O_RDONLY);
  SEAMFS_RETURN_IF_ERROR(file);
  std::string bytes(std::min(size - offset, max_size), '\0');
  SEAMFS_RETURN_IF_ERROR(file->read(offset, std::as_writable_bytes(std::span(bytes))));
  return bytes;
}

}  // namespace

void MetadataDirectory::write_file(Write write, Callback<void> callback) {
  worker_.submit([this, write = std::move(write), callback = std::move(callback)]() mutable {
    runtime_.run_exclusive([status = write_durably(path_, write),
                            callback = std::move(callback)]() mutable { callback(status); });
  });
}

void MetadataDirectory::read_file(std::string name, uint64_t offset, uint64_t max_size,
                                  Callback<std::string> callback) {
  worker_.submit(
      [this, name = std::move(name), offset, max_size, callback = std::move(callback)]() mutable {
        runtime_.run_exclusive(
            [bytes = read_bytes(path_ / name, offset, max_size),
             callback = std::move(callback)]() mutable { callback(std::move(bytes)); });
      });
}

}  // namespace seamfs::store
