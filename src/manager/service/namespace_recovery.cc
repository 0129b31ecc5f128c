#include "manager/service/namespace_recovery.h"

#include <sys/stat.h>

#include "manager/service/inode_table.h"
#include "manager/service/layout_recovery.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/layout_planner.h"

namespace seamfs {
namespace {

using metadata::EntryRecord;
using metadata::InodeRecord;

constexpr size_t kMaxNameBytes = 255;

class NamespaceEditor {
 public:
  NamespaceEditor(const ClusterMap& map, const StripeOptions& options,
                  const wire::RecoverRequest& request, int64_t time_ns, MetadataImage& image,
                  wire::RecoveryReport& report)
      : map_(map),
        options_(options),
        request_(request),
        time_ns_(time_ns),
        image_(image),
        report_(report) {}

  void remove_deleted_inodes() {
    std::vector<std::pair<std::string, EntryRecord>> removed_entries;
    for (const auto& [key, value] : image_.list_records(keys::kEntry)) {
      const auto entry = image_.get_record<EntryRecord>(key);
      if (map_.is_deleted(entry.inode()) || map_.is_deleted(keys::parse_id(keys::kEntry, key))) {
        removed_entries.emplace_back(key, entry);
      }
    }
    for (const auto& [key, entry] : removed_entries) {
      image_.records.erase(key);
      count_entry(keys::parse_id(keys::kEntry, key), entry.type(), -1);
    }
    // These were moved out of a directory before its deletion.
    for (const auto& [key, entry] : removed_entries) {
      if (map_.is_deleted(entry.inode())) continue;
      const std::string name = key.substr(keys::make_entry_key(0, "").size());
      link_found_inode(get_inode(entry.inode()), "-" + name);
    }
    report_.set_deleted_file_count(std::erase_if(image_.records, [this](const auto& record) {
      return record.first.starts_with(keys::kInode) &&
             map_.is_deleted(keys::parse_id(keys::kInode, record.first));
    }));
  }

  // Replaces a recorded layout that does not find all stored chunks.
  Status correct_layout(InodeId id, const std::vector<wire::StoredFile>& parts) {
    InodeRecord record = get_inode(id);
    if (!S_ISREG(record.inode().mode())) return {};
    const FileLayout recorded = get_stored_layout(record.inode());
    const auto layout = find_layout(recorded, parts);
    SEAMFS_RETURN_IF_ERROR(layout);
    if (*layout == recorded) return {};
    encode_layout(*layout, record.mutable_inode()->mutable_layout());
    image_.put_record(keys::make_key(keys::kInode, id), record);
    return {};
  }

  Status link_if_nameless(InodeId id, const std::vector<wire::StoredFile>& parts) {
    InodeRecord record = get_inode(id);
    if (map_.is_deleted(id) || record.inode().link_count() != 0) return {};
    if (!record.has_inode()) {
      const auto found = derive_inode(id, parts);
      SEAMFS_RETURN_IF_ERROR(found);
      record = *found;
    }
    image_.records.erase(keys::make_key(keys::kOrphan, id));
    record.mutable_inode()->set_link_count(1);
    link_found_inode(std::move(record), "");
    return {};
  }

 private:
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
    image_.put_record(keys::make_key(keys::kInode, inode.id()), record);
    EntryRecord entry;
    entry.set_inode(inode.id());
    entry.set_type(inode.mode() & S_IFMT);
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

  const ClusterMap& map_;
  const StripeOptions& options_;
  const wire::RecoverRequest& request_;
  int64_t time_ns_;
  MetadataImage& image_;
  wire::RecoveryReport& report_;
  InodeId lost_and_found_ = 0;
};

}  // namespace

Status recover_namespace(const DiskInventory& inventory, const ClusterMap& map,
                         const StripeOptions& options, const wire::RecoverRequest& request,
                         int64_t time_ns, MetadataImage& image, wire::RecoveryReport& report) {
  NamespaceEditor editor(map, options, request, time_ns, image, report);
  editor.remove_deleted_inodes();
  for (const auto& [id, parts] : inventory.files) {
    SEAMFS_RETURN_IF_ERROR(editor.correct_layout(id, parts));
    SEAMFS_RETURN_IF_ERROR(editor.link_if_nameless(id, parts));
  }
  return {};
}

}  // namespace seamfs
