#pragma once

#include <sys/types.h>

#include <array>
#include <map>
#include <mutex>
#include <optional>

#include "client/fuse/kernel/kernel_inodes.h"

namespace seamfs {

// Each calling thread's last lookups. The kernel acts on the inodes that it has looked up, but its
// requests carry only names. Callers outside the PID namespace share thread_id=0. Thread-safe.
class LookupHistory {
 public:
  struct Lookup {
    EntryName entry;
    InodeId inode = 0;  // 0 if the lookup has failed.
    bool is_directory = false;
    bool has_flushed_files = false;  // It has waited for the mount's earlier writes.
  };

  void record_lookup(pid_t thread_id, Lookup lookup);
  // Returns the directory that one of the thread's last two lookups has found at `entry`, or 0.
  InodeId find_directory(pid_t thread_id, const EntryName& entry);
  // Returns the other name under which the thread's last lookup has found the same inode.
  std::optional<EntryName> find_alias(pid_t thread_id, const Lookup& lookup);
  // The thread's lookup of `entry` fails with ESTALE.
  void record_refusal(pid_t thread_id, const EntryName& entry);
  // The kernel may fail to move the directory of `lookup`, and then repeats the thread's call.
  void record_move(pid_t thread_id, Lookup lookup);
  // The thread's rename has failed with ESTALE, because its `destination` has another inode by now.
  // An empty `destination` records any other result.
  void record_rename(pid_t thread_id, EntryName destination);
  // True if the kernel is probably repeating that rename.
  bool is_repeated_destination(pid_t thread_id, const EntryName& entry);
  // The repetition may begin later by `delay`, which the thread has spent in a flush.
  void extend_retry_deadline(pid_t thread_id, Duration delay);
  // True if the thread's last lookup was of `entry`, and has flushed the mount's files.
  bool has_flushed_files(pid_t thread_id, const EntryName& entry);
  // Call for each LOOKUP, and with an empty `entry` for each GETATTR. Returns a recorded move once
  // the thread has left the lookup of that directory.
  std::optional<Lookup> start_request(pid_t thread_id, const EntryName& entry);

 private:
  struct Thread {
    std::array<Lookup, 2> lookups;  // Of different entries, newest first.
    std::optional<EntryName> refused_entry;
    std::optional<Lookup> move;
    EntryName stale_destination;
    TimePoint retry_deadline;
  };

  std::mutex mutex_;
  std::map<pid_t, Thread> threads_;
  size_t live_thread_count_ = 0;  // After the last removal of exited threads.
};

}  // namespace seamfs
