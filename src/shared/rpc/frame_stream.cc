#include "shared/rpc/frame_stream.h"

#include <sys/socket.h>

#include <cstring>

#include "shared/common/thread_instance.h"

namespace seamfs::rpc {
namespace {

constexpr size_t kScratchBytes = 256 * kKiB;
constexpr size_t kMaxPlaintextWriteBytes = kMiB;
// Plaintext beyond the current part of a frame is copied once more. Up to this size the copy is
// cheaper than another system call.
constexpr size_t kLookaheadBytes = 64 * kKiB;
constexpr size_t kMinSeparatePayloadBytes = 4 * kKiB;
constexpr size_t kMaxGatherParts = 256;

std::span<std::byte> get_scratch_buffer() {
  return get_thread_instance<std::array<std::byte, kScratchBytes>>();
}

Buffer copy_unless_empty(std::span<const std::byte> bytes) {
  return bytes.empty() ? Buffer() : Buffer::copy_from(bytes);
}

// Converts the result of a system call. Returns 0 if the call would have blocked.
Result<size_t> check_transfer(ssize_t size) {
  if (size > 0) return size;
  if (size == 0) return make_error(ECONNRESET, "connection closed by the peer");
  if (errno == EAGAIN || errno == EINTR) return 0;
  return make_error(errno, "{}", std::strerror(errno));
}

Result<size_t> send_parts(int socket, std::span<iovec> parts) {
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return check_transfer(sendmsg(socket, &message, MSG_NOSIGNAL));
}

Result<size_t> receive_parts(int socket, std::span<iovec> parts) {
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return check_transfer(recvmsg(socket, &message, 0));
}

}  // namespace

void FrameWriter::append_frame(Buffer header, BufferList payload) {
  const bool is_separate = encryptor_ && count_bytes(payload) >= kMinSeparatePayloadBytes;
  segments_.push_back({std::move(header), is_separate});
  for (Buffer& part : payload) {
    if (!part.empty()) segments_.push_back({std::move(part)});
  }
  segments_.back().ends_record = is_separate;
}

Result<bool> FrameWriter::write_to_socket(int socket) {
  return encryptor_ ? write_ciphertext(socket) : write_plaintext(socket);
}

std::span<iovec> FrameWriter::gather_segments(std::span<iovec> parts, size_t max_size) const {
  size_t count = 0;
  size_t offset = front_offset_;
  for (const Segment& segment : segments_) {
    const size_t size = std::min(segment.data.size() - offset, max_size);
    parts[count++] = {const_cast<std::byte*>(segment.data.data()) + offset, size};
    max_size -= size;
    offset = 0;
    if (max_size == 0 || count == parts.size() || segment.ends_record) break;
  }
  return parts.first(count);
}

void FrameWriter::consume_segments(size_t size) {
  consumed_size_ += size;
  front_offset_ += size;
  while (!segments_.empty() && front_offset_ >= segments_.front().data.size()) {
    front_offset_ -= segments_.front().data.size();
    segments_.pop_front();
  }
}

Result<bool> FrameWriter::write_plaintext(int socket) {
  std::array<iovec, kMaxGatherParts> storage;
  const std::span<iovec> parts = gather_segments(storage, kMaxPlaintextWriteBytes);
  const auto sent_size = send_parts(socket, parts);
  SEAMFS_RETURN_IF_ERROR(sent_size);
  consume_segments(*sent_size);
  return *sent_size == get_total_size(parts);
}

Result<bool> FrameWriter::write_ciphertext(int socket) {
  const bool is_retry = !unsent_ciphertext_.empty();
  const auto ciphertext = is_retry ? unsent_ciphertext_.get_bytes() : encrypt_segments();
  iovec part{const_cast<std::byte*>(ciphertext.data()), ciphertext.size()};
  const auto sent_size = send_parts(socket, {&part, 1});
  SEAMFS_RETURN_IF_ERROR(sent_size);
  const auto rest = ciphertext.subspan(*sent_size);
  unsent_ciphertext_ = is_retry && !rest.empty() ? unsent_ciphertext_.slice(*sent_size, rest.size())
                                                 : copy_unless_empty(rest);
  return rest.empty();
}

std::span<const std::byte> FrameWriter::encrypt_segments() {
  const std::span<std::byte> scratch = get_scratch_buffer();
  std::array<iovec, kMaxGatherParts> storage;
  size_t size = 0;
  while (!segments_.empty() && size + RecordEncryptor::kMaxOutputBytes <= scratch.size()) {
    const std::span<iovec> content = gather_segments(storage, kMaxRecordContentBytes);
    size += encryptor_->encrypt_record(content, scratch.data() + size);
    consume_segments(get_total_size(content));
  }
  return scratch.first(size);
}

Result<bool> FrameReader::read_from_socket(int socket, std::vector<Frame>& frames) {
  return decryptor_ ? read_ciphertext(socket, frames) : read_plaintext(socket, frames);
}

Result<bool> FrameReader::read_plaintext(int socket, std::vector<Frame>& frames) {
  const std::span<std::byte> destination = parser_.get_destination();
  const std::span<std::byte> lookahead = get_scratch_buffer().first(kLookaheadBytes);
  std::array parts{iovec{destination.data(), destination.size()},
                   iovec{lookahead.data(), lookahead.size()}};
  const auto size = receive_parts(socket, parts);
  SEAMFS_RETURN_IF_ERROR(size);
  received_size_ += *size;
  const size_t direct_size = std::min(*size, destination.size());
  SEAMFS_RETURN_IF_ERROR(parser_.commit_bytes(direct_size, frames));
  SEAMFS_RETURN_IF_ERROR(parser_.parse_bytes(lookahead.first(*size - direct_size), frames));
  return *size == get_total_size(parts);
}

Result<bool> FrameReader::read_ciphertext(int socket, std::vector<Frame>& frames) {
  const std::span<std::byte> scratch = get_scratch_buffer();
  iovec part{scratch.data() + partial_record_.size(), scratch.size() - partial_record_.size()};
  const auto size = receive_parts(socket, {&part, 1});
  SEAMFS_RETURN_IF_ERROR(size);
  if (*size == 0) return false;
  received_size_ += *size;
  std::copy_n(partial_record_.data(), partial_record_.size(), scratch.data());

  std::span<std::byte> input = scratch.first(partial_record_.size() + *size);
  while (true) {
    const auto record_size = RecordDecryptor::get_record_size(input);
    SEAMFS_RETURN_IF_ERROR(record_size);
    if (*record_size == 0) break;
    SEAMFS_RETURN_IF_ERROR(parse_record(input.first(*record_size), frames));
    input = input.subspan(*record_size);
  }
  partial_record_ = copy_unless_empty(input);
  return *size == part.iov_len;
}

Status FrameReader::parse_record(std::span<std::byte> record, std::vector<Frame>& frames) {
  const std::span<std::byte> destination = parser_.get_destination();
  const bool is_direct = record.size() - kRecordOverheadBytes <= destination.size();
  std::byte* output = is_direct ? destination.data() : record.data() + kRecordHeaderBytes;
  const auto size = decryptor_->decrypt_record(record, output);
  SEAMFS_RETURN_IF_ERROR(size);
  return is_direct ? parser_.commit_bytes(*size, frames)
                   : parser_.parse_bytes({output, *size}, frames);
}

}  // namespace seamfs::rpc
