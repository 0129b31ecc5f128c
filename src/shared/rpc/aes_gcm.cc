#include "shared/rpc/aes_gcm.h"

#ifdef SEAMFS_HAS_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // Its macros, such as SHA1, collide with OpenSSL.
#include <intel-ipsec-mb.h>
#endif

#include "shared/rpc/openssl_support.h"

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

#ifdef SEAMFS_HAS_IPSEC_MB

// The GCM functions for this processor. Their results depend only on their arguments.
struct IpsecFunctions {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_init_t begin_message = nullptr;
  aes_gcm_enc_dec_update_t encrypt_bytes = nullptr;
  aes_gcm_enc_dec_update_t decrypt_bytes = nullptr;
  aes_gcm_enc_dec_finalize_t finish_encryption = nullptr;
  aes_gcm_enc_dec_finalize_t finish_decryption = nullptr;
};

// Returns null functions on a processor without VAES, on which no gain has been measured.
IpsecFunctions select_ipsec_functions() {
  if (!__builtin_cpu_supports("vaes")) return {};
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) return {};
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture < IMB_ARCH_AVX2 || imb_get_errno(manager.get()) != 0) return {};
  return {manager->gcm128_pre,        manager->gcm128_init,         manager->gcm128_enc_update,
          manager->gcm128_dec_update, manager->gcm128_enc_finalize, manager->gcm128_dec_finalize};
}

class IpsecAesGcm final : public AesGcm {
 public:
  IpsecAesGcm(const IpsecFunctions& functions, const Key& key, Direction direction)
      : functions_(functions), is_encrypting_(direction == Direction::kEncrypt) {
    functions_.expand_key(key.data(), &key_);
  }
  ~IpsecAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void begin_message(const Nonce& nonce, std::span<const std::byte> associated_data) override {
    functions_.begin_message(&key_, &context_, cast_bytes(nonce.data()),
                             cast_bytes(associated_data.data()), associated_data.size());
  }

  void transform_bytes(std::span<const std::byte> input, std::byte* output) override {
    (is_encrypting_ ? functions_.encrypt_bytes : functions_.decrypt_bytes)(
        &key_, &context_, cast_bytes(output), cast_bytes(input.data()), input.size());
  }

  bool finish_message(std::span<std::byte, kTagBytes> tag) override {
    if (is_encrypting_) {
      functions_.finish_encryption(&key_, &context_, cast_bytes(tag.data()), kTagBytes);
      return true;
    }
    std::array<uint8_t, kTagBytes> expected_tag{};
    functions_.finish_decryption(&key_, &context_, expected_tag.data(), kTagBytes);
    return CRYPTO_memcmp(expected_tag.data(), tag.data(), kTagBytes) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data context_{};
  const IpsecFunctions& functions_;
  bool is_encrypting_;
};

#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create(const Key& key, Direction direction) {
  const ForkGuard fork_guard;
#ifdef SEAMFS_HAS_IPSEC_MB
  static const IpsecFunctions functions = select_ipsec_functions();
  if (functions.expand_key != nullptr) {
    return std::make_unique<IpsecAesGcm>(functions, key, direction);
  }
#endif
  return create_with_openssl(key, direction);
}

std::unique_ptr<AesGcm> AesGcm::create_with_openssl(const Key& key, Direction direction) {
  return std::make_unique<OpensslAesGcm>(key, direction);
}

}  // namespace seamfs::rpc
