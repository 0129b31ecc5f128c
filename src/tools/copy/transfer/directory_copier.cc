#include "tools/copy/transfer/directory_copier.h"

#include <sys/stat.h>

#include "shared/common/escape.h"
#include "tools/copy/format/attribute_values.h"
#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/identity.h"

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
  return store.set_attributes(node.path, attributes, /*identity=*/"");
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

bool is_equal_except_time(Attributes first, const Attributes& second) {
  first.modification_time_ns = second.modification_time_ns;
  return first == second;
}

// True if the manifest that a restore has left in `directory` names the same source as `copy`.
bool is_restored_directory(const Location& directory, const DirectoryListing& listing,
                           const DirectoryManifest& copy) {
  if (!directory.store->is_cluster() || copy.source_identity.empty()) return false;
  const auto manifest = load_directory_manifest(directory).value_or(std::nullopt);
  if (!manifest || manifest->source_identity != copy.source_identity) return false;
  // A directory that had entries before the restore has kept its own attributes.
  return manifest->copy_identity == listing.identity ||
         is_equal_except_time(listing.attributes, copy.attributes);
}

}  // namespace

Result<DirectoryRelation> check_directory_identity(const Location& source_location,
                                                   const DirectoryListing& source,
                                                   const Location& destination, bool may_be_shared,
                                                   const CopyOptions& options) {
  const auto loaded = load_directory_manifest(destination);
  if (!loaded || !*loaded)
    return DirectoryRelation::kSame;  // prepare_directory() reports the error.
  const DirectoryManifest& manifest = **loaded;
  const bool are_known = !source.identity.empty() && !manifest.source_identity.empty();
  const bool has_same_origin = source.origin == manifest.origin;
  const bool has_same_identity =
      has_same_origin
          ? is_same_identity(source.identity, manifest.source_identity)
          : source.identity == manifest.source_identity && is_unique_identity(source.identity);
  if (manifest.origin.empty() || (are_known ? has_same_identity : has_same_origin)) {
    return DirectoryRelation::kSame;
  }
  // Names that differ only in their case are one directory on exFAT.
  if (!may_be_shared && Path(source.origin).filename() != Path(manifest.origin).filename()) {
    return make_error(EEXIST, "refusing to merge it into {}, which is a copy of {}; rename one",
                      destination.quote(), quote_bytes(manifest.origin));
  }
  if (options.allows_replacement && !manifest.attributes.is_protected)
    return DirectoryRelation::kSame;
  if (is_restored_directory(source_location, source, manifest))
    return DirectoryRelation::kContinuation;
  if (is_equal_except_time(source.attributes, manifest.attributes)) {
    const bool has_all_names = std::ranges::all_of(
        manifest.entries, [&](const auto& entry) { return source.entries.contains(entry.first); });
    return has_all_names ? DirectoryRelation::kContinuation : DirectoryRelation::kOther;
  }
  return make_error(EEXIST,
                    "refusing to change {}, which is the copy of another directory, {}, with other "
                    "attributes. To keep both, rename the source or choose another destination",
                    destination.quote(), quote_bytes(manifest.origin));
}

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
                                                const Location& destination, bool records_identity,
                                                Progress& progress) {
  Store& store = *destination.store;
  const auto old_manifest = prepare_directory(destination, source.attributes);
  SEAMFS_RETURN_IF_ERROR(old_manifest);
  auto manifest = old_manifest;
  manifest->is_unfinished |= manifest->owns_directory && store.is_file_system() &&
                             !is_equal_except_time(source.attributes, manifest->attributes);
  manifest->attributes = source.attributes;
  if (records_identity) {
    manifest->origin = source.origin;
    manifest->source_identity = source.identity;
  }
  // An entry stays until it is deleted on both sides.
  std::erase_if(manifest->entries, [&](const auto& entry) {
    const auto successor = source.entries.find(entry.first);
    const bool has_successor = successor != source.entries.end();
    if (has_successor && !has_other_type(*old_manifest, entry.first, successor->second)) {
      return false;
    }
    if (!entry.second.has_contents() && !store.is_file_system()) return has_successor;
    return is_entry_absent(destination.get_child(entry.first));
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

Status complete_directory_copy(const Location& destination, DirectoryManifest manifest) {
  Store& store = *destination.store;
  Attributes expected = manifest.attributes;
  if (expected.is_protected && !store.is_in_cluster(destination.path)) {
    expected.is_protected = expected.is_write_once = false;
  }
  if (!store.is_file_system() || (!manifest.owns_directory && !expected.is_protected)) return {};
  auto status = store.get_status(destination.path);
  SEAMFS_RETURN_IF_ERROR(status);
  AttributeNames required_names = list_protections(expected);
  if (*status && manifest.owns_directory && (*status)->attributes != expected) {
    // The owner of its parent may have given its name to a private directory.
    const auto stored = load_directory_manifest(destination);
    SEAMFS_RETURN_IF_ERROR(stored);
    if (!*stored || (*stored)->origin != manifest.origin) {
      return make_replaced_entry_error(store.get_location(destination.path));
    }
    const Status changed = store.set_attributes(destination.path, expected, /*identity=*/"");
    // Another user may have provided the empty directory, which then keeps its owner and mode.
    if (!changed && changed.error().code != EPERM) return changed;
    if (store.is_cluster()) {
      required_names.merge(changed ? list_settable_attributes(expected)
                                   : list_user_attributes(expected));
    }
    status = store.get_status(destination.path);
    SEAMFS_RETURN_IF_ERROR(status);
  }
  if (!*status) return make_error(ENOENT, "it was deleted during the copy");
  const Attributes& actual = (*status)->attributes;
  if (const Status checked = check_attributes(actual, expected, required_names); !checked) {
    return make_error(EPERM, "{}{}", checked.error().message,
                      store.is_cluster()
                          ? ". It existed before the copy, so its owner has to set that"
                          : kMountedProtectionAdvice);
  }
  if (!manifest.owns_directory) return {};
  const DirectoryManifest old_manifest = manifest;
  manifest.copy_identity = (*status)->identity;
  manifest.applied_attributes = list_matching_attributes(actual, expected);
  manifest.is_unfinished = false;
  return manifest == old_manifest ? Status{} : save_directory_manifest(destination, manifest);
}

}  // namespace seamfs::copy
