#include "shared/stripe/stripe_format.h"

#include <numeric>

#include "shared/common/arithmetic.h"

namespace seamfs::stripe {
namespace {

constexpr uint64_t kMaxImbalancePercent = 15;

bool fits_without_splitting(const ExtentList& extents, uint64_t capacity, uint32_t data_count) {
  uint32_t fragment_count = 1;
  uint64_t used_bytes = 0;
  for (const Extent& extent : extents) {
    if (extent.data.size() > capacity) return false;
    if (used_bytes + extent.data.size() > capacity) {
      ++fragment_count;
      used_bytes = 0;
    }
    used_bytes += extent.data.size();
  }
  return fragment_count <= data_count;
}

// Returns the file extents of each data fragment.
std::vector<ExtentList> partition_extents(const ExtentList& extents, uint32_t data_count) {
  const uint64_t even_capacity = divide_rounding_up(count_bytes(extents), uint64_t{data_count});
  SEAMFS_CHECK(even_capacity <= kMaxFragmentBytes, "fragment_bytes={}", even_capacity);
  uint64_t capacity =
      std::min(even_capacity * (100 + kMaxImbalancePercent) / 100, kMaxFragmentBytes);
  const bool is_split = !fits_without_splitting(extents, capacity, data_count);
  if (is_split) capacity = even_capacity;
  for (uint64_t low = even_capacity; low < capacity;) {
    const uint64_t middle = std::midpoint(low, capacity);
    if (fits_without_splitting(extents, middle, data_count)) {
      capacity = middle;
    } else {
      low = middle + 1;
    }
  }

  std::vector<ExtentList> fragments;
  uint64_t free_bytes = 0;
  for (const Extent& extent : extents) {
    for (ByteRange rest = extent.get_range(); !rest.empty();) {
      if (free_bytes < (is_split ? 1 : rest.size())) {
        fragments.emplace_back();
        free_bytes = capacity;
      }
      const uint64_t length = std::min(free_bytes, rest.size());
      fragments.back().push_back(extent.crop({rest.begin, rest.begin + length}));
      free_bytes -= length;
      rest.begin += length;
    }
  }
  SEAMFS_CHECK(fragments.size() <= data_count, "fragment_count={}", fragments.size());
  return fragments;
}

// Cuts at the boundaries of `data_extents`, a fragment of the same length. With records of one
// size, decoding a record then needs one stored extent of each parity fragment, not parts of two.
ExtentList split_parity(const Buffer& parity, const ExtentList& data_extents) {
  ExtentList extents;
  uint64_t begin = 0;
  for (auto extent = data_extents.begin(); extent != data_extents.end();) {
    const uint64_t end = (extent++)->get_range().end;
    if (extent != data_extents.end() && end - begin < kMaxExtentBytes / 2 &&
        extent->get_range().end - begin <= kMaxExtentBytes) {
      continue;
    }
    const Buffer part = parity.slice(begin, end - begin);
    extents.push_back({std::exchange(begin, end), part, compute_crc32c(part.get_bytes())});
  }
  SEAMFS_CHECK(begin == parity.size(), "end={} parity_bytes={}", begin, parity.size());
  return extents;
}

Extent make_manifest_extent(const wire::StripeManifest& manifest) {
  Buffer bytes = Buffer::allocate(manifest.ByteSizeLong());
  SEAMFS_CHECK(bytes.size() <= kMaxExtentBytes, "manifest_bytes={}", bytes.size());
  manifest.SerializeToArray(bytes.get_mutable_bytes().data(), bytes.size());
  return {kManifestPosition, bytes, compute_crc32c(bytes.get_bytes())};
}

}  // namespace

EncodedStripe encode_stripe(const ExtentList& extents, uint32_t max_data_count,
                            uint32_t parity_count, wire::StripeManifest manifest) {
  SEAMFS_CHECK(!extents.empty() && extents.size() <= kMaxStripeExtentCount, "extent_count={}",
               extents.size());
  std::vector<ExtentList> fragments = partition_extents(extents, max_data_count);
  for (ExtentList& fragment : fragments) {
    manifest.add_extent_counts(fragment.size());
    uint64_t position = 0;
    for (Extent& extent : fragment) {
      manifest.add_offsets(std::exchange(extent.offset, position));
      manifest.add_lengths(extent.data.size());
      manifest.add_checksums(extent.checksum);
      position += extent.data.size();
    }
  }
  const auto longest_index = std::ranges::max_element(fragments, {},
                                                      [](const ExtentList& fragment) {
                                                        return fragment.back().get_range().end;
                                                      }) -
                             fragments.begin();
  for (const Buffer& parity : compute_parity(fragments, parity_count)) {
    fragments.push_back(split_parity(parity, fragments[longest_index]));
  }
  const Extent manifest_extent = make_manifest_extent(manifest);
  for (ExtentList& fragment : fragments) fragment.push_back(manifest_extent);
  return {std::move(manifest), std::move(fragments)};
}

uint32_t compute_min_data_count(uint64_t byte_count, uint32_t max_data_count) {
  const uint64_t even_capacity = divide_rounding_up(byte_count, uint64_t{max_data_count});
  return divide_rounding_up(byte_count, even_capacity * (100 + kMaxImbalancePercent) / 100);
}

ExtentList split_into_extents(const Buffer& fragment) {
  ExtentList extents;
  for (uint64_t position = 0; position < fragment.size(); position += kMaxExtentBytes) {
    const Buffer part =
        fragment.slice(position, std::min(kMaxExtentBytes, fragment.size() - position));
    extents.push_back({position, part, compute_crc32c(part.get_bytes())});
  }
  return extents;
}

Result<wire::StripeManifest> parse_manifest(const Buffer& bytes) {
  wire::StripeManifest manifest;
  const bool is_parsed = manifest.ParseFromArray(bytes.data(), bytes.size());
  const auto& counts = manifest.extent_counts();
  const int64_t extent_count = std::accumulate(counts.begin(), counts.end(), int64_t{0});
  if (!is_parsed || extent_count == 0 || manifest.offsets_size() != extent_count ||
      manifest.lengths_size() != extent_count || manifest.checksums_size() != extent_count ||
      !std::ranges::all_of(list_references(manifest, 0, 1), &StripeReference::is_valid,
                           &Extent::reference)) {
    return make_error(EBADMSG, "invalid stripe manifest: size={} extent_count={}", bytes.size(),
                      extent_count);
  }
  return manifest;
}

ExtentList list_references(const wire::StripeManifest& manifest, StripeSetId set, StripeId stripe) {
  ExtentList references;
  references.reserve(manifest.offsets_size());
  StripeReference reference{.stripe = stripe, .set = set};
  for (const uint32_t extent_count : manifest.extent_counts()) {
    for (uint32_t count = 0; count < extent_count; ++count) {
      const int index = references.size();
      reference.stored_bytes = reference.length = manifest.lengths(index);
      references.push_back({manifest.offsets(index), {}, manifest.checksums(index), reference});
      reference.position += reference.length;
    }
    reference.position = 0;
    ++reference.fragment_index;
  }
  return references;
}

void append_references(const ExtentList& references, const ExtentList& extents,
                       ExtentList& output) {
  for (const Extent& extent : extents) {
    for (auto part = std::ranges::lower_bound(references, extent.offset, {}, &Extent::offset);
         part != references.end() && part->offset < extent.get_range().end; ++part) {
      output.push_back(*part);
    }
  }
}

}  // namespace seamfs::stripe
