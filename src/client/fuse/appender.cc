#include "client/fuse/appender.h"

#include <fcntl.h>

#include <algorithm>

#include "client/api/posix_types.h"
#include "client/fuse/hold_point.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

constexpr auto kNextPieceTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);
// The shortest piece of a single buffer that fills a request.
constexpr uint64_t kMinFullPieceBytes = kChunkBytes - 4 * kKiB + 1;

wire::LockRequest make_append_lock_request(HandleId handle, int type) {
  auto request = *make_lock_request(wire::FileLock::APPEND, handle, type, 0, 0);
  request.set_is_blocking(true);
  return request;
}

}  // namespace

Result<ByteRange> Appender::append_piece(const WritePiece& piece, const WriteCall& write_call) {
  SplitCall call = take_call(piece, write_call);
  if (call.kernel_end != call.kernel_begin && !call.is_locked) {
    return make_error(ETIMEDOUT, "the append to inode={} paused for more than {} s", piece.inode,
                      kNextPieceTimeout.count());
  }
  call.kernel_end += piece.bytes.size();
  const bool has_remainder = call.byte_count
                                 ? call.kernel_end - call.kernel_begin < *call.byte_count
                                 : piece.bytes.size() >= kMinFullPieceBytes;
  const bool expects_piece =
      has_remainder &&
      !write_call.ends_short(piece.thread_id, {call.kernel_begin, call.kernel_end});
  if (expects_piece && !call.is_locked) {
    SEAMFS_RETURN_IF_ERROR(
        client_.lock(call.handle, make_append_lock_request(call.handle, F_WRLCK)));
    call.is_locked = true;
  }
  auto range = save_piece(call, piece);
  const bool is_short = range && !range->empty() && range->size() < piece.bytes.size();
  if (range && expects_piece && !is_short) {
    call.deadline.reset();
    const std::lock_guard lock(mutex_);
    calls_[piece.inode] = call;
  } else {
    unlock_file(call);
  }
  return range;
}

// Only another node's bytes can end where one of its appends has yet to continue.
Status Appender::write_into_hole(const WritePiece& piece) {
  // This request shows that the file's last append on this mount has ended.
  SplitCall call = take_call(piece, {});
  unlock_file(call);
  if (!piece.follows_own_piece && piece.kernel_offset > 0) {
    SEAMFS_RETURN_IF_ERROR(
        client_.lock(call.handle, make_append_lock_request(call.handle, F_RDLCK)));
    call.is_locked = true;
  }
  Status status = client_.call(&Client::write_exclusive, piece.handle,
                               copy_to_extents(piece.kernel_offset, piece.bytes));
  unlock_file(call);
  return status;
}

// The range was a hole at the call's first piece. So its bytes are from later writes, which replace
// those of the append.
Result<ByteRange> Appender::fill_holes(const SplitCall& call, std::span<const std::byte> bytes) {
  const uint64_t end = call.file_end + bytes.size();
  ByteRange hole{call.file_end, end};
  // The call's count must include the saved bytes. After a truncate (ENODATA) it includes all.
  const auto end_piece = [&](const Error& error) -> Result<ByteRange> {
    if (hole.begin == call.file_end || error.code == ENODATA) return std::unexpected(error);
    return ByteRange{call.file_end, hole.begin};
  };
  for (bool is_repeated = false; hole.begin < end;) {
    const auto offset =
        client_.call(&Client::continue_append, call.handle,
                     Buffer::copy_from(bytes.subspan(hole.begin - call.file_end, hole.size())),
                     PreviousPiece{hole.begin, /*is_adjacent=*/true});
    if (offset) {
      hole = {hole.end, end};
      if (!hole.empty()) wait_at_hold_point("append_hole");
      continue;
    }
    if (offset.error().code != EEXIST) return end_piece(offset.error());
    const auto listing = client_.call(&Client::list_extents, call.handle, hole, true);
    if (!listing) return end_piece(listing.error());
    if (listing->entries.empty()) {  // The next attempt notices if a truncate has removed them.
      if (std::exchange(is_repeated, true)) return end_piece(offset.error());
      continue;
    }
    const ByteRange written = decode_range(listing->entries.front().range());
    hole = written.begin > hole.begin ? ByteRange{hole.begin, written.begin}
                                      : ByteRange{std::min(written.end, end), end};
  }
  return ByteRange{call.file_end, end};
}

// Truncates and positioned writes take no lock. The whole call counts as earlier than one that gets
// between two pieces. So a truncate that has cut the previous piece removes the remaining ones too.
Result<ByteRange> Appender::save_piece(SplitCall& call, const WritePiece& piece) {
  if (call.is_truncated) return ByteRange{};
  const auto make_range = [&](const Result<uint64_t>& offset) -> Result<ByteRange> {
    SEAMFS_RETURN_IF_ERROR(offset);
    return ByteRange{*offset, *offset + piece.bytes.size()};
  };
  Result<ByteRange> range;
  if (call.file_end == 0) {
    range = make_range(
        client_.call(&Client::append, call.handle, Buffer::copy_from(piece.bytes), call.is_locked));
  } else if (call.byte_count) {
    range = fill_holes(call, piece.bytes);
  } else {
    range = make_range(client_.call(&Client::continue_append, call.handle,
                                    Buffer::copy_from(piece.bytes),
                                    PreviousPiece{call.file_end, /*is_adjacent=*/false}));
  }
  if (range) {
    call.file_end = range->end;
    return range;
  }
  const int code = range.error().code;
  if (code != ENODATA && code != EEXIST) return range;
  // Without a byte count, the piece may be a new call that began after the truncate.
  call.is_truncated = code == ENODATA && call.byte_count;
  if (call.is_truncated) return ByteRange{};
  return make_error(ESTALE, "another node has changed the file at offset={}", call.file_end);
}

bool Appender::is_next_piece(const WritePiece& piece) {
  const std::lock_guard lock(mutex_);
  const auto entry = calls_.find(piece.inode);
  return entry != calls_.end() && entry->second.byte_count && entry->second.continues_with(piece);
}

void Appender::start_timeout(InodeId inode) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = calls_.find(inode); entry != calls_.end()) {
    entry->second.deadline = std::chrono::steady_clock::now() + kNextPieceTimeout;
  }
}

void Appender::wait_for_next_piece(InodeId inode) {
  std::unique_lock lock(mutex_);
  Duration elapsed{};
  for (auto entry = calls_.find(inode); entry != calls_.end(); entry = calls_.find(inode)) {
    SplitCall& call = entry->second;
    if (!call.deadline) return;  // A later piece, whose handler waits instead.
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (start_time < *call.deadline || elapsed < kNextPieceTimeout) {
      call_removed_.wait_for(lock, kPollInterval);
      // The piece may be queued in the kernel while this process is paused.
      elapsed += std::min(std::chrono::steady_clock::now() - start_time, 2 * kPollInterval);
      continue;
    }
    unlock_file(call);
    // Without a byte count, a late piece looks like a new call, which must not fail.
    if (!call.byte_count) calls_.erase(entry);
    return;
  }
}

void Appender::release_handle(InodeId inode, HandleId handle) {
  const std::lock_guard lock(mutex_);
  const auto entry = calls_.find(inode);
  if (entry == calls_.end() || entry->second.handle != handle) return;
  unlock_file(entry->second);
  calls_.erase(entry);
  call_removed_.notify_all();
}

Appender::SplitCall Appender::take_call(const WritePiece& piece, const WriteCall& write_call) {
  const std::lock_guard lock(mutex_);
  if (const auto node = calls_.extract(piece.inode)) {
    call_removed_.notify_all();
    SplitCall& call = node.mapped();
    if (call.continues_with(piece) && call.byte_count == write_call.byte_count &&
        call.call_index == write_call.call_index) {
      return call;
    }
    unlock_file(call);
  }
  return {piece.handle,          piece.thread_id,     write_call.byte_count,
          write_call.call_index, piece.kernel_offset, piece.kernel_offset};
}

// Does not wait. An unlock fails only when the session or the file has ended, and with it the lock.
void Appender::unlock_file(SplitCall& call) {
  if (!std::exchange(call.is_locked, false)) return;
  client_.run_exclusive([&](Client& client) {
    client.lock(call.handle, make_append_lock_request(call.handle, F_UNLCK),
                [](const auto& /*result*/) {});
  });
}

}  // namespace seamfs
