#pragma once

#include <sys/uio.h>

#include <cstdint>

#include "shared/common/result.h"
#include "shared/rpc/aes_gcm.h"

// The TLS 1.3 record layer (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256, which takes over
// from libssl after the handshake. Unlike SSL_write() and SSL_read(), it encrypts from and
// decrypts into the caller's buffers without a copy. Record padding is not supported.

namespace seamfs::rpc {

inline constexpr size_t kRecordHeaderBytes = 5;
inline constexpr size_t kRecordOverheadBytes = kRecordHeaderBytes + 1 + AesGcm::kTagBytes;
inline constexpr size_t kMaxRecordContentBytes = 16384;
// RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
inline constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

inline size_t get_total_size(std::span<const iovec> parts) {
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  return size;
}

// The state of one direction of a connection.
struct TrafficSecret {
  std::array<std::byte, 32> bytes{};
  uint64_t sequence_number = 0;  // Of the next record.
};

// The key schedule and the nonces of one direction.
class RecordCipher {
 public:
  RecordCipher(const TrafficSecret& secret, AesGcm::Direction direction);

  // Starts the next record, whose header is at `header`.
  AesGcm& begin_record(const std::byte* header);
  void update_key();
  [[nodiscard]] uint64_t get_sequence_number() const { return secret_.sequence_number; }

 private:
  void derive_key();

  TrafficSecret secret_;
  AesGcm::Direction direction_;
  AesGcm::Nonce initialization_vector_{};
  std::unique_ptr<AesGcm> cipher_;
};

class RecordEncryptor {
 public:
  // A data record and a KeyUpdate record.
  static constexpr size_t kMaxOutputBytes = kMaxRecordContentBytes + 2 * kRecordOverheadBytes + 5;

  explicit RecordEncryptor(const TrafficSecret& secret, uint64_t records_per_key = kRecordsPerKey)
      : cipher_(secret, AesGcm::Direction::kEncrypt), records_per_key_(records_per_key) {}

  // Writes one record with the concatenation of `content`, at most kMaxRecordContentBytes, and
  // a KeyUpdate if one is due. Returns the number of bytes written.
  size_t encrypt_record(std::span<const iovec> content, std::byte* output);

 private:
  size_t write_record(std::byte content_type, std::span<const iovec> content, std::byte* output);

  RecordCipher cipher_;
  uint64_t records_per_key_;
};

class RecordDecryptor {
 public:
  explicit RecordDecryptor(const TrafficSecret& secret)
      : cipher_(secret, AesGcm::Direction::kDecrypt) {}

  // Returns the size of the record at the start of `input`, or 0 if it is incomplete.
  static Result<size_t> get_record_size(std::span<const std::byte> input);

  // Decrypts `record` into the record.size() - kRecordOverheadBytes bytes at `output`, which may
  // be the record's own content. Returns how many of them are application data. Fails with EPROTO.
  Result<size_t> decrypt_record(std::span<std::byte> record, std::byte* output);

 private:
  RecordCipher cipher_;
};

}  // namespace seamfs::rpc
