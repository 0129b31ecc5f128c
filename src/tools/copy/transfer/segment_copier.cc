#include "tools/copy/transfer/segment_copier.h"

#include "shared/common/survey_layout.h"
#include "tools/copy/transfer/parallel.h"

namespace seamfs::copy {
namespace {

// Precedes the token of a segment whose source was damaged, so that no source accepts it.
constexpr const char* kDamagedTokenPrefix = "damaged ";

bool is_subset(const RangeSet& subset, const RangeSet& superset, ByteRange window) {
  return std::ranges::all_of(subset.list_ranges(window),
                             [&](ByteRange range) { return superset.contains(range); });
}

// A piece with a buffer of its own, for the rare reads that need two pieces at once.
struct OwnedPiece {
  explicit OwnedPiece(ByteRange range)
      : buffer(std::make_unique_for_overwrite<std::byte[]>(range.size())),
        piece{range, buffer.get()} {}

  std::unique_ptr<std::byte[]> buffer;
  Piece piece;
};

}  // namespace

SegmentCopier::SegmentCopier(SourceFile& source, Destination& destination, uint64_t offset,
                             uint64_t file_size, PendingBytes& pending, Context& context)
    : source_(source),
      destination_(destination),
      data_(destination.get_data()),
      traits_(data_.get_traits()),
      segment_(get_unit_range(offset, kSegmentBytes)),
      range_{segment_.begin, std::min(segment_.end, file_size)},
      pending_(pending),
      context_(context) {}

Result<Contents> SegmentCopier::run() {
  auto record = destination_.load_record(segment_.begin);
  SEAMFS_RETURN_IF_ERROR(record);
  record_ = old_record_ = std::move(*record);
  if (old_record_.end > range_.end) return request_rewind(range_.end);
  if (range_.empty()) return Contents{};
  auto tasks = list_tasks();
  SEAMFS_RETURN_IF_ERROR(tasks);
  if (destination_.needs_verification()) SEAMFS_RETURN_IF_ERROR(verify_retained_bytes(*tasks));
  uint64_t skipped_bytes = range_.size();
  for (const PieceTask& task : *tasks) skipped_bytes -= task.range.size();
  pending_.subtract(skipped_bytes);
  if (tasks->empty()) return std::move(record_.contents);

  const size_t job_count = context_.options.job_count;
  SEAMFS_RETURN_IF_ERROR(run_in_parallel(
      tasks->size(), job_count, [&](size_t index) { return copy_piece((*tasks)[index]); }));
  std::erase_if(*tasks, [](const PieceTask& task) {
    return !task.is_written && !task.may_have_unrecorded_bytes;
  });
  if (!tasks->empty()) SEAMFS_RETURN_IF_ERROR(data_.sync());
  if (!traits_.checks_writes) {
    SEAMFS_RETURN_IF_ERROR(run_in_parallel(
        tasks->size(), job_count, [&](size_t index) { return read_back((*tasks)[index].range); }));
  }
  // A record that gets the manifest's digest back changes no state, so a sealed copy permits it.
  const auto& digests = destination_.get_manifest().segment_digests;
  const auto digest = digests.find(segment_.begin);
  const bool is_repaired = context_.options.repairs_destination && digest != digests.end() &&
                           digest->second == record_.contents.compute_digest();
  if (record_.contents != old_record_.contents && !is_repaired) {
    SEAMFS_RETURN_IF_ERROR(destination_.begin_update());
  }
  // The next run reads a damaged segment again, and so reports the damage or finds it gone.
  if (source_.list_damage().value_or(RangeSet()).overlaps(segment_)) {
    record_.token.insert(0, kDamagedTokenPrefix);
  }
  SEAMFS_RETURN_IF_ERROR(update_copy_token());
  SEAMFS_RETURN_IF_ERROR(destination_.save_record(segment_.begin, record_));
  return std::move(record_.contents);
}

Result<std::vector<SegmentCopier::PieceTask>> SegmentCopier::list_tasks() {
  const uint64_t unit = traits_.is_in_place ? kChunkBytes : kPieceBytes;
  const std::string source_key = destination_.get_manifest().get_source_key();
  const std::string token = old_record_.source_key == source_key ? old_record_.token : "";
  // --repair changes the key, so this also holds while an interrupted repair is resumed.
  may_be_damaged_ = destination_.is_uncertain() && old_record_.source_key != source_key;
  auto changes = source_.list_changes(segment_, token, unit);
  SEAMFS_RETURN_IF_ERROR(changes);
  repeats_salvage_ = token == kDamagedTokenPrefix + changes->token;
  record_.source_key = source_key;
  record_.token = changes->token;
  record_.end = range_.end;
  RangeSet& candidates = changes->ranges;

  // The old token can include writes beyond the size that its pass had seen.
  if (!token.empty() && old_record_.end < range_.end) {
    const auto tail = source_.list_changes({old_record_.end, range_.end}, "", unit);
    SEAMFS_RETURN_IF_ERROR(tail);
    insert_ranges(tail->ranges, candidates);
    // An uploaded piece has a length.
    changes->removed_offset =
        std::min(changes->removed_offset, get_unit_range(old_record_.end, unit).begin);
  }
  const ByteRange removed = range_.intersect({changes->removed_offset, kMaxFileBytes});
  RangeSet stored_data;
  if (destination_.is_uncertain() && traits_.is_in_place) {
    auto data = data_.list_data(range_, unit);
    SEAMFS_RETURN_IF_ERROR(data);
    stored_data = std::move(*data);
    // Another program may have turned recorded bytes into a hole.
    if (may_be_damaged_ || destination_.needs_verification()) {
      insert_ranges(old_record_.contents.written, stored_data);
    }
  }
  for (const RangeSet* ranges : {&old_record_.contents.written, &stored_data}) {
    for (const ByteRange range : ranges->list_ranges(removed)) {
      candidates.insert(align_range(range, unit));
    }
  }

  std::vector<PieceTask> tasks;
  for (const ByteRange piece : list_units(candidates, kPieceBytes, range_)) {
    const std::vector<ByteRange> parts = candidates.list_ranges(piece);
    const ByteRange range{parts.front().begin, parts.back().end};
    tasks.push_back({range, stored_data.overlaps(range)});
  }
  return tasks;
}

Status SegmentCopier::verify_retained_bytes(const std::vector<PieceTask>& tasks) {
  ChangeList changes{.removed_offset = 0};
  if (traits_.tracks_changes) {
    auto listed = data_.list_changes(segment_, old_record_.copy_token, kChunkBytes);
    SEAMFS_RETURN_IF_ERROR(listed);
    changes = std::move(*listed);
  } else {
    auto stored_data = data_.list_data(range_, kChunkBytes);
    SEAMFS_RETURN_IF_ERROR(stored_data);
    insert_ranges(*stored_data, changes.ranges);
  }
  RangeSet& ranges = changes.ranges;
  for (const ByteRange range :
       old_record_.contents.written.list_ranges({changes.removed_offset, kMaxFileBytes})) {
    ranges.insert(align_range(range, kChunkBytes));
  }
  for (const PieceTask& task : tasks) ranges.erase(task.range);
  std::vector<ByteRange> pieces;
  for (const ByteRange range : ranges.list_ranges(range_)) {
    std::ranges::copy(list_units(ranges, kPieceBytes, range), std::back_inserter(pieces));
  }
  return run_in_parallel(pieces.size(), context_.options.job_count, [&](size_t index) -> Status {
    const auto differences = find_stored_differences(pieces[index]);
    SEAMFS_RETURN_IF_ERROR(differences);
    if (differences->empty()) return {};
    return make_changed_copy_error(destination_.get_location());
  });
}

// Reading one piece again after an interruption costs less than a listing for every small file.
Status SegmentCopier::update_copy_token() {
  if (!traits_.tracks_changes || range_.size() <= kPieceBytes) return {};
  auto changes = data_.list_changes(segment_, old_record_.copy_token, kSegmentBytes);
  SEAMFS_RETURN_IF_ERROR(changes);
  record_.copy_token = std::move(changes->token);
  return {};
}

Status SegmentCopier::copy_piece(PieceTask& task) {
  const BufferPool::Lease buffer = context_.buffers.acquire();
  Piece piece{task.range, buffer.get()};
  SEAMFS_RETURN_IF_ERROR(source_.read(piece));
  if (repeats_salvage_ && traits_.is_readable) SEAMFS_RETURN_IF_ERROR(add_salvaged_bytes(piece));
  SEAMFS_RETURN_IF_ERROR(check_lost_bytes(piece));
  const Contents contents = Contents::from_piece(piece);
  const auto ranges = traits_.is_in_place ? prepare_in_place(task, piece, contents)
                                          : prepare_upload(task, piece, contents);
  SEAMFS_RETURN_IF_ERROR(ranges);
  task.is_written = !ranges->empty();
  if (task.is_written) {
    SEAMFS_RETURN_IF_ERROR(destination_.begin_update());
    insert_ranges(*ranges, piece.written);  // With the holes of unreadable blocks, as zeros.
    const bool may_exist = destination_.is_uncertain() && !task.is_damaged;
    const auto byte_count = data_.write(piece, *ranges, contents, may_exist, context_.limiter);
    SEAMFS_RETURN_IF_ERROR(byte_count);
    context_.progress.sent_bytes += *byte_count;
  }
  context_.progress.read_bytes += piece.range.size();
  pending_.subtract(piece.range.size());
  const std::lock_guard lock(mutex_);
  record_.contents.replace(piece.range, contents);
  if (task.is_written && !traits_.is_in_place) {
    record_.upload_generations[piece.range.begin] = destination_.get_manifest().assembly_count;
  }
  return {};
}

Status SegmentCopier::check_lost_bytes(const Piece& piece) const {
  if (!source_.is_original()) return {};
  for (const ByteRange lost : source_.list_damage().value_or(RangeSet()).list_ranges(piece.range)) {
    if (is_subset(old_record_.contents.written, piece.written, lost)) continue;
    return make_error(EEXIST,
                      "refusing to overwrite {}, which has bytes within offset={} length={} that "
                      "its source has lost; choose another destination",
                      destination_.get_location().quote(), lost.begin, lost.size());
  }
  return {};
}

// A failing disk loses more blocks with each attempt.
Status SegmentCopier::add_salvaged_bytes(Piece& piece) {
  if (is_subset(old_record_.contents.written, piece.written, piece.range)) return {};
  OwnedPiece old(piece.range);
  SEAMFS_RETURN_IF_ERROR(data_.read_available_blocks(old.piece, old_record_));
  const RangeSet intact_ranges = old_record_.contents.find_intact_ranges(old.piece);
  for (const ByteRange hole : piece.written.list_gaps(piece.range)) {
    for (const ByteRange range : intact_ranges.list_ranges(hole)) {
      std::ranges::copy(old.piece.get_bytes(range), piece.get_bytes(range).begin());
      piece.written.insert(range);
    }
  }
  return {};
}

RangeSet SegmentCopier::list_replaced_blocks(const Piece& piece, const Contents& contents) const {
  const Contents& old = old_record_.contents;
  RangeSet blocks;
  for (const ByteRange block : list_units(old.written, kBlockBytes, piece.range)) {
    const bool is_retained =
        old.written.list_ranges(block) == contents.written.list_ranges(block)
            ? old.checksums.at(block.begin) == contents.checksums.at(block.begin)
            : is_subset(old.written, piece.written, block) && old.is_block_contained(piece, block);
    if (!is_retained) blocks.insert(block);
  }
  return blocks;
}

Result<RangeSet> SegmentCopier::prepare_in_place(const PieceTask& task, const Piece& piece,
                                                 const Contents& contents) {
  const RangeSet& recorded = old_record_.contents.written;
  // A cluster cannot turn bytes into a hole except by a truncate.
  for (const ByteRange hole : piece.written.list_gaps(piece.range)) {
    if (const auto removed = recorded.find_first(hole)) return request_rewind(removed->begin);
  }
  const RangeSet replaced_blocks = list_replaced_blocks(piece, contents);
  RangeSet ranges = piece.written;
  if (!task.may_have_unrecorded_bytes) {
    for (const ByteRange range : recorded.list_ranges(piece.range)) {
      for (const ByteRange retained : replaced_blocks.list_gaps(range)) ranges.erase(retained);
    }
    if (replaced_blocks.empty()) return ranges;
  }

  OwnedPiece old(task.may_have_unrecorded_bytes ? piece.range : replaced_blocks.get_bounds());
  const auto unreadable_blocks = data_.read_available_blocks(old.piece, old_record_);
  SEAMFS_RETURN_IF_ERROR(unreadable_blocks);
  for (const ByteRange hole : piece.written.list_gaps(old.piece.range)) {
    if (!is_hole(old.piece, hole, traits_.has_exact_holes)) return request_rewind(hole.begin);
    const auto unreadable = unreadable_blocks->find_first(hole);
    if (unreadable && traits_.has_exact_holes) return request_rewind(unreadable->begin);
  }
  // A disk replaces a bad sector only if all of it is written.
  insert_ranges(*unreadable_blocks, ranges);
  if (!replaced_blocks.empty()) SEAMFS_RETURN_IF_ERROR(check_overwrite(old.piece, piece));
  for (const ByteRange block : list_units(piece.written, kBlockBytes, old.piece.range)) {
    for (const ByteRange range : piece.written.list_ranges(block)) {
      for (const ByteRange stored : old.piece.written.list_ranges(range)) {
        if (old.piece.get_string(stored) == piece.get_string(stored)) ranges.erase(stored);
      }
    }
  }
  SEAMFS_RETURN_IF_ERROR(keep_blocks(old.piece, replaced_blocks));
  return ranges;
}

Result<RangeSet> SegmentCopier::prepare_upload(PieceTask& task, const Piece& piece,
                                               const Contents& contents) {
  const Contents recorded = old_record_.contents.crop(piece.range);
  const RangeSet replaced_blocks = list_replaced_blocks(piece, contents);
  if (traits_.is_readable && may_be_damaged_ && !recorded.written.empty()) {
    OwnedPiece old(piece.range.intersect({0, old_record_.end}));
    SEAMFS_RETURN_IF_ERROR(data_.read_available_blocks(old.piece, old_record_));
    SEAMFS_RETURN_IF_ERROR(keep_blocks(old.piece, replaced_blocks));
    task.is_damaged = !old.piece.written.contains(old.piece.range) ||
                      !find_differences(old.piece, recorded, /*has_exact_holes=*/false).empty();
  } else if (traits_.is_readable && !replaced_blocks.empty()) {
    OwnedPiece old(replaced_blocks.get_bounds());
    SEAMFS_RETURN_IF_ERROR(data_.read_available_blocks(old.piece, old_record_));
    SEAMFS_RETURN_IF_ERROR(keep_blocks(old.piece, replaced_blocks));
  }
  const bool has_same_length = piece.range.end <= old_record_.end;
  // An interrupted run may have replaced a part of a multipart upload.
  const bool is_record_reliable =
      !task.is_damaged && (traits_.is_readable || !destination_.is_uncertain());
  return has_same_length && is_record_reliable && recorded == contents ? RangeSet{} : piece.written;
}

// Otherwise each retry would keep the same bytes again before the write fails.
Status SegmentCopier::check_overwrite(const Piece& old_piece, const Piece& piece) const {
  const Location& file = destination_.get_location();
  if (!file.store->is_cluster()) return {};
  const auto status = file.store->get_status(file.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (!*status || !(*status)->attributes.is_write_once) return {};
  const auto& attributes = (*status)->attributes.extended_attributes;
  const auto survey = attributes.find(std::string(kSurveyAttributeName));
  const uint64_t header_bytes =
      survey == attributes.end()
          ? 0
          : parse_survey_layout(survey->second).value_or(SurveyLayout()).header_bytes;
  for (const ByteRange range : old_piece.written.list_ranges({header_bytes, kMaxFileBytes})) {
    if (old_piece.get_string(range) == piece.get_string(range)) continue;
    return make_error(EPERM,
                      "{} is write-once, and its source has other bytes within offset={} "
                      "length={}; see `seamfs unprotect`",
                      file.quote(), range.begin, range.size());
  }
  return {};
}

Status SegmentCopier::keep_blocks(const Piece& old_piece, const RangeSet& blocks) {
  RangeSet ranges = old_record_.contents.find_intact_ranges(old_piece);
  for (const ByteRange gap : blocks.list_gaps(old_piece.range)) ranges.erase(gap);
  return destination_.keep_bytes(old_piece, ranges);
}

Result<RangeSet> SegmentCopier::find_stored_differences(ByteRange range) {
  const BufferPool::Lease buffer = context_.buffers.acquire();
  Piece piece{range, buffer.get()};
  return find_damaged_blocks(data_, piece, record_);
}

Status SegmentCopier::read_back(ByteRange range) {
  const auto differences = find_stored_differences(range);
  SEAMFS_RETURN_IF_ERROR(differences);
  if (differences->empty()) return {};
  return make_error(EBADMSG, "{} does not return the bytes that were written at offset={}",
                    destination_.get_location().quote(), differences->get_bounds().begin);
}

std::unexpected<Error> SegmentCopier::request_rewind(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  rewind_offset_ = std::min(rewind_offset_, offset);
  return make_error(ERESTART, "the source keeps shrinking; last at offset={}", offset);
}

}  // namespace seamfs::copy
