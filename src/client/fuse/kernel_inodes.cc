#include "client/fuse/kernel_inodes.h"

namespace seamfs {

void KernelInodes::Entry::add_size(uint64_t size) {
  last_size = size;
  min_size = std::min(min_size, size);
  max_size = std::max(max_size, size);
}

template <typename Function>
void KernelInodes::update_entry(InodeId inode, Function function) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = entries_.find(inode); entry != entries_.end()) function(entry->second);
}

void KernelInodes::add_lookup(InodeId inode, uint64_t size) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[inode];
  ++entry.lookup_count;
  entry.add_size(size);
}

void KernelInodes::forget_lookups(InodeId inode, uint64_t lookup_count) {
  update_entry(inode, [&](Entry& entry) {
    entry.lookup_count -= std::min(entry.lookup_count, lookup_count);
    if (entry.lookup_count == 0) entries_.erase(inode);
  });
}

void KernelInodes::record_size(InodeId inode, uint64_t size) {
  update_entry(inode, [size](Entry& entry) { entry.add_size(size); });
}

void KernelInodes::record_growth(InodeId inode, uint64_t end) {
  update_entry(inode, [end](Entry& entry) {
    for (uint64_t* size : {&entry.last_size, &entry.min_size, &entry.max_size}) {
      *size = std::max(*size, end);
    }
    entry.failed_writer.reset();
  });
}

void KernelInodes::record_failed_write(InodeId inode, pid_t thread_id) {
  update_entry(inode, [thread_id](Entry& entry) { entry.failed_writer = thread_id; });
}

uint64_t KernelInodes::get_last_size(InodeId inode) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode);
  return entry == entries_.end() ? 0 : entry->second.last_size;
}

bool KernelInodes::is_possible_size(InodeId inode, uint64_t size) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode);
  return entry == entries_.end() ||
         (entry->second.min_size <= size && size <= entry->second.max_size);
}

bool KernelInodes::take_failed_write(InodeId inode, pid_t thread_id) {
  bool has_failed = false;
  update_entry(inode, [&](Entry& entry) {
    has_failed = std::exchange(entry.failed_writer, std::nullopt) == thread_id;
  });
  return has_failed;
}

}  // namespace seamfs
