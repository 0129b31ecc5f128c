#include "shared/cluster/file_layout.h"

#include <openssl/hmac.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <span>
#include <tuple>

#include "shared/common/arithmetic.h"
#include "shared/common/result.h"

namespace seamfs {
namespace {

// Part of the disk format. Bands 0 and 1 have half the size of the longest span, and each further
// band doubles it, this many times.
constexpr uint64_t kBandDoublingCount = 5;
constexpr uint32_t kPackedBandsFlag = 0x100;

struct Span {
  uint64_t index = 0;  // Selects the group.
  ByteRange range;
};

// Part of the disk format.
Span locate_span(const FileLayout& layout, uint64_t offset) {
  const uint64_t chunk = get_chunk_index(offset);
  const uint64_t count = layout.spans_per_size;
  uint64_t shift = std::min(layout.span_shift, kMaxSpanShift);
  if (count != 0) shift = std::min<uint64_t>(shift, std::bit_width(chunk / count + 1) - 1);
  const uint64_t chunks_in_shorter_spans = (count << shift) - count;
  const uint64_t index_in_size = (chunk - chunks_in_shorter_spans) >> shift;
  const uint64_t begin = (chunks_in_shorter_spans + (index_in_size << shift)) * kChunkBytes;
  return {shift * count + index_in_size, {begin, begin + (kChunkBytes << shift)}};
}

// Part of the disk format. A chunk belongs to the column of its first byte.
Span locate_column(const FileLayout& layout, uint64_t band_index, uint64_t stride,
                   uint64_t offset) {
  const uint64_t count = std::min<uint64_t>(layout.group_count, stride / kChunkBytes);
  const uint64_t chunk_begin = offset - offset % kChunkBytes;
  const uint64_t row_begin = chunk_begin - chunk_begin % stride;
  const uint64_t column = (chunk_begin - row_begin) * count / stride;
  const auto get_begin = [&](uint64_t index) {
    return round_up(row_begin + divide_rounding_up(index * stride, count), kChunkBytes);
  };
  // With fewer columns than groups, consecutive bands take the groups in turn.
  return {band_index * count + column, {get_begin(column), get_begin(column + 1)}};
}

Span locate_offset(const FileLayout& layout, uint64_t offset) {
  const Band band = layout.get_band(offset);
  const auto stride = layout.find_band_stride(band.index);
  SEAMFS_CHECK(stride.has_value(), "unknown band: inode={} offset={}", layout.inode, offset);
  Span span = *stride == 0 ? locate_span(layout, offset)
                           : locate_column(layout, band.index, *stride, offset);
  if (layout.has_bands) span.range = span.range.intersect(band.range);
  return span;
}

}  // namespace

uint64_t compute_signature(uint64_t key, std::span<const uint64_t> fields) {
  std::array<uint64_t, EVP_MAX_MD_SIZE / sizeof(uint64_t)> digest{};
  SEAMFS_CHECK(HMAC(EVP_sha256(), &key, sizeof(key),
                    reinterpret_cast<const unsigned char*>(fields.data()), fields.size_bytes(),
                    reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  return digest.front();
}

Band FileLayout::get_band(uint64_t offset) const {
  if (!has_bands) return {0, kWholeFile};
  const uint64_t min_bytes = kChunkBytes << (std::clamp(span_shift, 1U, kMaxSpanShift) - 1);
  const uint64_t max_bytes = min_bytes << kBandDoublingCount;
  if (offset < min_bytes) return {0, {0, min_bytes}};
  if (offset < max_bytes) {
    const uint64_t begin = std::bit_floor(offset);
    return {static_cast<uint64_t>(std::bit_width(offset / min_bytes)), {begin, 2 * begin}};
  }
  const uint64_t begin = offset - offset % max_bytes;
  return {kBandDoublingCount + begin / max_bytes, {begin, begin + max_bytes}};
}

std::optional<uint64_t> FileLayout::find_band_stride(uint64_t band_index) const {
  if (band_index == 0) return 0;
  if (!band_strides) return std::nullopt;
  const auto entry = band_strides->find(band_index);
  return entry != band_strides->end() ? std::optional(entry->second) : std::nullopt;
}

bool FileLayout::operator==(const FileLayout& other) const {
  const auto tie_fields = [](const FileLayout& layout) {
    return std::tie(layout.inode, layout.group_count, layout.creation_revision, layout.signature,
                    layout.first_group, layout.span_shift, layout.spans_per_size, layout.has_bands,
                    layout.is_created_write_once);
  };
  return tie_fields(*this) == tie_fields(other);
}

GroupId FileLayout::get_group(uint64_t offset) const {
  // Part of the disk format. Fibonacci hashing spreads the first chunks of consecutive inodes.
  const uint64_t rotation = (inode * 0x9e3779b97f4a7c15) >> 32;
  return first_group + (rotation + locate_offset(*this, offset).index) % group_count;
}

ByteRange FileLayout::get_span(uint64_t offset) const { return locate_offset(*this, offset).range; }

std::vector<GroupId> FileLayout::list_all_groups() const {
  std::vector<GroupId> groups(group_count);
  std::iota(groups.begin(), groups.end(), first_group);
  return groups;
}

FileLayout decode_layout(const wire::FileLayout& layout) {
  FileLayout decoded{layout.inode(),          layout.group_count(), layout.creation_revision(),
                     layout.signature(),      layout.first_group(), layout.span_shift(),
                     layout.spans_per_size(), layout.has_bands()};
  decoded.is_created_write_once = layout.is_created_write_once();
  decoded.access_token = layout.access_token();
  const int band_count = std::min(layout.band_indexes_size(), layout.band_strides_size());
  if (band_count > 0) decoded.band_strides = std::make_shared<BandStrides>();
  for (int index = 0; index < band_count; ++index) {
    if (!is_valid_stride(layout.band_strides(index))) continue;
    decoded.band_strides->emplace(layout.band_indexes(index), layout.band_strides(index));
  }
  return decoded;
}

void encode_layout(const FileLayout& layout, wire::FileLayout* output) {
  output->set_inode(layout.inode);
  output->set_group_count(layout.group_count);
  output->set_creation_revision(layout.creation_revision);
  output->set_signature(layout.signature);
  output->set_first_group(layout.first_group);
  output->set_span_shift(layout.span_shift);
  output->set_spans_per_size(layout.spans_per_size);
  output->set_has_bands(layout.has_bands);
  output->set_is_created_write_once(layout.is_created_write_once);
  output->set_access_token(layout.access_token);
}

void encode_band(const FileLayout& layout, uint64_t offset, wire::FileLayout* output) {
  const uint64_t index = layout.get_band(offset).index;
  if (index == 0 || (!output->band_indexes().empty() && *output->band_indexes().rbegin() == index))
    return;
  const auto stride = layout.find_band_stride(index);
  SEAMFS_CHECK(stride.has_value(), "unknown band: inode={} offset={}", layout.inode, offset);
  output->add_band_indexes(index);
  output->add_band_strides(*stride);
}

uint64_t pack_layout(const FileLayout& layout) {
  if (layout.span_shift == 0) return 0;
  uint64_t packed = 0;
  for (const uint32_t field : {layout.first_group, layout.group_count, layout.spans_per_size,
                               layout.span_shift | (layout.has_bands ? kPackedBandsFlag : 0)}) {
    SEAMFS_CHECK(field <= UINT16_MAX, "inode={} field={}", layout.inode, field);
    packed = packed << 16 | field;
  }
  return packed;
}

FileLayout unpack_layout(uint64_t packed, FileLayout layout) {
  for (uint32_t* field :
       {&layout.span_shift, &layout.spans_per_size, &layout.group_count, &layout.first_group}) {
    *field = packed & UINT16_MAX;
    packed >>= 16;
  }
  layout.has_bands = (layout.span_shift & kPackedBandsFlag) != 0;
  layout.span_shift &= ~kPackedBandsFlag;
  return layout;
}

FileLayout sign_layout(uint64_t key, FileLayout layout) {
  // The binding stops compiling when FileLayout gains a field, which must be signed too.
  auto& [inode, group_count, creation_revision, signature, first_group, span_shift, spans_per_size,
         has_bands, band_strides, is_created_write_once, access_token] = layout;
  const uint64_t spans = uint64_t{spans_per_size} << 32 | span_shift;
  const uint64_t flags = (has_bands ? 1 : 0) | (is_created_write_once ? 2 : 0);
  const auto fields =
      std::to_array<uint64_t>({inode, group_count, creation_revision, first_group, spans, flags});
  // A layout without flags has the signature of format 3, and one without spans that of format 2.
  const size_t unsigned_count = flags != 0 ? 0 : (spans != 0 ? 1 : 2);
  signature = compute_signature(key, std::span(fields).first(fields.size() - unsigned_count));
  return layout;
}

uint64_t sign_band(uint64_t key, InodeId inode, uint64_t band_index, uint64_t stride) {
  return compute_signature(key, std::to_array({inode, band_index, stride}));
}

uint64_t sign_session(uint64_t key, SessionId session, Revision creation_revision) {
  return compute_signature(key, std::to_array({session, creation_revision}));
}

std::vector<GroupId> list_groups(const FileLayout& layout, const StridedRange& slots) {
  std::vector<GroupId> groups;
  ByteRange window = slots.get_bounds();
  while (const auto run = slots.find_first(window)) {
    if (groups.size() == layout.group_count || !layout.is_band_known(run->begin)) {
      return layout.list_all_groups();
    }
    groups.push_back(layout.get_group(run->begin));
    window.begin = layout.get_span(run->begin).end;
  }
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  return groups;
}

}  // namespace seamfs
