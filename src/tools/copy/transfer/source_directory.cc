#include "tools/copy/transfer/source_directory.h"

#include <sys/stat.h>

#include "tools/copy/stores/manifest_directory.h"

namespace seamfs::copy {

Result<std::optional<Attributes>> find_entry(const Location& location) {
  const auto status = location.store->get_status(location.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (*status) return (*status)->attributes;
  const auto manifest = ManifestDirectory(location).load_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (*manifest) return (*manifest)->attributes;
  return std::nullopt;
}

Result<DirectoryListing> list_entries(const Location& directory, bool uses_manifests,
                                      bool is_salvaging) {
  Store& store = *directory.store;
  const auto status = store.get_status(directory.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (!*status || !S_ISDIR((*status)->attributes.mode)) {
    return make_error(ENOENT, "the directory is missing");
  }
  DirectoryListing listing{.attributes = (*status)->attributes,
                           .inode_number = (*status)->inode_number};
  const auto stored_names = store.list_source_directory(directory.path);
  SEAMFS_RETURN_IF_ERROR(stored_names);
  std::set<std::string> names(stored_names->names.begin(), stored_names->names.end());
  listing.omissions = stored_names->omissions;
  listing.has_reserved_name = names.erase(std::string(kManifestDirectoryName)) > 0;
  if (listing.has_reserved_name && uses_manifests) {
    const auto manifest_names = store.list_directory(get_manifest_root(directory.path));
    SEAMFS_RETURN_IF_ERROR(manifest_names);
    names.insert(manifest_names->begin(), manifest_names->end());
    auto manifest = load_directory_manifest(directory);
    if (!manifest && is_salvaging && is_unusable_document(manifest.error())) {
      listing.manifest_error = std::exchange(manifest, std::nullopt).error();
      listing.recorded_names.insert(manifest_names->begin(), manifest_names->end());
      if (!store.is_file_system()) listing.attributes.mode = S_IFDIR | S_IRWXU;
    }
    SEAMFS_RETURN_IF_ERROR(manifest);
    listing.has_manifest = manifest->has_value();
    if (*manifest) {
      if (!S_ISDIR((*manifest)->attributes.mode)) {
        return make_error(EBUSY, "the copy of this directory is unfinished");
      }
      listing.attributes = (*manifest)->attributes;
      listing.is_owned_by_copy = (*manifest)->owns_directory;
      listing.entries = std::move((*manifest)->entries);
    }
  }
  for (const auto& [name, attributes] : listing.entries) {
    // A manifest may be hostile, and must not lead out of the tree.
    if (name.empty() || name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
      return make_error(EBADMSG, "the directory's manifest has an invalid name");
    }
    listing.recorded_names.insert(name);
    names.erase(store.get_stored_name(name));
    if (S_ISREG(attributes.mode)) names.insert(name);  // For its size.
  }
  for (const std::string& name : names) {
    auto attributes = find_entry(directory.get_child(name));
    // Opening the entry reports the error, and the other entries are still processed.
    if (!attributes) attributes = Attributes{.mode = S_IFREG};
    if (*attributes) listing.entries[name] = std::move(**attributes);
  }
  return listing;
}

Status check_reserved_name(const Location& directory, const DirectoryListing& listing) {
  if (!listing.has_reserved_name) return {};
  const Location root = directory.get_child(kManifestDirectoryName);
  const auto status = root.store->get_status(root.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (!*status) return {};
  if (S_ISDIR((*status)->attributes.mode)) {
    const auto names = root.store->list_directory(root.path);
    SEAMFS_RETURN_IF_ERROR(names);
    if (std::ranges::all_of(*names, is_manifest_entry)) return {};
  }
  return make_error(EINVAL, "its name is reserved for manifests, so it is not copied; rename it");
}

}  // namespace seamfs::copy
