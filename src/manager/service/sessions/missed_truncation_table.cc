#include "manager/service/sessions/missed_truncation_table.h"

#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

std::string make_record_key(uint64_t lease_generation, InodeId inode) {
  return keys::make_key(keys::make_key(keys::kMissedTruncation, lease_generation) + "/", inode);
}

}  // namespace

void MissedTruncationTable::load_truncation(const metadata::MissedTruncationRecord& record) {
  min_sizes_[{record.lease_generation(), record.inode()}] = record.min_size();
}

void MissedTruncationTable::add_truncation(uint64_t lease_generation, InodeId inode,
                                           uint64_t size) {
  const auto known = min_sizes_.find({lease_generation, inode});
  if (known != min_sizes_.end() && known->second <= size) return;
  metadata::MissedTruncationRecord record;
  record.set_inode(inode);
  record.set_lease_generation(lease_generation);
  record.set_min_size(size);
  state_.put_record(make_record_key(lease_generation, inode), record);
  load_truncation(record);
}

void MissedTruncationTable::erase_truncations_before(uint64_t lease_generation) {
  while (!min_sizes_.empty() && !state_.is_batch_full()) {
    const auto [record_generation, inode] = min_sizes_.begin()->first;
    if (record_generation >= lease_generation) return;
    state_.delete_record(make_record_key(record_generation, inode));
    min_sizes_.erase(min_sizes_.begin());
  }
}

void MissedTruncationTable::copy_truncations(const std::set<InodeId>& inodes,
                                             wire::Suspension& suspension) const {
  for (auto next = min_sizes_.lower_bound({suspension.lease_generation(), 0});
       next != min_sizes_.end(); ++next) {
    if (!inodes.contains(next->first.second)) continue;
    wire::Suspension::TruncatedFile& file = *suspension.add_truncated_files();
    file.set_inode(next->first.second);
    file.set_min_size(next->second);
  }
}

}  // namespace seamfs
