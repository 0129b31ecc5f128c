#include "tools/copy/transfer/tree_copier.h"

#include <sys/stat.h>

#include "shared/common/escape.h"
#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/directory_copier.h"
#include "tools/copy/transfer/identity.h"
#include "tools/copy/transfer/parallel.h"

namespace seamfs::copy {
namespace {

constexpr int kMaxRoundCount = 5;  // Of run_to_completion().
constexpr size_t kProbeCount = 4;  // Of copies, in each round of a follower.

// Returns the names whose stored form is that of another entry, which needs no escapes or is first.
std::vector<std::string> list_ambiguous_names(const DirectoryListing& listing, const Store& store) {
  std::vector<std::string> names;
  std::set<std::string> stored_names;
  for (const auto& [name, attributes] : listing.entries) {
    std::string stored_name = store.get_stored_name(name);
    if (stored_name == name) continue;
    if (listing.entries.contains(stored_name) ||
        !stored_names.insert(std::move(stored_name)).second) {
      names.push_back(name);
    }
  }
  return names;
}

// Reports what `listing` lacks, and removes the entries that its manifest may not have. Repairs the
// manifest of `destination`.
Status check_directory_manifests(const Location& source, const Location& destination,
                                 bool needs_manifest, DirectoryListing& listing,
                                 std::set<Path>& salvaged_directories, Context& context) {
  for (const Error& error : listing.omissions)
    context.progress.report_failure(source.quote(), error);
  std::erase_if(listing.entries, [&](const auto& entry) {
    if (!listing.recorded_names.contains(entry.first)) return false;
    const Status status = check_node_privileges(source, entry.first, entry.second);
    if (!status) context.progress.report_failure(source.quote(), status.error());
    return !status;
  });
  if (context.options.salvages_source && needs_manifest && !listing.has_manifest &&
      listing.has_reserved_name && !listing.manifest_error && !source.store->is_cluster()) {
    listing.manifest_error = {ENOENT, "its manifest is missing"};
  }
  if (listing.manifest_error && salvaged_directories.insert(source.path).second) {
    fmt::print(stderr, "seamfs: {}: it may lack entries and attributes: {}\n", source.quote(),
               escape_message(listing.manifest_error->message));
    ++context.progress.salvaged_file_count;
  }
  return context.options.repairs_destination ? repair_directory_manifest(destination) : Status{};
}

bool is_refused(const FileTask& task) {
  return !task.status && task.status.error().code == kOtherFileError;
}

// The next round finds a renamed entry under its new name. One that a manifest names must exist.
bool has_vanished(const Location& source, const Status& status, bool needs_manifest) {
  return !status && status.error().code == ENOENT && !needs_manifest && is_entry_absent(source);
}

}  // namespace

bool TreeCopier::run_round() {
  probe_copies();
  return copy_tree();
}

// A round misses a file that is renamed during its listing, and the destination may have lost what
// an earlier round has saved. So the last one checks both, and has little else to do.
bool TreeCopier::run_to_completion() {
  Progress& progress = context_.progress;
  is_completing_ = true;
  forget_copies();
  for (int round_count = 1;; ++round_count) {
    copied_directories_.clear();
    if (!copy_tree()) return false;
    if (context_.options.shard_count > 0) return true;
    if (round_count == 1) continue;
    const std::optional<Location> changed_directory = find_changed_directory();
    if (!changed_directory && (!has_new_copy_ || round_count == kMaxRoundCount)) break;
    if (round_count < kMaxRoundCount) continue;
    progress.report_failure(
        changed_directory->quote(),
        {EAGAIN, fmt::format("its entries are still changing after {} rounds, so "
                             "the copy may lack some. Repeat the command",
                             kMaxRoundCount)});
    return false;
  }
  const uint64_t old_failure_count = progress.failure_count;
  check_retained_entries(std::move(retained_entries_), context_);
  return progress.failure_count == old_failure_count;
}

std::optional<Location> TreeCopier::find_changed_directory() {
  for (const ListedDirectory& directory : listed_directories_) {
    if (directory.stamp.empty()) continue;
    const auto status = source_.store->get_status(directory.source.path);
    if (!status || !*status || (*status)->stamp != directory.stamp) return directory.source;
  }
  return has_vanished_entry_ ? std::optional(source_) : std::nullopt;
}

void TreeCopier::probe_copies() {
  const auto& states = states_.get_states();
  auto entry = states.upper_bound(last_probed_path_);
  for (size_t count = std::min(kProbeCount, states.size()); count > 0; --count, ++entry) {
    if (entry == states.end()) entry = states.begin();
    last_probed_path_ = entry->first;
    const FileState& state = entry->second;
    if (!is_copy_unchanged({destination_.store, state.copy_path}, state)) return forget_copies();
  }
}

void TreeCopier::forget_copies() {
  has_last_round_succeeded_ = false;
  states_.get_states().clear();
  copied_directories_.clear();
}

bool TreeCopier::copy_tree() {
  Progress& progress = context_.progress;
  const uint64_t old_failure_count = progress.failure_count;
  destination_inode_number_ = 0;
  listed_directories_.clear();
  retained_entries_.clear();
  has_vanished_entry_ = has_new_copy_ = false;
  const auto attributes = find_entry(source_);
  if (!attributes) {
    progress.report_failure(source_.quote(), attributes.error());
  } else if (!*attributes) {
    progress.report_failure(source_.quote(), {ENOENT, "no such file or directory"});
  } else if (S_ISLNK((*attributes)->mode)) {
    progress.report_failure(source_.quote(), {ELOOP, "it is a symbolic link; name its target"});
  } else if (!(*attributes)->has_contents()) {
    progress.report_failure(source_.quote(), {EINVAL, "it is a special file; name its directory"});
  } else {
    const auto status = source_.store->get_status(source_.path).value_or(std::nullopt);
    add_entry(source_, destination_, **attributes, status ? status->stamp : "",
              /*needs_manifest=*/false);
  }
  std::set<Path> listed_paths;
  for (const FileTask& task : files_) listed_paths.insert(task.source.path);
  std::erase_if(states_.get_states(),
                [&](const auto& entry) { return !listed_paths.contains(entry.first); });
  if (destination_.store->is_cluster()) plan_links();
  {
    const std::jthread recent_changes =
        is_completing_
            ? std::jthread()
            : start_copying_recent_changes(listed_directories_, states_, recent_context_);
    copy_files([](const FileTask& task) { return task.needs_copy == true; });
  }
  replace_moved_files();
  std::set<Path> refused_links;
  for (const FileTask& task : files_) {
    for (const Location& link : task.refused_links) refused_links.insert(link.path);
  }
  copy_files([&](const FileTask& task) { return refused_links.contains(task.destination.path); });
  for (const FileTask& task : std::exchange(files_, {})) {
    if (is_refused(task)) progress.report_failure(task.source.quote(), task.status.error());
    has_new_copy_ |= task.is_new_copy;
    has_vanished_entry_ |= task.has_vanished;
  }
  for (const auto& [directory, manifest] : std::exchange(directories_, {})) {
    if (const Status status = complete_directory_copy(directory, manifest); !status) {
      progress.report_failure(directory.quote(), status.error());
    }
  }
  has_last_round_succeeded_ = progress.failure_count == old_failure_count;
  if (!has_last_round_succeeded_) copied_directories_.clear();
  return has_last_round_succeeded_;
}

void TreeCopier::copy_files(const std::function<bool(const FileTask&)>& is_selected) {
  const auto count_pending_bytes = [&](const FileTask& task) -> uint64_t {
    return context_.options.is_following || task.was_saved ? 0 : task.attributes.size;
  };
  std::vector<FileTask*> tasks;
  uint64_t byte_count = 0;
  for (FileTask& task : files_) {
    if (!is_selected(task)) continue;
    tasks.push_back(&task);
    byte_count += count_pending_bytes(task);
  }
  PendingBytes pending(context_.progress, byte_count);
  std::ignore = run_in_parallel(tasks.size(), context_.options.job_count, [&](size_t index) {
    pending.subtract(count_pending_bytes(*tasks[index]));
    run_task(*tasks[index]);
    return Status{};
  });
}

void TreeCopier::run_task(FileTask& task) {
  states_.run_task(task, /*is_blocking=*/true, [&] {
    return is_completing_ ? complete_file(task, context_) : follow_file(task, context_);
  });
  if (task.status) return;
  if (has_vanished(task.source, task.status, task.needs_manifest)) {
    task.has_vanished = true;
  } else if (!is_refused(task)) {
    context_.progress.report_failure(task.source.quote(), task.status.error());
  }
}

void TreeCopier::replace_moved_files() {
  if (context_.options.shard_count > 0 || std::ranges::none_of(files_, is_refused)) return;
  std::optional<std::vector<Location>> copied_files;
  std::set<std::string> saved_identities;
  const auto is_kept_elsewhere = [&](const Location& file) -> Result<bool> {
    const auto manifest = ManifestDirectory(file).load_manifest();
    SEAMFS_RETURN_IF_ERROR(manifest);
    if (!*manifest || (*manifest)->attributes.is_sealed) return false;
    const auto status = file.store->get_status(file.path);
    SEAMFS_RETURN_IF_ERROR(status);
    const bool is_saved =
        saved_identities.contains(get_file_identity((*manifest)->source_identity));
    const bool has_links = !(*manifest)->attributes.link_group.empty() ||
                           (*status && !(*status)->attributes.link_group.empty());
    if (!has_links || listed_directories_.empty()) return is_saved;
    if (!copied_files) {
      auto files = list_copied_files(destination_);
      SEAMFS_RETURN_IF_ERROR(files);
      copied_files = std::move(*files);
    }
    const auto has_other_name = hand_over_copy(file, **manifest, *copied_files);
    SEAMFS_RETURN_IF_ERROR(has_other_name);
    return is_saved || *has_other_name;
  };
  // Each replacement may free another name, as after a rotation of logs.
  for (bool has_progress = true; has_progress;) {
    for (const auto& [path, state] : states_.get_states())
      saved_identities.insert(state.file_identity);
    std::set<const FileTask*> selected_tasks;
    for (FileTask& task : files_) {
      if (!is_refused(task) || task.replacement == Replacement::kUnsealed) continue;
      const auto is_kept = is_kept_elsewhere(task.destination);
      if (!is_kept) task.status = make_error(kOtherFileError, "{}", is_kept.error().message);
      if (is_kept != true) continue;
      task.replacement = Replacement::kUnsealed;
      selected_tasks.insert(&task);
    }
    copy_files([&](const FileTask& task) { return selected_tasks.contains(&task); });
    has_progress = !selected_tasks.empty();
  }
}

void TreeCopier::add_entry(const Location& source, const Location& destination,
                           const Attributes& attributes, const std::string& stamp,
                           bool needs_manifest) {
  if (S_ISREG(attributes.mode)) {
    const bool was_saved = states_.get_states().contains(source.path);
    files_.push_back(
        {{source, destination, attributes, was_saved},
         was_saved,
         stamp,
         needs_manifest,
         context_.options.allows_replacement ? Replacement::kUnprotected : Replacement::kNone});
  } else if (S_ISDIR(attributes.mode)) {
    const Status status = add_directory(source, destination, needs_manifest);
    if (has_vanished(source, status, needs_manifest)) {
      has_vanished_entry_ = true;
    } else if (!status) {
      context_.progress.report_failure(source.quote(), status.error());
    }
  }
}

Status TreeCopier::add_directory(const Location& source, const Location& destination,
                                 bool needs_manifest) {
  auto listing = list_entries(source, /*uses_manifests=*/!source.store->is_cluster(),
                              context_.options.salvages_source);
  SEAMFS_RETURN_IF_ERROR(listing);
  if (is_destination(source, listing->inode_number)) {
    return make_error(EINVAL, "the destination {} is the source or lies in it",
                      destination_.quote());
  }
  SEAMFS_RETURN_IF_ERROR(check_directory_manifests(source, destination, needs_manifest, *listing,
                                                   salvaged_directories_, context_));
  if (needs_manifest && !listing->has_manifest && !listing->manifest_error) {
    return make_error(ENOENT,
                      "it was not copied, or its manifests with its holes are missing. Copy it by "
                      "itself to take it as plain files");
  }
  if (const Status status = check_reserved_name(source, *listing); !status) {
    context_.progress.report_failure(source.get_child(kManifestDirectoryName).quote(),
                                     status.error());
  }
  for (const std::string& name : list_ambiguous_names(*listing, *destination.store)) {
    context_.progress.report_failure(source.get_child(name).quote(),
                                     {EEXIST, "another name has the same key; rename one of them"});
    listing->entries.erase(name);
  }
  if (listing->has_vanished_entry) has_vanished_entry_ = true;
  std::optional<DirectoryManifest> manifest;
  DirectoryManifest outline{.attributes = listing->attributes,
                            .source_identity = listing->identity};
  for (const auto& [name, attributes] : listing->entries) {
    outline.entries[name] =
        attributes.has_contents() ? Attributes{attributes.mode & S_IFMT} : attributes;
  }
  if (std::exchange(copied_directories_[source.path], outline) != outline) {
    const auto relation =
        check_directory_identity(source, *listing, destination,
                                 /*may_be_shared=*/source.path == source_.path, context_.options);
    SEAMFS_RETURN_IF_ERROR(relation);
    // A successful round has shown that the files of those names continue their copies too.
    const bool records_identity =
        *relation == DirectoryRelation::kSame ||
        (*relation == DirectoryRelation::kContinuation && has_last_round_succeeded_);
    if (*relation == DirectoryRelation::kContinuation && !records_identity) {
      copied_directories_.erase(source.path);
    }
    auto created =
        context_.options.shard_count > 0
            ? prepare_directory(destination, listing->attributes)
            : create_directory_copy(*listing, destination, records_identity, context_.progress);
    SEAMFS_RETURN_IF_ERROR(created);
    if (context_.options.shard_count == 0) manifest = std::move(*created);
  }
  for (const auto& [name, attributes] : listing->entries) {
    if (manifest && has_other_type(*manifest, name, attributes)) continue;
    add_entry(source.get_child(name), destination.get_child(name), attributes,
              listing->entry_stamps[name], listing->recorded_names.contains(name));
  }
  listed_directories_.push_back(
      {source, destination, listing->stamp, std::move(listing->entry_stamps)});
  if (!manifest) return {};
  for (const auto& [name, attributes] : manifest->entries) {
    if (!is_completing_ || !attributes.has_contents() || listing->entries.contains(name)) continue;
    retained_entries_.push_back({destination.get_child(name), S_ISDIR(attributes.mode)});
  }
  directories_.emplace_back(destination, std::move(*manifest));
  return {};
}

bool TreeCopier::is_destination(const Location& source, uint64_t inode_number) {
  if (inode_number == 0 || !destination_.store->is_file_system()) return false;
  if (destination_inode_number_ == 0) {
    const auto status = destination_.store->get_status(destination_.path);
    if (status && *status) destination_inode_number_ = (*status)->inode_number;
  }
  return inode_number == destination_inode_number_ &&
         is_same_cluster_directory(source, destination_);
}

void TreeCopier::plan_links() {
  std::vector<PlannedFile*> files;
  files.reserve(files_.size());
  for (FileTask& task : files_) files.push_back(&task);
  plan_hard_links(files, destination_, context_);
  for (const FileTask& task : files_) {
    if (!task.needs_copy) {
      context_.progress.report_failure(task.source.quote(), task.needs_copy.error());
    }
  }
}

}  // namespace seamfs::copy
