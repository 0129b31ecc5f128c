#include "manager/service/files/file_measurement.h"

#include <algorithm>
#include <memory>

#include "shared/common/callbacks.h"

namespace seamfs {
namespace {

using StoredFiles = std::vector<wire::StoredFile>;

bool has_in_sync_primary(const ClusterMap& map, const wire::Group& group) {
  return std::ranges::any_of(group.in_sync(), [&](const wire::Member& member) {
    return member.target() == group.primary() && map.is_running(member);
  });
}

Result<StoredFiles> add_reply(StoredFiles files, const Result<wire::DiskReply>& reply) {
  SEAMFS_RETURN_IF_ERROR(reply);
  if (reply->files_size() != std::ssize(files)) {
    return make_error(EPROTO, "a disk measured {} files, expected {}", reply->files_size(),
                      files.size());
  }
  auto part = reply->files().begin();
  for (wire::StoredFile& file : files) {
    file.set_size(std::max(file.size(), part->size()));
    file.set_stored_bytes(std::min(file.stored_bytes() + part->stored_bytes(), file.size()));
    if (part->has_inexact_stored_bytes()) file.set_has_inexact_stored_bytes(true);
    ++part;
  }
  return files;
}

}  // namespace

InodeId get_last_inode_with_loss(const ClusterMap& map) {
  InodeId inode = 0;
  for (const auto& [id, group] : map.groups) inode = std::max(inode, group.loss().last_inode());
  return inode;
}

void measure_files(const ClusterMap& map, DiskClient& disks, const std::vector<InodeId>& inodes,
                   Callback<StoredFiles> callback) {
  const auto running_disks = disks.list_disks();
  std::map<TargetId, wire::DiskCommand> commands;
  for (const auto& [id, group] : map.groups) {
    if (!has_in_sync_primary(map, group) || !running_disks.contains(group.primary())) {
      return callback(make_error(EAGAIN, "group={} has no running primary", id));
    }
    commands[group.primary()].mutable_measure_files()->add_groups(id);
  }
  if (commands.empty()) return callback(make_error(EAGAIN, "the cluster has no groups yet"));
  const auto sums = std::make_shared<Result<StoredFiles>>();
  for (const InodeId inode : inodes) (*sums)->emplace_back().set_inode(inode);
  auto next_command = commands.begin();
  const auto send_command = [&](size_t /*index*/, Callback<void> done) {
    auto& [target, command] = *next_command++;
    command.mutable_measure_files()->mutable_inodes()->Assign(inodes.begin(), inodes.end());
    disks.send_command(
        running_disks.at(target), std::move(command),
        [sums, done = std::move(done)](const Result<wire::DiskReply>& reply) mutable {
          if (*sums) *sums = add_reply(std::move(**sums), reply);
          done({});
        });
  };
  join_all<void>(commands.size(), send_command,
                 [sums, callback = std::move(callback)](const auto& /*results*/) mutable {
                   callback(std::move(*sums));
                 });
}

}  // namespace seamfs
