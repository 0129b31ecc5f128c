#include "tools/copy/transfer/destination.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ranges>

#include "shared/common/escape.h"
#include "shared/common/survey_layout.h"
#include "tools/copy/format/attribute_values.h"
#include "tools/copy/transfer/hard_links.h"
#include "tools/copy/transfer/identity.h"
#include "tools/copy/transfer/parallel.h"
#include "tools/copy/transfer/verifier.h"

namespace seamfs::copy {
namespace {

using State = Manifest::State;

// Shards share the first lock, and hold the second while they use the manifest.
constexpr uint64_t kCopyLockSlot = 0;
constexpr uint64_t kManifestLockSlot = 1;
constexpr size_t kMaxCachedRecordCount = 8;

}  // namespace

std::unexpected<Error> make_changed_copy_error(const Location& file) {
  return make_error(EEXIST,
                    "refusing to overwrite {}, which has changed since it was copied; see `seamfs "
                    "verify`, and pass --repair to overwrite it",
                    file.quote());
}

Result<std::unique_ptr<Destination>> Destination::open(const Location& file, SourceFile& source,
                                                       const std::string& origin,
                                                       Replacement replacement, Context& context) {
  const auto source_status = source.get_status();
  SEAMFS_RETURN_IF_ERROR(source_status);
  const Attributes& attributes = source_status->attributes;
  const std::string source_identity = source.get_identity();
  auto destination = std::make_unique<Destination>(file, context);
  SEAMFS_RETURN_IF_ERROR(destination->check_size_limit(attributes.size));
  if (context.options.repairs_destination) {
    SEAMFS_RETURN_IF_ERROR(destination->directory_.repair_manifest(source_identity));
  }
  SEAMFS_RETURN_IF_ERROR(destination->take_lock());
  SEAMFS_RETURN_IF_ERROR(destination->set_manifest_lock(F_WRLCK));
  const auto relation = destination->check_ownership(source, origin, replacement, attributes);
  SEAMFS_RETURN_IF_ERROR(relation);
  Status status = destination->open_data(attributes.size);
  if (!status && status.error().code == ESTALE && destination->manifest_.copy_identity.empty()) {
    SEAMFS_RETURN_IF_ERROR(destination->reset(attributes));
    status = destination->open_data(attributes.size);
  }
  SEAMFS_RETURN_IF_ERROR(status);
  SEAMFS_RETURN_IF_ERROR(destination->set_manifest_lock(F_UNLCK));
  if (*relation == Relation::kOtherFile)
    SEAMFS_RETURN_IF_ERROR(destination->replace_file(source_identity, attributes));
  if (*relation == Relation::kSavedState)
    SEAMFS_RETURN_IF_ERROR(destination->undo_interrupted_pass());
  return destination;
}

Status Destination::take_lock() {
  // A refusal leaves nothing behind. The manifest precedes the file, so it is read second.
  const auto status = file_.store->get_status(file_.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (*status) {
    const auto manifest = directory_.load_manifest();
    SEAMFS_RETURN_IF_ERROR(manifest);
    if (!*manifest || !S_ISREG((*status)->attributes.mode)) return make_foreign_file_error(file_);
  }
  auto lock = file_.store->open_lock_file(directory_.get_location().path / "lock");
  SEAMFS_RETURN_IF_ERROR(lock);
  lock_ = std::move(*lock);
  const int type = context_.options.shard_count > 0 ? F_RDLCK : F_WRLCK;
  Status locked = lock_->set_lock(kCopyLockSlot, type, /*is_blocking=*/false);
  if (locked || locked.error().code != EAGAIN) return locked;
  fmt::print(stderr, "seamfs: waiting for another process that copies to {}\n", file_.quote());
  return lock_->set_lock(kCopyLockSlot, type, /*is_blocking=*/true);
}

Status Destination::set_manifest_lock(int type) {
  if (context_.options.shard_count == 0) return {};
  return lock_->set_lock(kManifestLockSlot, type, /*is_blocking=*/true);
}

Result<Destination::Relation> Destination::check_ownership(SourceFile& source,
                                                           const std::string& origin,
                                                           Replacement replacement,
                                                           const Attributes& attributes) {
  const auto status = file_.store->get_status(file_.path);
  SEAMFS_RETURN_IF_ERROR(status);
  auto manifest = directory_.load_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (*status && !*manifest) return make_foreign_file_error(file_);
  const bool is_new = !*manifest || (!*status && !(*manifest)->copy_identity.empty());
  if (*manifest) manifest_ = std::move(**manifest);
  if (is_new) {
    if (get_file_identity(manifest_.source_identity) != get_file_identity(source.get_identity())) {
      SEAMFS_RETURN_IF_ERROR(disown_replaced_bytes(file_));
    }
    manifest_.origin = origin;
    manifest_.source_identity = source.get_identity();
    SEAMFS_RETURN_IF_ERROR(reset(attributes));
    return Relation::kSame;
  }
  if (*status) stored_attributes_ = (*status)->attributes;
  auto relation = check_identity(source, origin, replacement);
  SEAMFS_RETURN_IF_ERROR(relation);
  manifest_.origin = origin;
  record_omitted_attributes(attributes);
  is_uncertain_ = manifest_.state == State::kUpdating;
  if (!context_.options.repairs_destination) {
    if (*status) SEAMFS_RETURN_IF_ERROR(check_unchanged(**status, source));
    return relation;
  }
  if (!file_.store->is_file_system()) {
    if (!manifest_.upload_id.empty()) {  // Its parts cannot be read.
      SEAMFS_RETURN_IF_ERROR(reset(attributes));
      return relation;
    }
    manifest_.copy_identity = *status ? (*status)->identity : "";
    manifest_.copy_stamp = *status ? (*status)->stamp : "";
    manifest_.assembled_digest = 0;
  }
  is_uncertain_ = true;
  manifest_.has_saved_state = false;
  invalidate_tokens();
  return relation;
}

Result<Destination::Relation> Destination::check_identity(SourceFile& source,
                                                          const std::string& origin,
                                                          Replacement replacement) {
  const std::string identity = source.get_identity();
  if (origin != manifest_.origin) {
    if (is_same_identity(identity, manifest_.source_identity)) {
      if (is_unique_identity(manifest_.source_identity)) return Relation::kSame;
      const auto is_moved = is_continuation(source, directory_, manifest_, context_);
      SEAMFS_RETURN_IF_ERROR(is_moved);
      if (*is_moved) {
        invalidate_tokens();
        return Relation::kSame;
      }
    }
    return make_error(EEXIST, "refusing to overwrite {}, which is a copy of {}", file_.quote(),
                      quote_bytes(manifest_.origin));
  }
  if (is_same_identity(get_file_identity(identity), get_file_identity(manifest_.source_identity)))
    return Relation::kSame;
  const auto is_continued = is_continuation(source, directory_, manifest_, context_);
  SEAMFS_RETURN_IF_ERROR(is_continued);
  // The other names of a hard link must not get this source's bytes.
  const bool has_links = file_.store->is_cluster() && !stored_attributes_.link_group.empty();
  const Attributes& old = manifest_.attributes;
  if (*is_continued && (!has_links || stored_attributes_.is_sealed)) return Relation::kSame;
  if (!*is_continued && !has_links && !context_.options.discards_replaced_bytes) {
    const auto is_restored = continues_saved_state(source, file_, manifest_, context_);
    SEAMFS_RETURN_IF_ERROR(is_restored);
    if (*is_restored) return Relation::kSavedState;
  }
  const bool is_sealed = old.is_sealed || stored_attributes_.is_sealed;
  const bool is_protected = is_sealed || old.is_protected || stored_attributes_.is_protected;
  if (!has_links && context_.options.shard_count == 0 &&
      (replacement == Replacement::kUnsealed
           ? !is_sealed
           : replacement == Replacement::kUnprotected && !is_protected)) {
    return Relation::kOtherFile;
  }
  return make_error(kOtherFileError,
                    "refusing to overwrite {}, which is the copy of another file of that name. To "
                    "keep both, rename the source or choose another destination. To drop the old "
                    "copy, delete it together with {}{}{}",
                    file_.quote(), directory_.get_location().quote(),
                    manifest_.state == State::kUpdating
                        ? ". It was interrupted, so only --salvage restores all its bytes"
                        : "",
                    is_protected ? "" : ". --allow-replacement keeps it for --undo-since");
}

// Release 0.4.0 copied only "user." attributes, and stored no applied_attributes.
void Destination::record_omitted_attributes(const Attributes& attributes) {
  if (!stored_attributes_.is_sealed) {
    manifest_.omitted_attributes.clear();
  } else if (manifest_.applied_attributes.empty() && manifest_.state != State::kUpdating) {
    for (const auto& [name, value] : attributes.extended_attributes) {
      if (is_copied_attribute(name) || stored_attributes_.extended_attributes.contains(name))
        continue;
      manifest_.omitted_attributes.insert(name);
    }
  }
  for (const std::string& name : manifest_.omitted_attributes) {
    fmt::print(stderr,
               "seamfs: {} was sealed without the extended attribute {}; see `seamfs unseal`\n",
               file_.quote(), quote_bytes(name));
  }
}

AttributeNames Destination::list_required_attributes(const Attributes& attributes) const {
  AttributeNames names = list_settable_attributes(attributes);
  for (const std::string& name : manifest_.omitted_attributes) names.erase(name);
  return names;
}

// The identity changes only once the old file's bytes are kept and removed.
Status Destination::replace_file(const std::string& source_identity, const Attributes& attributes) {
  SEAMFS_RETURN_IF_ERROR(rewind(0));
  if (context_.options.discards_replaced_bytes)
    SEAMFS_RETURN_IF_ERROR(disown_replaced_bytes(file_));
  // Those who could read the old file may have no access to the new one.
  SEAMFS_RETURN_IF_ERROR(set_attributes({S_IFREG | S_IRUSR | S_IWUSR, geteuid(), getegid()}));
  set_source_identity(source_identity);
  manifest_.attributes = attributes;
  manifest_.attributes.size = 0;
  manifest_.segment_digests.clear();
  needs_verification_ = false;
  return save_manifest(State::kUpdating);
}

Status Destination::undo_interrupted_pass() {
  const std::string time = absl::FormatTime(absl::RFC3339_full, absl::Now(), absl::UTCTimeZone());
  const uint64_t size = manifest_.attributes.size;
  SEAMFS_RETURN_IF_ERROR(rewind(size));
  fmt::print(stderr,
             "seamfs: {} has bytes beyond offset={} that its restored source lacks; they are kept "
             "for --undo-since {}\n",
             file_.quote(), size, time);
  return {};
}

Status Destination::check_unchanged(const EntryStatus& status, SourceFile& source) {
  bool is_unchanged = status.stamp == manifest_.copy_stamp;
  if (manifest_.state == State::kUpdating) {
    is_unchanged = manifest_.copy_identity.empty()
                       ? status.attributes.size == 0 && file_.store->is_file_system()
                       : status.identity == manifest_.copy_identity;
    // exFAT renumbers its inodes at each mount, and the copy may have been moved to another disk.
    if (!is_unchanged && !manifest_.copy_identity.empty() && file_.store->is_file_system() &&
        !file_.store->is_cluster()) {
      const auto is_same_copy = is_partial_copy(source, file_, manifest_, context_);
      SEAMFS_RETURN_IF_ERROR(is_same_copy);
      is_unchanged = *is_same_copy;
    }
    if (is_unchanged && file_.store->is_file_system()) {
      // A cluster's modification time can lag, and its tokens make the verification cheap.
      needs_verification_ = file_.store->is_cluster() || status.stamp != manifest_.copy_stamp;
      const auto recorded_end = find_recorded_end();
      SEAMFS_RETURN_IF_ERROR(recorded_end);
      // Another shard may have extended the file since `status` was read.
      const auto current = file_.store->get_status(file_.path);
      SEAMFS_RETURN_IF_ERROR(current);
      is_unchanged = *current && (*current)->attributes.size >= *recorded_end;
    }
  } else if (!is_unchanged) {
    // It was moved or touched, or complete() was interrupted.
    Manifest assembled = manifest_;
    assembled.upload_id.clear();
    ++assembled.assembly_count;
    assembled.assembled_digest = assembled.compute_digest();
    const auto result = verify_copy(file_, assembled, context_);
    SEAMFS_RETURN_IF_ERROR(result);
    is_unchanged = result->differences.empty();
    if (is_unchanged) {
      manifest_ = std::move(assembled);
      return save_manifest(State::kSaved);
    }
  }
  if (is_unchanged) return {};
  return make_changed_copy_error(file_);
}

Result<uint64_t> Destination::find_recorded_end() const {
  const auto records = directory_.list_records();
  SEAMFS_RETURN_IF_ERROR(records);
  const std::vector<ByteRange> segments = list_units(*records, kSegmentBytes);
  for (const ByteRange segment : std::views::reverse(segments)) {
    const auto record = directory_.load_record(segment.begin);
    SEAMFS_RETURN_IF_ERROR(record);
    if (!record->contents.written.empty()) return record->contents.written.get_bounds().end;
  }
  return 0;
}

Status Destination::reset(const Attributes& attributes) {
  const auto records = directory_.list_records();
  SEAMFS_RETURN_IF_ERROR(records);
  for (const ByteRange segment : list_units(*records, kSegmentBytes)) {
    SEAMFS_RETURN_IF_ERROR(directory_.save_record(segment.begin, {}));
  }
  manifest_ = {.attributes = attributes,
               .origin = manifest_.origin,
               .source_identity = manifest_.source_identity,
               .epoch = manifest_.epoch + 1};
  manifest_.attributes.size = 0;
  is_uncertain_ = context_.options.shard_count > 0;  // Other shards may write meanwhile.
  return save_manifest(State::kUpdating);
}

Status Destination::open_data(uint64_t expected_size) {
  const CopyOptions& options = context_.options;
  CopyAccess access = CopyAccess::kWrite;
  if (options.is_following || options.shard_count > 0) access = CopyAccess::kWriteAndReadBack;
  if (stored_attributes_.is_sealed) access = CopyAccess::kRead;
  const bool is_new = manifest_.copy_identity.empty() && manifest_.upload_id.empty();
  auto data = file_.store->open_copy(file_.path, manifest_, access, expected_size);
  SEAMFS_RETURN_IF_ERROR(data);
  data_ = std::move(*data);
  if (is_new) return save_manifest(manifest_.state);
  // Opening has changed the mode, which complete() restores.
  const bool has_lost_mode = file_.store->is_file_system() && geteuid() != 0 &&
                             (stored_attributes_.mode & (S_IWUSR | S_ISUID | S_ISGID)) != S_IWUSR &&
                             access != CopyAccess::kRead;
  return has_lost_mode && manifest_.state != State::kUpdating ? save_manifest(State::kSaved)
                                                              : Status{};
}

Status Destination::check_stamp() const {
  if (manifest_.state == State::kUpdating || context_.options.shard_count > 0) return {};
  const auto status = file_.store->get_status(file_.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if ((*status ? (*status)->stamp : "") == manifest_.copy_stamp) return {};
  return make_error(ESTALE, "another program has changed {} during the copy", file_.quote());
}

Status Destination::save_manifest(State state) {
  // An object changes only in complete(). Another one at its key must not be adopted.
  if (file_.store->is_file_system() || !data_) SEAMFS_RETURN_IF_ERROR(refresh_status());
  return save_state(state);
}

Status Destination::refresh_status() {
  const auto status = file_.store->get_status(file_.path);
  SEAMFS_RETURN_IF_ERROR(status);
  const std::string identity = *status ? (*status)->identity : "";
  if (data_ && data_->get_traits().is_in_place && identity != data_->get_identity()) {
    return make_replaced_entry_error(file_.store->get_location(file_.path));
  }
  manifest_.copy_identity = identity;
  manifest_.copy_stamp = *status && !needs_verification_ ? (*status)->stamp : "";
  stored_attributes_ = *status ? (*status)->attributes : Attributes{};
  if (file_.store->is_file_system()) {
    manifest_.applied_attributes =
        list_matching_attributes(stored_attributes_, manifest_.attributes);
  }
  return {};
}

Status Destination::save_state(State state) {
  const State old_state = std::exchange(manifest_.state, state);
  Status status = directory_.save_manifest(manifest_);
  if (!status) manifest_.state = old_state;
  return status;
}

Status Destination::check_size_limit(uint64_t size) const {
  const uint64_t limit = file_.store->get_max_file_bytes();
  if (size <= limit) return {};
  return make_error(EFBIG, "size={} exceeds the limit of {} at {}", size, limit, file_.quote());
}

void Destination::set_source_identity(const std::string& identity) {
  if (identity == manifest_.source_identity) return;
  manifest_.source_identity = identity;
  invalidate_tokens();
}

void Destination::invalidate_tokens() {
  manifest_.token.clear();
  ++manifest_.epoch;
}

Status Destination::save_record(uint64_t offset, const SegmentRecord& record) {
  SEAMFS_RETURN_IF_ERROR(directory_.save_record(offset, record));
  const std::lock_guard lock(record_mutex_);
  saved_records_[offset] = record;
  if (saved_records_.size() > kMaxCachedRecordCount) saved_records_.erase(saved_records_.begin());
  return {};
}

Result<SegmentRecord> Destination::load_record(uint64_t offset) {
  if (const std::lock_guard lock(record_mutex_); saved_records_.contains(offset)) {
    return saved_records_.at(offset);
  }
  auto record = directory_.load_record(offset);
  if (!record && record.error().code == EBADMSG && context_.options.repairs_destination) {
    return SegmentRecord{};
  }
  if (!record || is_uncertain_) return record;
  const auto digest = manifest_.segment_digests.find(offset);
  if (digest == manifest_.segment_digests.end()
          ? record->contents.written.empty()
          : digest->second == record->contents.compute_digest()) {
    return record;
  }
  return make_error(EBADMSG, "the manifest of {} is damaged at offset={}; pass --repair",
                    file_.quote(), offset);
}

Status Destination::begin_update() {
  const std::lock_guard lock(mutex_);
  if (stored_attributes_.is_sealed) {
    return make_error(EPERM, "{} is sealed, and differs from its source; see `seamfs unseal`",
                      file_.quote());
  }
  if (replaced_bytes_) return {};
  if (is_uncertain_ || context_.options.shard_count > 0) {
    SEAMFS_RETURN_IF_ERROR(set_manifest_lock(F_WRLCK));
    SEAMFS_RETURN_IF_ERROR(save_manifest(State::kUpdating));
    SEAMFS_RETURN_IF_ERROR(set_manifest_lock(F_UNLCK));
  } else if (manifest_.state != State::kUpdating) {
    SEAMFS_RETURN_IF_ERROR(check_stamp());
    manifest_.has_saved_state = context_.options.is_following && !manifest_.is_salvaged;
    SEAMFS_RETURN_IF_ERROR(save_state(State::kUpdating));
  }
  replaced_bytes_.emplace(file_, manifest_.attributes.size);
  return {};
}

Status Destination::keep_bytes(const Piece& piece, const RangeSet& ranges) {
  if (ranges.empty()) return {};
  SEAMFS_RETURN_IF_ERROR(begin_update());
  if (const std::lock_guard lock(mutex_); !has_replaced_bytes_) {
    SEAMFS_RETURN_IF_ERROR(keep_state(kMaxFileBytes));
    if (std::exchange(manifest_.has_saved_state, false)) {
      const Status status = directory_.save_manifest(manifest_);
      manifest_.has_saved_state = !status;
      SEAMFS_RETURN_IF_ERROR(status);
    }
    has_replaced_bytes_ = true;
  }
  if (context_.options.discards_replaced_bytes) return {};
  const auto byte_count = replaced_bytes_->save_ranges(piece, ranges);
  SEAMFS_RETURN_IF_ERROR(byte_count);
  context_.progress.replaced_bytes += *byte_count;
  return {};
}

Status Destination::keep_state(uint64_t removed_offset) {
  const CopyOptions& options = context_.options;
  if (options.discards_replaced_bytes || !data_->get_traits().is_readable) return {};
  EarlierState state{.attributes = manifest_.attributes, .removed_offset = removed_offset};
  if (removed_offset < kMaxFileBytes) {
    const auto segments =
        manifest_.state == State::kUpdating ? directory_.list_records() : manifest_.list_segments();
    SEAMFS_RETURN_IF_ERROR(segments);
    for (const ByteRange part :
         list_units(*segments, kSegmentBytes, {removed_offset, kMaxFileBytes})) {
      const auto record = directory_.load_checked_record(part.begin, manifest_);
      // The holes are unknown then.
      if (!record && options.repairs_destination && is_unusable_document(record.error())) return {};
      SEAMFS_RETURN_IF_ERROR(record);
      for (const ByteRange range : record->contents.written.list_ranges(part)) {
        state.written.insert(range);
      }
      state.attributes.size = std::max(state.attributes.size, record->end);
    }
    if (removed_offset > 0 && removed_offset >= state.attributes.size) return {};
  }
  // A retry of the same change has the same key.
  const uint64_t key = compute_checksum(fmt::format("{} {} {} {} {}", manifest_.get_source_key(),
                                                    manifest_.token, manifest_.compute_digest(),
                                                    removed_offset, options.shard_index));
  return save_earlier_state(file_, key, std::move(state));
}

// A file that inherits write-once gets a writable header only before its first saved byte.
Status Destination::declare_survey_header(const Attributes& attributes) {
  const auto survey = attributes.extended_attributes.find(std::string(kSurveyAttributeName));
  if (survey == attributes.extended_attributes.end() || !stored_attributes_.is_write_once ||
      !file_.store->is_cluster() ||
      stored_attributes_.extended_attributes.contains(survey->first)) {
    return {};
  }
  SEAMFS_RETURN_IF_ERROR(begin_update());
  Attributes declared = stored_attributes_;
  declared.extended_attributes.insert(*survey);
  SEAMFS_RETURN_IF_ERROR(file_.store->set_extended_attributes(file_.path, declared));
  stored_attributes_ = std::move(declared);
  return {};
}

Status Destination::set_attributes(const Attributes& attributes) {
  return file_.store->set_attributes(file_.path, attributes, data_->get_identity());
}

Status Destination::restrict_access(const Attributes& attributes) {
  const Attributes& old = manifest_.attributes;
  const bool has_other_owner = attributes.uid != old.uid || attributes.gid != old.gid;
  const bool loses_readers = (old.mode & ~attributes.mode & (S_IRGRP | S_IROTH)) != 0 ||
                             (has_other_owner && !is_world_readable(attributes.mode));
  if (!loses_readers || !file_.store->is_file_system() || stored_attributes_.is_sealed) return {};
  SEAMFS_RETURN_IF_ERROR(begin_update());
  Attributes restricted = stored_attributes_;
  restricted.mode = S_IFREG | get_initial_file_access(attributes).permissions;
  restricted.uid = attributes.uid;
  restricted.gid = attributes.gid;
  interim_attributes_ = {};
  SEAMFS_RETURN_IF_ERROR(set_attributes(restricted));
  return refresh_status();
}

Status Destination::rewind(uint64_t offset) {
  if (context_.options.shard_count > 0) {
    return make_error(EINVAL, "the source has shrunk, which needs one run without --shard");
  }
  if (stored_attributes_.is_protected && !stored_attributes_.is_sealed) {
    return make_error(EPERM, "{} is protected, and its source has shrunk; see `seamfs unprotect`",
                      file_.quote());
  }
  SEAMFS_RETURN_IF_ERROR(keep_state(offset));
  offset =
      get_unit_range(offset, data_->get_traits().is_in_place ? kBlockBytes : kPieceBytes).begin;
  SEAMFS_RETURN_IF_ERROR(begin_update());
  has_replaced_bytes_ = true;
  manifest_.has_saved_state = false;
  // The segments above `offset` have to be visited again, also after an interruption.
  manifest_.token.clear();
  SEAMFS_RETURN_IF_ERROR(save_manifest(State::kUpdating));
  is_uncertain_ = true;
  const auto records = directory_.list_records();
  SEAMFS_RETURN_IF_ERROR(records);
  for (const ByteRange part : list_units(*records, kSegmentBytes, {offset, kMaxFileBytes})) {
    SEAMFS_RETURN_IF_ERROR(
        crop_record(get_unit_range(part.begin, kSegmentBytes).begin, part.begin));
  }
  const auto size = data_->get_size();
  SEAMFS_RETURN_IF_ERROR(size);
  if (*size > offset) SEAMFS_RETURN_IF_ERROR(data_->resize(offset));
  manifest_.attributes.size = std::min(manifest_.attributes.size, offset);
  return {};
}

Status Destination::crop_record(uint64_t segment_offset, uint64_t offset) {
  auto record = load_record(segment_offset);
  SEAMFS_RETURN_IF_ERROR(record);
  if (record->end <= offset) return {};
  const ByteRange removed{offset, record->end};
  if (data_->get_traits().is_readable && !context_.options.discards_replaced_bytes) {
    const auto pieces = list_units(record->contents.written, kPieceBytes, removed);
    const auto keep_piece = [&](size_t index) -> Status {
      const BufferPool::Lease buffer = context_.buffers.acquire();
      Piece piece{pieces[index], buffer.get()};
      SEAMFS_RETURN_IF_ERROR(data_->read_available_blocks(piece, *record));
      return keep_bytes(piece, record->contents.find_intact_ranges(piece));
    };
    SEAMFS_RETURN_IF_ERROR(run_in_parallel(pieces.size(), context_.options.job_count, keep_piece));
  }
  record->contents.replace(removed, {});
  record->end = offset;
  return save_record(segment_offset, offset == segment_offset ? SegmentRecord{} : *record);
}

Status Destination::commit(Manifest manifest) {
  const bool is_changed = manifest_.state == State::kUpdating ||
                          manifest.compute_digest() != manifest_.compute_digest();
  if (manifest.attributes.size != manifest_.attributes.size) SEAMFS_RETURN_IF_ERROR(begin_update());
  if (!is_uncertain_) SEAMFS_RETURN_IF_ERROR(check_stamp());
  SEAMFS_RETURN_IF_ERROR(check_sealed_attributes(manifest.attributes));
  if (is_changed || is_uncertain_) SEAMFS_RETURN_IF_ERROR(data_->resize(manifest.attributes.size));
  const bool stays_complete = manifest_.state == State::kComplete && !is_changed &&
                              !is_uncertain_ && manifest.attributes == manifest_.attributes;
  manifest_.attributes = std::move(manifest.attributes);
  manifest_.segment_digests = std::move(manifest.segment_digests);
  manifest_.token = std::move(manifest.token);
  manifest_.is_salvaged = manifest.is_salvaged;
  manifest_.has_saved_state = false;
  is_uncertain_ = needs_verification_ = false;
  replaced_bytes_.reset();
  const bool has_replaced_bytes = std::exchange(has_replaced_bytes_, false);
  if (stays_complete) return directory_.save_manifest(manifest_);
  manifest_.is_unfinished =
      !context_.options.is_following || has_replaced_bytes || manifest_.attributes.is_sealed;
  const Status applied = apply_interim_attributes();
  SEAMFS_RETURN_IF_ERROR(save_manifest(State::kSaved));
  return applied;
}

Status Destination::check_sealed_attributes(const Attributes& attributes) const {
  if (!stored_attributes_.is_sealed) return {};
  Attributes expected = attributes;
  expected.is_protected = expected.is_write_once = false;  // A sealed file can get these.
  Status status =
      check_attributes(stored_attributes_, expected, list_required_attributes(expected));
  for (const std::string& name : list_user_attributes(manifest_.attributes)) {
    if (attributes.extended_attributes.contains(name)) continue;
    status = make_error(EBADMSG, "its source has no extended attribute {}", quote_bytes(name));
  }
  if (attributes.modification_time_ns != manifest_.attributes.modification_time_ns) {
    status = make_error(EBADMSG, "its source has another modification time");
  }
  if (status) return {};
  return make_error(EPERM, "{} is sealed, and {}; see `seamfs unseal`", file_.quote(),
                    status.error().message);
}

// A file of a cluster is copied on as it is, so it has them whenever its manifest says "saved".
Status Destination::apply_interim_attributes() {
  const Store& store = *file_.store;
  if (!store.is_cluster() && !(store.is_file_system() && context_.options.is_following)) return {};
  Attributes attributes = manifest_.attributes;
  attributes.is_sealed = false;
  attributes.mode &= ~(S_ISUID | S_ISGID);
  attributes.size = interim_attributes_.size = 0;
  interim_attributes_.modification_time_ns = attributes.modification_time_ns;
  if (attributes == interim_attributes_) return {};
  const AttributeNames names = list_settable_attributes(attributes);
  if (!check_attributes(stored_attributes_, attributes, names) ||
      list_user_attributes(stored_attributes_) != list_user_attributes(attributes)) {
    SEAMFS_RETURN_IF_ERROR(set_attributes(attributes));
  }
  interim_attributes_ = std::move(attributes);
  return {};
}

Status Destination::check_stored_attributes() const {
  if (!file_.store->is_cluster()) return check_mounted_protections();
  const Status status = check_attributes(stored_attributes_, manifest_.attributes,
                                         list_required_attributes(manifest_.attributes));
  if (status) return {};
  return make_error(EPERM, "cannot give {} its attributes: {}{}", file_.quote(),
                    status.error().message,
                    stored_attributes_.is_sealed ? "; see `seamfs unseal`" : "");
}

Status Destination::check_mounted_protections() const {
  const Status status = check_attributes(stored_attributes_, manifest_.attributes,
                                         list_protections(manifest_.attributes));
  if (status || !file_.store->is_in_cluster(file_.path)) return {};
  return make_error(EPERM, "cannot finish {}: {}{}", file_.quote(), status.error().message,
                    kMountedProtectionAdvice);
}

Status Destination::check_records() {
  const std::vector<ByteRange> segments = list_units(manifest_.list_segments(), kSegmentBytes);
  return run_in_parallel(segments.size(), context_.options.job_count, [&](size_t index) -> Status {
    if (const std::lock_guard lock(record_mutex_); saved_records_.contains(segments[index].begin)) {
      return {};
    }
    const auto record = directory_.load_checked_record(segments[index].begin, manifest_);
    if (record) return {};
    if (!is_unusable_document(record.error())) return std::unexpected(record.error());
    return make_error(EBADMSG, "{}; pass --repair", record.error().message);
  });
}

Status Destination::confirm() {
  if (manifest_.state != State::kSaved || !manifest_.is_unfinished) return {};
  manifest_.is_unfinished = false;
  return directory_.save_manifest(manifest_);
}

Status Destination::record_interruption() {
  if (manifest_.state != State::kUpdating || needs_verification_ ||
      context_.options.shard_count > 0 || !data_->get_traits().is_in_place ||
      data_->get_traits().tracks_changes) {
    return {};
  }
  return save_manifest(State::kUpdating);
}

Result<std::vector<Location>> Destination::complete(const std::vector<Location>& new_links) {
  std::vector<Location> refused_links;
  if (manifest_.state == State::kComplete && new_links.empty() && check_stored_attributes()) {
    return refused_links;
  }
  SEAMFS_CHECK(manifest_.state != State::kUpdating);
  if (manifest_.attributes.is_sealed && file_.store->is_cluster() &&
      !stored_attributes_.is_sealed) {
    const auto result = verify_copy(file_, manifest_, context_);
    SEAMFS_RETURN_IF_ERROR(result);
    if (!result->differences.empty()) {
      return make_error(EBADMSG, "{} differs from its manifest at offset={}, and is not sealed",
                        file_.quote(), result->differences.get_bounds().begin);
    }
  }
  SEAMFS_RETURN_IF_ERROR(check_stamp());
  SEAMFS_RETURN_IF_ERROR(data_->assemble(manifest_, [this](uint64_t offset) {
    return directory_.load_checked_record(offset, manifest_);
  }));
  for (const Location& link : new_links) {
    const Status status = create_link_copy(file_, manifest_, link);
    if (!status && (status.error().code == EXDEV || status.error().code == EMLINK)) {
      refused_links.push_back(link);
    } else {
      SEAMFS_RETURN_IF_ERROR(status);
    }
  }
  SEAMFS_RETURN_IF_ERROR(set_attributes(manifest_.attributes));
  SEAMFS_RETURN_IF_ERROR(refresh_status());
  const Status has_attributes = check_stored_attributes();
  manifest_.is_unfinished = !has_attributes;
  SEAMFS_RETURN_IF_ERROR(save_state(has_attributes ? State::kComplete : State::kSaved));
  SEAMFS_RETURN_IF_ERROR(has_attributes);
  SEAMFS_RETURN_IF_ERROR(data_->delete_staged_data());
  return refused_links;
}

}  // namespace seamfs::copy
