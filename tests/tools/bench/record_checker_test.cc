#include "tools/bench/record_checker.h"

#include <gtest/gtest.h>

#include <set>

namespace seamfs::bench {
namespace {

constexpr ByteRange kRecord{3600, 3600 + 47008};

// Answers each read with `handle_read`.
struct FakeFile : SurveyFile {
  ssize_t write_bytes(std::span<const std::byte> /*bytes*/, uint64_t /*offset*/) override {
    return -EROFS;
  }
  int sync_data() override { return 0; }
  int64_t get_size() override { return 0; }
  ssize_t write_batch(std::span<seamfs_write_request> /*requests*/) override { return -EROFS; }
  int set_size(uint64_t /*size*/) override { return -EROFS; }
  void read_batch(std::span<seamfs_read_request> requests,
                  std::optional<uint32_t> /*wait_timeout_ms*/) override {
    for (seamfs_read_request& request : requests) handle_read(request);
  }

  std::function<void(seamfs_read_request&)> handle_read;
};

class RecordCheckerTest : public testing::Test {
 protected:
  RecordCheckerTest() {
    file.handle_read = [this](seamfs_read_request& request) { fill_request(request); };
    EXPECT_EQ(read_record().get_wrong_bytes(), 0);
  }

  std::span<std::byte> fill_request(seamfs_read_request& request) const {
    const std::span bytes(static_cast<std::byte*>(request.buffer), request.length);
    generate_bytes(context.layout.get_file_key(0), request.offset, bytes);
    apply_stamp({.write_time_ns = 77}, bytes);
    request.result = request.length;
    return bytes;
  }
  Verification read_record() { return checker.read_records({&kRecord, 1}).value().at(0); }

  SurveyOptions options;
  std::unique_ptr<SharedState> shared = std::make_unique<SharedState>();
  SurveyContext context{options, SurveyLayout(options), *shared};
  FakeFile file;
  RecordChecker checker{context, file, 0};
};

// The fixture's first read left the expected bytes in the buffer.
TEST_F(RecordCheckerTest, DetectsAReadThatClaimsSuccessAndDoesNothing) {
  file.handle_read = [](seamfs_read_request& request) { request.result = request.length; };
  EXPECT_GT(read_record().corrupt_bytes, kRecord.size() * 9 / 10);
}

TEST_F(RecordCheckerTest, DetectsAReadThatSetsNoResult) {
  file.handle_read = [](seamfs_read_request& /*request*/) {};
  EXPECT_FALSE(checker.read_records({&kRecord, 1}));
}

TEST_F(RecordCheckerTest, DetectsAShortReadThatFillsTheBuffer) {
  file.handle_read = [&](seamfs_read_request& request) {
    request.result = fill_request(request).size() - 1;
  };
  EXPECT_EQ(read_record().missing_bytes, 1);
}

TEST_F(RecordCheckerTest, DetectsAFlippedBitAtEveryOffset) {
  for (size_t offset = 0; offset < kRecord.size(); offset += offset < 32 ? 1 : 101) {
    file.handle_read = [&](seamfs_read_request& request) {
      fill_request(request)[offset] ^= std::byte{4};
    };
    ASSERT_GT(read_record().get_wrong_bytes(), 0) << "offset=" << offset;
  }
}

TEST_F(RecordCheckerTest, DistinguishesAHoleFromCorruption) {
  file.handle_read = [&](seamfs_read_request& request) {
    std::ranges::fill(fill_request(request).subspan(240), std::byte{0});
  };
  const Verification verification = read_record();
  EXPECT_GT(verification.missing_bytes, 0);
  EXPECT_EQ(verification.corrupt_bytes, 0);
  EXPECT_EQ(verification.stamp.value().write_time_ns, 77);
}

TEST(RecordDataTest, RepeatsNoWordAcrossOffsetsAndKeys) {
  std::vector<uint64_t> words(100'000);
  std::set<uint64_t> distinct_words;
  for (const uint64_t key : {mix_bits(1), mix_bits(2)}) {
    generate_bytes(key, uint64_t{1} << 41, std::as_writable_bytes(std::span(words)));
    distinct_words.insert(words.begin(), words.end());
  }
  EXPECT_EQ(distinct_words.size(), 2 * words.size());
}

}  // namespace
}  // namespace seamfs::bench
