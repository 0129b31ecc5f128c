#pragma once

#include <map>
#include <string>

#include "server/store/log/segment_device.h"
#include "shared/common/buffer.h"
#include "shared/common/disk_id.h"

namespace seamfs {

// The contents of a simulated segment. It shares the written buffers instead of copying them.
class SegmentImage {
 public:
  struct Piece {
    Buffer bytes;
    bool is_payload = false;  // File bytes, as opposed to frame headers and records.
  };

  [[nodiscard]] uint64_t get_size() const { return size_; }
  void extend_to(uint64_t size) { size_ = std::max(size_, size); }
  void write(uint64_t offset, Piece piece);
  // Bytes that were never written are zero.
  [[nodiscard]] Buffer read(uint64_t offset, uint64_t size) const;
  void invert_byte(uint64_t offset);
  // Disjoint, by offset.
  [[nodiscard]] const std::map<uint64_t, Piece>& get_pieces() const { return pieces_; }

 private:
  void split_piece(uint64_t offset);

  std::map<uint64_t, Piece> pieces_;
  uint64_t size_ = 0;
};

// The durable state of a simulated disk. Cheap to copy. The default value is an empty disk.
struct DiskImage {
  std::map<std::string, std::string> metadata_files;
  std::map<store::SegmentId, SegmentImage> segments;
  std::vector<SegmentImage> removed_segments;  // Recycled with their stale bytes.
  std::map<store::SegmentId, SegmentImage> preserved_segments;
  std::map<std::string, std::string> index_rows;
  DiskId disk_id = 0;  // 0 until the disk is formatted.
};

}  // namespace seamfs
