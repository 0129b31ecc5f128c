#include "shared/rpc/frame.h"

#include "shared/rpc/transport_fixture.h"

namespace seamfs::rpc {
namespace {

std::vector<std::byte> encode_frame(uint64_t request_id, const Buffer& payload) {
  const Buffer header = encode_frame_header(make_header(request_id), payload.size()).value();
  std::vector<std::byte> bytes(header.get_bytes().begin(), header.get_bytes().end());
  std::ranges::copy(payload.get_bytes(), std::back_inserter(bytes));
  return bytes;
}

Status parse_prefix(const FramePrefix& prefix) {
  std::vector<Frame> frames;
  return FrameParser().parse_bytes(std::as_bytes(std::span(&prefix, 1)), frames);
}

TEST(FrameTest, ParsesAStreamThatIsSplitAtAnyOffset) {
  const Buffer payload = generate_bytes(50, 1);
  std::vector<std::byte> stream = encode_frame(1, payload);
  std::ranges::copy(encode_frame(2, {}), std::back_inserter(stream));
  for (size_t split = 0; split <= stream.size(); ++split) {
    FrameParser parser;
    std::vector<Frame> frames;
    ASSERT_TRUE(parser.parse_bytes(std::span(stream).first(split), frames));
    ASSERT_TRUE(parser.parse_bytes(std::span(stream).subspan(split), frames));
    ASSERT_EQ(frames.size(), 2);
    EXPECT_TRUE(std::ranges::equal(frames[0].payload.get_bytes(), payload.get_bytes()));
    wire::Envelope header;
    ASSERT_TRUE(decode_frame_header(frames[1].header, header));
    EXPECT_EQ(get_request_id(header), 2);
    EXPECT_TRUE(frames[1].payload.empty());
  }
}

TEST(FrameTest, DeliversNoFrameWithAFlippedBitInItsPrefixOrHeader) {
  const std::vector<std::byte> frame = encode_frame(123456, {});
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::vector<std::byte> stream = frame;
    stream[bit / 8] ^= std::byte{1} << bit % 8;
    stream.resize(4096);
    std::vector<Frame> frames;
    std::ignore = FrameParser().parse_bytes(stream, frames);
    EXPECT_TRUE(frames.empty()) << "bit=" << bit;
  }
}

TEST(FrameTest, RefusesOversizedFramesFromThePrefixAlone) {
  EXPECT_THAT(parse_prefix({.header_size = kMaxHeaderBytes + 1}).error(),
              is_error(EPROTO, "oversized"));
  EXPECT_THAT(parse_prefix({.payload_size = kMaxPayloadBytes + 1}).error(),
              is_error(EPROTO, "oversized"));
}

TEST(FrameTest, RefusesAnotherVersion) {
  EXPECT_THAT(parse_prefix({.magic = {'S', 'F', 'R', kProtocolVersion + 1}}).error(),
              is_error(EPROTO, "magic"));
}

TEST(FrameTest, RefusesAHeaderThatIsNotAnEnvelope) {
  const std::array header{std::byte{0xff}};
  FramePrefix prefix{.header_size = header.size()};
  const auto prefix_bytes = std::as_bytes(std::span(&prefix, 1));
  prefix.checksum = extend_crc32c(compute_crc32c(prefix_bytes.first(12)), header);
  FrameParser parser;
  std::vector<Frame> frames;
  ASSERT_TRUE(parser.parse_bytes(prefix_bytes, frames));
  ASSERT_TRUE(parser.parse_bytes(header, frames));
  wire::Envelope envelope;
  EXPECT_THAT(decode_frame_header(frames.at(0).header, envelope).error(),
              is_error(EPROTO, "malformed frame header"));
}

}  // namespace
}  // namespace seamfs::rpc
