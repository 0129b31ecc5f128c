#include "tools/copy/transfer/retained_entries.h"

#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/directory_copier.h"
#include "tools/copy/transfer/parallel.h"

namespace seamfs::copy {
namespace {

Status check_retained_file(const Location& file) {
  const ManifestDirectory directory(file);
  const auto manifest = directory.load_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  std::string_view problem = "has no manifest";
  if (*manifest) {
    const auto status = file.store->get_status(file.path);
    SEAMFS_RETURN_IF_ERROR(status);
    const bool is_missing = !*status && !(*manifest)->copy_identity.empty();
    if ((*manifest)->is_finished() && !is_missing) return {};
    problem = is_missing ? "is missing" : "is unfinished";
  }
  return make_error(ENODATA,
                    "its source is gone, and this copy {}. Take what you need with --salvage, and "
                    "delete it together with {}",
                    problem, directory.get_location().quote());
}

// Appends the entries of `directory`.
Status finish_retained_directory(const Location& directory, std::vector<RetainedEntry>& entries) {
  const auto old_manifest = load_directory_manifest(directory);
  SEAMFS_RETURN_IF_ERROR(old_manifest);
  if (!*old_manifest || !S_ISDIR((*old_manifest)->attributes.mode)) {
    return make_error(ENODATA, "its source is gone, and this copy is unfinished. Delete it");
  }
  DirectoryManifest manifest = **old_manifest;
  std::erase_if(manifest.entries, [&](const auto& entry) {
    return entry.second.has_contents() && is_entry_absent(directory.get_child(entry.first));
  });
  if (manifest != **old_manifest) {
    SEAMFS_RETURN_IF_ERROR(save_directory_manifest(directory, manifest));
  }
  for (const auto& [name, attributes] : manifest.entries) {
    if (!attributes.has_contents()) continue;
    entries.push_back({directory.get_child(name), S_ISDIR(attributes.mode)});
  }
  return manifest.is_unfinished ? complete_directory_copy(directory, std::move(manifest))
                                : Status{};
}

}  // namespace

void check_retained_entries(std::vector<RetainedEntry> entries, Context& context) {
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!entries[index].is_directory) continue;
    const Location directory = entries[index].location;
    const Status status = finish_retained_directory(directory, entries);
    if (!status) context.progress.report_failure(directory.quote(), status.error());
  }
  std::erase_if(entries, [](const RetainedEntry& entry) { return entry.is_directory; });
  std::ignore = run_in_parallel(entries.size(), context.options.job_count, [&](size_t index) {
    const Location& file = entries[index].location;
    const Status status = check_retained_file(file);
    if (!status) context.progress.report_failure(file.quote(), status.error());
    return Status{};
  });
}

Result<std::vector<Location>> list_copied_files(const Location& directory) {
  std::vector<Location> files;
  for (std::vector<Location> directories{directory}; !directories.empty();) {
    const Location parent = std::move(directories.back());
    directories.pop_back();
    const auto manifest = load_directory_manifest(parent);
    SEAMFS_RETURN_IF_ERROR(manifest);
    if (!*manifest) continue;
    for (const auto& [name, attributes] : (*manifest)->entries) {
      if (!attributes.has_contents()) continue;
      (S_ISDIR(attributes.mode) ? directories : files).push_back(parent.get_child(name));
    }
  }
  return files;
}

}  // namespace seamfs::copy
