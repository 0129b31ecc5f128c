#pragma once

#include <sys/uio.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string_view>

#include "server/store/log/segment_device.h"
#include "shared/common/buffer.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/result.h"

namespace seamfs::store {

// Returns the error "cannot ACTION PATH: DESCRIPTION OF CODE".
std::unexpected<Error> make_file_error(int code, std::string_view action,
                                       const std::filesystem::path& path);

// An open file or directory. The methods block and are thread-safe.
class PosixFile {
 public:
  // Adds O_CLOEXEC to `flags`. A created file is private to its owner.
  static Result<PosixFile> open(const std::filesystem::path& path, int flags);
  // Creates the file if it is missing, and reserves and syncs its first `size` bytes.
  static Status preallocate(const std::filesystem::path& path, uint64_t size);

  // Fails with EIO if the file ends before `output` is full.
  [[nodiscard]] Status read(uint64_t offset, std::span<std::byte> output) const;
  [[nodiscard]] Status write(uint64_t offset, std::span<const std::byte> bytes) const;
  // Writes the concatenation of `data`.
  [[nodiscard]] Status write(uint64_t offset, const BufferList& data) const;
  [[nodiscard]] Status sync() const;
  // Returns the size of the file system, and the part that an unprivileged user may allocate.
  [[nodiscard]] Result<DiskSpace> get_disk_space() const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Returns the path of a numbered file in this directory.
  [[nodiscard]] std::filesystem::path get_numbered_path(uint64_t number,
                                                        std::string_view suffix) const;

 private:
  PosixFile(int descriptor, std::filesystem::path path)
      : descriptor_(descriptor), path_(std::move(path)) {}

  [[nodiscard]] Status write_vectors(uint64_t offset, std::span<iovec> vectors) const;

  FileDescriptor descriptor_;
  std::filesystem::path path_;
};

// Creates the directory and its parents durably if they are missing, and opens it.
Result<PosixFile> create_directory_durably(const std::filesystem::path& path);
// Creates a new directory below `data_directory`/damaged, for files that may have the only copy
// of some data although the store cannot use them.
Result<PosixFile> create_quarantine_directory(const std::filesystem::path& data_directory);
// Removes the directory with its contents, if it exists.
Status remove_directory(const std::filesystem::path& path);
// The inverse of PosixFile::get_numbered_path().
std::optional<uint64_t> parse_file_number(const std::filesystem::path& path);
Result<uint64_t> measure_file(const std::filesystem::path& path);
Status rename_file(const std::filesystem::path& source, const std::filesystem::path& target);
Result<std::vector<std::filesystem::path>> list_directory(const std::filesystem::path& path);

}  // namespace seamfs::store
