#include "client/fuse/lock_registry.h"

#include <algorithm>

namespace seamfs {

void LockRegistry::start_request(PendingRequest& request) {
  const std::lock_guard lock(mutex_);
  entries_[request.owner].try_emplace(request.handle, Entry{.handle = request.handle});
  requests_.emplace(request.owner, &request);
}

void LockRegistry::finish_request(PendingRequest& request, wire::FileLock::Mode granted_mode,
                                  uint64_t request_id, const StartUnlock& start_unlock) {
  const std::lock_guard lock(mutex_);
  const LockOwner& owner = request.owner;
  const auto [first, last] = requests_.equal_range(owner);
  requests_.erase(std::find_if(first, last, [&](auto& item) { return item.second == &request; }));
  if (request.is_handle_released) return;  // The unlock of its RELEASE has followed the request.
  if (granted_mode == wire::FileLock::UNLOCKED) {
    return release_bytes(owner, 0, std::move(request.deferred_bytes), start_unlock);
  }
  for (auto [other, end] = requests_.equal_range(owner); other != end; ++other) {
    other->second->deferred_bytes.erase(request.range);
  }
  // A close of another descriptor may have extracted the entry meanwhile.
  auto& handles = entries_[owner];
  Entry& entry = handles.try_emplace(request.handle, Entry{.handle = request.handle}).first->second;
  entry.mode = granted_mode;
  if (entry.locked_bytes.empty()) entry.first_request_id = request_id;
  entry.locked_bytes.insert(request.range);
  for (auto& [other_handle, other] : handles) {
    if (other_handle != request.handle) other.released_bytes.erase(request.range);
  }
}

void LockRegistry::record_unlock(const LockOwner& owner, ByteRange range) {
  const std::lock_guard lock(mutex_);
  const auto handles = entries_.find(owner);
  if (handles == entries_.end()) return;
  for (auto& [handle, entry] : handles->second) entry.locked_bytes.erase(range);
}

std::optional<LockRegistry::Entry> LockRegistry::find(const LockOwner& owner) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(owner);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.rbegin()->second);
}

std::optional<LockRegistry::Entry> LockRegistry::extract(const LockOwner& owner) {
  const std::lock_guard lock(mutex_);
  const auto node = entries_.extract(owner);
  return node ? std::optional(node.mapped().rbegin()->second) : std::nullopt;
}

std::optional<uint64_t> LockRegistry::find_first_request_id(
    InodeId inode, const std::function<bool(const LockOwner&, HandleId)>& matches) const {
  const std::lock_guard lock(mutex_);
  std::optional<uint64_t> first_id;
  for (auto owner = entries_.lower_bound({.inode = inode});
       owner != entries_.end() && owner->first.inode == inode; ++owner) {
    for (const auto& [handle, entry] : owner->second) {
      if (entry.locked_bytes.empty() || !matches(owner->first, handle)) continue;
      first_id = std::min(first_id.value_or(UINT64_MAX), entry.first_request_id);
    }
  }
  return first_id;
}

void LockRegistry::release_handle(InodeId inode, HandleId handle, const StartUnlock& start_unlock) {
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.lower_bound({.inode = inode});
       entry != entries_.end() && entry->first.inode == inode;) {
    auto& [owner, handles] = *entry;
    if (const auto node = handles.extract(handle)) {
      release_bytes(owner, handle, std::move(node.mapped().released_bytes), start_unlock);
    }
    entry = handles.empty() ? entries_.erase(entry) : std::next(entry);
  }
}

void LockRegistry::release_bytes(const LockOwner& owner, HandleId handle, RangeSet bytes,
                                 const StartUnlock& start_unlock) {
  RangeSet requested_bytes;
  for (auto [item, end] = requests_.equal_range(owner); item != end; ++item) {
    PendingRequest& request = *item->second;
    if (request.handle == handle) {
      request.is_handle_released = true;
      for (const ByteRange range : request.deferred_bytes.list_ranges()) bytes.insert(range);
    }
    if (request.is_handle_released) continue;
    requested_bytes.insert(request.range);
    for (const ByteRange range : bytes.list_ranges(request.range)) {
      request.deferred_bytes.insert(range);
      if (handle != 0) request.stop_source.request_stop();
    }
  }
  for (const ByteRange range : requested_bytes.list_ranges()) bytes.erase(range);
  for (const ByteRange range : bytes.list_ranges()) start_unlock(owner, range);
}

}  // namespace seamfs
