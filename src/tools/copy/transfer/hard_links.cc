#include "tools/copy/transfer/hard_links.h"

#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/identity.h"
#include "tools/copy/transfer/parallel.h"
#include "tools/copy/transfer/replaced_bytes.h"
#include "tools/copy/transfer/retained_entries.h"

namespace seamfs::copy {
namespace {

struct Name {
  PlannedFile* file = nullptr;
  std::string key;  // Equal for the names of one source file. Empty for an only name.
  std::optional<Manifest> link_manifest;
};

bool is_link_manifest(const Manifest& manifest) { return !manifest.attributes.link_target.empty(); }

std::string make_link_target(const Location& file, const Location& link) {
  return file.path.lexically_relative(link.path.parent_path());
}

Path resolve_link_target(const Location& link, const Manifest& manifest) {
  return (link.path.parent_path() / manifest.attributes.link_target).lexically_normal();
}

// The copy of a name that its source has deleted keeps its link_group with older contents.
Status find_source_key(Name& name) {
  PlannedFile& file = *name.file;
  name.key = file.attributes.link_group;
  if (file.source.store->is_cluster()) return {};
  const auto manifest = ManifestDirectory(file.source).load_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (!*manifest) return {};
  file.attributes = (*manifest)->attributes;
  name.key.clear();
  if (file.attributes.link_group.empty() || (*manifest)->state == Manifest::State::kUpdating) {
    return {};
  }
  name.key = serialize_document(
      Manifest{.attributes = file.attributes, .segment_digests = (*manifest)->segment_digests});
  return {};
}

Status inspect_name(Name& name, const CopyOptions& options) {
  // With these options, the names of one file may yield different bytes.
  if (!options.salvages_source && !options.undo_time) SEAMFS_RETURN_IF_ERROR(find_source_key(name));
  if (name.file->has_copy) return {};
  auto manifest = ManifestDirectory(name.file->destination).load_manifest();
  // The copy reports or repairs a damaged manifest.
  name.file->has_copy = !manifest || (*manifest && !is_link_manifest(**manifest));
  if (!name.file->has_copy) name.link_manifest = std::move(*manifest);
  return {};
}

// Returns PlannedFile::needs_copy. `original` gets the bytes, and may be the file of `name`.
Result<bool> plan_name(const Name& name, PlannedFile& original, const CopyOptions& options) {
  const PlannedFile& file = *name.file;
  const bool is_original = &file == &original;
  if (file.has_copy || (is_original && !name.link_manifest)) return true;
  if (options.shard_count > 0) return false;  // The last run has no shards.
  Store& store = *file.destination.store;
  const auto status = store.get_status(file.destination.path);
  const auto original_status = store.get_status(original.destination.path);
  SEAMFS_RETURN_IF_ERROR(status);
  SEAMFS_RETURN_IF_ERROR(original_status);
  if (*status) {
    if (!name.link_manifest || name.link_manifest->copy_identity != (*status)->identity) {
      return make_foreign_file_error(file.destination);
    }
    Attributes recorded = name.link_manifest->attributes;
    const std::string target = std::exchange(recorded.link_target, {});
    const bool is_current = *original_status &&
                            (*original_status)->identity == (*status)->identity &&
                            target == make_link_target(original.destination, file.destination);
    if (is_current || ((*status)->attributes.is_sealed && recorded == file.attributes))
      return false;
    SEAMFS_RETURN_IF_ERROR(store.remove_hard_link(file.destination.path));
  }
  // A sealed file gets no further name.
  if (is_original || (*original_status && (*original_status)->attributes.is_sealed)) return true;
  original.new_links.push_back(file.destination);
  return false;
}

Status save_link_manifest(const Location& file, const Manifest& manifest, const Location& link) {
  Manifest link_manifest{.state = Manifest::State::kComplete,
                         .attributes = manifest.attributes,
                         .copy_identity = manifest.copy_identity};
  link_manifest.attributes.link_target = make_link_target(file, link);
  return ManifestDirectory(link).save_manifest(link_manifest);
}

// Makes the first of `links` the copy in place of `file`, and the others links to it.
Status move_copy(const Location& file, const Manifest& manifest,
                 const std::vector<Location>& links) {
  const ManifestDirectory old_directory(file);
  const ManifestDirectory new_directory(links.front());
  const auto segments = old_directory.list_records();
  SEAMFS_RETURN_IF_ERROR(segments);
  for (const ByteRange segment : list_units(*segments, kSegmentBytes)) {
    const auto record = old_directory.load_record(segment.begin);
    SEAMFS_RETURN_IF_ERROR(record);
    SEAMFS_RETURN_IF_ERROR(new_directory.save_record(segment.begin, *record));
  }
  SEAMFS_RETURN_IF_ERROR(move_replaced_bytes(file, links.front()));
  SEAMFS_RETURN_IF_ERROR(new_directory.save_manifest(manifest));
  for (const Location& link : std::span(links).subspan(1)) {
    SEAMFS_RETURN_IF_ERROR(save_link_manifest(links.front(), manifest, link));
  }
  return {};
}

// Returns get_file_identity() of `source`, or an empty string if that is missing.
Result<std::string> find_file_identity(const Location& source) {
  if (!source.store->is_cluster()) {
    const auto manifest = ManifestDirectory(source).load_manifest();
    if (!manifest && !is_unusable_document(manifest.error()))
      return std::unexpected(manifest.error());
    if (manifest && *manifest) return get_file_identity((*manifest)->source_identity);
  }
  const auto status = source.store->get_status(source.path);
  SEAMFS_RETURN_IF_ERROR(status);
  return *status ? get_file_identity((*status)->identity) : "";
}

// Moves a copy whose file has lost that name to one of its links, with the replaced bytes. The old
// name becomes a link.
class CopyMover {
 public:
  CopyMover(std::vector<Name>& names, const Location& root, const CopyOptions& options)
      : root_(root), options_(options) {
    for (Name& name : names) names_[name.file->destination.path] = &name;
  }

  Status move_to_link(Name& link) {
    const PlannedFile& file = *link.file;
    const auto owner = names_.find(resolve_link_target(file.destination, *link.link_manifest));
    const Name* old_name = owner == names_.end() ? nullptr : owner->second;
    if (old_name != nullptr && !link.key.empty() && old_name->key == link.key) return {};
    const auto copy = resolve_link_copy(file.destination);
    auto loaded = copy ? ManifestDirectory(*copy).load_manifest() : std::unexpected(copy.error());
    // plan_name() replaces a link without a usable copy.
    if (!loaded)
      return is_unusable_document(loaded.error()) ? Status{} : std::unexpected(loaded.error());
    if (!*loaded || is_link_manifest(**loaded) || (*loaded)->attributes.is_sealed) return {};
    Manifest& manifest = **loaded;
    const auto identity = find_file_identity(file.source);
    const auto old_name_identity =
        old_name != nullptr ? find_file_identity(old_name->file->source) : "";
    SEAMFS_RETURN_IF_ERROR(identity);
    SEAMFS_RETURN_IF_ERROR(old_name_identity);
    if (*identity != get_file_identity(manifest.source_identity) ||
        *identity == *old_name_identity) {
      return {};
    }
    SEAMFS_RETURN_IF_ERROR(index_copies());
    const std::set<Path>& paths = paths_by_identity_[manifest.copy_identity];
    if (!paths.contains(copy->path)) return {};  // It lies outside of this run's tree.
    std::vector<Location> links{file.destination};
    for (const Path& path : paths) {
      if (path != file.destination.path) links.push_back({root_.store, path});
    }
    manifest.origin = file.source.store->get_origin(file.source.path);
    SEAMFS_RETURN_IF_ERROR(move_copy(*copy, manifest, links));
    for (const Location& location : links) {
      if (const auto entry = names_.find(location.path); entry != names_.end()) {
        entry->second->file->has_copy = false;
        entry->second->link_manifest.reset();
        SEAMFS_RETURN_IF_ERROR(inspect_name(*entry->second, options_));
      }
    }
    return {};
  }

 private:
  // The index includes the names that the source has deleted.
  Status index_copies() {
    if (!paths_by_identity_.empty()) return {};
    const auto files = list_copied_files(root_);
    SEAMFS_RETURN_IF_ERROR(files);
    std::map<std::string, std::set<Path>> paths;
    for (const Location& file : *files) {
      const auto status = file.store->get_status(file.path);
      SEAMFS_RETURN_IF_ERROR(status);
      if (*status && !(*status)->attributes.link_group.empty())
        paths[(*status)->identity].insert(file.path);
    }
    paths_by_identity_ = std::move(paths);
    return {};
  }

  Location root_;
  const CopyOptions& options_;
  std::map<Path, Name*> names_;  // By destination.
  std::map<std::string, std::set<Path>> paths_by_identity_;
};

}  // namespace

void plan_hard_links(const std::vector<PlannedFile*>& files, const Location& root,
                     Context& context) {
  std::vector<Name> names(files.size());
  std::ignore = run_in_parallel(files.size(), context.options.job_count, [&](size_t index) {
    names[index].file = files[index];
    // Opening the source reports the error.
    if (!inspect_name(names[index], context.options)) names[index].key.clear();
    return Status{};
  });
  if (context.options.shard_count == 0) {
    CopyMover mover(names, root, context.options);
    for (Name& name : names) {
      if (!name.link_manifest || name.file->destination.path == root.path) continue;
      if (const Status status = mover.move_to_link(name); !status) {
        name.file->needs_copy = std::unexpected(status.error());
      }
    }
  }
  std::erase_if(names, [](const Name& name) { return !name.file->needs_copy.has_value(); });
  std::ranges::stable_partition(names, [](const Name& name) { return name.file->has_copy; });
  std::map<std::string, PlannedFile*> originals;  // By key.
  for (const Name& name : names) {
    PlannedFile* original = name.file;
    if (!name.key.empty()) original = originals.try_emplace(name.key, name.file).first->second;
    name.file->needs_copy = plan_name(name, *original, context.options);
    if (original == name.file && name.file->needs_copy != true) originals.erase(name.key);
  }
}

// As for a copy, the manifest precedes the name.
Status create_link_copy(const Location& file, const Manifest& manifest, const Location& link) {
  SEAMFS_RETURN_IF_ERROR(archive_replaced_bytes(link));
  SEAMFS_RETURN_IF_ERROR(save_link_manifest(file, manifest, link));
  return file.store->create_hard_link(file.path, link.path);
}

Result<bool> hand_over_copy(const Location& file, const Manifest& manifest,
                            const std::vector<Location>& names) {
  std::vector<Location> links;
  bool has_equal_copy = false;
  for (const Location& name : names) {
    const auto other = ManifestDirectory(name).load_manifest();
    if (name.path == file.path || !other || !*other) continue;
    const bool is_link =
        file.store->is_cluster() && (*other)->copy_identity == manifest.copy_identity;
    const bool is_equal =
        (*other)->is_finished() && manifest.is_finished() &&
        (*other)->compute_digest() == manifest.compute_digest() &&
        get_file_identity((*other)->source_identity) == get_file_identity(manifest.source_identity);
    if (!is_link && !is_equal) continue;
    const auto status = name.store->get_status(name.path);
    SEAMFS_RETURN_IF_ERROR(status);
    if (!*status) continue;
    if (is_link && (*status)->identity == manifest.copy_identity) links.push_back(name);
    has_equal_copy |= is_equal;
  }
  if (links.empty()) return has_equal_copy;
  SEAMFS_RETURN_IF_ERROR(move_copy(file, manifest, links));
  SEAMFS_RETURN_IF_ERROR(file.store->remove_hard_link(file.path));
  return true;
}

Result<Location> resolve_link_copy(const Location& file) {
  if (!file.store->is_cluster()) return file;
  const auto manifest = ManifestDirectory(file).load_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (!*manifest || !is_link_manifest(**manifest)) return file;
  Location original{file.store, resolve_link_target(file, **manifest)};
  const auto status = file.store->get_status(file.path);
  const auto original_status = file.store->get_status(original.path);
  SEAMFS_RETURN_IF_ERROR(status);
  SEAMFS_RETURN_IF_ERROR(original_status);
  if (*status && *original_status && (*status)->identity == (*original_status)->identity) {
    return original;
  }
  return make_error(EBADMSG, "expected a hard link to {}", original.quote());
}

}  // namespace seamfs::copy
