#pragma once

#include <mutex>
#include <set>
#include <string>

#include "server/store/posix_file.h"

namespace seamfs::store {

// Where an archive has a value.
struct ArchivePointer {
  uint8_t marker = 0;  // No value that may be archived begins with 0.
  uint64_t archive = 0;
  uint64_t piece_bytes = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint32_t checksum = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.marker, self.archive, self.piece_bytes, self.offset, self.size,
                    self.checksum);
  }
};

// Numbered, immutable byte strings. Each is divided into kDataPieceCount files, and one more has
// their XOR, so that it survives any damage to one file. The methods block and are thread-safe.
// They repair the damage that they find, and fail with EBADMSG if two files are damaged.
class ArchiveFiles {
 public:
  static constexpr uint64_t kDataPieceCount = 16;

  explicit ArchiveFiles(PosixFile directory) : directory_(std::move(directory)) {}

  // Is durable. Returns the size of each piece.
  Result<uint64_t> write_archive(uint64_t archive, std::string bytes);
  Result<std::string> read_value(const ArchivePointer& pointer);
  // Verifies all files. The result is padded with zeros.
  Result<std::string> read_archive(uint64_t archive, uint64_t piece_bytes);
  [[nodiscard]] bool has_all_files(uint64_t archive) const;
  // Includes those of which only some files exist.
  [[nodiscard]] Result<std::set<uint64_t>> list_archives() const;
  void remove_archive(uint64_t archive);
  Status move_files(const PosixFile& target);

 private:
  [[nodiscard]] std::filesystem::path get_piece_path(uint64_t archive, uint64_t piece) const;
  [[nodiscard]] Status write_piece(uint64_t archive, uint64_t piece,
                                   std::span<const char> bytes) const;
  [[nodiscard]] Status read_piece(uint64_t archive, uint64_t piece, std::span<char> output) const;
  [[nodiscard]] Status read_range(const ArchivePointer& pointer, std::span<char> output) const;

  PosixFile directory_;
  std::mutex repair_mutex_;
};

}  // namespace seamfs::store
