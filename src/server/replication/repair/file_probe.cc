#include "server/replication/repair/file_probe.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::replication {

void FileProbe::query_backups(InodeId inode, Callback<bool> callback) {
  Query query{.callback = std::move(callback)};
  const auto can_answer = [this](TargetId target) {
    const auto backup = backups_.get_backups().find(target);
    return target == state_.context.target ||
           (backup != backups_.get_backups().end() &&
            backup->second.state == BackupState::State::kStreaming);
  };
  if (!std::ranges::all_of(list_holders(state_.group), can_answer) && SEAMFS_RULE("D7.absent")) {
    return finish_query(std::move(query), true);
  }
  for (const auto& [target, backup] : backups_.get_backups()) {
    if (backup.state != BackupState::State::kStreaming) continue;
    // A page without files, so the backup names the file if it has one.
    auto& page = *state_.context.channels.add_message(backup.route).mutable_totals();
    page.set_first_inode(inode);
    page.set_end_inode(inode + 1);
    query.awaited_routes[target] = backup.route;
  }
  if (query.awaited_routes.empty()) return finish_query(std::move(query), false);
  queries_.emplace(inode, std::move(query));
}

void FileProbe::handle_reply(TargetId target, const wire::ListingDifference& reply) {
  for (auto [entry, end] = queries_.equal_range(reply.end().inode() - 1); entry != end; ++entry) {
    Query& query = entry->second;
    const auto route = query.awaited_routes.find(target);
    if (route == query.awaited_routes.end() || !is_attached(target, route->second)) continue;
    query.awaited_routes.erase(route);
    query.has_file |= !reply.chunks().empty();
    if (query.awaited_routes.empty()) {
      const bool has_file = query.has_file;
      finish_query(std::move(queries_.extract(entry).mapped()), has_file);
    }
    return;
  }
}

void FileProbe::update_streams() {
  for (auto next = queries_.begin(); next != queries_.end();) {
    const auto entry = next++;
    if (std::ranges::all_of(entry->second.awaited_routes, [this](const auto& route) {
          return is_attached(route.first, route.second);
        })) {
      continue;
    }
    finish_query(std::move(queries_.extract(entry).mapped()),
                 make_error(EAGAIN, "a backup of group={} was detached", state_.group.id()));
  }
}

bool FileProbe::is_attached(TargetId target, const Route& route) const {
  const auto backup = backups_.get_backups().find(target);
  return backup != backups_.get_backups().end() && backup->second.route == route;
}

void FileProbe::finish_query(Query query, Result<bool> result) {
  state_.context.runtime.defer(
      scope_.bind([callback = std::move(query.callback), result = std::move(result)]() mutable {
        callback(std::move(result));
      }));
}

wire::ListingDifference make_probe_reply(Store& store, GroupId group, InodeId inode) {
  wire::ListingDifference reply;
  reply.mutable_end()->set_inode(inode + 1);
  if (store.get_file_state(group, inode).get_size() > 0) reply.add_chunks()->set_inode(inode);
  return reply;
}

}  // namespace seamfs::replication
