#include "client/api/restoration.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "client/api/posix_types.h"
#include "client/api/protection.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

Result<wire::AuditEvent> find_trash_entry(BlockingClient& client, uint64_t id) {
  auto events = list_events(client, EventSource::kTrash, id - 1);
  SEAMFS_RETURN_IF_ERROR(events);
  if (!events->empty() && events->front().id() == id) return std::move(events->front());
  return make_error(ENOENT, "the trash has no file with id={} for uid={}", id, geteuid());
}

// Returns the mode and owner for the directory at `level`, where 0 is the file's parent.
Result<wire::Inode> select_directory_attributes(BlockingClient& client,
                                                const wire::AuditEvent& entry, int level) {
  wire::Inode attributes;
  const auto set_attributes = [&](uint32_t mode, uint32_t uid, uint32_t gid) {
    attributes.set_mode(S_IFDIR | (mode & ALLPERMS));
    attributes.set_uid(uid);
    attributes.set_gid(gid);
  };
  if (level < entry.origin().directories_size()) {
    const auto& directory = entry.origin().directories(level);
    set_attributes(directory.mode(), directory.uid(), directory.gid());
  } else {
    // Whoever deleted the file could reach it. A private directory exposes it to nobody else.
    const auto file = client.call(&Client::get_inode, entry.inode());
    SEAMFS_RETURN_IF_ERROR(file);
    const uint32_t uid = entry.actor().uid();
    set_attributes(S_IRWXU, uid != 0 ? uid : file->uid(), file->gid());
  }
  if (!check_access(attributes, W_OK | X_OK)) set_attributes(S_IRWXU, geteuid(), getegid());
  return attributes;
}

Status create_parent_directories(BlockingClient& client, uint64_t id,
                                 const std::filesystem::path& path) {
  const auto entry = find_trash_entry(client, id);
  SEAMFS_RETURN_IF_ERROR(entry);
  const std::filesystem::path parent_path = path.parent_path();
  auto level = static_cast<int>(std::distance(parent_path.begin(), parent_path.end()));
  std::filesystem::path prefix;
  for (const std::filesystem::path& name : parent_path) {
    --level;
    prefix /= name;
    const auto directory = resolve_path(client, prefix.native(), FinalSymlink::kFollow);
    SEAMFS_RETURN_IF_ERROR(directory);
    if (directory->inode) continue;
    SEAMFS_RETURN_IF_ERROR(check_access(directory->parent, W_OK));
    const auto attributes = select_directory_attributes(client, *entry, level);
    SEAMFS_RETURN_IF_ERROR(attributes);
    auto request = make_create_request(attributes->mode(), attributes->uid(), attributes->gid());
    request.set_is_exclusive(false);
    request.set_ignores_set_group_id(true);
    SEAMFS_RETURN_IF_ERROR(
        client.call(&Client::create, directory->parent.id(), directory->name, std::move(request)));
  }
  return {};
}

}  // namespace

Status restore_file(BlockingClient& client, uint64_t id, const std::string& path) {
  auto destination = resolve_path(client, path, FinalSymlink::kKeep);
  if (!destination && destination.error().code == ENOENT) {
    SEAMFS_RETURN_IF_ERROR(create_parent_directories(client, id, path));
    destination = resolve_path(client, path, FinalSymlink::kKeep);
  }
  SEAMFS_RETURN_IF_ERROR(destination);
  if (destination->inode) return make_error(EEXIST, "{} exists", quote_bytes(path));
  SEAMFS_RETURN_IF_ERROR(check_access(destination->parent, W_OK));
  wire::NamespaceRequest request;
  request.set_inode(destination->parent.id());
  request.set_name(destination->name);
  request.set_restored_id(id);
  SEAMFS_RETURN_IF_ERROR(
      client.call_for(get_own_process(), &Client::execute_call, std::move(request)));
  return {};
}

}  // namespace seamfs
