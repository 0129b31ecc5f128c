#include "server/store/log/log_format.h"

#include <gtest/gtest.h>

#include <utility>

#include "server/store/encoding.h"

namespace seamfs::store {
namespace {

constexpr uint64_t kBlockBytes = 512;
constexpr uint64_t kNonce = 7;
constexpr LogAddress kAddress = 4096;

std::vector<std::byte> make_frame(const LogRecord& record) {
  std::vector<std::byte> bytes;
  for (const Buffer& part : encode_frame({.nonce = kNonce, .address = kAddress}, {},
                                         encode_to_string(record), kBlockBytes)) {
    bytes.insert(bytes.end(), part.get_bytes().begin(), part.get_bytes().end());
  }
  return bytes;
}

TEST(LogFormatTest, IgnoresFrameOfAnotherStoreOrAddress) {
  const auto frame = make_frame({.kind = RecordKind::kDeleteGroup});
  EXPECT_EQ(parse_frames(frame, kAddress, kNonce, kBlockBytes).size(), 1);
  EXPECT_TRUE(parse_frames(frame, kAddress, kNonce + 2, kBlockBytes).empty());
  EXPECT_TRUE(parse_frames(frame, 2 * kAddress, kNonce, kBlockBytes).empty());
}

TEST(LogFormatTest, RejectsDamagedRecordThatIsWellFormed) {
  auto frame = make_frame({.kind = RecordKind::kDeleteGroup, .group = 2});
  EXPECT_TRUE(parse_frames(frame, kAddress, kNonce, kBlockBytes).at(0).records);
  ASSERT_EQ(std::exchange(frame[sizeof(FrameHeader) + 1], std::byte{3}), std::byte{2});
  EXPECT_FALSE(parse_frames(frame, kAddress, kNonce, kBlockBytes).at(0).records);
}

}  // namespace
}  // namespace seamfs::store
