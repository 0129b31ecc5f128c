#include "simulation/disk/disk_image.h"

#include <cstring>

namespace seamfs {

void SegmentImage::write(uint64_t offset, Piece piece) {
  if (piece.bytes.empty()) return;
  const uint64_t end = offset + piece.bytes.size();
  split_piece(offset);
  split_piece(end);
  const auto next = pieces_.erase(pieces_.lower_bound(offset), pieces_.lower_bound(end));
  pieces_.emplace_hint(next, offset, std::move(piece));
  extend_to(end);
}

void SegmentImage::split_piece(uint64_t offset) {
  const auto next = pieces_.lower_bound(offset);
  if (next == pieces_.begin()) return;
  auto& [begin, piece] = *std::prev(next);
  const uint64_t head_size = offset - begin;
  if (head_size >= piece.bytes.size()) return;
  pieces_.emplace_hint(
      next, offset,
      Piece{piece.bytes.slice(head_size, piece.bytes.size() - head_size), piece.is_payload});
  piece.bytes = piece.bytes.slice(0, head_size);
}

Buffer SegmentImage::read(uint64_t offset, uint64_t size) const {
  Buffer output = Buffer::allocate(size);
  std::byte* const bytes = output.get_mutable_bytes().data();
  std::memset(bytes, 0, size);
  auto position = pieces_.upper_bound(offset);
  if (position != pieces_.begin()) --position;
  for (; position != pieces_.end() && position->first < offset + size; ++position) {
    const auto& [begin, piece] = *position;
    const ByteRange overlap =
        ByteRange{begin, begin + piece.bytes.size()}.intersect({offset, offset + size});
    if (overlap.empty()) continue;
    std::memcpy(bytes + (overlap.begin - offset), piece.bytes.data() + (overlap.begin - begin),
                overlap.size());
  }
  return output;
}

void SegmentImage::invert_byte(uint64_t offset) {
  Buffer byte = read(offset, 1);
  byte.get_mutable_bytes()[0] ^= std::byte{0xff};
  write(offset, {std::move(byte)});
}

}  // namespace seamfs
