#include "rpc/record_layer.h"

#include "rpc/transport_fixture.h"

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
  EXPECT_THAT(decrypt_text(decryptor, record).error(), IsError(EPROTO, "authentication"));
}

}  // namespace
}  // namespace seamfs::rpc
