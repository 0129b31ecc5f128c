#pragma once

#include "shared/stripe/erasure_code.h"

// How file extents are laid out in the fragments of a stripe. See docs/internals/stripes.md.

namespace seamfs::stripe {

// Keeps the manifest within one extent.
inline constexpr size_t kMaxStripeExtentCount = 2048;
// For each `min_stripe_bytes`. Every fragment lists every extent, which costs more than coding
// saves for very small ones.
inline constexpr uint64_t kMaxExtentsPerMinStripe = 256;
// Fits into two data fragments.
inline constexpr uint64_t kMaxStripeBytes = 2 * kMaxFragmentBytes;
inline constexpr ByteRange kManifestRange{kManifestPosition, kChunkBytes};

struct StripeAddress {
  StripeSetId set = 0;
  InodeId inode = 0;
  StripeId stripe = 0;
  auto operator<=>(const StripeAddress&) const = default;
};

struct EncodedStripe {
  wire::StripeManifest manifest;
  // Data, then parity. Offsets are positions in the fragment, and the last extent is the manifest.
  std::vector<ExtentList> fragments;

  [[nodiscard]] FragmentShape get_shape(uint32_t index) const {
    const uint32_t data_count = manifest.extent_counts_size();
    return {index, data_count, static_cast<uint32_t>(fragments.size()) - data_count};
  }
};

// Deals `extents`, which are ascending and within the limits above, to at most `max_data_count`
// fragments without copying them. Extents stay whole unless that would make the parity 15% longer.
// `manifest` has the layout and the revision.
EncodedStripe encode_stripe(const ExtentList& extents, uint32_t max_data_count,
                            uint32_t parity_count, wire::StripeManifest manifest);

// Returns the fewest data fragments that encode_stripe() may make of `byte_count` bytes.
uint32_t compute_min_data_count(uint64_t byte_count, uint32_t max_data_count);

// Cuts the bytes of a parity fragment into extents.
ExtentList split_into_extents(const Buffer& fragment);

// Fails with EBADMSG unless the manifest is consistent.
Result<wire::StripeManifest> parse_manifest(const Buffer& bytes);

// Returns a reference to each extent of the stripe, ascending. Their holders are not set.
ExtentList list_references(const wire::StripeManifest& manifest, StripeSetId set, StripeId stripe);

// Appends those of a stripe's ascending `references` that refer to the bytes of `extents`.
void append_references(const ExtentList& references, const ExtentList& extents, ExtentList& output);

// Extends `reference` to the end of `later_part`, a reference to the same stored extent.
inline void extend_reference(Extent& reference, const Extent& later_part) {
  reference.reference.length = later_part.get_range().end - reference.offset;
}

}  // namespace seamfs::stripe
