#include "tools/admin/affected_files.h"

#include <sys/stat.h>

#include <deque>
#include <ranges>
#include <set>

#include "client/api/directory_reader.h"
#include "client/api/lost_stripes.h"
#include "client/api/protection.h"
#include "shared/cluster/cluster_map.h"

namespace seamfs {
namespace {

constexpr size_t kMaxPathCount = 1000;
constexpr Duration kSearchTimeout = std::chrono::seconds(2);

Status search_files(const std::filesystem::path& cluster_file,
                    const std::function<bool(BlockingClient&, InodeId)>& is_affected,
                    std::vector<std::string>& paths) {
  const auto config = load_client_config(cluster_file);
  SEAMFS_RETURN_IF_ERROR(config);
  const auto client = BlockingClient::connect(*config);
  SEAMFS_RETURN_IF_ERROR(client);
  const auto deadline = std::chrono::steady_clock::now() + kSearchTimeout;
  const auto check_limits = [&]() -> Status {
    if (paths.size() < kMaxPathCount && std::chrono::steady_clock::now() <= deadline) return {};
    return make_error(E2BIG, "the search ended after path_count={}", paths.size());
  };
  std::deque<std::pair<InodeId, std::string>> directories{{kRootInode, ""}};
  for (; !directories.empty(); directories.pop_front()) {
    DirectoryReader reader(**client, directories.front().first);
    for (uint64_t index = 0;; ++index) {
      const auto entry = reader.get_entry(index);
      SEAMFS_RETURN_IF_ERROR(entry);
      SEAMFS_RETURN_IF_ERROR(check_limits());
      if (*entry == nullptr) break;
      std::string path = directories.front().second + "/" + (*entry)->name();
      if (S_ISDIR((*entry)->mode())) {
        directories.emplace_back((*entry)->inode(), std::move(path));
      } else if (S_ISREG((*entry)->mode()) && is_affected(**client, (*entry)->inode())) {
        paths.push_back(std::move(path));
      }
    }
  }
  for (uint64_t previous_id = 0;;) {
    const auto events = list_events(**client, EventSource::kTrash, previous_id);
    SEAMFS_RETURN_IF_ERROR(events);
    if (events->empty()) return {};
    for (const wire::AuditEvent& event : *events) {
      SEAMFS_RETURN_IF_ERROR(check_limits());
      if (is_affected(**client, event.inode())) paths.push_back(event.path() + " (in the trash)");
      previous_id = event.id();
    }
  }
}

}  // namespace

bool may_have_lost_stripes(const wire::ClusterStatus& status, InodeId inode) {
  const auto has_found_loss = [inode](const wire::DegradedStripeSet& set) {
    return may_include_file(set.progress().lost(), inode);
  };
  const auto has_accepted_loss = [inode](const wire::StripeSet& set) {
    return inode <= set.last_inode_with_unlisted_loss() ||
           may_include_file(set.accepted_loss(), inode);
  };
  return std::ranges::any_of(status.degraded_stripe_sets(), has_found_loss) ||
         std::ranges::any_of(status.map().stripe_sets(), has_accepted_loss);
}

AffectedFiles find_affected_files(const std::filesystem::path& cluster_file,
                                  const wire::ClusterStatus& status) {
  std::set<GroupId> waiting_groups;
  for (const auto& waiting : status.waiting_groups()) waiting_groups.insert(waiting.group());
  bool has_unlisted_loss = false;
  std::set<InodeId> damaged_inodes(status.inconsistent_inodes().begin(),
                                   status.inconsistent_inodes().end());
  damaged_inodes.insert(status.corrupt_inodes().begin(), status.corrupt_inodes().end());
  for (const wire::DegradedStripeSet& set : status.degraded_stripe_sets()) {
    has_unlisted_loss |= set.may_have_unlisted_loss();
    for (const auto& file : set.progress().lost().files()) damaged_inodes.insert(file.inode());
  }
  for (const wire::StripeSet& set : status.map().stripe_sets()) {
    for (const auto& file : set.accepted_loss().files()) damaged_inodes.insert(file.inode());
  }
  for (const wire::LossLimit& limit : status.map().loss_limits()) {
    if (limit.uncertain_layout_revision() != 0) damaged_inodes.insert(limit.inode());
  }
  if (!has_unlisted_loss && waiting_groups.empty() && damaged_inodes.empty() &&
      !may_have_lost_stripes(status, kRootInode) &&
      std::ranges::none_of(status.map().groups(), &wire::Group::has_loss)) {
    return {};
  }
  ClusterMap map;
  map.apply_update(status.map());
  // Only a group itself knows which files it holds bytes of, so it affects each file whose layout
  // includes it.
  const auto is_affected = [&](BlockingClient& client, InodeId inode) {
    if (has_unlisted_loss || damaged_inodes.contains(inode)) return true;
    const auto lacks_bytes = [&](GroupId group) {
      return waiting_groups.contains(group) ||
             (map.groups.contains(group) && map.get_lost_end(group, inode) > 0);
    };
    if (std::ranges::none_of(std::views::keys(map.groups), lacks_bytes)) return false;
    const auto file = client.call(&Client::get_inode, inode);
    return !file || std::ranges::any_of(get_file_layout(*file).list_all_groups(), lacks_bytes);
  };
  AffectedFiles files;
  const auto examine_file = [&](BlockingClient& client, InodeId inode) {
    if (is_affected(client, inode)) return true;
    if (may_have_lost_stripes(status, inode)) files.is_complete = false;
    return false;
  };
  if (!search_files(cluster_file, examine_file, files.paths)) files.is_complete = false;
  return files;
}

}  // namespace seamfs
