#include "tools/copy/transfer/destination.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ranges>

#include "shared/common/escape.h"
#include "tools/copy/transfer/hard_links.h"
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

Result<std::unique_ptr<Destination>> Destination::open(const Location& file,
                                                       const std::string& origin,
                                                       const std::string& source_identity,
                                                       const Attributes& attributes,
                                                       Context& context) {
  auto destination = std::make_unique<Destination>(file, context);
  SEAMFS_RETURN_IF_ERROR(destination->check_size_limit(attributes.size));
  if (context.options.repairs_destination) {
    SEAMFS_RETURN_IF_ERROR(destination->directory_.repair_manifest(source_identity));
  }
  SEAMFS_RETURN_IF_ERROR(destination->take_lock());
  SEAMFS_RETURN_IF_ERROR(destination->set_manifest_lock(F_WRLCK));
  SEAMFS_RETURN_IF_ERROR(destination->check_ownership(origin, source_identity, attributes));
  Status status = destination->open_data(attributes.size);
  if (!status && status.error().code == ESTALE && destination->manifest_.copy_identity.empty()) {
    SEAMFS_RETURN_IF_ERROR(destination->reset(attributes));
    status = destination->open_data(attributes.size);
  }
  SEAMFS_RETURN_IF_ERROR(status);
  SEAMFS_RETURN_IF_ERROR(destination->set_manifest_lock(F_UNLCK));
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

Status Destination::check_ownership(const std::string& origin, const std::string& source_identity,
                                    const Attributes& attributes) {
  const auto status = file_.store->get_status(file_.path);
  SEAMFS_RETURN_IF_ERROR(status);
  auto manifest = directory_.load_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (*status && !*manifest) return make_foreign_file_error(file_);
  const bool is_new = !*manifest || (!*status && !(*manifest)->copy_identity.empty());
  if (*manifest) manifest_ = std::move(**manifest);
  if (!is_new && manifest_.origin != origin && manifest_.source_identity != source_identity) {
    return make_error(EEXIST, "refusing to overwrite {}, which is a copy of {}", file_.quote(),
                      quote_bytes(manifest_.origin));
  }
  manifest_.origin = origin;
  if (is_new) {
    manifest_.source_identity = source_identity;
    return reset(attributes);
  }
  is_uncertain_ = manifest_.state == State::kUpdating;
  if (*status) stored_attributes_ = (*status)->attributes;
  if (!context_.options.repairs_destination) return *status ? check_unchanged(**status) : Status{};
  if (!file_.store->is_file_system()) {
    if (!manifest_.upload_id.empty()) return reset(attributes);  // Its parts cannot be read.
    manifest_.copy_identity = *status ? (*status)->identity : "";
    manifest_.copy_stamp = *status ? (*status)->stamp : "";
    manifest_.assembled_digest = 0;
  }
  is_uncertain_ = true;
  manifest_.token.clear();
  ++manifest_.epoch;
  return {};
}

Status Destination::check_unchanged(const EntryStatus& status) {
  bool is_unchanged = status.stamp == manifest_.copy_stamp;
  if (manifest_.state == State::kUpdating) {
    is_unchanged = manifest_.copy_identity.empty()
                       ? status.attributes.size == 0 && file_.store->is_file_system()
                       : status.identity == manifest_.copy_identity;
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
  const bool was_read_only = file_.store->is_file_system() && geteuid() != 0 &&
                             (stored_attributes_.mode & S_IWUSR) == 0 &&
                             access != CopyAccess::kRead;
  return was_read_only && manifest_.state != State::kUpdating ? save_manifest(State::kSaved)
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
  if (file_.store->is_file_system() || !data_ || state == State::kComplete) {
    const auto status = file_.store->get_status(file_.path);
    SEAMFS_RETURN_IF_ERROR(status);
    const std::string identity = *status ? (*status)->identity : "";
    if (data_ && data_->get_traits().is_in_place && identity != data_->get_identity()) {
      return make_error(ESTALE, "{} was deleted or replaced during the copy", file_.quote());
    }
    manifest_.copy_identity = identity;
    manifest_.copy_stamp = *status && !needs_verification_ ? (*status)->stamp : "";
    stored_attributes_ = *status ? (*status)->attributes : Attributes{};
  }
  return save_state(state);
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
    SEAMFS_RETURN_IF_ERROR(save_state(State::kUpdating));
  }
  replaced_bytes_.emplace(file_, manifest_.attributes.size);
  return {};
}

Status Destination::keep_bytes(const Piece& piece, const RangeSet& ranges) {
  if (ranges.empty() || context_.options.discards_replaced_bytes) return {};
  SEAMFS_RETURN_IF_ERROR(begin_update());
  const auto byte_count = replaced_bytes_->save_ranges(piece, ranges);
  SEAMFS_RETURN_IF_ERROR(byte_count);
  context_.progress.replaced_bytes += *byte_count;
  return {};
}

Status Destination::rewind(uint64_t offset) {
  if (context_.options.shard_count > 0) {
    return make_error(EINVAL, "the source has shrunk, which needs one run without --shard");
  }
  if (stored_attributes_.is_protected && !stored_attributes_.is_sealed) {
    return make_error(EPERM, "{} is protected, and its source has shrunk; see `seamfs unprotect`",
                      file_.quote());
  }
  offset =
      get_unit_range(offset, data_->get_traits().is_in_place ? kBlockBytes : kPieceBytes).begin;
  SEAMFS_RETURN_IF_ERROR(begin_update());
  if (!context_.options.discards_replaced_bytes) {
    SEAMFS_RETURN_IF_ERROR(replaced_bytes_->save_size());
  }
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
  if (is_changed || is_uncertain_) SEAMFS_RETURN_IF_ERROR(data_->resize(manifest.attributes.size));
  const bool stays_complete = manifest_.state == State::kComplete && !is_changed &&
                              !is_uncertain_ && manifest.attributes == manifest_.attributes;
  manifest_.attributes = std::move(manifest.attributes);
  manifest_.segment_digests = std::move(manifest.segment_digests);
  manifest_.token = std::move(manifest.token);
  manifest_.is_salvaged = manifest.is_salvaged;
  is_uncertain_ = needs_verification_ = false;
  replaced_bytes_.reset();
  return stays_complete ? directory_.save_manifest(manifest_) : save_manifest(State::kSaved);
}

Status Destination::record_interruption() {
  if (manifest_.state != State::kUpdating || needs_verification_ ||
      context_.options.shard_count > 0 || !data_->get_traits().is_in_place ||
      data_->get_traits().tracks_changes) {
    return {};
  }
  return save_manifest(State::kUpdating);
}

Status Destination::copy_extended_attributes() {
  const auto& expected = manifest_.attributes.extended_attributes;
  if (manifest_.state != State::kSaved || !file_.store->is_file_system() ||
      stored_attributes_.is_sealed || expected == stored_attributes_.extended_attributes ||
      (!expected.empty() && expected == copied_extended_attributes_)) {
    return {};
  }
  SEAMFS_RETURN_IF_ERROR(check_stamp());
  SEAMFS_RETURN_IF_ERROR(file_.store->set_extended_attributes(file_.path, manifest_.attributes));
  copied_extended_attributes_ = expected;
  return save_manifest(State::kSaved);
}

Result<std::vector<Location>> Destination::complete(const std::vector<Location>& new_links) {
  std::vector<Location> refused_links;
  if (manifest_.state == State::kComplete && new_links.empty()) return refused_links;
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
  SEAMFS_RETURN_IF_ERROR(file_.store->set_attributes(file_.path, manifest_.attributes));
  SEAMFS_RETURN_IF_ERROR(save_manifest(State::kComplete));
  SEAMFS_RETURN_IF_ERROR(data_->delete_staged_data());
  return refused_links;
}

}  // namespace seamfs::copy
