#include "simulation/runner/saved_files.h"

#include "shared/cluster/file_layout.h"
#include "shared/common/escape.h"
#include "simulation/model/checker.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kMaxChunkCount = 12;

}  // namespace

Status SavedFiles::connect_client() {
  SEAMFS_RETURN_IF_ERROR(cluster_.connect_client(0));
  const SessionId session = cluster_.get_client(0).get_session_id();
  if (sessions_.insert(session).second) return {};
  return make_violation("session ID reused\n  session={}", session);
}

Status SavedFiles::change_file() {
  size_t index = random_.draw_index(files_.size() + 1);
  if (index == files_.size() || files_[index].is_unlinked) {
    index = files_.size();
    files_.push_back({fmt::format("file-{}", index)});
  }
  File& file = files_[index];
  if (file.inode != 0 && random_.draw_boolean(0.2)) {
    cluster_.print_trace("UNLINK {} inode={}", file.name, file.inode);
    file.is_unlinked = true;
    const auto remove = [&file](Client& client, Callback<void> callback) {
      client.remove(kRootInode, file.name, false, std::move(callback));
    };
    return start_client_call<void>(cluster_, 0, remove).wait_for_result();
  }
  ScriptedFile handle(cluster_, 0, file.name);
  if (file.inode == 0 && !inodes_.insert(handle.get_inode().id()).second) {
    return make_violation("inode reused\n  inode={}", handle.get_inode().id());
  }
  file.inode = handle.get_inode().id();
  if (random_.draw_boolean(0.3)) SEAMFS_RETURN_IF_ERROR(truncate_file(handle, file));
  for (size_t count = random_.draw_integer(1, 4); count > 0; --count) {
    SEAMFS_RETURN_IF_ERROR(save_record(handle, file));
  }
  return handle.close();
}

Status SavedFiles::save_record(ScriptedFile& handle, File& file) {
  const uint64_t offset = random_.draw_index(kMaxChunkCount) * kChunkBytes;
  const std::string& bytes = file.records[offset] = fmt::format("{:016x}", random_.generate());
  cluster_.print_trace("SAVE {} inode={} offset={} {}", file.name, file.inode, offset, bytes);
  file.size = std::max(file.size, offset + bytes.size());
  return handle.save(offset, bytes);
}

Status SavedFiles::truncate_file(ScriptedFile& handle, File& file) {
  file.size = random_.draw_index(kMaxChunkCount) * kChunkBytes;
  cluster_.print_trace("TRUNCATE {} inode={} size={}", file.name, file.inode, file.size);
  for (auto& [offset, bytes] : file.records) {
    if (offset >= file.size) std::ranges::fill(bytes, '\0');
  }
  return handle.truncate(file.size);
}

Status SavedFiles::check_files(const Losses& losses) {
  for (File& file : files_) SEAMFS_RETURN_IF_ERROR(check_file(file, losses));
  return {};
}

Result<wire::Inode> SavedFiles::look_up(InodeId parent, const std::string& name) {
  const auto start = [&](Client& client, Callback<wire::Inode> callback) {
    client.lookup(parent, name, std::move(callback));
  };
  return start_client_call<wire::Inode>(cluster_, 0, start).wait_for_result();
}

void SavedFiles::restore_name(const File& file, const std::string& found_name) {
  wire::NamespaceRequest::Rename request;
  request.set_new_parent(kRootInode);
  request.set_new_name(file.name);
  for (int index = 1;; ++index) {
    const auto directory =
        look_up(kRootInode, index == 1 ? "lost+found" : fmt::format("lost+found.{}", index));
    const auto rename = [&](Client& client, Callback<void> callback) {
      client.rename(directory->id(), found_name, request, std::move(callback));
    };
    if (!directory || start_client_call<void>(cluster_, 0, rename).wait_for_result()) return;
  }
}

Status SavedFiles::check_file(File& file, const Losses& losses) {
  if (!look_up(kRootInode, file.name)) restore_name(file, std::to_string(file.inode));
  auto inode = look_up(kRootInode, file.name);
  if (get_error_code(inode) == ENOENT) {
    if (file.is_unlinked) return {};
    // A recovery links a file that was once in the trash as INODE-NAME.
    restore_name(file, fmt::format("{}-{}", file.inode, file.name));
    inode = look_up(kRootInode, file.name);
  }
  if (!inode || inode->id() != file.inode) {
    return make_violation("a saved file is missing\n  {} inode={}", file.name, file.inode);
  }
  file.is_unlinked = false;
  ScriptedFile handle(cluster_, 0, file.name);
  const FileLayout layout = cluster_.get_layout(handle.get_inode());
  const auto is_destroyed = [&](GroupId group) {
    return losses.groups.contains(group) && !losses.salvaged_groups.contains(group);
  };
  const bool is_size_lost = std::ranges::any_of(
      layout.list_all_groups(), [&](GroupId group) { return losses.groups.contains(group); });
  uint64_t min_size = file.size;
  if (!losses.salvaged_groups.empty() &&
      std::ranges::any_of(layout.list_all_groups(), is_destroyed)) {
    min_size = 0;
    for (const auto& [offset, bytes] : file.records) {
      if (bytes.front() == '\0' || is_destroyed(layout.get_group(offset))) continue;
      min_size = offset + bytes.size();
    }
  }
  if (const auto size = handle.get_size();
      size ? *size < min_size || *size > file.size
           : !is_size_lost || !losses.salvaged_groups.empty() || size.error().code != EIO) {
    return make_violation("wrong size after a metadata loss\n  {} inode={} expected={}: {}",
                          file.name, file.inode, file.size,
                          size ? std::to_string(*size) : size.error().message);
  }
  for (const auto& [offset, expected] : file.records) {
    const auto bytes = handle.read({offset, offset + expected.size()});
    if (bytes == (offset < file.size ? expected : "")) continue;
    const bool needs_size = expected.front() == '\0';
    const bool is_lost = is_destroyed(layout.get_group(offset)) || (needs_size && is_size_lost);
    if (is_lost && get_error_code(bytes) == EIO) continue;
    return make_violation("wrong bytes after a metadata loss\n  {} inode={} offset={}: {}",
                          file.name, file.inode, offset,
                          quote_bytes(bytes ? *bytes : bytes.error().message));
  }
  return handle.close();
}

}  // namespace seamfs::simulation
