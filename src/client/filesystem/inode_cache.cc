#include "client/filesystem/inode_cache.h"

#include <algorithm>
#include <utility>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr size_t kMaxFileCount = 4096;  // Beside the open files.
constexpr size_t kMaxDirectoryCount = 16'384;
constexpr Duration kMaxHoldDuration = std::chrono::seconds(2);
constexpr int kMaxReleasesPerRequest = 1024;

// Returns each inode with the highest level that its lease may keep.
std::vector<std::pair<InodeId, LeaseLevel>> list_changed_inodes(
    const wire::NamespaceRequest& request) {
  const LeaseLevel level = get_compatible_level(request);
  std::vector<std::pair<InodeId, LeaseLevel>> inodes{{request.inode(), level}};
  if (request.has_rename()) inodes.emplace_back(request.rename().new_parent(), level);
  if (request.has_linked_inode()) {
    inodes.emplace_back(request.linked_inode(), wire::InodeLease::SET_ID);
  }
  return inodes;
}

// Returns the names that `request` takes from their inodes.
std::vector<InodeCache::Name> list_changed_names(const wire::NamespaceRequest& request) {
  std::vector<InodeCache::Name> names;
  if (request.has_remove() || request.has_rename()) {
    names.emplace_back(request.inode(), request.name());
  }
  if (request.has_rename()) {
    names.emplace_back(request.rename().new_parent(), request.rename().new_name());
  }
  return names;
}

}  // namespace

void InodeCache::handle_grant(TimePoint renewal_send_time) {
  drop_earlier_leases();
  const Duration validity = kInodeLeaseValidity * (SEAMFS_RULE("M11.expiry") ? 1 : 3);
  validity_end_ = std::max(validity_end_, renewal_send_time + validity);
}

void InodeCache::handle_reply(const wire::NamespaceReply& reply) {
  drop_earlier_leases();
  if (reply.has_lease()) apply_grant(reply.inode(), reply.lease());
  if (reply.has_directory_lease()) apply_grant(reply.directory(), reply.directory_lease());
  evict_entries();
}

void InodeCache::handle_revokes(const wire::InodeLeaseList& revokes) {
  drop_earlier_leases();
  for (const wire::InodeLease& revoke : revokes.leases()) {
    Entry& entry = entries_[revoke.inode()];
    entry.last_id = std::max(entry.last_id, revoke.id());
    if (entry.inode.id() == 0) record_use(revoke.inode(), entry);
    lower_level(revoke.inode(), revoke.level());
    if (const auto hold = holds_.find(revoke.inode()); hold != holds_.end()) {
      hold->second.revokes.push_back(revoke);
    } else {
      queue_release(revoke.inode(), revoke.level(), revoke.id());
    }
  }
  evict_entries();
}

void InodeCache::handle_reconnect() {
  has_earlier_leases_ = std::exchange(has_connected_, true);
  releases_.Clear();
}

void InodeCache::handle_session_end() {
  drop_all_leases();
  releases_.Clear();
  validity_end_ = TimePoint::min();
}

// A revoke may have been lost with the connection, and a new leader does not know the leases.
void InodeCache::drop_earlier_leases() {
  if (!std::exchange(has_earlier_leases_, false)) return;
  if (SEAMFS_RULE("M11.reconnect")) drop_all_leases();
  releases_.set_releases_earlier_connections(true);
  send_releases();
}

void InodeCache::drop_all_leases() {
  max_evicted_id_ = 0;
  holds_.clear();
  for (auto& [inode, entry] : entries_) {
    entry.last_id = entry.last_grant_id = 0;
    set_level(inode, entry, wire::InodeLease::NONE);
  }
}

void InodeCache::apply_grant(const wire::Inode& inode, const wire::InodeLease& lease) {
  Entry& entry = entries_[inode.id()];
  // The reply to a change waits for the metadata backup, so a later message may have overtaken it.
  const uint64_t newest_id = entry.last_id != 0 ? entry.last_id : max_evicted_id_;
  const bool is_overtaken = lease.id() <= newest_id && SEAMFS_RULE("M11.order");
  if (!is_overtaken || lease.id() > entry.last_grant_id) {
    entry.last_grant_id = lease.id();
    Name name{lease.directory(), lease.name()};
    if (name != entry.name) set_level(inode.id(), entry, wire::InodeLease::NONE);
    if (inode.mode() != entry.inode.mode() || inode.uid() != entry.inode.uid() ||
        inode.gid() != entry.inode.gid()) {
      notify_permission_handler(inode.id(), entry);
    }
    entry.inode = inode;
    entry.name = std::move(name);
  }
  if (is_overtaken) {
    entry.last_id = newest_id;
    update_open_file_sets(inode.id(), entry);
  } else {
    entry.last_id = lease.id();
    set_level(inode.id(), entry, lease.level());
  }
  record_use(inode.id(), entry);
}

void InodeCache::start_change(const wire::NamespaceRequest& request) {
  for (const auto& change : list_changed_inodes(request)) changing_inodes_.insert(change);
  for (Name& name : list_changed_names(request)) changing_names_.insert(std::move(name));
}

void InodeCache::finish_change(const wire::NamespaceRequest& request) {
  const bool lowers_leases = SEAMFS_RULE("M11.own_change");
  for (const auto& [inode, level] : list_changed_inodes(request)) {
    changing_inodes_.erase(changing_inodes_.find({inode, level}));
    if (lowers_leases) lower_level(inode, level);
  }
  for (const Name& name : list_changed_names(request)) {
    changing_names_.erase(changing_names_.find(name));
    const auto inode = inode_by_name_.find(name);
    if (inode != inode_by_name_.end() && lowers_leases) {
      lower_level(inode->second, wire::InodeLease::SET_ID);
    }
  }
}

void InodeCache::release_data_lease(InodeId inode) {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end() || entry->second.level != wire::InodeLease::DATA) return;
  set_level(inode, entry->second, wire::InodeLease::ATTRIBUTES);
  queue_release(inode, wire::InodeLease::ATTRIBUTES, entry->second.last_id);
}

bool InodeCache::hold_name(const Name& name, InodeId inode) {
  const wire::Inode* leased = find_leased(name);
  if (leased == nullptr || leased->id() != inode) return false;
  Hold& hold = holds_.try_emplace(inode, runtime_).first->second;
  if (!hold.timer.is_pending()) {
    hold.timer.start(kMaxHoldDuration, [this, inode] { release_name(inode); });
  }
  return true;
}

void InodeCache::release_name(InodeId inode) {
  const auto hold = holds_.extract(inode);
  if (!hold) return;
  for (const wire::InodeLease& revoke : hold.mapped().revokes) {
    queue_release(inode, revoke.level(), revoke.id());
  }
}

const wire::Inode* InodeCache::find_leased(InodeId inode, LeaseLevel level) {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end() || get_usable_level(inode, entry->second) < level) return nullptr;
  SEAMFS_COVER("filesystem.leased_inode_used");
  record_use(inode, entry->second);
  return &entry->second.inode;
}

const wire::Inode* InodeCache::find_leased(const Name& name) {
  const auto inode = inode_by_name_.find(name);
  if (inode == inode_by_name_.end()) return nullptr;
  return find_leased(inode->second, wire::InodeLease::NAME);
}

uint64_t InodeCache::get_data_lease_id(InodeId inode) const {
  const auto entry = entries_.find(inode);
  const bool is_usable =
      entry != entries_.end() && get_usable_level(inode, entry->second) == wire::InodeLease::DATA;
  return is_usable ? entry->second.data_lease_id : 0;
}

const wire::Inode* InodeCache::find_last_known(InodeId inode) const {
  const auto entry = entries_.find(inode);
  return entry == entries_.end() || entry->second.inode.id() == 0 ? nullptr : &entry->second.inode;
}

const InodeCache::Name* InodeCache::find_last_name(InodeId inode) const {
  const auto entry = entries_.find(inode);
  return entry == entries_.end() || entry->second.name.first == 0 ? nullptr : &entry->second.name;
}

void InodeCache::pin(const wire::Inode& inode) {
  Entry& entry = entries_[inode.id()];
  if (entry.inode.id() == 0) entry.inode = inode;
  entry.is_pinned = true;
  record_use(inode.id(), entry);
  update_open_file_sets(inode.id(), entry);
}

void InodeCache::unpin(InodeId inode) {
  Entry& entry = entries_.at(inode);
  entry.is_pinned = false;
  record_use(inode, entry);
  update_open_file_sets(inode, entry);
  evict_entries();
}

void InodeCache::set_mount_root(InodeId inode) {
  mount_root_ = inode;
  record_use(inode, entries_[inode]);
}

std::vector<InodeId> InodeCache::list_unconfirmed_files(size_t max_count) const {
  const std::set<InodeId>& files = is_valid() ? unleased_open_files_ : open_files_;
  const auto count = static_cast<ptrdiff_t>(std::min(max_count, files.size()));
  return {files.begin(), std::next(files.begin(), count)};
}

LeaseLevel InodeCache::get_usable_level(InodeId inode, const Entry& entry) const {
  if (!is_valid()) return wire::InodeLease::NONE;
  LeaseLevel level = entry.level;
  if (!SEAMFS_RULE("M11.overlap")) return level;
  const auto change = changing_inodes_.lower_bound({inode, wire::InodeLease::NONE});
  if (change != changing_inodes_.end() && change->first == inode) {
    level = std::min(level, change->second);
  }
  if (changing_names_.contains(entry.name)) level = std::min(level, wire::InodeLease::SET_ID);
  return level;
}

void InodeCache::set_level(InodeId inode, Entry& entry, LeaseLevel level) {
  const bool had_name = entry.level >= wire::InodeLease::NAME;
  const bool has_name = level >= wire::InodeLease::NAME;
  if (level != wire::InodeLease::DATA) {
    entry.data_lease_id = 0;
  } else if (entry.data_lease_id == 0) {
    entry.data_lease_id = ++last_data_lease_id_;
  }
  if (entry.level >= wire::InodeLease::ATTRIBUTES && level < wire::InodeLease::ATTRIBUTES &&
      entry.is_pinned && attribute_handler_) {
    attribute_handler_(inode);
  }
  if (had_name && !has_name) notify_permission_handler(inode, entry);
  entry.level = level;
  update_open_file_sets(inode, entry);
  if (entry.name.first == 0 || had_name == has_name) return;
  if (has_name) {
    // This client's own rename or unlink has taken the name from an inode that still has it here.
    if (const auto other = inode_by_name_.find(entry.name); other != inode_by_name_.end()) {
      lower_level(other->second, wire::InodeLease::SET_ID);
    }
    inode_by_name_[entry.name] = inode;
  } else {
    inode_by_name_.erase(entry.name);
    if (S_ISDIR(entry.inode.mode()) && directory_handler_) directory_handler_(inode);
  }
}

void InodeCache::notify_permission_handler(InodeId inode, const Entry& entry) {
  if (permission_handler_ && (entry.is_pinned || S_ISDIR(entry.inode.mode()))) {
    permission_handler_(inode);
  }
}

void InodeCache::lower_level(InodeId inode, LeaseLevel level) {
  const auto entry = entries_.find(inode);
  if (entry != entries_.end() && entry->second.level > level) {
    set_level(inode, entry->second, level);
  }
}

void InodeCache::update_open_file_sets(InodeId inode, const Entry& entry) {
  const auto update_set = [&](std::set<InodeId>& inodes, bool is_member) {
    if (entry.is_pinned && is_member) {
      inodes.insert(inode);
    } else {
      inodes.erase(inode);
    }
  };
  update_set(open_files_, true);
  update_set(unleased_open_files_, entry.level < wire::InodeLease::NAME);
  update_set(set_id_candidates_,
             entry.level == wire::InodeLease::NONE || (entry.inode.mode() & kSetIdBits) != 0);
  has_set_id_candidates_ = !set_id_candidates_.empty();
}

void InodeCache::record_use(InodeId inode, Entry& entry) {
  if (entry.recency_list != nullptr) entry.recency_list->erase(entry.recency_position);
  entry.recency_list = nullptr;
  if (entry.is_pinned || is_root(inode)) return;
  entry.recency_list = S_ISDIR(entry.inode.mode()) ? &recent_directories_ : &recent_files_;
  entry.recency_position = entry.recency_list->insert(entry.recency_list->end(), inode);
}

void InodeCache::evict_entries() {
  for (auto [inodes, max_count] : {std::pair(&recent_files_, kMaxFileCount),
                                   std::pair(&recent_directories_, kMaxDirectoryCount)}) {
    for (; inodes->size() > max_count; inodes->pop_front()) {
      const auto node = entries_.extract(inodes->front());
      const Entry& entry = node.mapped();
      if (entry.level >= wire::InodeLease::NAME) inode_by_name_.erase(entry.name);
      max_evicted_id_ = std::max(max_evicted_id_, entry.last_id);
      if (entry.last_id != 0) queue_release(node.key(), wire::InodeLease::NONE, entry.last_id);
    }
  }
}

void InodeCache::queue_release(InodeId inode, LeaseLevel level, uint64_t id) {
  if (has_earlier_leases_) return;  // The ID may be that of another term.
  if (releases_.leases().empty()) runtime_.defer([this] { send_releases(); });
  wire::InodeLease& release = *releases_.add_leases();
  release.set_inode(inode);
  release.set_level(level);
  release.set_id(id);
  if (releases_.leases_size() == kMaxReleasesPerRequest) send_releases();
}

void InodeCache::send_releases() {
  if (releases_.ByteSizeLong() > 0) send_releases_(std::exchange(releases_, {}));
}

}  // namespace seamfs
