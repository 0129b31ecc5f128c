#include "client/api/path_resolver.h"

#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "client/api/permissions.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

// Removes the first component from `path` and returns it. The rest is empty or starts with '/'.
std::string pop_component(std::string& path) {
  path.erase(0, path.find_first_not_of('/'));
  std::string component = path.substr(0, path.find('/'));
  path.erase(0, component.size());
  return component;
}

Result<wire::Inode> look_up_component(BlockingClient& client, const wire::Inode& directory,
                                      const std::string& name, bool is_for_open) {
  if (name.empty() || name == ".") return directory;
  const auto method = is_for_open ? &Client::look_up_for_open : &Client::lookup;
  if (name != "..") return client.call(method, directory.id(), name);
  return client.call(&Client::get_inode,
                     directory.id() == kRootInode ? kRootInode : directory.parent());
}

}  // namespace

Result<ResolvedPath> resolve_path(BlockingClient& client, std::string_view path,
                                  FinalSymlink final_symlink, bool is_for_open,
                                  int max_symlink_count) {
  if (path.empty()) return make_error(ENOENT, "the path is empty");
  if (path.size() >= PATH_MAX) return make_error(ENAMETOOLONG, "path has {} bytes", path.size());
  const auto root = client.call(&Client::get_inode, kRootInode);
  SEAMFS_RETURN_IF_ERROR(root);

  ResolvedPath resolved{.parent = *root};
  std::string rest(path);
  while (resolved.symlink_count <= max_symlink_count) {
    const std::string name = pop_component(rest);
    const bool is_last = rest.find_first_not_of('/') == std::string::npos;
    resolved.name = name == "." || name == ".." ? "" : name;
    resolved.has_trailing_slash = !rest.empty();
    if (!name.empty()) SEAMFS_RETURN_IF_ERROR(check_access(resolved.parent, X_OK));
    auto inode = look_up_component(client, resolved.parent, name, is_for_open);
    if (!inode && inode.error().code == ENOENT) {
      if (is_last) return resolved;
      return make_error(ENOENT, "{}: no such file, because the directory {} does not exist",
                        quote_bytes(path), quote_bytes(name));
    }
    SEAMFS_RETURN_IF_ERROR(inode);

    if (S_ISLNK(inode->mode()) && (!is_last || final_symlink == FinalSymlink::kFollow)) {
      ++resolved.symlink_count;
      rest.insert(0, inode->symlink_target());
      if (rest.starts_with('/')) resolved.parent = *root;
    } else if (!rest.empty() && !S_ISDIR(inode->mode())) {
      return make_error(ENOTDIR, "{}: {} is not a directory", quote_bytes(path), quote_bytes(name));
    } else if (is_last) {
      resolved.inode = std::move(*inode);
      return resolved;
    } else {
      resolved.parent = std::move(*inode);
    }
  }
  return make_error(ELOOP, "{}: more than {} symbolic links", quote_bytes(path), max_symlink_count);
}

Result<ResolvedPath> resolve_existing_path(BlockingClient& client, std::string_view path,
                                           FinalSymlink final_symlink, bool is_for_open,
                                           int max_symlink_count) {
  auto resolved = resolve_path(client, path, final_symlink, is_for_open, max_symlink_count);
  if (resolved && !resolved->inode)
    return make_error(ENOENT, "{}: no such file", quote_bytes(path));
  return resolved;
}

}  // namespace seamfs
