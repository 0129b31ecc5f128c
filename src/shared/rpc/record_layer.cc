#include "shared/rpc/record_layer.h"

#include <openssl/hmac.h>

#include <algorithm>
#include <cstring>

#include "shared/common/fork_guard.h"

namespace seamfs::rpc {
namespace {

constexpr std::byte kHandshakeType{22};
constexpr std::byte kApplicationDataType{23};
constexpr std::array kRecordHeaderPrefix{kApplicationDataType, std::byte{3}, std::byte{3}};
// The handshake message KeyUpdate(update_not_requested).
constexpr std::array kKeyUpdate{std::byte{24}, std::byte{0}, std::byte{0}, std::byte{1},
                                std::byte{0}};

// HKDF-Expand-Label with an empty context (RFC 8446, section 7.1), for one block of output.
template <size_t kSize>
std::array<std::byte, kSize> expand_label(const TrafficSecret& secret, std::string_view label) {
  const ForkGuard fork_guard;
  const std::string full_label = fmt::format("tls13 {}", label);
  std::string info{0, kSize, static_cast<char>(full_label.size())};
  info += full_label;
  info += {0, 1};  // The context's length and HKDF's block counter.
  std::array<unsigned char, 32> block{};
  static_assert(kSize <= block.size());
  SEAMFS_CHECK(HMAC(EVP_sha256(), secret.bytes.data(), secret.bytes.size(),
                    reinterpret_cast<const unsigned char*>(info.data()), info.size(), block.data(),
                    nullptr) != nullptr);
  std::array<std::byte, kSize> output{};
  std::memcpy(output.data(), block.data(), kSize);
  return output;
}

}  // namespace

RecordCipher::RecordCipher(const TrafficSecret& secret, AesGcm::Direction direction)
    : secret_(secret), direction_(direction) {
  derive_key();
}

AesGcm& RecordCipher::begin_record(const std::byte* header) {
  AesGcm::Nonce nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof(uint64_t); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<std::byte>(secret_.sequence_number >> 8 * index);
  }
  ++secret_.sequence_number;
  cipher_->begin_message(nonce, {header, kRecordHeaderBytes});
  return *cipher_;
}

void RecordCipher::update_key() {
  secret_ = {.bytes = expand_label<32>(secret_, "traffic upd"), .sequence_number = 0};
  derive_key();
}

void RecordCipher::derive_key() {
  initialization_vector_ = expand_label<12>(secret_, "iv");
  cipher_ = AesGcm::create(expand_label<16>(secret_, "key"), direction_);
}

size_t RecordEncryptor::encrypt_record(std::span<const iovec> content, std::byte* output) {
  size_t size = write_record(kApplicationDataType, content, output);
  if (cipher_.get_sequence_number() >= records_per_key_) {
    const iovec message{const_cast<std::byte*>(kKeyUpdate.data()), kKeyUpdate.size()};
    size += write_record(kHandshakeType, {&message, 1}, output + size);
    cipher_.update_key();
  }
  return size;
}

size_t RecordEncryptor::write_record(std::byte content_type, std::span<const iovec> content,
                                     std::byte* output) {
  const size_t content_size = get_total_size(content);
  SEAMFS_CHECK(content_size <= kMaxRecordContentBytes, "content_size={}", content_size);
  const size_t length = content_size + kRecordOverheadBytes - kRecordHeaderBytes;
  std::byte* position = std::ranges::copy(kRecordHeaderPrefix, output).out;
  *position++ = static_cast<std::byte>(length >> 8);
  *position++ = static_cast<std::byte>(length);

  AesGcm& cipher = cipher_.begin_record(output);
  for (const iovec& part : content) {
    cipher.transform_bytes({static_cast<const std::byte*>(part.iov_base), part.iov_len}, position);
    position += part.iov_len;
  }
  cipher.transform_bytes({&content_type, 1}, position++);
  SEAMFS_CHECK(
      cipher.finish_message(std::span<std::byte, AesGcm::kTagBytes>(position, AesGcm::kTagBytes)));
  return kRecordHeaderBytes + length;
}

Result<size_t> RecordDecryptor::get_record_size(std::span<const std::byte> input) {
  if (input.size() < kRecordHeaderBytes) return 0;
  const size_t size = kRecordHeaderBytes + (std::to_integer<size_t>(input[3]) << 8) +
                      std::to_integer<size_t>(input[4]);
  if (!std::ranges::equal(input.first(kRecordHeaderPrefix.size()), kRecordHeaderPrefix) ||
      size < kRecordOverheadBytes || size > kMaxRecordContentBytes + kRecordOverheadBytes) {
    return make_error(EPROTO, "malformed TLS record: type={} size={}",
                      std::to_integer<int>(input[0]), size);
  }
  return size <= input.size() ? size : 0;
}

Result<size_t> RecordDecryptor::decrypt_record(std::span<std::byte> record, std::byte* output) {
  const size_t content_size = record.size() - kRecordOverheadBytes;
  std::byte content_type{};
  AesGcm& cipher = cipher_.begin_record(record.data());
  cipher.transform_bytes(record.subspan(kRecordHeaderBytes, content_size), output);
  cipher.transform_bytes(record.subspan(kRecordHeaderBytes + content_size, 1), &content_type);
  if (!cipher.finish_message(record.last<AesGcm::kTagBytes>())) {
    return make_error(EPROTO, "a TLS record failed authentication");
  }
  if (content_type == kApplicationDataType) return content_size;
  if (content_type != kHandshakeType ||
      !std::ranges::equal(std::span(output, content_size), kKeyUpdate)) {
    return make_error(EPROTO, "unexpected TLS record: content_type={}",
                      std::to_integer<int>(content_type));
  }
  cipher_.update_key();
  return 0;
}

}  // namespace seamfs::rpc
