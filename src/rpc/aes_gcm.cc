#include "rpc/aes_gcm.h"

#include "rpc/openssl_support.h"

namespace seamfs::rpc {
namespace {

const uint8_t* cast_bytes(const std::byte* bytes) {
  return reinterpret_cast<const uint8_t*>(bytes);
}
uint8_t* cast_bytes(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

class OpensslAesGcm final : public AesGcm {
 public:
  OpensslAesGcm(const Key& key, Direction direction)
      : context_(EVP_CIPHER_CTX_new()), is_encrypting_(direction == Direction::kEncrypt) {
    SEAMFS_CHECK(EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), cast_bytes(key.data()),
                                    nullptr, is_encrypting_, nullptr) == 1);
  }

  void begin_message(const Nonce& nonce, std::span<const std::byte> associated_data) override {
    SEAMFS_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, cast_bytes(nonce.data()),
                                    is_encrypting_, nullptr) == 1);
    transform_bytes(associated_data, nullptr);
  }

  void transform_bytes(std::span<const std::byte> input, std::byte* output) override {
    int size = 0;
    SEAMFS_CHECK(EVP_CipherUpdate(context_.get(), cast_bytes(output), &size,
                                  cast_bytes(input.data()), input.size()) == 1);
  }

  bool finish_message(std::span<std::byte, kTagBytes> tag) override {
    int size = 0;
    if (!is_encrypting_) {
      return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) >
                 0 &&
             EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1;
    }
    SEAMFS_CHECK(EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1);
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data()) > 0;
  }

 private:
  OpensslPointer<EVP_CIPHER_CTX> context_;
  bool is_encrypting_;
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create(const Key& key, Direction direction) {
  return std::make_unique<OpensslAesGcm>(key, direction);
}

}  // namespace seamfs::rpc
