#include "tools/copy/stores/in_place_copy.h"

#include "tools/copy/transfer/rate_limiter.h"

namespace seamfs::copy {
namespace {

class InPlaceCopy : public CopyData {
 public:
  InPlaceCopy(std::unique_ptr<RegularFile> file, Traits traits)
      : file_(std::move(file)), traits_(traits) {}

  [[nodiscard]] Traits get_traits() const override { return traits_; }
  [[nodiscard]] std::string get_identity() const override { return file_->get_identity(); }
  Result<std::optional<uint64_t>> get_size() override { return file_->get_size(); }

  Result<RangeSet> list_data(ByteRange range, uint64_t unit) override {
    return file_->list_data(range, unit);
  }

  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override {
    const std::string prefix = get_identity() + " ";
    auto changes = file_->list_changes(
        range, token.starts_with(prefix) ? token.substr(prefix.size()) : "", unit);
    if (changes) changes->token.insert(0, prefix);
    return changes;
  }

  Status read(Piece& piece, const SegmentRecord& /*record*/) override {
    file_->drop_cache(piece.range);
    Status status = file_->read(piece);
    file_->drop_cache(piece.range);
    return status;
  }

  Result<RangeSet> read_available_blocks(Piece& piece, const SegmentRecord& record) override {
    RangeSet unreadable_blocks;
    if (read(piece, record)) return unreadable_blocks;
    piece.written = {};
    for (const ByteRange block : list_units(RangeSet(piece.range), kBlockBytes, piece.range)) {
      Piece part{block, piece.get_bytes(block).data()};
      if (const Status status = file_->read(part); status) {
        insert_ranges(part.written, piece.written);
      } else if (is_damage_error(status.error())) {
        unreadable_blocks.insert(block);
      } else {
        return std::unexpected(status.error());
      }
    }
    piece.fill_holes();
    return unreadable_blocks;
  }

  Result<uint64_t> write(const Piece& piece, const RangeSet& ranges, const Contents& /*contents*/,
                         bool /*may_exist*/, RateLimiter& limiter) override {
    const uint64_t unit = limiter.is_enabled() ? kBlockBytes : kPieceBytes;
    uint64_t byte_count = 0;
    for (const ByteRange range : ranges.list_ranges()) {
      SEAMFS_CHECK(piece.written.contains(range), "offset={} includes a hole", range.begin);
      for (const ByteRange part : list_units(ranges, unit, range)) {
        limiter.wait_for_bytes(part.size());
        SEAMFS_RETURN_IF_ERROR(file_->write(part.begin, piece.get_bytes(part)));
      }
      byte_count += range.size();
    }
    return byte_count;
  }

  Status sync() override { return file_->sync(); }

  Status resize(uint64_t size) override {
    const auto old_size = file_->get_size();
    SEAMFS_RETURN_IF_ERROR(old_size);
    if (*old_size == size) return {};
    SEAMFS_RETURN_IF_ERROR(file_->resize(size));
    return file_->sync();
  }

 private:
  std::unique_ptr<RegularFile> file_;
  Traits traits_;
};

}  // namespace

Result<std::string> RegularFile::read_all() {
  const auto size = get_size();
  SEAMFS_RETURN_IF_ERROR(size);
  if (*size > kSegmentBytes) return make_error(EFBIG, "a manifest has size={}", *size);
  std::string bytes(*size, 0);
  Piece piece{{0, *size}, reinterpret_cast<std::byte*>(bytes.data())};
  if (*size > 0) SEAMFS_RETURN_IF_ERROR(read(piece));
  return bytes;
}

Result<RangeSet> RegularFile::list_data(ByteRange range, uint64_t unit) {
  auto changes = list_changes(range, "", unit);
  SEAMFS_RETURN_IF_ERROR(changes);
  return std::move(changes->ranges);
}

std::unique_ptr<CopyData> make_in_place_copy(std::unique_ptr<RegularFile> file,
                                             CopyData::Traits traits) {
  return std::make_unique<InPlaceCopy>(std::move(file), traits);
}

}  // namespace seamfs::copy
