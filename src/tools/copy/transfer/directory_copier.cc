#include "tools/copy/transfer/directory_copier.h"

#include <sys/stat.h>

#include "tools/copy/stores/manifest_directory.h"

namespace seamfs::copy {
namespace {

// Copies a symbolic link or a special file. `recorded` is what the manifest had for this name.
Status copy_node(const Location& node, const Attributes& attributes, const Attributes& recorded) {
  Store& store = *node.store;
  if (!store.is_file_system()) return {};
  const auto status = store.get_status(node.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (*status && is_same_node((*status)->attributes, attributes)) {
    if (attributes == recorded) return {};
  } else if (!*status || is_same_node((*status)->attributes, recorded)) {
    const Status created = store.create_node(node.path, attributes);
    if (!created && created.error().code == ENOTSUP && !S_ISLNK(attributes.mode)) return {};
    SEAMFS_RETURN_IF_ERROR(created);
  } else {
    return make_error(EEXIST, "refusing to replace it by a {}",
                      S_ISLNK(attributes.mode) ? "symbolic link" : "special file");
  }
  return store.set_attributes(node.path, attributes);
}

Result<DirectoryManifest> create_first_manifest(const Location& directory) {
  auto names = directory.store->list_directory(directory.path);
  SEAMFS_RETURN_IF_ERROR(names);
  if (std::erase(*names, kManifestDirectoryName) > 0) {
    // Another shard may have begun to fill the directory.
    auto manifest = load_directory_manifest(directory);
    SEAMFS_RETURN_IF_ERROR(manifest);
    if (*manifest) return std::move(**manifest);
  }
  DirectoryManifest manifest{.owns_directory = names->empty()};
  SEAMFS_RETURN_IF_ERROR(save_directory_manifest(directory, manifest));
  return manifest;
}

}  // namespace

bool has_other_type(const DirectoryManifest& manifest, const std::string& name,
                    const Attributes& attributes) {
  const auto entry = manifest.entries.find(name);
  return entry != manifest.entries.end() &&
         (entry->second.mode & S_IFMT) != (attributes.mode & S_IFMT);
}

Result<DirectoryManifest> prepare_directory(const Location& destination,
                                            const Attributes& attributes) {
  Store& store = *destination.store;
  const auto status = store.get_status(destination.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (*status && !S_ISDIR((*status)->attributes.mode)) {
    return make_error(ENOTDIR, "{} exists and is not a directory", destination.quote());
  }
  const Access access =
      get_initial_directory_access(attributes, *status ? (*status)->attributes : Attributes{});
  if (!*status) SEAMFS_RETURN_IF_ERROR(store.set_directory_access(destination.path, access));
  const auto old_manifest = load_directory_manifest(destination);
  SEAMFS_RETURN_IF_ERROR(old_manifest);
  auto manifest = *old_manifest ? **old_manifest : create_first_manifest(destination);
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (*status && manifest->owns_directory) {
    SEAMFS_RETURN_IF_ERROR(store.set_directory_access(destination.path, access));
  }
  return manifest;
}

Result<DirectoryManifest> create_directory_copy(const DirectoryListing& source,
                                                const Location& destination, Progress& progress) {
  Store& store = *destination.store;
  const auto old_manifest = prepare_directory(destination, source.attributes);
  SEAMFS_RETURN_IF_ERROR(old_manifest);
  auto manifest = old_manifest;
  manifest->attributes = source.attributes;
  // An entry stays until it is deleted on both sides.
  std::erase_if(manifest->entries, [&](const auto& entry) {
    const auto successor = source.entries.find(entry.first);
    const bool has_successor = successor != source.entries.end();
    if (has_successor && !has_other_type(*old_manifest, entry.first, successor->second)) {
      return false;
    }
    if (!entry.second.has_contents() && !store.is_file_system()) return has_successor;
    const auto attributes = find_entry(destination.get_child(entry.first));
    return attributes && !*attributes;
  });
  for (const auto& [name, attributes] : source.entries) {
    if (has_other_type(*manifest, name, attributes)) {
      progress.report_failure(destination.get_child(name).quote(),
                              {EEXIST, "refusing to replace it by an entry of another type"});
    } else if (attributes.has_contents()) {
      manifest->entries[name] = {.mode = attributes.mode & S_IFMT};
    } else {
      const Location node = destination.get_child(name);
      const auto recorded = manifest->entries.find(name);
      const Status copied = copy_node(
          node, attributes, recorded != manifest->entries.end() ? recorded->second : Attributes{});
      if (copied) {
        manifest->entries[name] = attributes;
      } else {
        progress.report_failure(node.quote(), copied.error());
      }
    }
  }
  if (*manifest != *old_manifest) {
    SEAMFS_RETURN_IF_ERROR(save_directory_manifest(destination, *manifest));
  }
  return manifest;
}

Status complete_directory_copy(const Location& destination, const DirectoryManifest& manifest) {
  Store& store = *destination.store;
  if (!manifest.owns_directory || !store.is_file_system()) return {};
  const auto status = store.get_status(destination.path);
  SEAMFS_RETURN_IF_ERROR(status);
  Attributes expected = manifest.attributes;
  expected.is_protected &= store.is_cluster();
  expected.is_write_once &= store.is_cluster();
  if (*status && (*status)->attributes == expected) return {};
  const Status changed = store.set_attributes(destination.path, expected);
  // Another user has provided the empty directory.
  return !changed && changed.error().code == EPERM ? Status{} : changed;
}

}  // namespace seamfs::copy
