#include "tools/copy/transfer/record_recovery.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <set>

namespace seamfs::copy {
namespace {

// What is legible in the text of a damaged record. Any of it may be wrong.
struct RecordRemains {
  RangeSet written;
  std::set<uint64_t> checksums;
};

RecordRemains parse_remains(const std::string& text, ByteRange segment) {
  constexpr size_t kChecksumDigitCount = 16;
  RecordRemains remains;
  const std::string contents = text.substr(0, text.find("\"upload_generations\""));
  for (const absl::string_view field : absl::StrSplit(contents, absl::ByAnyChar("[]\""))) {
    const std::pair<absl::string_view, absl::string_view> bounds = absl::StrSplit(field, ',');
    ByteRange range;
    if (absl::SimpleAtoi(bounds.first, &range.begin) &&
        absl::SimpleAtoi(bounds.second, &range.end) && range.begin < range.end) {
      remains.written.insert(range.intersect(segment));
    } else if (uint64_t checksum = 0;
               field.size() == kChecksumDigitCount && absl::SimpleHexAtoi(field, &checksum)) {
      remains.checksums.insert(checksum);
    }
  }
  return remains;
}

// Adds what a checksum confirms of `block`: the ranges of `remains`, or else all stored bytes.
void add_confirmed_block(const Piece& piece, ByteRange block, const RecordRemains& remains,
                         Contents& confirmed) {
  // A hole has the checksum of another block's written zeros.
  if (piece.is_zero(block)) return;
  for (const RangeSet* written : {&remains.written, &piece.written}) {
    if (!written->overlaps(block)) continue;
    const uint64_t checksum = compute_block_checksum(piece, *written, block);
    if (!remains.checksums.contains(checksum)) continue;
    for (const ByteRange range : written->list_ranges(block)) confirmed.written.insert(range);
    confirmed.checksums[block.begin] = checksum;
    return;
  }
}

void add_confirmed_blocks(const Piece& piece, const RecordRemains& remains, Contents& confirmed) {
  for (const ByteRange block : list_units(piece.written, kBlockBytes, piece.range)) {
    add_confirmed_block(piece, block, remains, confirmed);
  }
}

// Adds the one of `versions` for `piece` that has the most confirmed blocks to `record`.
Status select_stored_piece(const std::vector<StoredPiece>& versions, const RecordRemains& remains,
                           CopyData& data, Piece& piece, SegmentRecord& record) {
  const uint64_t offset = piece.range.begin;
  std::optional<size_t> max_block_count;
  for (const StoredPiece& version : versions) {
    // A follower has staged a shorter version in each round of the piece's growth.
    const bool is_outgrown = version.staged_digest && version.range.end < piece.range.end;
    if (version.range.begin != offset || is_outgrown) continue;
    SEAMFS_RETURN_IF_ERROR(
        data.read_available_blocks(piece, {.recovered_pieces = {{offset, version}}}));
    Contents confirmed;
    add_confirmed_blocks(piece, remains, confirmed);
    if (max_block_count >= confirmed.checksums.size()) continue;
    max_block_count = confirmed.checksums.size();
    record.recovered_pieces[offset] = version;
  }
  return {};
}

}  // namespace

Result<SegmentRecord> recover_record(const ManifestDirectory& directory, const Manifest& manifest,
                                     CopyData& data, ByteRange segment) {
  const Location location = directory.get_record_location(segment.begin);
  const auto text = location.store->read_file(location.path);
  if (!text && !is_damage_error(text.error())) return std::unexpected(text.error());
  const RecordRemains remains = parse_remains(text.value_or("").value_or(""), segment);
  auto ranges = data.list_data(segment, kPieceBytes);
  SEAMFS_RETURN_IF_ERROR(ranges);
  insert_ranges(remains.written, *ranges);
  const auto versions = data.list_stored_pieces(segment);
  SEAMFS_RETURN_IF_ERROR(versions);
  for (const StoredPiece& version : *versions) ranges->insert(version.range);

  SegmentRecord record{.end = segment.end};
  Contents& confirmed = record.contents;
  std::array<Contents, 2> candidates;  // With the stored holes, and with those of `remains`.
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kPieceBytes);
  for (const ByteRange range : list_units(*ranges, kPieceBytes, segment)) {
    Piece piece{range, buffer.get()};
    SEAMFS_RETURN_IF_ERROR(select_stored_piece(*versions, remains, data, piece, record));
    SEAMFS_RETURN_IF_ERROR(data.read_available_blocks(piece, record));
    add_confirmed_blocks(piece, remains, confirmed);
    candidates[0].replace(range, Contents::from_piece(piece));
    piece.written = Contents{.written = remains.written}.crop(range).written;
    candidates[1].replace(range, Contents::from_piece(piece));
  }
  if (const auto digest = manifest.segment_digests.find(segment.begin);
      digest != manifest.segment_digests.end() && manifest.state != Manifest::State::kUpdating) {
    for (Contents& contents : candidates) {
      if (contents.compute_digest() == digest->second) confirmed = std::move(contents);
    }
  }
  return record;
}

}  // namespace seamfs::copy
