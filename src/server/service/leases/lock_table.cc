#include "server/service/leases/lock_table.h"

#include "shared/protocol/conversions.h"

namespace seamfs::server {

bool LockTable::HeldLock::excludes(const wire::FileLock& other) const {
  return lock.kind() == other.kind() && other.mode() != wire::FileLock::UNLOCKED &&
         (lock.mode() == wire::FileLock::EXCLUSIVE || other.mode() == wire::FileLock::EXCLUSIVE) &&
         decode_range(lock.range()).overlaps(decode_range(other.range()));
}

const wire::FileLock* LockTable::find_conflict(SessionId session,
                                               const wire::FileLock& lock) const {
  const auto file = files_.find(lock.inode());
  if (file == files_.end()) return nullptr;
  for (const HeldLock& held : file->second) {
    if (!held.has_owner(session, lock) && held.excludes(lock)) return &held.lock;
  }
  return nullptr;
}

std::vector<SessionId> LockTable::list_conflicting_sessions(SessionId session,
                                                            const wire::FileLock& lock) const {
  std::vector<SessionId> sessions;
  const auto file = files_.find(lock.inode());
  if (file == files_.end()) return sessions;
  for (const HeldLock& held : file->second) {
    if (held.session != session && held.excludes(lock)) sessions.push_back(held.session);
  }
  return sessions;
}

void LockTable::set(SessionId session, wire::FileLock lock, bool keeps_exclusive) {
  const InodeId inode = lock.inode();
  std::vector<HeldLock>& locks = files_[inode];
  const size_t previous_count = locks.size();
  const ByteRange range = decode_range(lock.range());
  ByteRange merged = range;
  std::vector<HeldLock> remainders;
  RangeSet kept;

  std::erase_if(locks, [&](const HeldLock& held) {
    if (!held.has_owner(session, lock) || held.lock.kind() != lock.kind()) return false;
    const ByteRange old = decode_range(held.lock.range());
    if (old.end < range.begin || range.end < old.begin) return false;
    if (held.lock.mode() == lock.mode()) {
      merged = {std::min(merged.begin, old.begin), std::max(merged.end, old.end)};
      return true;
    }
    if (keeps_exclusive && held.lock.mode() == wire::FileLock::EXCLUSIVE) {
      kept.insert(old);
      return false;
    }
    for (const ByteRange part : {ByteRange{old.begin, range.begin}, {range.end, old.end}}) {
      if (!part.empty()) encode_range(part, remainders.emplace_back(held).lock.mutable_range());
    }
    return true;
  });

  std::ranges::move(remainders, std::back_inserter(locks));
  if (lock.mode() != wire::FileLock::UNLOCKED) {
    for (const ByteRange part : kept.list_gaps(merged)) {
      encode_range(part, lock.mutable_range());
      locks.push_back({session, lock});
    }
  }
  lock_counts_[session] = get_lock_count(session) + locks.size() - previous_count;
  if (locks.empty()) files_.erase(inode);
}

bool LockTable::raises_lock_count(SessionId session, const wire::LockRequest& request) const {
  LockTable copy;
  if (const auto file = files_.find(request.lock().inode()); file != files_.end()) {
    copy.files_.insert(*file);
  }
  copy.lock_counts_[session] = get_lock_count(session);
  copy.set(session, request.lock(), request.keeps_exclusive());
  return copy.get_lock_count(session) > get_lock_count(session);
}

void LockTable::erase_session(SessionId session) {
  const auto count = lock_counts_.extract(session);
  if (count.empty() || count.mapped() == 0) return;
  for (auto file = files_.begin(); file != files_.end();) {
    std::erase_if(file->second, [&](const HeldLock& held) { return held.session == session; });
    file = file->second.empty() ? files_.erase(file) : std::next(file);
  }
}

void LockTable::erase_files(const RangeSet& inodes) {
  for (const ByteRange range : inodes.list_ranges()) {
    auto file = files_.lower_bound(range.begin);
    for (; file != files_.end() && file->first < range.end; file = files_.erase(file)) {
      for (const HeldLock& held : file->second) --lock_counts_[held.session];
    }
  }
}

size_t LockTable::get_lock_count(SessionId session) const {
  const auto entry = lock_counts_.find(session);
  return entry == lock_counts_.end() ? 0 : entry->second;
}

}  // namespace seamfs::server
