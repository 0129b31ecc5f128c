#include "manager/service/inode_table.h"

#include <sys/stat.h>

#include "manager/service/keys.h"
#include "shared/cluster/file_layout.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

constexpr uint32_t kRootMode = S_IFDIR | 01777;

}  // namespace

FileLayout get_stored_layout(const wire::Inode& inode) {
  if (inode.has_layout()) return decode_layout(inode.layout());
  return {inode.id(), inode.format1_group_count(), inode.format1_creation_revision()};
}

metadata::InodeRecord make_inode(InodeId id, uint32_t mode, uint32_t cluster_group_count,
                                 Revision revision, int64_t now_ns) {
  metadata::InodeRecord record;
  wire::Inode& inode = *record.mutable_inode();
  inode.set_id(id);
  inode.set_mode(mode);
  inode.set_link_count(S_ISDIR(mode) ? 2 : 1);
  inode.set_access_time_ns(now_ns);
  inode.set_modification_time_ns(now_ns);
  inode.set_change_time_ns(now_ns);
  if (S_ISREG(mode)) encode_layout({id, cluster_group_count, revision}, inode.mutable_layout());
  return record;
}

metadata::TombstoneRecord make_tombstone_record(const RangeSet& deleted_inodes, InodeId first) {
  metadata::TombstoneRecord record;
  for (const ByteRange range :
       deleted_inodes.list_ranges({first, first + kInodesPerTombstoneRecord})) {
    encode_range(range, record.add_inodes());
  }
  return record;
}

void InodeTable::load_orphan(const metadata::OrphanRecord& record) {
  orphans_[record.session()].insert(record.inode());
}

void InodeTable::load_tombstones(const metadata::TombstoneRecord& record) {
  for (const auto& range : record.inodes()) state_.map.deleted_inodes.insert(decode_range(range));
}

void InodeTable::create_root_if_absent() {
  if (state_.head.last_inode() >= kRootInode) return;
  metadata::InodeRecord root = allocate_inode(kRootMode);
  root.mutable_inode()->set_parent(kRootInode);
  save_inode(root);
}

Result<metadata::InodeRecord> InodeTable::find_inode(InodeId id) {
  if (id <= state_.head.last_inode() && !state_.map.is_deleted(id)) {
    auto record = state_.find_record<metadata::InodeRecord>(keys::make_key(keys::kInode, id));
    SEAMFS_RETURN_IF_ERROR(record);
    if (*record) {
      wire::Inode& inode = *(*record)->mutable_inode();
      if (S_ISREG(inode.mode())) issue_layout(get_stored_layout(inode), inode);
      return std::move(**record);
    }
  }
  return make_error(ESTALE, "inode={} does not exist", id);
}

metadata::InodeRecord InodeTable::allocate_inode(uint32_t mode) {
  state_.head.set_last_inode(state_.head.last_inode() + 1);
  metadata::InodeRecord record =
      make_inode(state_.head.last_inode(), mode, state_.map.groups.size(),
                 state_.get_next_revision(), state_.context.runtime.get_wall_time_ns());
  if (S_ISREG(mode)) issue_layout(get_stored_layout(record.inode()), *record.mutable_inode());
  return record;
}

void InodeTable::issue_layout(const FileLayout& layout, wire::Inode& inode) const {
  encode_layout(sign_layout(state_.head.revision_key(), layout), inode.mutable_layout());
  inode.clear_format1_group_count();
  inode.clear_format1_creation_revision();
}

void InodeTable::save_inode(const metadata::InodeRecord& record) {
  state_.put_record(keys::make_key(keys::kInode, record.inode().id()), record);
}

// Directories and symbolic links get tombstones too, which lets the ranges merge.
void InodeTable::delete_inode(InodeId id) {
  state_.delete_record(keys::make_key(keys::kInode, id));
  wire::MapUpdate change;
  encode_range({id, id + 1}, change.add_deleted_inodes());
  state_.change_map(std::move(change));

  const InodeId first = id - id % kInodesPerTombstoneRecord;
  state_.put_record(keys::make_key(keys::kTombstone, first),
                    make_tombstone_record(state_.map.deleted_inodes, first));
}

void InodeTable::add_orphan(SessionId session, InodeId id) {
  metadata::OrphanRecord record;
  record.set_inode(id);
  record.set_session(session);
  state_.put_record(keys::make_key(keys::kOrphan, id), record);
  load_orphan(record);
}

void InodeTable::release_orphan(SessionId session, InodeId id) {
  const auto orphans = orphans_.find(session);
  if (orphans == orphans_.end() || orphans->second.erase(id) == 0) return;
  if (orphans->second.empty()) orphans_.erase(orphans);
  state_.delete_record(keys::make_key(keys::kOrphan, id));
  delete_inode(id);
}

void InodeTable::collect_garbage() {
  auto orphans = orphans_.begin();
  while (orphans != orphans_.end() && !state_.is_batch_full()) {
    const SessionId session = orphans->first;
    if (state_.map.sessions.contains(session)) {
      ++orphans;
      continue;
    }
    SEAMFS_COVER("manager.orphan_of_ended_session");
    release_orphan(session, *orphans->second.begin());
    orphans = orphans_.lower_bound(session);
  }
}

}  // namespace seamfs
