#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>

namespace seamfs::rpc {

// AES-128-GCM in one direction, one message at a time. Not thread-safe.
class AesGcm {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr size_t kTagBytes = 16;
  enum class Direction { kEncrypt, kDecrypt };

  // Uses Intel's IPsec library if the build and the processor support it, and OpenSSL otherwise.
  // OpenSSL 3.0 does not use the vector AES instructions; see journal/decisions/encryption.md.
  static std::unique_ptr<AesGcm> create(const Key& key, Direction direction);
  static std::unique_ptr<AesGcm> create_with_openssl(const Key& key, Direction direction);
  virtual ~AesGcm() = default;

  virtual void begin_message(const Nonce& nonce, std::span<const std::byte> associated_data) = 0;
  // Writes input.size() bytes to `output`, which may equal input.data().
  virtual void transform_bytes(std::span<const std::byte> input, std::byte* output) = 0;
  // Encryption writes `tag`. Decryption returns whether `tag` authenticates the message.
  virtual bool finish_message(std::span<std::byte, kTagBytes> tag) = 0;
};

}  // namespace seamfs::rpc
