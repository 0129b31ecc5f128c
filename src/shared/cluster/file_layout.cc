#include "shared/cluster/file_layout.h"

#include <openssl/hmac.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "shared/common/result.h"

namespace seamfs {
namespace {

struct Span {
  uint64_t index = 0;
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

}  // namespace

GroupId FileLayout::get_group(uint64_t offset) const {
  // Part of the disk format. Fibonacci hashing spreads the first chunks of consecutive inodes.
  const uint64_t rotation = (inode * 0x9e3779b97f4a7c15) >> 32;
  return first_group + (rotation + locate_span(*this, offset).index) % group_count;
}

ByteRange FileLayout::get_span(uint64_t offset) const { return locate_span(*this, offset).range; }

std::vector<GroupId> FileLayout::list_all_groups() const {
  std::vector<GroupId> groups(group_count);
  std::iota(groups.begin(), groups.end(), first_group);
  return groups;
}

FileLayout decode_layout(const wire::FileLayout& layout) {
  return {layout.inode(),         layout.group_count(), layout.creation_revision(),
          layout.signature(),     layout.first_group(), layout.span_shift(),
          layout.spans_per_size()};
}

void encode_layout(const FileLayout& layout, wire::FileLayout* output) {
  output->set_inode(layout.inode);
  output->set_group_count(layout.group_count);
  output->set_creation_revision(layout.creation_revision);
  output->set_signature(layout.signature);
  output->set_first_group(layout.first_group);
  output->set_span_shift(layout.span_shift);
  output->set_spans_per_size(layout.spans_per_size);
}

uint64_t pack_layout(const FileLayout& layout) {
  if (layout.span_shift == 0) return 0;
  uint64_t packed = 0;
  for (const uint32_t field :
       {layout.first_group, layout.group_count, layout.spans_per_size, layout.span_shift}) {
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
  return layout;
}

FileLayout sign_layout(uint64_t key, FileLayout layout) {
  // The binding stops compiling when FileLayout gains a field, which must be signed too.
  auto& [inode, group_count, creation_revision, signature, first_group, span_shift,
         spans_per_size] = layout;
  const uint64_t spans = uint64_t{spans_per_size} << 32 | span_shift;
  const auto fields =
      std::to_array<uint64_t>({inode, group_count, creation_revision, first_group, spans});
  // A layout without spans has the signature of format 2. A program of that format drops the span
  // fields, which invalidates the signature of any other layout.
  const size_t signed_bytes = sizeof(fields) - (spans == 0 ? sizeof(spans) : 0);
  std::array<uint64_t, EVP_MAX_MD_SIZE / sizeof(uint64_t)> digest{};
  SEAMFS_CHECK(HMAC(EVP_sha256(), &key, sizeof(key),
                    reinterpret_cast<const unsigned char*>(fields.data()), signed_bytes,
                    reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  signature = digest.front();
  return layout;
}

std::vector<GroupId> list_groups(const FileLayout& layout, const StridedRange& slots) {
  std::vector<GroupId> groups;
  ByteRange window = slots.get_bounds();
  while (const auto run = slots.find_first(window)) {
    if (groups.size() == layout.group_count) return layout.list_all_groups();
    groups.push_back(layout.get_group(run->begin));
    window.begin = layout.get_span(run->begin).end;
  }
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  return groups;
}

}  // namespace seamfs
