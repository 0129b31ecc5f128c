#include "tools/copy/transfer/source_directory.h"

#include <sys/stat.h>

#include "tools/copy/stores/manifest_directory.h"

namespace seamfs::copy {

namespace {

Result<std::optional<EntryStatus>> find_entry_status(const Location& location) {
  auto status = location.store->get_status(location.path);
  if (!status || *status) return status;
  const auto manifest = ManifestDirectory(location).load_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (*manifest) return EntryStatus{(*manifest)->attributes};
  return std::nullopt;
}

}  // namespace

Result<std::optional<Attributes>> find_entry(const Location& location) {
  const auto status = find_entry_status(location);
  SEAMFS_RETURN_IF_ERROR(status);
  return status->transform([](const EntryStatus& entry) { return entry.attributes; });
}

bool is_entry_absent(const Location& location) {
  const auto status = find_entry_status(location);
  return status && !*status;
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
                           .origin = store.get_origin(directory.path),
                           .identity = (*status)->identity,
                           .stamp = (*status)->stamp,
                           .inode_number = (*status)->inode_number};
  auto stored_names = store.list_source_directory(directory.path);
  SEAMFS_RETURN_IF_ERROR(stored_names);
  std::ranges::sort(stored_names->names);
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
      listing.identity = (*manifest)->source_identity;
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
    auto entry = find_entry_status(directory.get_child(name));
    // Opening the entry reports the error, and the other entries are still processed.
    if (!entry) entry = EntryStatus{{.mode = S_IFREG}};
    if (*entry) {
      listing.entries[name] = std::move((*entry)->attributes);
      listing.entry_stamps[name] = std::move((*entry)->stamp);
    } else if (std::ranges::binary_search(stored_names->names, name)) {
      listing.has_vanished_entry = true;
    }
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
    // The manifests of a restored directory keep the readers that it had at the restore.
    if (!names && names.error().code == EACCES && root.store->is_cluster()) return {};
    SEAMFS_RETURN_IF_ERROR(names);
    if (std::ranges::all_of(*names, is_manifest_entry)) return {};
  }
  return make_error(EINVAL, "its name is reserved for manifests, so it is not copied; rename it");
}

}  // namespace seamfs::copy
