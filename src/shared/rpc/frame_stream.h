#pragma once

#include <deque>
#include <optional>

#include "shared/rpc/frame.h"
#include "shared/rpc/record_layer.h"

// Moves frames through a non-blocking socket, with or without TLS records. Ciphertext passes
// through a buffer of the calling thread, so an idle stream holds none. Not thread-safe.

namespace seamfs::rpc {

class FrameWriter {
 public:
  void enable_encryption(const TrafficSecret& secret) { encryptor_.emplace(secret); }

  // `header` is the result of encode_frame_header().
  void append_frame(Buffer header, BufferList payload);
  // Makes one system call, and returns false if the socket is full.
  Result<bool> write_to_socket(int socket);

  [[nodiscard]] bool empty() const { return segments_.empty() && unsent_ciphertext_.empty(); }
  // Returns the frame bytes that have left the queue since the last call.
  size_t take_consumed_size() { return std::exchange(consumed_size_, 0); }

 private:
  struct Segment {
    Buffer data;
    // Large payloads get TLS records of their own, which the peer decrypts without a copy.
    bool ends_record = false;
  };

  // Describes the first bytes of the queue in `parts`, and returns the used entries.
  std::span<iovec> gather_segments(std::span<iovec> parts, size_t max_size) const;
  void consume_segments(size_t size);
  Result<bool> write_plaintext(int socket);
  Result<bool> write_ciphertext(int socket);
  std::span<const std::byte> encrypt_segments();

  std::deque<Segment> segments_;
  size_t front_offset_ = 0;  // The consumed bytes of segments_.front().
  size_t consumed_size_ = 0;
  std::optional<RecordEncryptor> encryptor_;
  Buffer unsent_ciphertext_;
};

class FrameReader {
 public:
  void enable_encryption(const TrafficSecret& secret) { decryptor_.emplace(secret); }

  // Makes one system call, appends complete frames to `frames`, also on failure, and returns
  // false if it emptied the socket. The end of the stream is ECONNRESET.
  Result<bool> read_from_socket(int socket, std::vector<Frame>& frames);
  // Returns the bytes that were read from the socket since the last call.
  size_t take_received_size() { return std::exchange(received_size_, 0); }

 private:
  Result<bool> read_plaintext(int socket, std::vector<Frame>& frames);
  Result<bool> read_ciphertext(int socket, std::vector<Frame>& frames);
  Status parse_record(std::span<std::byte> record, std::vector<Frame>& frames);

  FrameParser parser_;
  std::optional<RecordDecryptor> decryptor_;
  Buffer partial_record_;
  size_t received_size_ = 0;
};

}  // namespace seamfs::rpc
