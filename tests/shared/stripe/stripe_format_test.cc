#include "shared/stripe/stripe_format.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace seamfs::stripe {
namespace {

constexpr uint64_t kRecordBytes = 47'008;

ExtentList make_extents(const std::vector<uint64_t>& lengths, std::mt19937_64& random) {
  ExtentList extents;
  for (const uint64_t length : lengths) {
    Buffer bytes = Buffer::allocate(length);
    for (std::byte& byte : bytes.get_mutable_bytes()) byte = static_cast<std::byte>(random());
    extents.push_back({extents.size() * kChunkBytes, bytes, compute_crc32c(bytes.get_bytes())});
  }
  return extents;
}

// Removes the manifests, and returns the bytes that remain.
uint64_t strip_manifests(EncodedStripe& stripe) {
  uint64_t byte_count = 0;
  for (ExtentList& fragment : stripe.fragments) {
    EXPECT_EQ(fragment.back().offset, kManifestPosition);
    EXPECT_TRUE(parse_manifest(fragment.back().data));
    fragment.pop_back();
    byte_count += count_bytes(fragment);
  }
  return byte_count;
}

TEST(StripeFormatTest, AnyDataCountFragmentsReconstructEveryExtent) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<uint64_t> lengths(1 + random() % 14);
    for (uint64_t& length : lengths) length = 1 + random() % (kMaxExtentBytes >> random() % 16);
    const ExtentList extents = make_extents(lengths, random);
    EncodedStripe stripe =
        encode_stripe(extents, 1 + random() % kMaxDataCount, 1 + random() % kMaxParityCount, {});
    strip_manifests(stripe);

    const ExtentList references = list_references(stripe.manifest, 0, 1);
    EXPECT_EQ(count_bytes(references), count_bytes(extents));
    for (const Extent& extent : references) {
      std::vector<uint32_t> indexes(stripe.fragments.size());
      std::iota(indexes.begin(), indexes.end(), 0);
      std::erase(indexes, extent.reference.fragment_index);
      std::ranges::shuffle(indexes, random);
      indexes.resize(stripe.get_shape(0).data_count);
      std::vector<ExtentList> sources(indexes.size());
      std::ranges::transform(indexes, sources.begin(),
                             [&](uint32_t index) { return stripe.fragments[index]; });
      const Buffer actual = reconstruct_range(sources, indexes, extent.reference.fragment_index,
                                              extent.reference.get_stored_range());
      const Extent expected = extents[get_chunk_index(extent.offset)].crop(extent.get_range());
      EXPECT_TRUE(std::ranges::equal(actual.get_bytes(), expected.data.get_bytes()));
      EXPECT_EQ(extent.checksum, expected.checksum);
    }
  }
}

TEST(StripeFormatTest, KeepsRecordsWholeWhenTheyDivideEvenly) {
  std::mt19937_64 random(1);
  EncodedStripe stripe =
      encode_stripe(make_extents(std::vector(32, kRecordBytes), random), 12, 3, {});
  EXPECT_EQ(stripe.manifest.offsets_size(), 32);
  EXPECT_EQ(stripe.get_shape(0), (FragmentShape{0, 11, 3}));
  EXPECT_EQ(strip_manifests(stripe), (32 + 3 * 3) * kRecordBytes);
}

TEST(StripeFormatTest, CutsParityAtRecordBoundariesAndMergesSmallExtents) {
  std::mt19937_64 random(1);
  EncodedStripe stripe =
      encode_stripe(make_extents(std::vector(32, kRecordBytes), random), 4, 2, {});
  strip_manifests(stripe);
  ASSERT_EQ(stripe.fragments.back().size(), 8);
  for (const Extent& extent : stripe.fragments.back()) {
    EXPECT_EQ(extent.data.size(), kRecordBytes);
    EXPECT_TRUE(extent.has_valid_checksum());
  }

  stripe = encode_stripe(make_extents(std::vector(512, kKiB), random), 4, 2, {});
  strip_manifests(stripe);
  EXPECT_EQ(stripe.fragments.back().size(), 4);
}

TEST(StripeFormatTest, SplitsRecordsThatWouldLengthenTheParity) {
  std::mt19937_64 random(1);
  EncodedStripe stripe =
      encode_stripe(make_extents(std::vector(5, kRecordBytes), random), 4, 2, {});
  EXPECT_EQ(strip_manifests(stripe), 5 * kRecordBytes * 6 / 4);
}

// The coefficients are part of the disk format: 1 / (row xor column) in GF(2^8).
TEST(StripeFormatTest, ParityHasTheDocumentedCoefficients) {
  const std::vector<std::byte> first{std::byte{1}, std::byte{0}};
  const std::vector<std::byte> second{std::byte{0}, std::byte{1}};
  const std::vector<ExtentList> data{copy_to_extents(0, first), copy_to_extents(0, second)};
  const BufferList parity = compute_parity(data, 1);
  EXPECT_TRUE(
      std::ranges::equal(parity[0].get_bytes(), std::vector{std::byte{0x8e}, std::byte{0xf4}}));
}

TEST(StripeFormatTest, RefusesInconsistentManifest) {
  wire::StripeManifest manifest;
  manifest.add_extent_counts(2);
  manifest.add_offsets(0);
  const std::string bytes = manifest.SerializeAsString();
  EXPECT_EQ(parse_manifest(Buffer::copy_from(std::as_bytes(std::span(bytes)))).error().code,
            EBADMSG);
}

}  // namespace
}  // namespace seamfs::stripe
