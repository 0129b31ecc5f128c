#include "server/store/posix_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <charconv>
#include <climits>

#include "shared/common/durable_file.h"

namespace seamfs::store {

namespace fs = std::filesystem;

namespace {

iovec make_io_vector(std::span<const std::byte> bytes) {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

}  // namespace

std::unexpected<Error> make_file_error(int code, std::string_view action, const fs::path& path) {
  // A quota is handled like a full disk.
  return make_error(code == EDQUOT ? ENOSPC : code, "cannot {} {}: {}", action, path.string(),
                    std::generic_category().message(code));
}

Result<PosixFile> PosixFile::open(const fs::path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_file_error(errno, "open", path);
  return PosixFile(descriptor, path);
}

Status PosixFile::preallocate(const fs::path& path, uint64_t size) {
  const Result<PosixFile> file = open(path, O_RDWR | O_CREAT);
  SEAMFS_RETURN_IF_ERROR(file);
  int code = EINTR;
  while (code == EINTR)
    code = posix_fallocate(file->descriptor_.get(), 0, static_cast<off_t>(size));
  if (code != 0) return make_file_error(code, "allocate", path);
  return file->sync();
}

Status PosixFile::read(uint64_t offset, std::span<std::byte> output) const {
  while (!output.empty()) {
    const ssize_t byte_count = pread(descriptor_.get(), output.data(), output.size(), offset);
    if (byte_count < 0 && errno == EINTR) continue;
    if (byte_count <= 0) return make_file_error(byte_count < 0 ? errno : EIO, "read", path_);
    output = output.subspan(byte_count);
    offset += byte_count;
  }
  return {};
}

Status PosixFile::write(uint64_t offset, std::span<const std::byte> bytes) const {
  iovec vector = make_io_vector(bytes);
  return write_vectors(offset, {&vector, 1});
}

Status PosixFile::write(uint64_t offset, const BufferList& data) const {
  std::vector<iovec> vectors;
  vectors.reserve(data.size());
  for (const Buffer& buffer : data) {
    if (!buffer.empty()) vectors.push_back(make_io_vector(buffer.get_bytes()));
  }
  return write_vectors(offset, vectors);
}

Status PosixFile::write_vectors(uint64_t offset, std::span<iovec> vectors) const {
  for (std::span<iovec> rest = vectors; !rest.empty();) {
    ssize_t byte_count =
        pwritev(descriptor_.get(), rest.data(), std::min<size_t>(rest.size(), IOV_MAX), offset);
    if (byte_count < 0 && errno == EINTR) continue;
    if (byte_count <= 0) return make_file_error(byte_count < 0 ? errno : EIO, "write", path_);
    offset += byte_count;
    while (byte_count > 0) {
      iovec& vector = rest.front();
      const size_t written_bytes = std::min<size_t>(byte_count, vector.iov_len);
      vector = {static_cast<std::byte*>(vector.iov_base) + written_bytes,
                vector.iov_len - written_bytes};
      byte_count -= written_bytes;
      if (vector.iov_len == 0) rest = rest.subspan(1);
    }
  }
  return {};
}

Status PosixFile::sync() const {
  if (fsync(descriptor_.get()) != 0) return make_file_error(errno, "sync", path_);
  return {};
}

Result<DiskSpace> PosixFile::get_disk_space() const {
  struct statvfs statistics{};
  if (fstatvfs(descriptor_.get(), &statistics) != 0)
    return make_file_error(errno, "measure", path_);
  return DiskSpace{statistics.f_blocks * statistics.f_frsize,
                   statistics.f_bavail * statistics.f_frsize};
}

Result<PosixFile> create_directory_durably(const fs::path& path) {
  SEAMFS_RETURN_IF_ERROR(create_synced_directories(path));
  return PosixFile::open(path, O_RDONLY | O_DIRECTORY);
}

fs::path PosixFile::get_numbered_path(uint64_t number, std::string_view suffix) const {
  return path_ / fmt::format("{:012}{}", number, suffix);
}

Result<PosixFile> create_quarantine_directory(const fs::path& data_directory) {
  for (uint64_t number = 1;; ++number) {
    const fs::path path = data_directory / "damaged" / std::to_string(number);
    if (access(path.c_str(), F_OK) != 0) return create_directory_durably(path);
  }
}

Status remove_directory(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (error) return make_file_error(error.value(), "delete", path);
  return {};
}

std::optional<uint64_t> parse_file_number(const fs::path& path) {
  const std::string text = path.stem();
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

Result<uint64_t> measure_file(const fs::path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error) return make_file_error(error.value(), "measure", path);
  return size;
}

Status rename_file(const fs::path& source, const fs::path& target) {
  if (rename(source.c_str(), target.c_str()) != 0) return make_file_error(errno, "rename", source);
  return {};
}

Result<std::vector<fs::path>> list_directory(const fs::path& path) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  if (error) return make_file_error(error.value(), "list", path);
  return entries;
}

}  // namespace seamfs::store
