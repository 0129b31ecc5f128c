#include "shared/rpc/record_layer.h"

#include "shared/rpc/transport_fixture.h"

namespace seamfs::rpc {
namespace {

const TrafficSecret kSecret{.bytes = {std::byte{1}, std::byte{2}}};

std::vector<std::byte> encrypt_text(RecordEncryptor& encryptor, std::string text) {
  std::vector<std::byte> output(RecordEncryptor::kMaxOutputBytes);
  const iovec content{text.data(), text.size()};
  output.resize(encryptor.encrypt_record({&content, 1}, output.data()));
  return output;
}

Result<std::string> decrypt_text(RecordDecryptor& decryptor, std::vector<std::byte> record) {
  const auto record_size = RecordDecryptor::get_record_size(record);
  SEAMFS_RETURN_IF_ERROR(record_size);
  if (*record_size == 0) return make_error(EAGAIN, "incomplete record");
  std::string text(kMaxRecordContentBytes, 0);
  const auto size = decryptor.decrypt_record(std::span(record).first(*record_size),
                                             reinterpret_cast<std::byte*>(text.data()));
  SEAMFS_RETURN_IF_ERROR(size);
  return text.substr(0, *size);
}

// Passes `bytes` through `cipher` in place, in parts of random sizes.
bool transform_message(AesGcm& cipher, std::span<std::byte> bytes,
                       std::span<std::byte, AesGcm::kTagBytes> tag, std::mt19937& engine) {
  cipher.begin_message({static_cast<std::byte>(bytes.size())}, kSecret.bytes);
  while (!bytes.empty()) {
    const size_t size = engine() % (bytes.size() + 1);
    cipher.transform_bytes(bytes.first(size), bytes.data());
    bytes = bytes.subspan(size);
  }
  return cipher.finish_message(tag);
}

TEST(AesGcmTest, ImplementationsAgreeOnEverySize) {
  using enum AesGcm::Direction;
  const AesGcm::Key key{std::byte{7}};
  const std::array pairs{
      std::pair(AesGcm::create(key, kEncrypt), AesGcm::create_with_openssl(key, kDecrypt)),
      std::pair(AesGcm::create_with_openssl(key, kEncrypt), AesGcm::create(key, kDecrypt))};
  const Buffer plaintext = generate_bytes(kMaxRecordContentBytes + 1, 1);
  std::mt19937 engine(1);
  for (size_t size = 0; size <= plaintext.size(); ++size) {
    for (const auto& [encryptor, decryptor] : pairs) {
      std::vector<std::byte> bytes(plaintext.data(), plaintext.data() + size);
      std::array<std::byte, AesGcm::kTagBytes> tag{};
      ASSERT_TRUE(transform_message(*encryptor, bytes, tag, engine));
      ASSERT_TRUE(transform_message(*decryptor, bytes, tag, engine)) << "size=" << size;
      ASSERT_TRUE(std::ranges::equal(bytes, plaintext.get_bytes().first(size)));
    }
  }
}

TEST(RecordLayerTest, RefusesARecordWithAnyFlippedBit) {
  RecordEncryptor encryptor(kSecret);
  const std::vector<std::byte> record = encrypt_text(encryptor, "samples");
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::vector<std::byte> damaged = record;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    RecordDecryptor decryptor(kSecret);
    EXPECT_FALSE(decrypt_text(decryptor, damaged)) << "bit=" << bit;
  }
}

TEST(RecordLayerTest, RefusesARepeatedRecord) {
  RecordEncryptor encryptor(kSecret);
  RecordDecryptor decryptor(kSecret);
  const std::vector<std::byte> record = encrypt_text(encryptor, "samples");
  EXPECT_EQ(decrypt_text(decryptor, record).value(), "samples");
  EXPECT_THAT(decrypt_text(decryptor, record).error(), is_error(EPROTO, "authentication"));
}

}  // namespace
}  // namespace seamfs::rpc
