#include "manager/service/recovery/namespace_recovery.h"

#include <sys/stat.h>

#include "manager/service/files/inode_links.h"
#include "manager/service/files/inode_table.h"
#include "manager/service/files/trash_table.h"
#include "manager/service/recovery/layout_recovery.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/layout_planner.h"

namespace seamfs {
namespace {

using metadata::EntryRecord;
using metadata::InodeRecord;

constexpr size_t kMaxNameBytes = 255;
constexpr size_t kMaxRecordsPerStep = 10'000;

// Returns the groups whose missing disks may have chunks that no present disk lists.
std::set<GroupId> find_unlisted_groups(const DiskInventory& inventory, const ClusterMap& map) {
  std::set<GroupId> groups;
  for (const auto& [id, group] : map.groups) {
    std::map<TargetId, DiskId> missing_disks;
    for (const wire::Member& member : group.in_sync()) {
      if (!inventory.has_disk(member)) missing_disks[member.target()] = member.disk_id();
    }
    if (may_hide_changes(missing_disks) || std::ssize(missing_disks) == group.in_sync_size()) {
      groups.insert(id);
    }
  }
  return groups;
}

class NamespaceEditor final : public NamespaceRecovery {
 public:
  NamespaceEditor(const DiskInventory& inventory, ClusterMap map, const StripeOptions& options,
                  const wire::RecoverRequest& request, int64_t time_ns, bool keeps_trash,
                  MetadataImage& image)
      : inventory_(inventory),
        map_(std::move(map)),
        options_(options),
        request_(request),
        time_ns_(time_ns),
        keeps_trash_(keeps_trash),
        image_(image),
        report_(*image.head.mutable_last_recovery()) {
    if (keeps_trash) return;
    image.erase_records(keys::kOpenTrash);
    image.erase_records(keys::kTrashNeighbors);
  }

  Result<bool> run_step() override {
    for (size_t count = 0; count < kMaxRecordsPerStep; ++count) {
      if (next_key_) {
        check_next_record();
        continue;
      }
      const auto file = inventory_.files.lower_bound(next_inode_);
      if (file == inventory_.files.end()) return true;
      next_inode_ = file->first + 1;
      SEAMFS_RETURN_IF_ERROR(correct_layout(file->first, file->second));
      SEAMFS_RETURN_IF_ERROR(link_if_nameless(file->first, file->second));
    }
    return false;
  }

 private:
  // The entries precede the inodes, which precede the trash.
  void check_next_record() {
    const auto record = image_.records.lower_bound(*std::exchange(next_key_, std::nullopt));
    if (record == image_.records.end()) return;
    const std::string key = record->first;
    next_key_ = keys::make_successor(key);
    if (key.starts_with(keys::kEntry)) {
      remove_entry_if_deleted(key);
    } else if (key.starts_with(keys::kTrash)) {
      if (!keeps_trash_) return take_from_trash(key);
      const auto event = image_.get_record<wire::AuditEvent>(key);
      if (is_kept_by_entry(get_inode(event.inode()), event.id())) {
        trashed_inodes_.insert(event.inode());
      }
    } else if (key.starts_with(keys::kInode)) {
      check_inode(key);
    }
  }

  void check_inode(const std::string& key) {
    const InodeId id = keys::parse_id(keys::kInode, key);
    if (map_.is_deleted(id)) {
      release_charge(get_inode(id));
      image_.records.erase(key);
      return report_.set_deleted_file_count(report_.deleted_file_count() + 1);
    }
    if (map_.files.has_mark(id, wire::InodeMark::PROTECTED)) {
      InodeRecord record = get_inode(id);
      if (!record.inode().is_protected()) record.clear_creator_session();  // As `protect` did.
      record.mutable_inode()->set_is_protected(true);
      image_.put_record(key, record);
    }
    if (inventory_.may_have_deleted(id) && S_ISREG(get_inode(id).inode().mode())) {
      set_uncertainty(id, true);
      report_.set_unverified_file_count(report_.unverified_file_count() + 1);
    }
  }

  // The lost history has deleted the inode, and before that any quota on it.
  void release_charge(const InodeRecord& record) {
    const std::string key = keys::make_key(keys::kProject, record.project_id());
    if (!image_.records.contains(key)) return;
    auto project = image_.get_record<metadata::ProjectRecord>(key);
    project.set_used_bytes(project.used_bytes() - record.charged_bytes());
    project.set_name_count(project.name_count() - record.charged_name_count());
    if (project.id() == record.inode().id()) {
      project.set_is_removed(true);
      project.clear_max_bytes();
      project.clear_max_name_count();
    }
    image_.put_record(key, project);
  }

  void release_name(InodeRecord& record) {
    const std::string key = keys::make_key(keys::kProject, record.project_id());
    if (!image_.records.contains(key)) return;
    record.set_charged_name_count(record.charged_name_count() - 1);
    auto project = image_.get_record<metadata::ProjectRecord>(key);
    project.set_name_count(project.name_count() - 1);
    image_.put_record(key, project);
  }

  // The lost history may have restored the file, so it must not expire.
  void take_from_trash(const std::string& key) {
    const auto event = image_.get_record<wire::AuditEvent>(key);
    image_.records.erase(key);
    image_.head.clear_trash_bytes();
    InodeRecord record = get_inode(event.inode());
    if (!is_kept_by_entry(record, event.id())) return;
    record.mutable_inode()->set_link_count(1);
    report_.set_revived_file_count(report_.revived_file_count() + 1);
    link_found_inode(std::move(record), "-" + event.path().substr(event.path().rfind('/') + 1));
  }

  void remove_entry_if_deleted(const std::string& key) {
    const auto entry = image_.get_record<EntryRecord>(key);
    const InodeId directory = keys::parse_id(keys::kEntry, key);
    if (directory == lost_and_found_) return;
    const bool is_recovered =
        entry.is_recovered() && map_.files.has_mark(entry.inode(), wire::InodeMark::RECOVERED);
    const bool is_trashed =
        map_.files.has_mark(entry.inode(), wire::InodeMark::TRASHED) && !is_recovered;
    if (!is_trashed && !map_.is_deleted(entry.inode()) && !map_.is_deleted(directory)) return;
    image_.records.erase(key);
    count_entry(directory, entry.type(), -1);
    if (map_.is_deleted(entry.inode())) return;
    const std::string name = key.substr(keys::make_entry_key(0, "").size());
    InodeRecord record = get_inode(entry.inode());
    if (record.other_links().empty()) {
      // It may have been restored, or was moved out of the directory before the deletion.
      return link_found_inode(std::move(record), "-" + name);
    }
    if (!has_link(record, directory, name)) return;
    remove_link(record, directory, name);
    record.mutable_inode()->set_link_count(record.inode().link_count() - 1);
    release_name(record);
    image_.put_record(keys::make_key(keys::kInode, entry.inode()), record);
  }

  // Replaces a recorded layout that does not find all stored chunks.
  Status correct_layout(InodeId id, const std::vector<wire::StoredFile>& parts) {
    InodeRecord record = get_inode(id);
    if (!S_ISREG(record.inode().mode())) return {};
    const FileLayout recorded = get_stored_layout(record.inode());
    const auto layout = find_layout(recorded, parts);
    SEAMFS_RETURN_IF_ERROR(layout);
    if (*layout != recorded || get_loss_limit(id).uncertain_layout_revision() != 0) {
      record_layout_certainty(*layout, parts);
    }
    if (*layout == recorded) return {};
    encode_layout(*layout, record.mutable_inode()->mutable_layout());
    image_.put_record(keys::make_key(keys::kInode, id), record);
    return {};
  }

  Status link_if_nameless(InodeId id, const std::vector<wire::StoredFile>& parts) {
    InodeRecord record = get_inode(id);
    if (map_.is_deleted(id) || record.inode().link_count() != 0 || trashed_inodes_.contains(id)) {
      return {};
    }
    if (!record.has_inode()) {
      const auto found = derive_inode(id, parts);
      SEAMFS_RETURN_IF_ERROR(found);
      record = *found;
      record_layout_certainty(get_stored_layout(record.inode()), parts);
    }
    image_.records.erase(keys::make_key(keys::kOrphan, id));
    record.mutable_inode()->set_link_count(1);
    link_found_inode(std::move(record), "");
    return {};
  }

  [[nodiscard]] wire::LossLimit get_loss_limit(InodeId id) const {
    return image_.get_record<wire::LossLimit>(keys::make_key(keys::kLossLimit, id));
  }

  void record_layout_certainty(const FileLayout& layout,
                               const std::vector<wire::StoredFile>& parts) {
    std::set<GroupId> groups = unlisted_groups_;
    for (const auto& [id, group] : map_.groups) {
      if (layout.inode <= group.loss().last_inode()) groups.insert(id);
    }
    const bool is_ambiguous = is_layout_ambiguous(layout, map_.groups.size(), parts, groups);
    set_uncertainty(layout.inode, is_ambiguous || inventory_.may_have_deleted(layout.inode));
  }

  // The size and the holes of an uncertain file fail with EIO until `seamfs salvage`.
  void set_uncertainty(InodeId id, bool is_uncertain) {
    wire::LossLimit limit = get_loss_limit(id);
    if (is_uncertain == (limit.uncertain_layout_revision() != 0)) return;
    SEAMFS_COVER("recovery.layout_uncertain");
    limit.set_inode(id);
    limit.set_uncertain_layout_revision(is_uncertain ? image_.head.revision() : 0);
    image_.put_record(keys::make_key(keys::kLossLimit, id), limit);
  }

  [[nodiscard]] Result<FileLayout> find_layout(const FileLayout& preferred,
                                               const std::vector<wire::StoredFile>& parts) const {
    if (const auto layout = derive_layout(preferred, map_.groups.size(), parts)) return *layout;
    return make_error(ENOTRECOVERABLE, "the chunks of inode={} fit no layout of up to {} groups",
                      preferred.inode, map_.groups.size());
  }

  Result<InodeRecord> derive_inode(InodeId id, const std::vector<wire::StoredFile>& parts) const {
    const auto layout =
        find_layout(plan_file_layout(map_, options_, id, image_.head.revision()), parts);
    SEAMFS_RETURN_IF_ERROR(layout);
    InodeRecord record = make_owned_inode(id, S_IFREG | 0600);
    record.mutable_inode()->set_is_protected(map_.files.has_mark(id, wire::InodeMark::PROTECTED));
    encode_layout(*layout, record.mutable_inode()->mutable_layout());
    record.mutable_inode()->set_modification_time_ns(
        std::ranges::max(parts, {}, &wire::StoredFile::modification_time_ns)
            .modification_time_ns());
    return record;
  }

  [[nodiscard]] InodeRecord make_owned_inode(InodeId id, uint32_t mode) const {
    InodeRecord record = make_inode(id, mode, time_ns_);
    record.mutable_inode()->set_uid(request_.uid());
    record.mutable_inode()->set_gid(request_.gid());
    return record;
  }

  void link_found_inode(InodeRecord record, const std::string& suffix) {
    SEAMFS_COVER("recovery.file_found");
    if (lost_and_found_ == 0) open_lost_and_found();
    const std::string name = std::to_string(record.inode().id()) + suffix;
    link_inode(lost_and_found_, name.substr(0, kMaxNameBytes), std::move(record));
    report_.set_found_file_count(report_.found_file_count() + 1);
  }

  // Any user can create /lost+found, so only a new directory keeps the files private.
  void open_lost_and_found() {
    std::string name = "lost+found";
    for (int index = 2; image_.records.contains(keys::make_entry_key(kRootInode, name)); ++index) {
      name = fmt::format("lost+found.{}", index);
    }
    lost_and_found_ = image_.head.last_inode() + 1;
    image_.head.set_last_inode(lost_and_found_);
    link_inode(kRootInode, name, make_owned_inode(lost_and_found_, S_IFDIR | 0700));
    report_.set_lost_and_found_name(name);
  }

  void link_inode(InodeId directory, const std::string& name, InodeRecord record) {
    wire::Inode& inode = *record.mutable_inode();
    if (S_ISDIR(inode.mode())) inode.set_parent(directory);
    record.clear_name();  // The next lookup sets it.
    image_.put_record(keys::make_key(keys::kInode, inode.id()), record);
    EntryRecord entry;
    entry.set_inode(inode.id());
    entry.set_type(inode.mode() & S_IFMT);
    // Without the flag, the next recovery takes the mark for that of a later deletion.
    entry.set_is_recovered(map_.files.has_mark(inode.id(), wire::InodeMark::TRASHED));
    image_.put_record(keys::make_entry_key(directory, name), entry);
    count_entry(directory, entry.type(), 1);
  }

  void count_entry(InodeId directory, uint32_t type, int delta) {
    InodeRecord record = get_inode(directory);
    record.set_entry_count(record.entry_count() + delta);
    if (S_ISDIR(type)) record.mutable_inode()->set_link_count(record.inode().link_count() + delta);
    image_.put_record(keys::make_key(keys::kInode, directory), record);
  }

  [[nodiscard]] InodeRecord get_inode(InodeId id) const {
    return image_.get_record<InodeRecord>(keys::make_key(keys::kInode, id));
  }

  const DiskInventory& inventory_;
  const ClusterMap map_;
  const std::set<GroupId> unlisted_groups_ = find_unlisted_groups(inventory_, map_);
  const StripeOptions& options_;
  const wire::RecoverRequest& request_;
  int64_t time_ns_;
  const bool keeps_trash_;
  MetadataImage& image_;
  wire::RecoveryReport& report_;
  std::set<InodeId> trashed_inodes_;  // With keeps_trash_.
  InodeId lost_and_found_ = 0;
  std::optional<std::string> next_key_{keys::kEntry};
  InodeId next_inode_ = 0;
};

}  // namespace

std::unique_ptr<NamespaceRecovery> NamespaceRecovery::create(
    const DiskInventory& inventory, ClusterMap map, const StripeOptions& options,
    const wire::RecoverRequest& request, int64_t time_ns, bool keeps_trash, MetadataImage& image) {
  return std::make_unique<NamespaceEditor>(inventory, std::move(map), options, request, time_ns,
                                           keeps_trash, image);
}

}  // namespace seamfs
