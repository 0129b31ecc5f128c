#include "server/service/leases/lock_table.h"

#include "shared/protocol/conversions.h"

namespace seamfs::server {
namespace {

// An IntervalIndex ends at the size limit of files, and a lock need not.
ByteRange get_indexed_range(const wire::FileLock& lock) {
  return {std::min(lock.range().begin(), kMaxFileBytes - 1),
          std::min(lock.range().end(), kMaxFileBytes)};
}

}  // namespace

LockTable::Key LockTable::make_key(SessionId session, const wire::FileLock& lock) {
  return {session, lock.kind(), lock.owner(), lock.range().begin()};
}

void LockTable::FileLocks::insert(SessionId session, wire::FileLock lock) {
  const Key key = make_key(session, lock);
  const auto entry = locks.emplace(key, std::move(lock)).first;
  indexes[{key.kind, entry->second.mode()}].insert(get_indexed_range(entry->second), key, entry);
}

LockTable::LockMap::const_iterator LockTable::FileLocks::erase(LockMap::const_iterator entry) {
  const auto& [key, lock] = *entry;
  indexes.at({key.kind, lock.mode()}).erase(get_indexed_range(lock), key);
  return locks.erase(entry);
}

void LockTable::visit_excluding_locks(const wire::FileLock& lock, Visitor visitor) const {
  const auto file = files_.find(lock.inode());
  if (file == files_.end() || lock.mode() == wire::FileLock::UNLOCKED) return;
  const auto visit = [&](LockMap::const_iterator held) {
    return !decode_range(held->second.range()).overlaps(decode_range(lock.range())) ||
           visitor(held->first, held->second);
  };
  for (const auto& [kind_and_mode, index] : file->second.indexes) {
    const auto [kind, mode] = kind_and_mode;
    if (kind == lock.kind() &&
        (mode == wire::FileLock::EXCLUSIVE || lock.mode() == wire::FileLock::EXCLUSIVE) &&
        !index.visit_while(get_indexed_range(lock), visit)) {
      return;
    }
  }
}

const wire::FileLock* LockTable::find_conflict(SessionId session,
                                               const wire::FileLock& lock) const {
  const wire::FileLock* conflict = nullptr;
  visit_excluding_locks(lock, [&](const Key& key, const wire::FileLock& held) {
    if (!key.has_same_owner(make_key(session, lock))) conflict = &held;
    return conflict == nullptr;
  });
  return conflict;
}

std::vector<SessionId> LockTable::list_conflicting_sessions(SessionId session,
                                                            const wire::FileLock& lock) const {
  std::vector<SessionId> sessions;
  visit_excluding_locks(lock, [&](const Key& key, const wire::FileLock& /*held*/) {
    if (key.session != session) sessions.push_back(key.session);
    return true;
  });
  return sessions;
}

LockTable::Change LockTable::plan_change(SessionId session, wire::FileLock lock,
                                         bool keeps_exclusive) const {
  const Key key = make_key(session, lock);
  const ByteRange range = decode_range(lock.range());
  ByteRange merged = range;
  RangeSet kept;
  Change change;
  if (const auto file = files_.find(lock.inode()); file != files_.end()) {
    const LockMap& locks = file->second.locks;
    auto entry = locks.lower_bound(key);
    if (entry != locks.begin() && std::prev(entry)->first.has_same_owner(key)) --entry;
    for (; entry != locks.end() && entry->first.has_same_owner(key) &&
           entry->first.begin <= range.end;
         ++entry) {
      const wire::FileLock& held = entry->second;
      const ByteRange old = decode_range(held.range());
      if (old.end < range.begin) continue;
      if (held.mode() == lock.mode()) {
        merged = {std::min(merged.begin, old.begin), std::max(merged.end, old.end)};
      } else if (keeps_exclusive && held.mode() == wire::FileLock::EXCLUSIVE) {
        kept.insert(old);
        continue;
      } else {
        for (const ByteRange part : {ByteRange{old.begin, range.begin}, {range.end, old.end}}) {
          if (part.empty()) continue;
          encode_range(part, change.inserted_locks.emplace_back(held).mutable_range());
        }
      }
      change.erased_locks.push_back(entry);
    }
  }
  if (lock.mode() != wire::FileLock::UNLOCKED) {
    for (const ByteRange part : kept.list_gaps(merged)) {
      encode_range(part, lock.mutable_range());
      change.inserted_locks.push_back(lock);
    }
  }
  return change;
}

void LockTable::set(SessionId session, wire::FileLock lock, bool keeps_exclusive) {
  const InodeId inode = lock.inode();
  Change change = plan_change(session, std::move(lock), keeps_exclusive);
  FileLocks& file = files_[inode];
  for (const auto entry : change.erased_locks) file.erase(entry);
  for (wire::FileLock& inserted : change.inserted_locks) file.insert(session, std::move(inserted));
  lock_counts_[session] =
      get_lock_count(session) + change.inserted_locks.size() - change.erased_locks.size();
  if (file.locks.empty()) files_.erase(inode);
}

bool LockTable::raises_lock_count(SessionId session, const wire::LockRequest& request) const {
  const Change change = plan_change(session, request.lock(), request.keeps_exclusive());
  return change.inserted_locks.size() > change.erased_locks.size();
}

void LockTable::erase_session(SessionId session) {
  const auto count = lock_counts_.extract(session);
  if (count.empty() || count.mapped() == 0) return;
  for (auto file = files_.begin(); file != files_.end();) {
    const LockMap& locks = file->second.locks;
    auto entry = locks.lower_bound({.session = session, .kind = wire::FileLock::Kind_MIN});
    while (entry != locks.end() && entry->first.session == session) {
      entry = file->second.erase(entry);
    }
    file = locks.empty() ? files_.erase(file) : std::next(file);
  }
}

void LockTable::erase_files(const RangeSet& inodes) {
  for (const ByteRange range : inodes.list_ranges()) {
    auto file = files_.lower_bound(range.begin);
    for (; file != files_.end() && file->first < range.end; file = files_.erase(file)) {
      for (const auto& [key, lock] : file->second.locks) --lock_counts_[key.session];
    }
  }
}

size_t LockTable::get_lock_count(SessionId session) const {
  const auto entry = lock_counts_.find(session);
  return entry == lock_counts_.end() ? 0 : entry->second;
}

}  // namespace seamfs::server
