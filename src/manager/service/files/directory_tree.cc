#include "manager/service/files/directory_tree.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "manager/service/files/inode_links.h"
#include "manager/service/storage/keys.h"
#include "shared/common/copy_manifest_name.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

constexpr uint32_t kMaxListedEntries = 1000;

Status validate_name(const std::string& name) {
  if (name.size() > kMaxNameBytes) {
    return make_error(ENAMETOOLONG, "name_length={} exceeds {}", name.size(), kMaxNameBytes);
  }
  if (name.empty() || name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
    return make_error(EINVAL, "a name must not be empty, '.' or '..', or contain '/' or NUL");
  }
  return {};
}

Status validate_create(const wire::NamespaceRequest::Create& create) {
  const uint32_t mode = create.mode();
  if (!S_ISREG(mode) && !S_ISDIR(mode) && !S_ISLNK(mode) && !S_ISFIFO(mode) && !S_ISSOCK(mode) &&
      !S_ISCHR(mode) && !S_ISBLK(mode)) {
    return make_error(EINVAL, "mode={:o} has an unknown file type", mode);
  }
  if (!S_ISLNK(mode)) return {};
  const std::string& target = create.symlink_target();
  if (target.empty()) return make_error(ENOENT, "symlink_target is empty");
  if (target.contains('\0')) return make_error(EINVAL, "symlink_target contains NUL");
  if (target.size() > kMaxSymlinkBytes) {
    return make_error(ENAMETOOLONG, "target_length={} exceeds {}", target.size(), kMaxSymlinkBytes);
  }
  return {};
}

Status check_removable(const ProjectTable& projects, const metadata::InodeRecord& record,
                       bool is_directory_expected) {
  const wire::Inode& inode = record.inode();
  if (S_ISDIR(inode.mode()) && !is_directory_expected) {
    return make_error(EISDIR, "inode={} is a directory", inode.id());
  }
  if (!S_ISDIR(inode.mode()) && is_directory_expected) {
    return make_error(ENOTDIR, "inode={} is not a directory", inode.id());
  }
  if (record.entry_count() != 0) {
    return make_error(ENOTEMPTY, "inode={} has entry_count={}", inode.id(), record.entry_count());
  }
  // Its user could otherwise create it again without the quota.
  if (projects.is_top_directory(record)) {
    return make_error(EBUSY, "inode={} has a quota; see `seamfs quota remove`", inode.id());
  }
  return {};
}

// `actual_inode` is 0 if the entry is absent.
Status check_expected_inode(InodeTable& inodes, InodeId actual_inode, InodeId expected_inode) {
  if (expected_inode == 0 || expected_inode == actual_inode) return {};
  const auto expected = inodes.find_inode(expected_inode);
  if (!expected && expected.error().code == ESTALE) return {};  // It was removed, not renamed.
  SEAMFS_RETURN_IF_ERROR(expected);
  return make_error(ESTALE, "the entry has inode={}, not expected_inode={}", actual_inode,
                    expected_inode);
}

// The client's check may have used an inode that had the name earlier.
Status check_sticky_bit(const wire::NamespaceRequest& request,
                        const metadata::InodeRecord& directory,
                        const metadata::InodeRecord& target) {
  if ((directory.inode().mode() & S_ISVTX) == 0 ||
      request.actor().uid() == directory.inode().uid() ||
      can_act_as_owner(request, target.inode())) {
    return {};
  }
  return make_error(EPERM, "inode={} of a sticky directory belongs to uid={}", target.inode().id(),
                    target.inode().uid());
}

bool is_creator(const wire::Actor& actor, const metadata::InodeRecord& file) {
  return actor.process_id() != 0 && file.creator_session() == actor.session() &&
         file.creator_process_id() == actor.process_id();
}

std::unexpected<Error> make_missing_entry_error(const wire::NamespaceRequest& request) {
  return make_error(ENOENT, "{}: no such file in directory={}", quote_bytes(request.name()),
                    request.inode());
}

// A lease on an inode with several names has none of them, so the caller's client cannot tell which
// lease the removal of a name affects.
InodeChange describe_name_removal(const metadata::InodeRecord& target) {
  return {target.inode().id(), wire::InodeLease::SET_ID,
          /*is_known_to_caller=*/target.other_links().empty() || !SEAMFS_RULE("M11.links")};
}

wire::NamespaceReply make_reply(const metadata::InodeRecord& record) {
  wire::NamespaceReply reply;
  *reply.mutable_inode() = record.inode();
  return reply;
}

}  // namespace

Result<std::vector<InodeChange>> DirectoryTree::list_changes(
    const wire::NamespaceRequest& request) {
  const LeaseLevel level = get_compatible_level(request);
  std::vector<InodeChange> changes;
  if (level == wire::InodeLease::DATA) return changes;
  if (request.has_create() || request.has_remove() || request.has_rename()) {
    const auto entry = find_entry(request.inode(), request.name());
    SEAMFS_RETURN_IF_ERROR(entry);
    if (entry->target.has_value() == request.has_create()) return changes;
    if (entry->target && SEAMFS_RULE("M11.target")) {
      changes.push_back(describe_name_removal(*entry->target));
    }
  }
  changes.push_back({request.inode(), level});
  if (request.has_rename()) {
    const auto entry = find_entry(request.rename().new_parent(), request.rename().new_name());
    SEAMFS_RETURN_IF_ERROR(entry);
    changes.push_back({request.rename().new_parent(), level});
    if (entry->target && SEAMFS_RULE("M11.target")) {
      changes.push_back(describe_name_removal(*entry->target));
    }
  }
  if (request.has_linked_inode()) {
    changes.push_back({request.linked_inode(), wire::InodeLease::SET_ID});
  }
  if (request.has_restored_id() && SEAMFS_RULE("M11.restore")) {
    const auto deleted = trash_.find_entry(request.restored_id());
    SEAMFS_RETURN_IF_ERROR(deleted);
    changes.push_back(
        {deleted->event.inode(), wire::InodeLease::SET_ID, /*is_known_to_caller=*/false});
  }
  return changes;
}

Result<wire::NamespaceReply> DirectoryTree::look_up(const wire::NamespaceRequest& request) {
  if (request.name() == "." || request.name() == "..") {
    auto directory = find_directory(request.inode());
    if (directory && request.name() == "..")
      directory = find_directory(directory->inode().parent());
    SEAMFS_RETURN_IF_ERROR(directory);
    return make_reply(*directory);
  }
  auto entry = find_entry(request.inode(), request.name());
  SEAMFS_RETURN_IF_ERROR(entry);
  if (!entry->target) return make_missing_entry_error(request);
  // Formats 1 and 2 stored no name in the inode.
  if (entry->target->name().empty()) {
    entry->target->set_directory(request.inode());
    entry->target->set_name(request.name());
    inodes_.save_inode(*entry->target);
  }
  return make_reply(*entry->target);
}

Result<wire::NamespaceReply> DirectoryTree::create(const wire::NamespaceRequest& request) {
  const wire::NamespaceRequest::Create& create = request.create();
  SEAMFS_RETURN_IF_ERROR(validate_create(create));
  auto entry = find_entry(request.inode(), request.name());
  SEAMFS_RETURN_IF_ERROR(entry);
  if (entry->target) {
    if (!create.is_exclusive()) return make_reply(*entry->target);
    return make_error(EEXIST, "directory={} already has the entry", request.inode());
  }
  SEAMFS_RETURN_IF_ERROR(inodes_.check_store_space());
  SEAMFS_RETURN_IF_ERROR(projects_.check_creation(entry->directory, create.mode()));

  const bool is_write_once = entry->directory.inode().is_write_once() &&
                             !(S_ISDIR(create.mode()) && request.name() == kManifestDirectoryName);
  InodeRecord record = inodes_.allocate_inode(create.mode() & (S_IFMT | ALLPERMS), is_write_once);
  wire::Inode& inode = *record.mutable_inode();
  const wire::Inode& parent = entry->directory.inode();
  const uint32_t inherited_bit = create.ignores_set_group_id() ? 0 : parent.mode() & S_ISGID;
  inode.set_uid(create.uid());
  inode.set_gid(inherited_bit != 0 ? parent.gid() : create.gid());
  if (S_ISDIR(inode.mode())) {
    inode.set_mode(inode.mode() | inherited_bit);
    inode.set_parent(parent.id());
  }
  if (S_ISLNK(inode.mode())) inode.set_symlink_target(create.symlink_target());
  if (S_ISCHR(inode.mode()) || S_ISBLK(inode.mode())) {
    inode.set_device_number(create.device_number());
  }
  inode.set_is_protected(parent.is_protected() && (S_ISREG(inode.mode()) || S_ISDIR(inode.mode())));
  if (inode.is_protected()) inodes_.set_mark(inode.id(), wire::InodeMark::PROTECTED, true);
  if (inode.is_protected() || (S_ISREG(inode.mode()) && request.actor().process_id() != 0)) {
    record.set_creator_session(request.actor().session());
    record.set_creator_process_id(request.actor().process_id());
  }
  projects_.charge_inode(record, entry->directory.project_id(), 0);
  link_entry(entry->directory, request.name(), record);

  wire::NamespaceReply reply = make_reply(record);
  reply.set_is_created(true);
  return reply;
}

Result<wire::NamespaceReply> DirectoryTree::link(const wire::NamespaceRequest& request) {
  auto entry = find_entry(request.inode(), request.name());
  auto file = inodes_.find_inode(request.linked_inode());
  SEAMFS_RETURN_IF_ERROR(entry);
  if (!file && file.error().code == ESTALE) file.error().code = ENOENT;
  SEAMFS_RETURN_IF_ERROR(file);
  if (entry->target) {
    return make_error(EEXIST, "directory={} already has the entry", request.inode());
  }
  wire::Inode& inode = *file->mutable_inode();
  if (S_ISDIR(inode.mode())) return make_error(EPERM, "inode={} is a directory", inode.id());
  if (inode.link_count() == 0) return make_error(ENOENT, "inode={} was deleted", inode.id());
  SEAMFS_RETURN_IF_ERROR(check_unsealed(*file));
  SEAMFS_RETURN_IF_ERROR(check_further_link(*file, request.name()));
  SEAMFS_RETURN_IF_ERROR(projects_.check_new_name(*file, entry->directory));
  SEAMFS_RETURN_IF_ERROR(inodes_.check_store_space());
  const auto old_path = inodes_.find_path(*file);
  const auto new_path = inodes_.find_path(entry->directory, "/" + request.name());
  SEAMFS_RETURN_IF_ERROR(old_path);
  SEAMFS_RETURN_IF_ERROR(new_path);

  inode.set_link_count(inode.link_count() + 1);
  inode.set_change_time_ns(state_.context.runtime.get_wall_time_ns());
  link_entry(entry->directory, request.name(), *file);
  append_audit_event(state_, {"link", &request.actor(), inode.id(), *old_path, *new_path});
  return make_reply(*file);
}

Result<wire::NamespaceReply> DirectoryTree::remove(const wire::NamespaceRequest& request) {
  auto entry = find_entry(request.inode(), request.name());
  SEAMFS_RETURN_IF_ERROR(entry);
  if (!entry->target) return make_missing_entry_error(request);
  SEAMFS_RETURN_IF_ERROR(check_sticky_bit(request, entry->directory, *entry->target));
  SEAMFS_RETURN_IF_ERROR(
      check_removable(projects_, *entry->target, request.remove().is_directory()));
  const auto main_file_access = determine_main_file_access(request, *entry->target);
  SEAMFS_RETURN_IF_ERROR(main_file_access);
  if (!entry->target->other_links().empty()) {
    // Like a rename, which protection allows, this leaves the file with a name.
    SEAMFS_RETURN_IF_ERROR(check_unsealed(*entry->target));
  } else if (const Status status = check_unprotected(*entry->target); !status) {
    const auto is_exempt = is_exempt_from_protection(request, *entry->target,
                                                     *main_file_access != MainFileAccess::kNone);
    SEAMFS_RETURN_IF_ERROR(is_exempt);
    if (!*is_exempt) return std::unexpected(status.error());
  }
  SEAMFS_RETURN_IF_ERROR(check_expected_inode(inodes_, entry->target->inode().id(),
                                              request.remove().expected_inode()));
  const auto path = inodes_.find_path(entry->directory, "/" + request.name());
  SEAMFS_RETURN_IF_ERROR(path);
  auto origin = trash_.find_origin(*entry->target, entry->directory, entry->name);
  SEAMFS_RETURN_IF_ERROR(origin);
  origin->set_is_auxiliary(*main_file_access == MainFileAccess::kWrite);
  origin->set_is_deleted_by_creator(is_creator(request.actor(), *entry->target));
  // A caller without a process ID may be the creator.
  if (origin->is_deleted_by_creator() || request.actor().process_id() == 0) {
    const auto sibling_access = find_sibling_access(inodes_, request);
    SEAMFS_RETURN_IF_ERROR(sibling_access);
    origin->set_had_writable_file(*sibling_access == MainFileAccess::kWrite);
  }

  unlink_entry(entry->directory, entry->name, *entry->target);
  const bool skips_trash = request.remove().skips_trash();
  const AuditedAction action{"delete", &request.actor(), entry->target->inode().id(), *path,
                             skips_trash ? "permanently" : ""};
  return drop_link(std::move(*entry->target), action, std::move(*origin), skips_trash);
}

Result<MainFileAccess> DirectoryTree::determine_main_file_access(
    const wire::NamespaceRequest& request, const InodeRecord& file) {
  // The request lists neither inherited descriptors nor more than kMaxReportedOpenFiles.
  const std::string database_name(get_database_name(request.name()));
  if (!database_name.empty() && is_creator(request.actor(), file)) {
    const auto database = find_entry(request.inode(), database_name);
    SEAMFS_RETURN_IF_ERROR(database);
    if (database->target && S_ISREG(database->target->inode().mode())) {
      return MainFileAccess::kWrite;
    }
  }
  return find_main_file_access(inodes_, request);
}

Result<bool> DirectoryTree::is_exempt_from_protection(const wire::NamespaceRequest& request,
                                                      const InodeRecord& file, bool is_auxiliary) {
  const wire::Inode& inode = file.inode();
  const wire::Actor& actor = request.actor();
  // Only the client vouches for its open and unsaved files, which is too little for write-once.
  if (file.creator_session() == 0 || !S_ISREG(inode.mode()) || inode.is_sealed() ||
      inode.is_write_once() || request.remove().skips_trash() ||
      reservations_.has_reservation(inode.id())) {
    return false;
  }
  if (is_auxiliary && is_creator(actor, file)) return true;
  if (request.remove().empty_inode() != inode.id() ||
      open_files_.may_be_open(inode.id(), actor.session())) {
    return false;
  }
  return SEAMFS_RULE("M8.empty") ? empty_files_.is_file_empty(inode.id()) : true;
}

Result<wire::NamespaceReply> DirectoryTree::restore(const wire::NamespaceRequest& request) {
  auto entry = find_entry(request.inode(), request.name());
  auto deleted = trash_.find_entry(request.restored_id());
  SEAMFS_RETURN_IF_ERROR(entry);
  SEAMFS_RETURN_IF_ERROR(deleted);
  const auto path = inodes_.find_path(entry->directory, "/" + request.name());
  SEAMFS_RETURN_IF_ERROR(path);
  if (entry->target) return make_error(EEXIST, "{} exists", quote_bytes(*path));
  const InodeId id = deleted->event.inode();
  // A new name could expose a file that a private directory has hidden.
  const wire::Actor& actor = request.actor();
  if (!actor.is_admin() && actor.uid() != 0 && actor.uid() != deleted->event.actor().uid()) {
    return make_error(EPERM, "id={} was deleted by uid={}", request.restored_id(),
                      deleted->event.actor().uid());
  }
  uint64_t charged_bytes = 0;
  if (auto stored = inodes_.find_inode(id)) {
    // A file outside all quotas has no charge.
    if (stored->inode().link_count() == 0 && stored->project_id() == 0 &&
        entry->directory.project_id() != 0) {
      const auto stored_bytes = trash_.find_stored_bytes(*deleted, *stored);
      SEAMFS_RETURN_IF_ERROR(stored_bytes);
      stored->set_charged_bytes(*stored_bytes);
    }
    charged_bytes = stored->charged_bytes();
    SEAMFS_RETURN_IF_ERROR(projects_.check_new_name(*stored, entry->directory));
  }

  auto file = trash_.take_file(*deleted, request.name());
  SEAMFS_RETURN_IF_ERROR(file);
  projects_.charge_inode(*file, entry->directory.project_id(), charged_bytes);
  file->mutable_inode()->set_link_count(file->inode().link_count() + 1);
  file->mutable_inode()->set_change_time_ns(state_.context.runtime.get_wall_time_ns());
  link_entry(entry->directory, request.name(), *file);
  append_audit_event(state_, {"restore", &actor, id, *path});
  return make_reply(*file);
}

Result<wire::NamespaceReply> DirectoryTree::rename(const wire::NamespaceRequest& request) {
  const wire::NamespaceRequest::Rename& rename = request.rename();
  auto source = find_entry(request.inode(), request.name());
  auto destination = find_entry(rename.new_parent(), rename.new_name());
  SEAMFS_RETURN_IF_ERROR(source);
  SEAMFS_RETURN_IF_ERROR(destination);
  if (!source->target) return make_missing_entry_error(request);
  wire::Inode& inode = *source->target->mutable_inode();
  const bool is_directory = S_ISDIR(inode.mode());
  const bool is_same_parent = request.inode() == rename.new_parent();

  if (destination->target && rename.is_no_replace()) {
    return make_error(EEXIST, "directory={} already has the entry", rename.new_parent());
  }
  if (destination->target && destination->target->inode().id() == inode.id()) {
    return make_reply(*source->target);
  }
  // A file can be in another project than its directory: it was linked before a quota was set, an
  // assignment has not reached it yet, or a recovery has moved it to lost+found.
  if (is_directory ? !is_same_parent
                   : source->directory.project_id() != destination->directory.project_id()) {
    SEAMFS_RETURN_IF_ERROR(projects_.check_move(*source->target, destination->directory));
  }
  if (is_directory && !is_same_parent) {
    SEAMFS_RETURN_IF_ERROR(check_outside_subtree(destination->directory, inode.id()));
  }
  if (destination->target) {
    SEAMFS_RETURN_IF_ERROR(check_sticky_bit(request, destination->directory, *destination->target));
    SEAMFS_RETURN_IF_ERROR(check_removable(projects_, *destination->target, is_directory));
    SEAMFS_RETURN_IF_ERROR(check_unprotected(*destination->target));
  }
  const InodeId actual_inode = destination->target ? destination->target->inode().id() : 0;
  SEAMFS_RETURN_IF_ERROR(
      check_expected_inode(inodes_, actual_inode, rename.expected_replaced_inode()));
  SEAMFS_RETURN_IF_ERROR(check_sticky_bit(request, source->directory, *source->target));
  SEAMFS_RETURN_IF_ERROR(check_unsealed(*source->target));
  SEAMFS_RETURN_IF_ERROR(check_link_capacity(*source->target, rename.new_name(), request.name()));
  const auto old_path = inodes_.find_path(source->directory, "/" + request.name());
  const auto new_path = inodes_.find_path(destination->directory, "/" + rename.new_name());
  SEAMFS_RETURN_IF_ERROR(old_path);
  SEAMFS_RETURN_IF_ERROR(new_path);

  InodeRecord& new_parent = is_same_parent ? source->directory : destination->directory;
  if (destination->target) {
    auto origin =
        trash_.find_origin(*destination->target, destination->directory, destination->name);
    SEAMFS_RETURN_IF_ERROR(origin);
    unlink_entry(new_parent, destination->name, *destination->target);
    const InodeId replaced_id = destination->target->inode().id();
    drop_link(std::move(*destination->target),
              {"replace", &request.actor(), replaced_id, *new_path}, std::move(*origin),
              /*skips_trash=*/false);
  }
  unlink_entry(source->directory, source->name, *source->target);
  if (is_directory) inode.set_parent(rename.new_parent());
  inode.set_change_time_ns(state_.context.runtime.get_wall_time_ns());
  link_entry(new_parent, rename.new_name(), *source->target);
  append_audit_event(state_, {"rename", &request.actor(), inode.id(), *old_path, *new_path});
  return make_reply(*source->target);
}

Status DirectoryTree::read_directory(const wire::NamespaceRequest& request,
                                     Callback<wire::NamespaceReply> callback) {
  const auto directory = find_directory(request.inode());
  SEAMFS_RETURN_IF_ERROR(directory);
  if (request.name().size() > kMaxNameBytes) return validate_name(request.name());
  const uint32_t requested_count = request.read_directory().max_count();
  const uint32_t max_count =
      requested_count == 0 ? kMaxListedEntries : std::min(requested_count, kMaxListedEntries);
  // One record more than is listed usually tells that a page is the last.
  state_.read_range(
      {.begin = keys::make_successor(keys::make_entry_key(request.inode(), request.name())),
       .end = keys::make_prefix_end(keys::make_entry_key(request.inode(), "")),
       .max_count = max_count + 1},
      [this, reply = make_reply(*directory), max_count,
       callback = std::move(callback)](const RangePage& page) mutable {
        if (const auto& error = state_.get_corruption()) return callback(std::unexpected(*error));
        callback(add_listed_entries(std::move(reply), page, max_count));
      });
  return {};
}

Result<wire::NamespaceReply> DirectoryTree::add_listed_entries(wire::NamespaceReply reply,
                                                               const RangePage& page,
                                                               uint32_t max_count) {
  const size_t prefix_length = keys::make_entry_key(reply.inode().id(), "").size();
  const std::vector<KeyValue>& records = page.records;
  reply.set_has_more_entries(page.next_key.has_value());
  for (size_t index = 0; index < std::min<size_t>(records.size(), max_count); ++index) {
    const auto& [key, value] = records[index];
    const auto record = parse_record<metadata::EntryRecord>(key, value);
    SEAMFS_RETURN_IF_ERROR(record);
    // The other cases of is_obsolete_entry() would cost a read of every inode.
    if (state_.map.is_deleted(record->inode())) {
      delete_obsolete_entry(key);
      continue;
    }
    wire::NamespaceReply::Entry& entry = *reply.add_entries();
    entry.set_name(key.substr(prefix_length));
    entry.set_inode(record->inode());
    entry.set_mode(record->type());
  }
  return reply;
}

Result<metadata::InodeRecord> DirectoryTree::find_directory(InodeId id) {
  auto record = inodes_.find_inode(id);
  if (!record && record.error().code == ESTALE) record.error().code = ENOENT;
  if (record && !S_ISDIR(record->inode().mode())) {
    return make_error(ENOTDIR, "inode={} is not a directory", id);
  }
  return record;
}

Result<DirectoryTree::Entry> DirectoryTree::find_entry(InodeId directory, const std::string& name) {
  auto directory_record = find_directory(directory);
  SEAMFS_RETURN_IF_ERROR(directory_record);
  SEAMFS_RETURN_IF_ERROR(validate_name(name));
  Entry entry{std::move(*directory_record), name};
  const std::string key = keys::make_entry_key(directory, name);
  const auto record = state_.find_record<metadata::EntryRecord>(key);
  SEAMFS_RETURN_IF_ERROR(record);
  if (!*record) return entry;
  const auto is_obsolete = is_obsolete_entry(directory, name, (*record)->inode());
  SEAMFS_RETURN_IF_ERROR(is_obsolete);
  if (*is_obsolete) {
    delete_obsolete_entry(key);
    return entry;
  }
  auto target = inodes_.find_inode((*record)->inode());
  SEAMFS_RETURN_IF_ERROR(target);
  // A removal through a name that the inode does not count would delete a file that is in use.
  if (!has_link(*target, directory, name)) {
    return make_error(EIO, "the entry {} is damaged: inode={} is {} in directory={}",
                      quote_bytes(name), target->inode().id(), quote_bytes(target->name()),
                      target->directory());
  }
  entry.target = std::move(*target);
  return entry;
}

Result<bool> DirectoryTree::is_obsolete_entry(InodeId directory, const std::string& name,
                                              InodeId inode) {
  if (!SEAMFS_RULE("M6.entry")) return false;
  if (state_.map.is_deleted(inode)) return true;
  const auto target = inodes_.find_inode(inode);
  SEAMFS_RETURN_IF_ERROR(target);
  if (target->inode().link_count() == 0) return true;
  if (has_link(*target, directory, name)) return false;
  // Without the entry that the inode names, `name` may be the file's last one.
  const std::string current_key = keys::make_entry_key(target->directory(), target->name());
  const auto current_entry = state_.find_record<metadata::EntryRecord>(current_key);
  SEAMFS_RETURN_IF_ERROR(current_entry);
  return *current_entry && (*current_entry)->inode() == inode;
}

// The directory's counts exclude the entry already.
void DirectoryTree::delete_obsolete_entry(const std::string& key) {
  spdlog::warn("deleting the directory entry {} again, which damage in etcd has revived",
               quote_bytes(key));
  state_.delete_record(key);
}

Status DirectoryTree::check_outside_subtree(InodeRecord directory, InodeId ancestor) {
  while (directory.inode().id() != ancestor) {
    if (directory.inode().id() == kRootInode) return {};
    auto parent = find_directory(directory.inode().parent());
    SEAMFS_RETURN_IF_ERROR(parent);
    directory = std::move(*parent);
  }
  return make_error(EINVAL, "directory={} cannot be moved into its own subtree", ancestor);
}

void DirectoryTree::link_entry(InodeRecord& directory, const std::string& name,
                               InodeRecord& child) {
  add_link(child, directory.inode().id(), name);
  child.clear_former_ancestors();
  projects_.recount_names(child);
  inodes_.save_inode(child);
  const wire::Inode& inode = child.inode();
  // The file comes from the trash, or a recovery has moved it from there to lost+found.
  if (state_.map.files.has_mark(inode.id(), wire::InodeMark::TRASHED)) {
    inodes_.set_mark(inode.id(), wire::InodeMark::TRASHED, false);
  }
  metadata::EntryRecord record;
  record.set_inode(inode.id());
  record.set_type(inode.mode() & S_IFMT);
  state_.put_record(keys::make_entry_key(directory.inode().id(), name), record);
  save_directory(directory, 1, inode);
}

void DirectoryTree::unlink_entry(InodeRecord& directory, const std::string& name,
                                 InodeRecord& child) {
  remove_link(child, directory.inode().id(), name);
  state_.delete_record(keys::make_entry_key(directory.inode().id(), name));
  save_directory(directory, -1, child.inode());
}

void DirectoryTree::save_directory(InodeRecord& directory, int entry_delta,
                                   const wire::Inode& child) {
  wire::Inode& inode = *directory.mutable_inode();
  directory.set_entry_count(directory.entry_count() + entry_delta);
  if (S_ISDIR(child.mode())) inode.set_link_count(inode.link_count() + entry_delta);
  inode.set_modification_time_ns(state_.context.runtime.get_wall_time_ns());
  inode.set_change_time_ns(inode.modification_time_ns());
  inodes_.save_inode(directory);
}

wire::NamespaceReply DirectoryTree::drop_link(InodeRecord record, const AuditedAction& action,
                                              wire::FileOrigin origin, bool skips_trash) {
  wire::Inode& inode = *record.mutable_inode();
  inode.set_link_count(record.name().empty() ? 0 : inode.link_count() - 1);
  inode.set_change_time_ns(state_.context.runtime.get_wall_time_ns());
  wire::AuditEvent event = append_audit_event(state_, action);
  *event.mutable_origin() = std::move(origin);
  if (inode.link_count() != 0) {
    projects_.recount_names(record);
    if (S_ISREG(inode.mode()) && !skips_trash) trash_.add_name(event, record);
    inodes_.save_inode(record);
  } else if (S_ISREG(inode.mode())) {
    trash_.add_file(event, skips_trash, record);
    inodes_.save_inode(record);
  } else {
    inodes_.delete_inode(inode.id());
  }
  return make_reply(record);
}

}  // namespace seamfs
