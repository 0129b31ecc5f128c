#include "server/store/index/archive_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "shared/common/arithmetic.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kArchiveSuffix = ".archive";
constexpr uint64_t kPieceCount = ArchiveFiles::kDataPieceCount + 1;
constexpr uint64_t kFileNumberFactor = 100;  // A file's number is this × archive + piece.

uint32_t compute_checksum(std::span<const char> bytes) {
  return compute_crc32c(std::as_bytes(bytes));
}

// Follows the bytes of a piece. Includes the file's number, so that another file never passes.
uint64_t compute_piece_checksum(uint64_t archive, uint64_t piece, std::span<const char> bytes) {
  return ~((archive * kFileNumberFactor + piece) << 24) ^ compute_checksum(bytes);
}

std::span<char> get_piece(std::string& pieces, uint64_t piece) {
  const uint64_t piece_bytes = pieces.size() / kPieceCount;
  return std::span(pieces).subspan(piece * piece_bytes, piece_bytes);
}

// Sets one piece to the XOR of the others.
void compute_piece(std::string& pieces, uint64_t piece) {
  const std::span<char> output = get_piece(pieces, piece);
  std::ranges::fill(output, 0);
  for (uint64_t other = 0; other < kPieceCount; ++other) {
    if (other == piece) continue;
    std::ranges::transform(output, get_piece(pieces, other), output.begin(), std::bit_xor<char>());
  }
}

}  // namespace

fs::path ArchiveFiles::get_piece_path(uint64_t archive, uint64_t piece) const {
  return directory_.get_numbered_path(archive * kFileNumberFactor + piece, kArchiveSuffix);
}

Result<uint64_t> ArchiveFiles::write_archive(uint64_t archive, std::string bytes) {
  const uint64_t piece_bytes = divide_rounding_up(bytes.size(), kDataPieceCount);
  bytes.resize(piece_bytes * kPieceCount);
  compute_piece(bytes, kDataPieceCount);
  for (uint64_t piece = 0; piece < kPieceCount; ++piece) {
    SEAMFS_RETURN_IF_ERROR(write_piece(archive, piece, get_piece(bytes, piece)));
  }
  SEAMFS_RETURN_IF_ERROR(directory_.sync());
  return piece_bytes;
}

// The file is new or damaged, so the write need not be atomic.
Status ArchiveFiles::write_piece(uint64_t archive, uint64_t piece,
                                 std::span<const char> bytes) const {
  const fs::path path = get_piece_path(archive, piece);
  unlink(path.c_str());
  const Result<PosixFile> file = PosixFile::open(path, O_WRONLY | O_CREAT);
  SEAMFS_RETURN_IF_ERROR(file);
  const uint64_t checksum = compute_piece_checksum(archive, piece, bytes);
  SEAMFS_RETURN_IF_ERROR(file->write(0, std::as_bytes(bytes)));
  SEAMFS_RETURN_IF_ERROR(file->write(bytes.size(), std::as_bytes(std::span(&checksum, 1))));
  return file->sync();
}

Status ArchiveFiles::read_piece(uint64_t archive, uint64_t piece, std::span<char> output) const {
  const fs::path path = get_piece_path(archive, piece);
  const auto report_damage = [&] {
    return make_error(EBADMSG, "{} is missing or damaged", path.string());
  };
  uint64_t checksum = 0;
  const Result<uint64_t> size = measure_file(path);
  if (size ? *size != output.size() + sizeof(checksum) : size.error().code == ENOENT) {
    return report_damage();
  }
  const Result<PosixFile> file = PosixFile::open(path, O_RDONLY);
  SEAMFS_RETURN_IF_ERROR(file);
  SEAMFS_RETURN_IF_ERROR(file->read(0, std::as_writable_bytes(output)));
  SEAMFS_RETURN_IF_ERROR(
      file->read(output.size(), std::as_writable_bytes(std::span(&checksum, 1))));
  if (checksum != compute_piece_checksum(archive, piece, output)) return report_damage();
  return {};
}

Result<std::string> ArchiveFiles::read_archive(uint64_t archive, uint64_t piece_bytes) {
  const std::lock_guard lock(repair_mutex_);
  std::string pieces(piece_bytes * kPieceCount, 0);
  std::optional<std::pair<uint64_t, Error>> damage;
  for (uint64_t piece = 0; piece < kPieceCount; ++piece) {
    const Status status = read_piece(archive, piece, get_piece(pieces, piece));
    if (status) continue;
    const Error& error = status.error();
    if (error.code != EBADMSG && error.code != EIO) return std::unexpected(error);
    if (damage) {
      return make_error(error.code == damage->second.code ? error.code : EIO, "{}, and {}",
                        damage->second.message, error.message);
    }
    damage = {piece, error};
  }
  if (damage) {
    SEAMFS_COVER("store.repaired_archive");
    spdlog::warn("{}; rebuilding it from the other files of its archive", damage->second.message);
    compute_piece(pieces, damage->first);
    Status status = write_piece(archive, damage->first, get_piece(pieces, damage->first));
    if (status) status = directory_.sync();
    if (!status) spdlog::warn("{}", status.error().message);
  }
  pieces.resize(piece_bytes * kDataPieceCount);
  return pieces;
}

Status ArchiveFiles::read_range(const ArchivePointer& pointer, std::span<char> output) const {
  for (uint64_t offset = pointer.offset; !output.empty();) {
    const uint64_t piece_offset = offset % pointer.piece_bytes;
    const uint64_t size = std::min(output.size(), pointer.piece_bytes - piece_offset);
    const Result<PosixFile> file =
        PosixFile::open(get_piece_path(pointer.archive, offset / pointer.piece_bytes), O_RDONLY);
    SEAMFS_RETURN_IF_ERROR(file);
    SEAMFS_RETURN_IF_ERROR(file->read(piece_offset, std::as_writable_bytes(output.first(size))));
    output = output.subspan(size);
    offset += size;
  }
  return {};
}

Result<std::string> ArchiveFiles::read_value(const ArchivePointer& pointer) {
  std::string value(pointer.size, 0);
  if (read_range(pointer, value) && compute_checksum(value) == pointer.checksum) return value;
  const Result<std::string> bytes = read_archive(pointer.archive, pointer.piece_bytes);
  SEAMFS_RETURN_IF_ERROR(bytes);
  value = bytes->substr(pointer.offset, pointer.size);
  if (compute_checksum(value) == pointer.checksum) return value;
  return make_error(EBADMSG, "archive {} in {} has other bytes at offset {} than the index expects",
                    pointer.archive, directory_.get_path().string(), pointer.offset);
}

bool ArchiveFiles::has_all_files(uint64_t archive) const {
  return std::ranges::all_of(std::views::iota(uint64_t{0}, kPieceCount), [&](uint64_t piece) {
    return access(get_piece_path(archive, piece).c_str(), F_OK) == 0;
  });
}

Result<std::set<uint64_t>> ArchiveFiles::list_archives() const {
  const auto paths = list_directory(directory_.get_path());
  SEAMFS_RETURN_IF_ERROR(paths);
  std::set<uint64_t> archives;
  for (const fs::path& path : *paths) {
    if (path.extension() != kArchiveSuffix) continue;
    if (const auto number = parse_file_number(path)) archives.insert(*number / kFileNumberFactor);
  }
  return archives;
}

void ArchiveFiles::remove_archive(uint64_t archive) {
  for (uint64_t piece = 0; piece < kPieceCount; ++piece) {
    unlink(get_piece_path(archive, piece).c_str());
  }
}

Status ArchiveFiles::move_files(const PosixFile& target) {
  const auto paths = list_directory(directory_.get_path());
  SEAMFS_RETURN_IF_ERROR(paths);
  for (const fs::path& path : *paths) {
    if (path.extension() != kArchiveSuffix) continue;
    SEAMFS_RETURN_IF_ERROR(rename_file(path, target.get_path() / path.filename()));
  }
  SEAMFS_RETURN_IF_ERROR(target.sync());
  return directory_.sync();
}

}  // namespace seamfs::store
