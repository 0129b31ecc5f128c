#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "client/api/blocking_client.h"
#include "client/fuse/write_call.h"

namespace seamfs {

// Keeps the pieces of an append contiguous, by holding the file's append lock between them.
// Thread-safe, but the pieces of one inode must come one at a time.
class Appender {
 public:
  explicit Appender(BlockingClient& client) : client_(client) {}

  // Saves the piece and returns its range in the file, which is empty if a truncate has removed it.
  // A shorter range ends the call: an error has prevented the rest.
  // Fails with ETIMEDOUT if its call has lost the lock, so that the call returns the count of the
  // earlier pieces.
  Result<ByteRange> append_piece(const WritePiece& piece, const WriteCall& write_call);
  // Writes a piece that may be an append at an outdated size. Fails with EEXIST unless its range is
  // a hole that no running append will fill.
  Status write_into_hole(const WritePiece& piece);
  // Returns whether a call of known length expects `piece`.
  bool is_next_piece(const WritePiece& piece);
  // Call after the reply to a piece, and before the next one runs.
  void start_timeout(InodeId inode);
  // Call after start_timeout(). Unlocks if an expected piece does not come in time, because
  // nothing reports that a call has ended early.
  void wait_for_next_piece(InodeId inode);
  // Call before `handle` is closed.
  void release_handle(InodeId inode, HandleId handle);

 private:
  struct SplitCall {
    HandleId handle = 0;
    pid_t thread_id = 0;
    std::optional<uint64_t> byte_count;
    std::optional<uint64_t> call_index;
    uint64_t kernel_begin = 0;
    uint64_t kernel_end = 0;  // Of the saved pieces.
    uint64_t file_end = 0;
    std::optional<TimePoint> deadline;  // Set after the reply, which may wait for pages.
    bool is_locked = false;
    bool is_truncated = false;

    [[nodiscard]] bool continues_with(const WritePiece& piece) const {
      return handle == piece.handle && thread_id == piece.thread_id &&
             kernel_end == piece.kernel_offset;
    }
  };

  // Removes and returns the call that `piece` continues, or returns a new one.
  SplitCall take_call(const WritePiece& piece, const WriteCall& write_call);
  Result<ByteRange> save_piece(SplitCall& call, const WritePiece& piece);
  // Saves `bytes` at `call.file_end`, and returns their range, or its part before an error.
  Result<ByteRange> fill_holes(const SplitCall& call, std::span<const std::byte> bytes);
  void unlock_file(SplitCall& call);

  BlockingClient& client_;
  std::mutex mutex_;
  std::condition_variable call_removed_;
  std::map<InodeId, SplitCall> calls_;  // Those between two pieces.
};

}  // namespace seamfs
