#include "tools/copy/transfer/identity.h"

#include <algorithm>

#include "tools/copy/format/attribute_values.h"
#include "tools/copy/stores/local_attributes.h"
#include "tools/copy/transfer/parallel.h"

namespace seamfs::copy {
namespace {

// Returns whether `is_match` accepts each piece of `segment` that overlaps `ranges`. It gets an
// empty piece with a buffer.
Result<bool> check_pieces(const RangeSet& ranges, ByteRange segment, Context& context,
                          const std::function<Result<bool>(Piece&)>& is_match) {
  const std::vector<ByteRange> pieces = list_units(ranges, kPieceBytes, segment);
  std::atomic<bool> has_mismatch = false;
  const auto check_piece = [&](size_t index) -> Status {
    if (has_mismatch) return {};
    const BufferPool::Lease buffer = context.buffers.acquire();
    Piece piece{pieces[index], buffer.get()};
    const auto result = is_match(piece);
    SEAMFS_RETURN_IF_ERROR(result);
    if (!*result) has_mismatch = true;
    return {};
  };
  if (pieces.empty()) return true;
  // Another file nearly always differs in the first piece, and a follower repeats the check.
  SEAMFS_RETURN_IF_ERROR(check_piece(0));
  SEAMFS_RETURN_IF_ERROR(run_in_parallel(pieces.size() - 1, context.options.job_count,
                                         [&](size_t index) { return check_piece(index + 1); }));
  return !has_mismatch;
}

bool has_attributes(const Attributes& source, const Attributes& copy) {
  AttributeNames names = list_protections(copy);
  names.merge(list_user_attributes(copy));
  return check_attributes(source, copy, names) &&
         (copy.is_sealed ? source.size == copy.size : source.size >= copy.size);
}

Result<bool> has_segment(SourceFile& source, ByteRange segment, const Contents& recorded,
                         bool is_exact, Context& context) {
  RangeSet ranges = recorded.written;
  if (is_exact) {
    const auto data =
        source.list_changes(get_unit_range(segment.begin, kSegmentBytes), "", kPieceBytes);
    SEAMFS_RETURN_IF_ERROR(data);
    insert_ranges(data->ranges, ranges);
  }
  return check_pieces(ranges, segment, context, [&](Piece& piece) -> Result<bool> {
    SEAMFS_RETURN_IF_ERROR(source.read(piece));
    const Contents expected = recorded.crop(piece.range);
    if (is_exact) return Contents::from_piece(piece) == expected;
    return expected.find_intact_ranges(piece) == expected.written &&
           std::ranges::all_of(expected.written.list_ranges(),
                               [&](ByteRange range) { return piece.written.contains(range); });
  });
}

// As is_continuation(), for the bytes below `end`, which is a multiple of kBlockBytes.
Result<bool> has_prefix(SourceFile& source, const ManifestDirectory& directory,
                        const Manifest& manifest, uint64_t end, Context& context) {
  const auto status = source.get_status();
  SEAMFS_RETURN_IF_ERROR(status);
  const bool is_updating = manifest.state == Manifest::State::kUpdating;
  const bool was_saved = !is_updating || manifest.attributes.size > 0;
  if (was_saved && !has_attributes(status->attributes, manifest.attributes)) return false;
  const bool is_exact = !is_updating && manifest.attributes.is_sealed;
  auto segments = is_updating ? directory.list_records() : manifest.list_segments();
  SEAMFS_RETURN_IF_ERROR(segments);
  if (is_exact) {
    const auto data = source.list_changes(kWholeFile, "", kSegmentBytes);
    SEAMFS_RETURN_IF_ERROR(data);
    insert_ranges(data->ranges, *segments);
  }
  const ByteRange file{0, status->attributes.size};
  for (const ByteRange segment : list_units(*segments, kSegmentBytes, {0, end})) {
    const auto record = directory.load_checked_record(segment.begin, manifest);
    SEAMFS_RETURN_IF_ERROR(record);
    if (file.end < end && record->contents.written.overlaps({file.end, end})) return false;
    if (segment.begin >= file.end) continue;
    const auto is_contained =
        has_segment(source, segment.intersect(file), record->contents, is_exact, context);
    if (is_contained != true) return is_contained;
  }
  return true;
}

}  // namespace

std::string get_file_identity(std::string_view source_identity) {
  std::string_view text = source_identity;
  while (text.starts_with("copy:") || text.starts_with("salvage:")) {
    text.remove_prefix(text.find(':') + 1);
  }
  // An epoch follows '#', and the time of an undone state '@'.
  for (size_t index = text.find_last_not_of("0123456789");
       index != std::string_view::npos && (text[index] == '#' || text[index] == '@');
       index = text.find_last_not_of("0123456789")) {
    text = text.substr(0, index);
  }
  if (text.ends_with('"')) text = text.substr(0, text.rfind('"', text.size() - 2));  // An ETag.
  return std::string(text);
}

bool is_same_identity(std::string_view identity, std::string_view recorded_identity) {
  const size_t index = identity.find(kMountIdentitySeparator);
  return identity == recorded_identity ||
         (index != std::string_view::npos &&
          recorded_identity == fmt::format("{}-0", identity.substr(0, index)));
}

bool is_unique_identity(std::string_view source_identity) {
  return !get_file_identity(source_identity).ends_with("-0");
}

Result<bool> is_continuation(SourceFile& source, const ManifestDirectory& directory,
                             const Manifest& manifest, Context& context) {
  return has_prefix(source, directory, manifest, kMaxFileBytes, context);
}

Result<bool> continues_saved_state(SourceFile& source, const Location& file, Manifest manifest,
                                   Context& context) {
  const uint64_t size = manifest.attributes.size;
  // Every file would continue an empty one.
  if (manifest.state != Manifest::State::kUpdating || !manifest.has_saved_state || size == 0) {
    return false;
  }
  const ManifestDirectory directory(file);
  const ByteRange block = get_unit_range(size - 1, kBlockBytes);
  const auto has_blocks = has_prefix(source, directory, manifest, block.begin, context);
  if (has_blocks != true) return has_blocks;

  // The checksum of the last block may cover later bytes too.
  const auto record = directory.load_checked_record(block.begin, manifest);
  SEAMFS_RETURN_IF_ERROR(record);
  const auto data = file.store->open_copy(file.path, manifest, CopyAccess::kRead, 0);
  SEAMFS_RETURN_IF_ERROR(data);
  std::vector<std::byte> buffer(2 * kBlockBytes);
  Piece expected{block.intersect({0, std::max(size, record->end)}), buffer.data()};
  Piece actual{{block.begin, size}, &buffer[kBlockBytes]};
  SEAMFS_RETURN_IF_ERROR((*data)->read(expected, *record));
  SEAMFS_RETURN_IF_ERROR(source.read(actual));
  return std::ranges::all_of(record->contents.written.list_ranges(actual.range),
                             [&](ByteRange range) {
                               return actual.written.contains(range) &&
                                      actual.get_string(range) == expected.get_string(range);
                             });
}

Result<bool> is_partial_copy(SourceFile& source, const Location& file, Manifest manifest,
                             Context& context) {
  const auto status = source.get_status();
  SEAMFS_RETURN_IF_ERROR(status);
  const auto data = file.store->open_copy(file.path, manifest, CopyAccess::kRead, 0);
  SEAMFS_RETURN_IF_ERROR(data);
  const auto ranges = (*data)->list_data(kWholeFile, kPieceBytes);
  SEAMFS_RETURN_IF_ERROR(ranges);
  for (const ByteRange segment : list_units(*ranges, kSegmentBytes)) {
    const auto record = ManifestDirectory(file).load_record(segment.begin);
    SEAMFS_RETURN_IF_ERROR(record);
    const auto is_match =
        check_pieces(*ranges, segment, context, [&](Piece& piece) -> Result<bool> {
          SEAMFS_RETURN_IF_ERROR((*data)->read(piece, *record));
          const RangeSet blocks = find_differences(piece, record->contents.crop(piece.range),
                                                   /*has_exact_holes=*/false);
          if (blocks.empty()) return true;
          std::vector<std::byte> buffer(piece.range.size());
          Piece expected{piece.range.intersect({0, status->attributes.size}), buffer.data()};
          if (!expected.range.empty()) SEAMFS_RETURN_IF_ERROR(source.read(expected));
          return std::ranges::all_of(blocks.list_ranges(), [&](ByteRange range) {
            return std::ranges::equal(
                piece.get_bytes(range),
                std::span(buffer).subspan(range.begin - piece.range.begin, range.size()),
                [](std::byte stored, std::byte byte) {
                  return stored == byte || stored == std::byte{};
                });
          });
        });
    if (is_match != true) return is_match;
  }
  return true;
}

}  // namespace seamfs::copy
