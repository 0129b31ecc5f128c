#include "tools/copy/transfer/file_task.h"

#include "tools/copy/transfer/file_copier.h"
#include "tools/copy/transfer/identity.h"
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

uint64_t compute_copy_digest(const Manifest& manifest) {
  return compute_checksum(serialize_document(Manifest{.state = manifest.state,
                                                      .attributes = manifest.attributes,
                                                      .segment_digests = manifest.segment_digests,
                                                      .copy_stamp = manifest.copy_stamp}));
}

Status open_destination(FileTask& task, SourceFile& source, Context& context) {
  auto destination =
      Destination::open(task.destination, source, task.source.store->get_origin(task.source.path),
                        task.replacement, context);
  SEAMFS_RETURN_IF_ERROR(destination);
  task.state.destination = std::move(*destination);
  return {};
}

void record_state(FileTask& task, const SourceFile& source) {
  FileState& state = task.state;
  const Manifest& manifest = state.destination->get_manifest();
  state.copy_path = task.destination.path;
  state.file_identity = get_file_identity(source.get_identity());
  state.listed_stamp = task.listed_stamp;
  state.attributes = manifest.attributes;
  state.token = manifest.token;
  state.copy_digest = compute_copy_digest(manifest);
}

// The last pass has found no change. Returns false if the completion is postponed.
Result<bool> finish_copy(FileTask& task, Context& context) {
  Destination& destination = *task.state.destination;
  const Manifest& manifest = destination.get_manifest();
  if (context.options.is_following) {
    if (!is_ready_for_completion(manifest.attributes, *task.destination.store)) {
      SEAMFS_RETURN_IF_ERROR(destination.confirm());
      return false;
    }
    if (manifest.state != Manifest::State::kComplete) ++context.progress.file_count;
  }
  if (!task.new_links.empty() && manifest.attributes.link_group != task.attributes.link_group) {
    return make_error(EAGAIN, "its hard links have changed during the copy. Repeat the command");
  }
  auto refused_links = destination.complete(task.new_links);
  SEAMFS_RETURN_IF_ERROR(refused_links);
  task.refused_links = *std::move(refused_links);
  return true;
}

Status run_last_passes(FileTask& task, SourceFile& source, Context& context) {
  Destination& destination = *task.state.destination;
  for (int pass_count = 1; pass_count <= kMaxPassCount; ++pass_count) {
    const auto is_current = run_copy_pass(source, destination, context);
    SEAMFS_RETURN_IF_ERROR(is_current);
    if (context.options.shard_count > 0) return {};
    if (*is_current) {
      SEAMFS_RETURN_IF_ERROR(destination.check_records());
      const auto is_complete = finish_copy(task, context);
      SEAMFS_RETURN_IF_ERROR(is_complete);
      if (!*is_complete && task.is_new_copy) {
        fmt::print(stderr, "seamfs: {} is saved in pieces; a run without --follow assembles it\n",
                   task.destination.quote());
      }
      return {};
    }
    if (pass_count > 1 && !destination.get_manifest().is_unfinished && task.new_links.empty()) {
      if (task.is_new_copy) {
        fmt::print(stderr, "seamfs: {} is still being written, and is saved as of now\n",
                   task.source.quote());
      }
      return destination.check_records();
    }
  }
  return make_error(EAGAIN, "it is still changing after {} passes. Repeat the command{}",
                    kMaxPassCount, context.options.is_following ? "" : ", or use --follow");
}

}  // namespace

Status follow_file(FileTask& task, Context& context) {
  FileState& state = task.state;
  const bool seems_current = state.has_copy() && !state.destination && task.new_links.empty() &&
                             task.listed_stamp == state.listed_stamp;
  // The stamp of a copy does not cover its manifest.
  const bool has_exact_stamp = task.source.store->is_cluster();
  if (seems_current && has_exact_stamp && task.attributes.is_sealed) return {};
  const auto source = open_source(task.source, task.needs_manifest, context);
  SEAMFS_RETURN_IF_ERROR(source);
  if (get_file_identity((*source)->get_identity()) != state.file_identity) {
    state = {};
  } else if (seems_current) {
    // A writer whose clock is behind does not raise the modification time.
    const auto changes = (*source)->list_changes(kWholeFile, state.token, kSegmentBytes);
    SEAMFS_RETURN_IF_ERROR(changes);
    const auto status = (*source)->get_status();
    SEAMFS_RETURN_IF_ERROR(status);
    if (changes->ranges.empty() && changes->removed_offset >= status->attributes.size &&
        status->attributes == state.attributes) {
      return {};
    }
  }
  if (!state.destination) SEAMFS_RETURN_IF_ERROR(open_destination(task, **source, context));
  auto is_current = run_copy_pass(**source, *state.destination, context);
  // The source may have lost its name by the next round, so its open file confirms the copy now.
  if (is_current == false && state.destination->get_manifest().is_unfinished) {
    is_current = run_copy_pass(**source, *state.destination, context);
  }
  SEAMFS_RETURN_IF_ERROR(is_current);
  const auto is_complete = *is_current ? finish_copy(task, context) : false;
  SEAMFS_RETURN_IF_ERROR(is_complete);
  record_state(task, **source);
  if (*is_complete) state.destination.reset();
  return {};
}

Status complete_file(FileTask& task, Context& context) {
  FileState& state = task.state;
  task.is_new_copy = !state.has_copy() || !is_copy_unchanged(task.destination, state);
  if (!task.is_new_copy && task.listed_stamp == state.listed_stamp && task.new_links.empty()) {
    return {};
  }
  const auto source = open_source(task.source, task.needs_manifest, context);
  SEAMFS_RETURN_IF_ERROR(source);
  SEAMFS_RETURN_IF_ERROR((*source)->save_writes());
  SEAMFS_RETURN_IF_ERROR(open_destination(task, **source, context));
  SEAMFS_RETURN_IF_ERROR(run_last_passes(task, **source, context));
  if (!state.has_copy() && !context.options.is_following) ++context.progress.file_count;
  record_state(task, **source);
  state.destination.reset();
  return {};
}

bool is_copy_unchanged(const Location& copy, const FileState& state) {
  const auto manifest = ManifestDirectory(copy).load_manifest();
  if (!manifest || !*manifest || compute_copy_digest(**manifest) != state.copy_digest) return false;
  const auto status = copy.store->get_status(copy.path);
  return status && (*status ? (*status)->stamp : "") == (*manifest)->copy_stamp;
}

}  // namespace seamfs::copy
