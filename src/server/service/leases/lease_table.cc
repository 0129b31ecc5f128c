#include "server/service/leases/lease_table.h"

#include "shared/common/result.h"

namespace seamfs::server {

void LeaseTable::insert(Lease lease) {
  if (lease.region.empty()) return;
  const LeaseKey key = lease.key;
  const auto [entry, is_new] = leases_.emplace(key, std::move(lease));
  SEAMFS_CHECK(is_new, "session={} lease_id={}", key.session, key.id);
  const Lease& inserted = entry->second;
  FileIndex& file = files_[inserted.inode];
  file.select(inserted).insert(inserted);
  if (inserted.is_write) ++file.write_lease_counts[key.session];
  sessions_[key.session].window_count += inserted.region.windows.get_range_count();
}

void LeaseTable::release(LeaseKey key, ByteRange range) {
  auto* lease = const_cast<Lease*>(find(key));
  if (lease == nullptr) return;
  SessionState& session = sessions_.at(key.session);
  LeaseIndex& index = files_.at(lease->inode).select(*lease);
  const bool is_reindexed = LeaseIndex::depends_on_windows(*lease);
  if (is_reindexed) index.erase(*lease);
  session.window_count -= lease->region.windows.get_range_count();
  lease->region.windows.erase(range);
  if (!lease->region.empty()) {
    session.window_count += lease->region.windows.get_range_count();
    if (is_reindexed) index.insert(*lease);
    return;
  }
  if (!is_reindexed) index.erase(*lease);
  if (session.flushed_lease == lease) session.flushed_lease = nullptr;
  auto& lease_counts = files_.at(lease->inode).write_lease_counts;
  if (lease->is_write && --lease_counts.at(key.session) == 0) lease_counts.erase(key.session);
  erase_if_unused(lease->inode);
  leases_.erase(key);
}

void LeaseTable::erase_session(SessionId session) {
  auto entry = leases_.lower_bound({session, 0});
  while (entry != leases_.end() && entry->first.session == session) erase((entry++)->first);
  sessions_.erase(session);
}

void LeaseTable::erase_files(const RangeSet& inodes) {
  for (const ByteRange range : inodes.list_ranges()) {
    for (auto file = files_.lower_bound(range.begin);
         file != files_.end() && file->first < range.end; file = files_.lower_bound(range.begin)) {
      const Access access{.inode = file->first, .is_write = true};
      for (const Lease* lease : list_conflicts(access, kWholeFile)) erase(lease->key);
    }
  }
}

const Lease* LeaseTable::find(LeaseKey key) const {
  const auto session = sessions_.find(key.session);
  if (session == sessions_.end()) return nullptr;
  const Lease* flushed = session->second.flushed_lease;
  if (flushed != nullptr && flushed->key == key) return flushed;
  const auto entry = leases_.find(key);
  return entry == leases_.end() ? nullptr : &entry->second;
}

size_t LeaseTable::get_window_count(SessionId session) const {
  const auto entry = sessions_.find(session);
  return entry == sessions_.end() ? 0 : entry->second.window_count;
}

std::vector<SessionId> LeaseTable::list_writers(InodeId inode, size_t max_count) const {
  std::vector<SessionId> writers;
  const auto file = files_.find(inode);
  if (file == files_.end()) return writers;
  for (const auto& [session, lease_count] : file->second.write_lease_counts) {
    if (writers.size() == max_count) break;
    writers.push_back(session);
  }
  return writers;
}

bool LeaseTable::is_writable(SessionId session, InodeId inode, ByteRange range) const {
  const auto state = sessions_.find(session);
  const auto file = files_.find(inode);
  if (state == sessions_.end() || file == files_.end()) return false;
  const Lease*& flushed = state->second.flushed_lease;
  if (flushed != nullptr && flushed->inode == inode && flushed->region.contains(range)) return true;

  bool is_in_one_lease = false;
  RangeSet covered;
  file->second.write_leases.visit_candidates(
      StridedRange::from_range(range), range, [&](const Lease& lease) {
        if (lease.key.session != session) return true;
        auto run = lease.region.find_first(range);
        is_in_one_lease = run == range;
        if (is_in_one_lease) flushed = &lease;
        for (; run && !is_in_one_lease; run = lease.region.find_first({run->end, range.end})) {
          covered.insert(*run);
        }
        return !is_in_one_lease;
      });
  return is_in_one_lease || covered.contains(range);
}

std::vector<const Lease*> LeaseTable::list_conflicts(Access access, ByteRange range) const {
  std::vector<const Lease*> conflicts;
  if (range.empty()) return conflicts;
  visit_conflict_candidates(access, StridedRange::from_range(range), range,
                            [&](const Lease& lease) {
                              if (lease.region.overlaps(range)) conflicts.push_back(&lease);
                              return true;
                            });
  std::ranges::sort(conflicts, {}, &Lease::key);
  conflicts.erase(std::ranges::unique(conflicts).begin(), conflicts.end());
  return conflicts;
}

std::optional<uint64_t> LeaseTable::find_first_conflict(Access access, const StridedRange& pattern,
                                                        ByteRange window,
                                                        SearchBudget* budget) const {
  std::optional<uint64_t> first;
  visit_conflict_candidates(access, pattern, window, [&](const Lease& lease) {
    if (budget != nullptr && !budget->try_spend()) return false;
    const ByteRange remaining{window.begin, first.value_or(window.end)};
    if (const auto common = lease.region.find_first_common(pattern, remaining)) first = common;
    return true;
  });
  return first;
}

bool LeaseTable::has_space_for(Access access, const StridedRange& pattern) const {
  const auto file = files_.find(access.inode);
  if (file == files_.end()) return true;
  const FileIndex& index = file->second;
  return (access.is_write ? index.write_leases : index.read_leases).has_space_for(pattern);
}

void LeaseTable::erase_if_unused(InodeId inode) {
  const FileIndex& file = files_.at(inode);
  if (file.write_leases.empty() && file.read_leases.empty()) files_.erase(inode);
}

void LeaseTable::erase(LeaseKey key) { release(key, {0, UINT64_MAX}); }

void LeaseTable::visit_conflict_candidates(Access access, const StridedRange& pattern,
                                           ByteRange window, LeaseIndex::Visitor visitor) const {
  const auto file = files_.find(access.inode);
  if (file == files_.end()) return;
  const auto visit_if_foreign = [&](const Lease& lease) {
    return lease.key.session == access.session || visitor(lease);
  };
  if (file->second.write_leases.visit_candidates(pattern, window, visit_if_foreign) &&
      access.is_write) {
    file->second.read_leases.visit_candidates(pattern, window, visit_if_foreign);
  }
}

}  // namespace seamfs::server
