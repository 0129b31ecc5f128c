#include "manager/service/files/trash_table.h"

#include <sys/stat.h>

#include "manager/service/files/access_resolver.h"
#include "manager/service/files/inode_leases.h"
#include "manager/service/files/inode_links.h"
#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr int kMaxOriginDirectories = 100;  // Bounds the size of an entry.

}  // namespace

bool is_kept_by_entry(const metadata::InodeRecord& record, uint64_t entry_id) {
  // Formats 1 to 3 had no hard links, and stored no deletion_event.
  return record.has_inode() && record.inode().link_count() == 0 &&
         (record.deletion_event() == 0 || record.deletion_event() == entry_id ||
          !SEAMFS_RULE("M9.last_name"));
}

std::chrono::milliseconds get_trash_age(const metadata::Head& head, uint64_t service_time_ms) {
  return std::chrono::milliseconds(head.service_time_ms()) -
         std::chrono::milliseconds(service_time_ms);
}

Result<wire::FileOrigin> TrashTable::find_origin(const metadata::InodeRecord& file,
                                                 metadata::InodeRecord directory,
                                                 const std::string& name) {
  SEAMFS_RETURN_IF_ERROR(cache_entry(file.deletion_event()));
  wire::FileOrigin origin;
  origin.set_link_time_ns(get_link_time_ns(file, directory.inode().id(), name));
  const auto chain = AccessResolver(inodes_).find_chain(directory.inode().id());
  SEAMFS_RETURN_IF_ERROR(chain);
  origin.mutable_ancestors()->Assign(chain->begin(), chain->end());
  while (directory.inode().id() != kRootInode &&
         origin.directories_size() < kMaxOriginDirectories) {
    origin.set_link_time_ns(std::max(origin.link_time_ns(), directory.link_time_ns()));
    wire::FileOrigin::Directory& attributes = *origin.add_directories();
    attributes.set_mode(directory.inode().mode() & ALLPERMS);
    attributes.set_uid(directory.inode().uid());
    attributes.set_gid(directory.inode().gid());
    auto parent = inodes_.find_inode(directory.inode().parent());
    SEAMFS_RETURN_IF_ERROR(parent);
    directory = std::move(*parent);
  }
  // The clock of an earlier leader may have been ahead.
  origin.set_link_time_ns(
      std::min(origin.link_time_ns(), state_.context.runtime.get_wall_time_ns() - 1));
  return origin;
}

void TrashTable::add_file(const wire::AuditEvent& deletion, bool skips_trash,
                          metadata::InodeRecord& file) {
  *file.mutable_former_ancestors() = deletion.origin().ancestors();
  // An orphan gets its tombstone only after its last close, so it needs the mark too (M5).
  inodes_.set_mark(deletion.inode(), wire::InodeMark::TRASHED, true);
  if (state_.map.files.has_mark(deletion.inode(), wire::InodeMark::RECOVERED)) {
    inodes_.set_mark(deletion.inode(), wire::InodeMark::RECOVERED, false);
  }
  if (skips_trash || state_.context.options.trash_retention == Duration::zero()) {
    retain_or_orphan(file);
    // With deletion_event=0, every entry of 0.4.0 would keep the orphan.
    if (file.deletion_event() == 0) file.set_deletion_event(deletion.id());
    return;
  }
  add_name(deletion, file);
}

void TrashTable::add_name(const wire::AuditEvent& deletion, metadata::InodeRecord& file) {
  if (state_.context.options.trash_retention == Duration::zero()) return;
  if (const uint64_t previous_id = file.deletion_event(); find_event(previous_id).value()) {
    save_neighbors(previous_id, {find_neighbors(previous_id).value().previous_id, deletion.id()});
    save_neighbors(deletion.id(), {.previous_id = previous_id});
  }
  file.set_deletion_event(deletion.id());
  wire::AuditEvent entry = deletion;
  entry.set_service_time_ms(state_.head.service_time_ms());
  state_.put_record(keys::make_key(keys::kTrash, entry.id()), entry);
  state_.head.set_last_trashed_event(deletion.id());
}

Result<std::optional<wire::AuditEvent>> TrashTable::find_event(uint64_t id) {
  if (id == 0) return std::nullopt;
  return state_.find_record<wire::AuditEvent>(keys::make_key(keys::kTrash, id));
}

// The record is the range of IDs between the neighbors. The only entry of a file has none.
Result<TrashTable::Neighbors> TrashTable::find_neighbors(uint64_t id) {
  if (id == 0) return Neighbors();
  const auto record = state_.find_record<wire::Range>(keys::make_key(keys::kTrashNeighbors, id));
  SEAMFS_RETURN_IF_ERROR(record);
  return *record ? Neighbors{(*record)->begin(), (*record)->end()} : Neighbors();
}

void TrashTable::save_neighbors(uint64_t id, Neighbors neighbors) {
  wire::Range record;
  record.set_begin(neighbors.previous_id);
  record.set_end(neighbors.next_id);
  state_.write_value(keys::make_key(keys::kTrashNeighbors, id), record.SerializeAsString());
}

Status TrashTable::cache_entry(uint64_t id) {
  const auto event = find_event(id);
  SEAMFS_RETURN_IF_ERROR(find_neighbors(id));
  SEAMFS_RETURN_IF_ERROR(event);
  return {};
}

Result<TrashTable::Entry> TrashTable::find_entry(uint64_t id) {
  SEAMFS_RETURN_IF_ERROR(cache_entry(id));
  auto event = find_event(id);
  if (!*event) return make_error(ENOENT, "the trash has no file with id={}", id);
  auto file = inodes_.find_inode((*event)->inode());
  const Neighbors neighbors = find_neighbors(id).value();
  const Status next_status = cache_entry(neighbors.next_id);
  SEAMFS_RETURN_IF_ERROR(cache_entry(neighbors.previous_id));
  SEAMFS_RETURN_IF_ERROR(next_status);
  if (!file && file.error().code != ESTALE) return std::unexpected(file.error());
  Entry entry{std::move(**event)};
  if (file && is_kept_by_entry(*file, id)) entry.file = std::move(*file);
  return entry;
}

Result<uint64_t> TrashTable::find_stored_bytes(const Entry& entry,
                                               const metadata::InodeRecord& file) {
  const auto newest = find_event(entry.file.has_inode() ? entry.event.id() : file.deletion_event());
  SEAMFS_RETURN_IF_ERROR(newest);
  if (!*newest) return 0;  // The file is purged.
  const wire::AuditEvent& event = **newest;
  if (!event.has_size()) {
    return make_error(kLeaseConflict, "inode={} is being measured", event.inode());
  }
  // An entry that has just become the newest one has only its size, which is an upper bound.
  const bool lacks_stored_bytes = event.stored_bytes() == 0 && open_entries_.contains(event.id());
  return lacks_stored_bytes ? event.size() : event.stored_bytes();
}

void TrashTable::mark_open(const wire::AuditEvent& event) {
  metadata::OpenTrashRecord record;
  record.set_entry_id(event.id());
  record.set_inode(event.inode());
  state_.put_record(keys::make_key(keys::kOpenTrash, record.entry_id()), record);
  load_open_entry(record);
}

void TrashTable::set_size(Entry entry, uint64_t size, uint64_t stored_bytes, bool is_open) {
  discard_measurement(entry);
  if (!entry.file.has_inode()) {
    stored_bytes = 0;  // Its purge frees nothing.
  } else if (is_open) {
    mark_open(entry.event);
  } else {
    state_.head.set_trash_bytes(state_.head.trash_bytes() + stored_bytes);
  }
  entry.event.set_size(size);
  entry.event.set_stored_bytes(stored_bytes);
  state_.put_record(keys::make_key(keys::kTrash, entry.event.id()), entry.event);
}

void TrashTable::discard_measurement(const Entry& entry) {
  if (open_entries_.erase(entry.event.id()) != 0) {
    return state_.delete_record(keys::make_key(keys::kOpenTrash, entry.event.id()));
  }
  state_.head.set_trash_bytes(state_.head.trash_bytes() - entry.event.stored_bytes());
}

Result<metadata::InodeRecord> TrashTable::take_file(const Entry& entry, const std::string& name) {
  const InodeId id = entry.event.inode();
  const auto make_purge_error = [id] { return make_error(ENOENT, "inode={} was purged", id); };
  auto file = inodes_.find_inode(id);
  if (!file && file.error().code == ESTALE) return make_purge_error();
  SEAMFS_RETURN_IF_ERROR(file);
  if (file->inode().link_count() != 0) {
    SEAMFS_RETURN_IF_ERROR(check_further_link(*file, name));
  } else if (!entry.file.has_inode()) {
    auto last_entry = find_entry(file->deletion_event());
    if (!last_entry && last_entry.error().code == ENOENT) return make_purge_error();
    SEAMFS_RETURN_IF_ERROR(last_entry);
    discard_measurement(*last_entry);
    last_entry->event.clear_stored_bytes();
    state_.put_record(keys::make_key(keys::kTrash, last_entry->event.id()), last_entry->event);
  }
  remove_entry(entry);
  return inodes_.find_inode(id);  // Its newest entry may have changed.
}

void TrashTable::retain_or_orphan(metadata::InodeRecord& file) {
  const auto newest = find_event(file.deletion_event()).value();
  if (!newest || !SEAMFS_RULE("M9.earlier_name")) return inodes_.add_orphan(file.inode().id());
  *file.mutable_former_ancestors() = newest->origin().ancestors();
  // It has counted no bytes so far, and open entries are measured again.
  if (newest->has_size()) mark_open(*newest);
}

void TrashTable::remove_entry(const Entry& entry) {
  discard_measurement(entry);
  state_.delete_record(keys::make_key(keys::kTrash, entry.event.id()));
  const auto [previous_id, next_id] = find_neighbors(entry.event.id()).value();
  if (previous_id == 0 && next_id == 0) return;
  save_neighbors(entry.event.id(), {});
  if (previous_id != 0) {
    save_neighbors(previous_id, {find_neighbors(previous_id).value().previous_id, next_id});
  }
  if (next_id != 0) {
    save_neighbors(next_id, {previous_id, find_neighbors(next_id).value().next_id});
  } else if (auto file = inodes_.find_inode(entry.event.inode())) {
    file->set_deletion_event(previous_id);
    inodes_.save_inode(*file);
  }
}

void TrashTable::purge_file(const Entry& entry, const wire::Actor* actor, std::string reason) {
  remove_entry(entry);
  if (!entry.file.has_inode()) return;
  metadata::InodeRecord file = inodes_.find_inode(entry.event.inode()).value();
  retain_or_orphan(file);
  if (file.deletion_event() != entry.file.deletion_event()) inodes_.save_inode(file);
  append_audit_event(state_,
                     {"purge", actor, entry.event.inode(), entry.event.path(), std::move(reason)});
}

}  // namespace seamfs
