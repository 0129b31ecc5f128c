#include "tools/admin/affected_files.h"

#include <sys/stat.h>

#include <deque>
#include <set>

#include "client/api/directory_reader.h"
#include "shared/cluster/cluster_map.h"

namespace seamfs {
namespace {

constexpr size_t kMaxPathCount = 1000;
constexpr Duration kSearchTimeout = std::chrono::seconds(2);

Status search_files(const std::filesystem::path& cluster_file,
                    const std::function<bool(InodeId)>& is_affected,
                    std::vector<std::string>& paths) {
  const auto config = load_client_config(cluster_file);
  SEAMFS_RETURN_IF_ERROR(config);
  const auto client = BlockingClient::connect(*config);
  SEAMFS_RETURN_IF_ERROR(client);
  const auto deadline = std::chrono::steady_clock::now() + kSearchTimeout;
  std::deque<std::pair<InodeId, std::string>> directories{{kRootInode, ""}};
  for (; !directories.empty(); directories.pop_front()) {
    DirectoryReader reader(**client, directories.front().first);
    for (uint64_t index = 0;; ++index) {
      const auto entry = reader.get_entry(index);
      SEAMFS_RETURN_IF_ERROR(entry);
      if (paths.size() == kMaxPathCount || std::chrono::steady_clock::now() > deadline) {
        return make_error(E2BIG, "the search ended after path_count={}", paths.size());
      }
      if (*entry == nullptr) break;
      std::string path = directories.front().second + "/" + (*entry)->name();
      if (S_ISDIR((*entry)->mode())) {
        directories.emplace_back((*entry)->inode(), std::move(path));
      } else if (S_ISREG((*entry)->mode()) && is_affected((*entry)->inode())) {
        paths.push_back(std::move(path));
      }
    }
  }
  return {};
}

}  // namespace

AffectedFiles find_affected_files(const std::filesystem::path& cluster_file,
                                  const wire::ClusterStatus& status) {
  bool is_waiting = !status.waiting_groups().empty();
  std::set<InodeId> inodes_with_lost_stripes;
  for (const wire::DegradedStripeSet& set : status.degraded_stripe_sets()) {
    is_waiting |= set.may_have_unlisted_loss();
    for (const auto& file : set.progress().lost().files())
      inodes_with_lost_stripes.insert(file.inode());
  }
  for (const wire::StripeSet& set : status.map().stripe_sets()) {
    for (const auto& file : set.accepted_loss().files())
      inodes_with_lost_stripes.insert(file.inode());
  }
  if (!is_waiting && inodes_with_lost_stripes.empty() &&
      std::ranges::none_of(status.map().groups(), &wire::Group::has_loss)) {
    return {};
  }
  ClusterMap map;
  map.apply_update(status.map());
  // Only a group itself knows which files it holds bytes of, so a waiting one affects all of them.
  const auto is_affected = [&](InodeId inode) {
    return is_waiting || inodes_with_lost_stripes.contains(inode) ||
           std::ranges::any_of(map.groups, [&](const auto& entry) {
             return map.get_lost_end(entry.first, inode) > 0;
           });
  };
  AffectedFiles files;
  files.is_complete = search_files(cluster_file, is_affected, files.paths).has_value();
  return files;
}

}  // namespace seamfs
