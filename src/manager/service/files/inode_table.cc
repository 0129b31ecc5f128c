#include "manager/service/files/inode_table.h"

#include <sys/stat.h>

#include "manager/service/storage/keys.h"
#include "shared/cluster/file_layout.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/layout_planner.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

constexpr uint32_t kRootMode = S_IFDIR | 01777;
// Also lets an open succeed whose lookup came just before the file lost its name.
constexpr Duration kOrphanCheckDelay = std::chrono::seconds(1);
constexpr size_t kMaxOrphanChecksPerCall = 2000;
constexpr size_t kMaxPathBytes = 4000;  // Leaves room for a prefix within PATH_MAX.

}  // namespace

FileLayout get_stored_layout(const wire::Inode& inode) {
  if (inode.has_layout()) return decode_layout(inode.layout());
  return {inode.id(), inode.format1_group_count(), inode.format1_creation_revision()};
}

metadata::InodeRecord make_inode(InodeId id, uint32_t mode, int64_t now_ns) {
  metadata::InodeRecord record;
  wire::Inode& inode = *record.mutable_inode();
  inode.set_id(id);
  inode.set_mode(mode);
  inode.set_link_count(S_ISDIR(mode) ? 2 : 1);
  inode.set_access_time_ns(now_ns);
  inode.set_modification_time_ns(now_ns);
  inode.set_change_time_ns(now_ns);
  return record;
}

metadata::TombstoneRecord make_tombstone_record(const FileStateTable& files, uint64_t page_index) {
  metadata::TombstoneRecord record;
  if (files.is_page_deleted(page_index)) {
    encode_range({page_index * kInodesPerPage, (page_index + 1) * kInodesPerPage},
                 record.add_inodes());
    return record;
  }
  wire::FilePage bitmaps = files.copy_bitmaps(page_index);
  bitmaps.clear_index();
  if (bitmaps.ByteSizeLong() == 0) return record;
  bitmaps.set_index(page_index);
  *record.mutable_bitmaps() = std::move(bitmaps);
  return record;
}

void apply_tombstone_record(const metadata::TombstoneRecord& record, FileStateTable& files) {
  if (record.has_bitmaps()) files.set_bitmaps(record.bitmaps());
  wire::MapUpdate update;
  *update.mutable_deleted_inodes() = record.inodes();
  *update.mutable_inode_marks() = record.marks();
  files.apply_update(update);
}

Status check_unsealed(const metadata::InodeRecord& record) {
  if (!record.inode().is_sealed()) return {};
  return make_error(EPERM, "{} (inode={}) is sealed", quote_bytes(record.name()),
                    record.inode().id());
}

bool can_act_as_owner(const wire::NamespaceRequest& request, const wire::Inode& inode) {
  const uint32_t uid = request.actor().uid();
  return uid == 0 || uid == inode.uid() || contains_value(request.overridden_uids(), inode.uid());
}

Status check_unprotected(const metadata::InodeRecord& record) {
  SEAMFS_RETURN_IF_ERROR(check_unsealed(record));
  if (!record.inode().is_protected()) return {};
  return make_error(EPERM, "{} (inode={}) is protected", quote_bytes(record.name()),
                    record.inode().id());
}

void InodeTable::load_orphan(const metadata::OrphanRecord& record) {
  orphans_.push_back({record.inode(), state_.get_active_time() + kOrphanCheckDelay});
}

void InodeTable::load_tombstones(const metadata::TombstoneRecord& record) {
  apply_tombstone_record(record, state_.map.files);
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
      if ((*record)->link_time_ns() == 0 && id != kRootInode) {
        (*record)->set_link_time_ns(inode.change_time_ns());
      }
      inode.set_is_write_once(state_.map.files.is_write_once(id));
      const wire::Seal* seal = state_.map.files.find_seal(id);
      inode.set_is_sealed(seal != nullptr);
      const bool is_immutable = seal != nullptr && !state_.map.truncations.contains(id);
      inode.set_seal_revision(is_immutable ? seal->revision() : 0);
      return std::move(**record);
    }
  }
  return make_error(ESTALE, "inode={} does not exist", id);
}

Result<std::string> InodeTable::find_path(metadata::InodeRecord record, std::string suffix) {
  while (record.inode().id() != kRootInode) {
    if (record.name().empty() || suffix.size() + record.name().size() >= kMaxPathBytes) {
      return fmt::format("<inode {}>{}", record.inode().id(), suffix);
    }
    suffix = fmt::format("/{}{}", record.name(), suffix);
    auto directory = find_inode(record.directory());
    SEAMFS_RETURN_IF_ERROR(directory);
    record = std::move(*directory);
  }
  return suffix.empty() ? "/" : suffix;
}

Status InodeTable::check_store_space() const {
  const auto& is_full = state_.context.options.is_store_full;
  if (!is_full || !is_full()) return {};
  return make_error(ENOSPC, "etcd has no space for the metadata of further files");
}

metadata::InodeRecord InodeTable::allocate_inode(uint32_t mode, bool is_write_once) {
  state_.head.set_last_inode(state_.head.last_inode() + 1);
  const InodeId id = state_.head.last_inode();
  metadata::InodeRecord record = make_inode(id, mode, state_.context.runtime.get_wall_time_ns());
  if (S_ISREG(mode)) {
    FileLayout layout = plan_file_layout(state_.map, state_.context.options.stripes, id,
                                         state_.get_next_revision(), /*allows_spans=*/true);
    layout.is_created_write_once = is_write_once;
    issue_layout(layout, *record.mutable_inode());
  }
  if (is_write_once && (S_ISREG(mode) || S_ISDIR(mode))) {
    record.mutable_inode()->set_is_write_once(true);
    set_mark(id, wire::InodeMark::WRITE_ONCE, true);
  }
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

// Directories and symbolic links get tombstones too, so that pages become wholly deleted.
void InodeTable::delete_inode(InodeId id) {
  if (!projects_.empty()) {
    if (auto record = find_inode(id)) projects_.charge_inode(*record, 0, 0);
  }
  state_.delete_record(keys::make_key(keys::kInode, id));
  if (state_.map.files.find_loss_limit(id) != nullptr) {
    state_.delete_record(keys::make_key(keys::kLossLimit, id));
  }
  wire::MapUpdate change;
  encode_range({id, id + 1}, change.add_deleted_inodes());
  state_.change_map(std::move(change));
  save_tombstone_record(id);
}

void InodeTable::set_mark(InodeId id, wire::InodeMark::Kind kind, bool is_set,
                          uint64_t header_bytes) {
  wire::MapUpdate change;
  wire::InodeMark& mark = *change.add_inode_marks();
  mark.set_kind(kind);
  encode_range({id, id + 1}, mark.mutable_inodes());
  mark.set_is_cleared(!is_set);
  mark.set_header_bytes(header_bytes);
  state_.change_map(std::move(change));
  save_tombstone_record(id);
}

void InodeTable::save_tombstone_record(InodeId id) {
  const InodeId first = id - id % kInodesPerPage;
  state_.write_value(
      keys::make_key(keys::kTombstone, first),
      make_tombstone_record(state_.map.files, id / kInodesPerPage).SerializeAsString());
}

void InodeTable::add_orphan(InodeId id) {
  metadata::OrphanRecord record;
  record.set_inode(id);
  state_.put_record(keys::make_key(keys::kOrphan, id), record);
  load_orphan(record);
}

void InodeTable::collect_garbage() {
  const TimePoint now = state_.get_active_time();
  for (size_t count = 0; count < kMaxOrphanChecksPerCall && !state_.is_batch_full(); ++count) {
    if (orphans_.empty() || orphans_.front().check_time > now) return;
    const InodeId id = orphans_.front().inode;
    orphans_.pop_front();
    if (open_files_.may_have_handle(id)) {
      SEAMFS_COVER("manager.open_orphan_kept");
      orphans_.push_back({id, now + kOrphanCheckDelay});
    } else if (const auto record = projects_.empty() ? metadata::InodeRecord() : find_inode(id);
               !record && record.error().code == kCacheMiss) {
      orphans_.push_back({id, now + kOrphanCheckDelay});
    } else {
      state_.delete_record(keys::make_key(keys::kOrphan, id));
      delete_inode(id);
    }
  }
}

}  // namespace seamfs
