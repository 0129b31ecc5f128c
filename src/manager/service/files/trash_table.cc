#include "manager/service/files/trash_table.h"

#include <sys/stat.h>

#include "manager/service/files/access_resolver.h"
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

void TrashTable::add_file(const wire::AuditEvent& deletion, bool skips_trash) {
  if (deletion.id() == 0) return inodes_.add_orphan(deletion.inode());
  // An orphan gets its tombstone only after its last close, so it needs the mark too (M5).
  inodes_.set_mark(deletion.inode(), wire::InodeMark::TRASHED, true);
  if (state_.map.files.has_mark(deletion.inode(), wire::InodeMark::RECOVERED)) {
    inodes_.set_mark(deletion.inode(), wire::InodeMark::RECOVERED, false);
  }
  if (skips_trash || state_.context.options.trash_retention == Duration::zero()) {
    return inodes_.add_orphan(deletion.inode());
  }
  add_name(deletion);
}

void TrashTable::add_name(const wire::AuditEvent& deletion) {
  if (state_.context.options.trash_retention == Duration::zero()) return;
  wire::AuditEvent entry = deletion;
  entry.set_service_time_ms(state_.head.service_time_ms());
  state_.put_record(keys::make_key(keys::kTrash, entry.id()), entry);
  state_.head.set_last_trashed_event(deletion.id());
}

Result<TrashTable::Entry> TrashTable::find_entry(uint64_t id) {
  auto event = state_.find_record<wire::AuditEvent>(keys::make_key(keys::kTrash, id));
  SEAMFS_RETURN_IF_ERROR(event);
  if (!*event) return make_error(ENOENT, "the trash has no file with id={}", id);
  auto file = inodes_.find_inode((*event)->inode());
  if (!file && file.error().code != ESTALE) return std::unexpected(file.error());
  Entry entry{std::move(**event)};
  if (file && is_kept_by_entry(*file, id)) entry.file = std::move(*file);
  return entry;
}

void TrashTable::set_size(Entry entry, uint64_t size, uint64_t stored_bytes, bool is_open) {
  discard_measurement(entry);
  if (!entry.file.has_inode()) {
    stored_bytes = 0;  // Its purge frees nothing.
  } else if (is_open) {
    metadata::OpenTrashRecord record;
    record.set_entry_id(entry.event.id());
    record.set_inode(entry.event.inode());
    state_.put_record(keys::make_key(keys::kOpenTrash, record.entry_id()), record);
    load_open_entry(record);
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
  return file;
}

void TrashTable::remove_entry(const Entry& entry) {
  discard_measurement(entry);
  state_.delete_record(keys::make_key(keys::kTrash, entry.event.id()));
}

void TrashTable::purge_file(const Entry& entry, const wire::Actor* actor, std::string reason) {
  remove_entry(entry);
  if (!entry.file.has_inode()) return;
  inodes_.add_orphan(entry.event.inode());
  append_audit_event(state_,
                     {"purge", actor, entry.event.inode(), entry.event.path(), std::move(reason)});
}

}  // namespace seamfs
