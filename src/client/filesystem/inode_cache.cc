#include "client/filesystem/inode_cache.h"

namespace seamfs {
namespace {

constexpr Duration kEntryLifetime = std::chrono::seconds(1);
constexpr size_t kMaxEntryCount = 4096;

}  // namespace

void InodeCache::insert(const wire::Inode& inode, uint64_t lock_count) {
  if (entries_.size() >= kMaxEntryCount + pinned_inodes_.size()) {
    std::erase_if(entries_,
                  [this](const auto& entry) { return !pinned_inodes_.contains(entry.first); });
  }
  entries_[inode.id()] = {inode, runtime_.get_time() + kEntryLifetime, generation_, lock_count};
}

void InodeCache::insert_unless_outdated(const wire::Inode& inode, TimePoint request_time,
                                        uint64_t lock_count) {
  const TimePoint expiry_time = request_time + kEntryLifetime;
  const auto entry = entries_.find(inode.id());
  if (entry != entries_.end() && entry->second.expiry_time > expiry_time) return;
  insert(inode, lock_count);
  entries_[inode.id()].expiry_time = expiry_time;
}

void InodeCache::pin(const wire::Inode& inode) {
  pinned_inodes_.insert(inode.id());
  entries_.try_emplace(inode.id(), Entry{inode, TimePoint::min()});
}

bool InodeCache::precedes_lock(InodeId inode) const {
  const auto entry = entries_.find(inode);
  return entry != entries_.end() && entry->second.lock_count != lock_count_;
}

const wire::Inode* InodeCache::find_fresh(InodeId inode) const {
  const auto entry = entries_.find(inode);
  const bool is_fresh = entry != entries_.end() && entry->second.generation == generation_ &&
                        entry->second.lock_count == lock_count_ &&
                        runtime_.get_time() < entry->second.expiry_time;
  return is_fresh ? &entry->second.inode : nullptr;
}

const wire::Inode* InodeCache::find_any(InodeId inode) const {
  const auto entry = entries_.find(inode);
  return entry == entries_.end() ? nullptr : &entry->second.inode;
}

}  // namespace seamfs
