#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "client/api/blocking_client.h"

namespace seamfs {

// One WRITE request of an append. The kernel splits a call after 256 pages or segments.
struct AppendPiece {
  InodeId inode = 0;
  HandleId handle = 0;
  pid_t thread_id = 0;
  uint64_t kernel_offset = 0;               // Stale, but consecutive within a call.
  std::optional<uint64_t> call_byte_count;  // Of all pieces, if known.
  std::span<const std::byte> bytes;
};

// Keeps the pieces of an append contiguous, by holding the file's append lock between them.
// Thread-safe. The kernel serializes the writes to one inode.
class Appender {
 public:
  explicit Appender(BlockingClient& client) : client_(client) {}

  // Saves the piece. Fails with ETIMEDOUT if its call has lost the lock, so that the call returns
  // the count of the earlier pieces.
  Status append_piece(const AppendPiece& piece);
  // Call after the reply to a piece. Unlocks if an expected piece does not come in time, because
  // nothing reports that a call has ended early.
  void wait_for_next_piece(InodeId inode);
  // Call before `handle` is closed.
  void release_handle(InodeId inode, HandleId handle);

 private:
  struct SplitCall {
    HandleId handle = 0;
    pid_t thread_id = 0;
    std::optional<uint64_t> byte_count;
    uint64_t kernel_begin = 0;
    uint64_t kernel_end = 0;  // Of the saved pieces.
    std::chrono::steady_clock::time_point deadline;
    bool is_locked = false;
  };

  // Removes and returns the call that `piece` continues, or returns a new one.
  SplitCall take_call(const AppendPiece& piece);
  void unlock_file(SplitCall& call);

  BlockingClient& client_;
  std::mutex mutex_;
  std::condition_variable call_removed_;
  std::map<InodeId, SplitCall> calls_;  // Those between two pieces.
};

}  // namespace seamfs
