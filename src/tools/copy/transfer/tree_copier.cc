#include "tools/copy/transfer/tree_copier.h"

#include <sys/stat.h>

#include "shared/common/escape.h"
#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/directory_copier.h"
#include "tools/copy/transfer/file_copier.h"
#include "tools/copy/transfer/parallel.h"
#include "tools/copy/transfer/source.h"

namespace seamfs::copy {
namespace {

constexpr int kMaxPassCount = 4;
// Each assembly of an S3 object copies all of it within the server.
constexpr std::chrono::minutes kAssemblyDelay{10};

bool is_ready_for_completion(const Attributes& attributes, const Store& destination) {
  const auto age = std::chrono::system_clock::now() -
                   std::chrono::sys_time<Duration>(
                       Duration(std::max<int64_t>(attributes.modification_time_ns, 0)));
  return destination.is_file_system() || attributes.is_sealed || attributes.size <= kPieceBytes ||
         age > kAssemblyDelay;
}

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
                                 bool needs_manifest, DirectoryListing& listing, Context& context) {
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
  if (listing.manifest_error) {
    fmt::print(stderr, "seamfs: {}: it may lack entries and attributes: {}\n", source.quote(),
               escape_message(listing.manifest_error->message));
    ++context.progress.salvaged_file_count;
  }
  return context.options.repairs_destination ? repair_directory_manifest(destination) : Status{};
}

}  // namespace

bool TreeCopier::run_round() {
  Progress& progress = context_.progress;
  const uint64_t old_failure_count = progress.failure_count;
  destination_inode_number_ = 0;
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
    add_entry(source_, destination_, **attributes, /*needs_manifest=*/false);
  }
  states_.clear();
  if (destination_.store->is_cluster()) plan_links();
  copy_files([](const FileTask& task) { return task.needs_copy == true; });
  std::set<Path> refused_links;
  for (const FileTask& task : files_) {
    for (const Location& link : task.refused_links) refused_links.insert(link.path);
  }
  copy_files([&](const FileTask& task) { return refused_links.contains(task.destination.path); });
  for (FileTask& task : std::exchange(files_, {})) {
    if (task.needs_copy == true) states_[task.source.path] = std::move(task.state);
  }
  for (const auto& [directory, manifest] : std::exchange(directories_, {})) {
    if (const Status status = complete_directory_copy(directory, manifest); !status) {
      progress.report_failure(directory.quote(), status.error());
    }
  }
  if (progress.failure_count == old_failure_count) return true;
  copied_directories_.clear();
  return false;
}

void TreeCopier::copy_files(const std::function<bool(const FileTask&)>& is_selected) {
  std::vector<FileTask*> tasks;
  uint64_t byte_count = 0;
  for (FileTask& task : files_) {
    if (!is_selected(task)) continue;
    tasks.push_back(&task);
    byte_count += task.attributes.size;
  }
  const bool is_following = context_.options.is_following;
  PendingBytes pending(context_.progress, is_following ? 0 : byte_count);
  std::ignore = run_in_parallel(tasks.size(), context_.options.job_count, [&](size_t index) {
    FileTask& task = *tasks[index];
    if (!is_following) pending.subtract(task.attributes.size);
    if (const Status status = is_following ? follow_file(task) : copy_file(task); !status) {
      context_.progress.report_failure(task.source.quote(), status.error());
      task.state = {};
    }
    return Status{};
  });
}

void TreeCopier::add_entry(const Location& source, const Location& destination,
                           const Attributes& attributes, bool needs_manifest) {
  Status status;
  if (S_ISREG(attributes.mode)) {
    FileState& state = states_[source.path];
    const bool has_copy = state.destination != nullptr || !state.source_stamp.empty();
    files_.push_back(
        {{source, destination, attributes, has_copy}, std::move(state), needs_manifest});
  } else if (S_ISDIR(attributes.mode)) {
    status = add_directory(source, destination, needs_manifest);
  }
  if (!status) context_.progress.report_failure(source.quote(), status.error());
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
  SEAMFS_RETURN_IF_ERROR(
      check_directory_manifests(source, destination, needs_manifest, *listing, context_));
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
  std::optional<DirectoryManifest> manifest;
  DirectoryManifest outline{.attributes = listing->attributes};
  for (const auto& [name, attributes] : listing->entries) {
    outline.entries[name] =
        attributes.has_contents() ? Attributes{attributes.mode & S_IFMT} : attributes;
  }
  if (context_.options.shard_count > 0) {
    SEAMFS_RETURN_IF_ERROR(prepare_directory(destination, listing->attributes));
  } else if (std::exchange(copied_directories_[source.path], outline) != outline) {
    auto created = create_directory_copy(*listing, destination, context_.progress);
    SEAMFS_RETURN_IF_ERROR(created);
    manifest = std::move(*created);
  }
  for (const auto& [name, attributes] : listing->entries) {
    if (manifest && has_other_type(*manifest, name, attributes)) continue;
    add_entry(source.get_child(name), destination.get_child(name), attributes,
              listing->recorded_names.contains(name));
  }
  if (manifest) directories_.emplace_back(destination, std::move(*manifest));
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
  plan_hard_links(files, context_);
  for (const FileTask& task : files_) {
    if (!task.needs_copy) {
      context_.progress.report_failure(task.source.quote(), task.needs_copy.error());
    }
  }
}

Status TreeCopier::complete_file(FileTask& task, Destination& destination) {
  if (!task.new_links.empty() &&
      destination.get_manifest().attributes.link_group != task.attributes.link_group) {
    return make_error(EAGAIN, "its hard links have changed during the copy. Repeat the command");
  }
  auto refused_links = destination.complete(task.new_links);
  SEAMFS_RETURN_IF_ERROR(refused_links);
  task.refused_links = *std::move(refused_links);
  return {};
}

Result<std::unique_ptr<Destination>> TreeCopier::open_destination(const FileTask& task,
                                                                  SourceFile& source) {
  const auto status = source.get_status();
  SEAMFS_RETURN_IF_ERROR(status);
  return Destination::open(task.destination, task.source.store->get_origin(task.source.path),
                           source.get_identity(), status->attributes, context_);
}

Status TreeCopier::copy_file(FileTask& task) {
  const auto source = open_source(task.source, task.needs_manifest, context_);
  SEAMFS_RETURN_IF_ERROR(source);
  SEAMFS_RETURN_IF_ERROR((*source)->save_writes());
  const auto destination = open_destination(task, **source);
  SEAMFS_RETURN_IF_ERROR(destination);
  for (int pass_count = 0; pass_count < kMaxPassCount; ++pass_count) {
    const auto is_current = run_copy_pass(**source, **destination, context_);
    SEAMFS_RETURN_IF_ERROR(is_current);
    if (context_.options.shard_count == 0) {
      if (!*is_current) continue;
      SEAMFS_RETURN_IF_ERROR(complete_file(task, **destination));
    }
    ++context_.progress.file_count;
    return {};
  }
  return make_error(EAGAIN,
                    "it is still changing after {} passes. Repeat the command, or use --follow",
                    kMaxPassCount);
}

Status TreeCopier::follow_file(FileTask& task) {
  FileState& state = task.state;
  const auto source = open_source(task.source, task.needs_manifest, context_);
  if (!source && source.error().code == ENOENT && task.source.store->is_cluster()) return {};
  SEAMFS_RETURN_IF_ERROR(source);
  const auto status = (*source)->get_status();
  SEAMFS_RETURN_IF_ERROR(status);
  if (!state.destination && status->stamp == state.source_stamp && task.new_links.empty()) {
    if (status->attributes.is_sealed) return {};
    // A writer whose clock is behind does not raise the modification time.
    const auto changes = (*source)->list_changes(kWholeFile, state.token, kSegmentBytes);
    SEAMFS_RETURN_IF_ERROR(changes);
    if (changes->ranges.empty() && changes->removed_offset >= status->attributes.size) return {};
  }
  if (!state.destination) {
    auto destination = open_destination(task, **source);
    SEAMFS_RETURN_IF_ERROR(destination);
    state.destination = std::move(*destination);
  }
  const auto is_current = run_copy_pass(**source, *state.destination, context_);
  SEAMFS_RETURN_IF_ERROR(is_current);
  const Manifest& manifest = state.destination->get_manifest();
  if (!*is_current || !is_ready_for_completion(manifest.attributes, *task.destination.store)) {
    return state.destination->copy_extended_attributes();
  }
  if (manifest.state != Manifest::State::kComplete) ++context_.progress.file_count;
  SEAMFS_RETURN_IF_ERROR(complete_file(task, *state.destination));
  state = {nullptr, status->stamp, manifest.token};
  return {};
}

}  // namespace seamfs::copy
