#include "manager/service/files/file_measurement.h"

#include <algorithm>
#include <memory>

namespace seamfs {
namespace {

using StoredFiles = std::vector<wire::StoredFile>;

struct Measurement {
  size_t pending_count = 0;
  Result<StoredFiles> files;
  Callback<StoredFiles> callback;
};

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
  StoredFiles files;
  for (const InodeId inode : inodes) files.emplace_back().set_inode(inode);
  const auto measurement = std::make_shared<Measurement>(
      Measurement{commands.size(), std::move(files), std::move(callback)});
  const auto handle_reply = [measurement](const Result<wire::DiskReply>& reply) {
    Result<StoredFiles>& sums = measurement->files;
    if (sums) sums = add_reply(*std::move(sums), reply);
    if (--measurement->pending_count == 0) measurement->callback(std::move(sums));
  };
  for (auto& [target, command] : commands) {
    command.mutable_measure_files()->mutable_inodes()->Assign(inodes.begin(), inodes.end());
    disks.send_command(running_disks.at(target), std::move(command), handle_reply);
  }
}

}  // namespace seamfs
