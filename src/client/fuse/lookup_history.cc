#include "client/fuse/lookup_history.h"

#include <unistd.h>

#include <utility>

namespace seamfs {
namespace {

constexpr size_t kMinPrunedThreadCount = 1024;
constexpr Duration kRetryTimeout = std::chrono::seconds(5);

}  // namespace

void LookupHistory::record_lookup(pid_t thread_id, Lookup lookup) {
  const std::lock_guard lock(mutex_);
  if (threads_.size() > std::max(kMinPrunedThreadCount, 2 * live_thread_count_)) {
    std::erase_if(threads_,
                  [](const auto& thread) { return getpgid(thread.first) < 0 && errno == ESRCH; });
    live_thread_count_ = threads_.size();
  }
  auto& lookups = threads_[thread_id].lookups;
  if (lookups[0].entry != lookup.entry) std::swap(lookups[0], lookups[1]);
  lookups[0] = std::move(lookup);
}

InodeId LookupHistory::find_directory(pid_t thread_id, const EntryName& entry) {
  const std::lock_guard lock(mutex_);
  for (const Lookup& lookup : threads_[thread_id].lookups) {
    if (lookup.entry == entry && lookup.is_directory) return lookup.inode;
  }
  return 0;
}

std::optional<EntryName> LookupHistory::find_alias(pid_t thread_id, const Lookup& lookup) {
  const std::lock_guard lock(mutex_);
  const Lookup& last_lookup = threads_[thread_id].lookups[0];
  if (last_lookup.inode != lookup.inode || last_lookup.entry == lookup.entry) return std::nullopt;
  return last_lookup.entry;
}

void LookupHistory::record_refusal(pid_t thread_id, const EntryName& entry) {
  const std::lock_guard lock(mutex_);
  threads_[thread_id].refused_entry = entry;
}

void LookupHistory::record_move(pid_t thread_id, Lookup lookup) {
  const std::lock_guard lock(mutex_);
  threads_[thread_id].move = std::move(lookup);
}

void LookupHistory::record_rename(pid_t thread_id, EntryName destination) {
  const std::lock_guard lock(mutex_);
  Thread& thread = threads_[thread_id];
  thread.stale_destination = std::move(destination);
  thread.retry_deadline = std::chrono::steady_clock::now() + kRetryTimeout;
}

bool LookupHistory::is_repeated_destination(pid_t thread_id, const EntryName& entry) {
  const std::lock_guard lock(mutex_);
  const Thread& thread = threads_[thread_id];
  return thread.stale_destination == entry &&
         std::chrono::steady_clock::now() < thread.retry_deadline;
}

void LookupHistory::extend_retry_deadline(pid_t thread_id, Duration delay) {
  const std::lock_guard lock(mutex_);
  threads_[thread_id].retry_deadline += delay;
}

bool LookupHistory::has_flushed_files(pid_t thread_id, const EntryName& entry) {
  if (thread_id == 0) return false;  // Its last lookup may be another thread's.
  const std::lock_guard lock(mutex_);
  const Lookup& last_lookup = threads_[thread_id].lookups[0];
  return last_lookup.entry == entry && last_lookup.has_flushed_files;
}

std::optional<LookupHistory::Lookup> LookupHistory::start_request(pid_t thread_id,
                                                                  const EntryName& entry) {
  const std::lock_guard lock(mutex_);
  const auto iterator = threads_.find(thread_id);
  if (iterator == threads_.end()) return std::nullopt;
  Thread& thread = iterator->second;
  // A failed revalidation sends a second LOOKUP of the same entry, under the same locks.
  if (thread.refused_entry && *thread.refused_entry != entry) {
    thread.refused_entry.reset();
    thread.lookups = {};
  }
  if (!thread.move || thread.move->entry == entry) return std::nullopt;
  return std::exchange(thread.move, std::nullopt);
}

}  // namespace seamfs
