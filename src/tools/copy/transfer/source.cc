#include "tools/copy/transfer/source.h"

#include "shared/common/escape.h"
#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/hard_links.h"
#include "tools/copy/transfer/lossy_file.h"
#include "tools/copy/transfer/record_recovery.h"
#include "tools/copy/transfer/replaced_bytes.h"

namespace seamfs::copy {
namespace {

constexpr size_t kMaxCachedRecordCount = 16;

// A copy, as its manifest described it when it was opened.
class CopiedFile : public SourceFile {
 public:
  CopiedFile(const Location& file, Manifest manifest, Context& context)
      : file_(file),
        directory_(file),
        manifest_(std::move(manifest)),
        context_(context),
        segments_(manifest_.list_segments()) {}

  Status open() {
    auto data = file_.store->open_copy(file_.path, manifest_, CopyAccess::kRead, 0);
    SEAMFS_RETURN_IF_ERROR(data);
    data_ = std::move(*data);
    if (const Status status = check_file_privileges(file_, manifest_.attributes); !status) {
      context_.progress.report_failure(file_.quote(), status.error());
      manifest_.attributes.mode &= ~(S_ISUID | S_ISGID);
      std::erase_if(manifest_.attributes.extended_attributes,
                    [](const auto& entry) { return !is_copied_attribute(entry.first); });
    }
    if (manifest_.state == Manifest::State::kUpdating) return add_unlisted_segments();
    const auto size = data_->get_size();
    SEAMFS_RETURN_IF_ERROR(size);
    if (!*size || **size == manifest_.attributes.size || is_salvaging()) return {};
    return make_mismatch_error(
        fmt::format("size={}, expected {}", **size, manifest_.attributes.size));
  }

  [[nodiscard]] std::string get_identity() const override {
    return (is_salvaging() ? "salvage:" : "copy:") + manifest_.get_source_key();
  }

  Result<EntryStatus> get_status() override {
    EntryStatus status{manifest_.attributes, get_identity(), get_file_token()};
    status.attributes.mode = S_IFREG | (status.attributes.mode & ALLPERMS);
    if (list_damage()) status.attributes.is_sealed = false;  // The lost bytes can be written again.
    return status;
  }

  [[nodiscard]] std::optional<RangeSet> list_damage() const override {
    const std::lock_guard lock(damage_mutex_);
    return damage_;
  }

  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override {
    ChangeList changes{.token = get_file_token()};
    RangeSet data = segments_;
    if (get_unit_range(range.begin, kSegmentBytes).contains(range)) {
      const auto record = get_record(range.begin);
      SEAMFS_RETURN_IF_ERROR(record);
      data = (*record)->contents.written;
      // A run that salvages marks the token of a damaged segment, which release 0.4.0 did not.
      changes.token =
          fmt::format("{}{:016x}-{:016x}", is_salvaging() ? "intact-" : "",
                      (*record)->contents.compute_digest(), compute_checksum((*record)->token));
    }
    if (changes.token == token) return changes;
    changes.removed_offset = 0;
    if (data_->get_traits().is_in_place && !may_have_unrecorded_bytes()) {
      // Bytes that a program has written into the holes must not be skipped silently.
      auto stored_data = data_->list_data(range, unit);
      SEAMFS_RETURN_IF_ERROR(stored_data);
      insert_ranges(*stored_data, changes.ranges);
    }
    for (const ByteRange part : data.list_ranges(range)) {
      changes.ranges.insert(align_range(part, unit));
    }
    return changes;
  }

  Status read(Piece& piece) override {
    const auto record = get_record(piece.range.begin);
    SEAMFS_RETURN_IF_ERROR(record);
    Contents contents = (*record)->contents.crop(piece.range);
    const auto unreadable_blocks = data_->read_available_blocks(piece, **record);
    SEAMFS_RETURN_IF_ERROR(unreadable_blocks);
    RangeSet blocks = find_differences(piece, contents, data_->get_traits().has_exact_holes);
    insert_ranges(*unreadable_blocks, blocks);
    for (const ByteRange block : list_units(blocks, kBlockBytes, piece.range)) {
      const std::string_view state = unreadable_blocks->overlaps(block) ? "unreadable" : "damaged";
      const std::string detail =
          fmt::format("the {} offset={} length={}", state, block.begin, block.size());
      // A hole has the same checksum as written zeros.
      const bool is_lost = unreadable_blocks->overlaps(block) && contents.written.overlaps(block);
      if (may_have_unrecorded_bytes() && !is_lost && contents.is_block_contained(piece, block)) {
        continue;
      }
      if (!is_salvaging()) return make_mismatch_error(detail);
      report_damage(detail + " becomes a hole", block);
      contents.written.erase(block);
    }
    piece.written = std::move(contents.written);
    piece.fill_holes();
    return {};
  }

 private:
  [[nodiscard]] bool is_salvaging() const { return context_.options.salvages_source; }

  [[nodiscard]] bool may_have_unrecorded_bytes() const {
    return is_salvaging() || manifest_.state == Manifest::State::kUpdating;
  }

  [[nodiscard]] std::string get_file_token() const {
    // The records of an interrupted copy change without its manifest, and so does the damage.
    if (may_have_unrecorded_bytes()) return open_time_;
    return fmt::format("{:016x}-{:016x}", manifest_.compute_digest(),
                       compute_checksum(manifest_.token));
  }

  [[nodiscard]] Status make_mismatch_error(const std::string& detail) const {
    return make_error(EBADMSG,
                      "it differs from its manifest at {}. --salvage copies the intact parts. If "
                      "the change was intended, delete {}",
                      detail, directory_.get_location().quote());
  }

  void report_damage(const std::string& text, ByteRange range = {}) {
    fmt::print(stderr, "seamfs: {}: {}\n", file_.quote(), escape_message(text));
    const std::lock_guard lock(damage_mutex_);
    if (!damage_) {
      damage_.emplace();
      ++context_.progress.salvaged_file_count;
    }
    damage_->insert(range);
  }

  Status add_unlisted_segments() {
    auto segments = directory_.list_records();
    SEAMFS_RETURN_IF_ERROR(segments);
    if (is_salvaging()) {
      report_damage("it has no finished manifest, so it may lack bytes and attributes");
    } else {
      for (const ByteRange range : segments_.list_ranges()) {
        if (segments->contains(range)) continue;
        return make_error(EBADMSG, "a segment record in {} is missing",
                          directory_.get_location().quote());
      }
    }
    segments_ = std::move(*segments);
    for (const ByteRange segment : list_units(segments_, kSegmentBytes)) {
      if (segment.end <= manifest_.attributes.size) continue;
      const auto record = directory_.load_record(segment.begin);
      if (!record && !is_unusable_document(record.error())) return std::unexpected(record.error());
      const auto end = record ? record->end : data_->get_size();
      SEAMFS_RETURN_IF_ERROR(end);
      manifest_.attributes.size = std::max(manifest_.attributes.size, end->value_or(0));
    }
    return {};
  }

  Result<std::shared_ptr<const SegmentRecord>> get_record(uint64_t offset) {
    const std::lock_guard lock(mutex_);
    const uint64_t index = offset / kSegmentBytes;
    if (const auto entry = records_.find(index); entry != records_.end()) return entry->second;
    auto record = directory_.load_checked_record(offset, manifest_);
    if (!record && is_salvaging() && is_unusable_document(record.error())) {
      const ByteRange segment = get_unit_range(offset, kSegmentBytes);
      report_damage(record.error().message + "; the bytes that no checksum confirms become holes",
                    segment);
      record = recover_record(directory_, manifest_, *data_,
                              segment.intersect({0, manifest_.attributes.size}));
    }
    SEAMFS_RETURN_IF_ERROR(record);
    if (records_.size() == kMaxCachedRecordCount) records_.clear();
    return records_[index] = std::make_shared<const SegmentRecord>(std::move(*record));
  }

  Location file_;
  ManifestDirectory directory_;
  Manifest manifest_;
  std::unique_ptr<CopyData> data_;
  Context& context_;
  RangeSet segments_;
  const std::string open_time_ =
      std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
  mutable std::mutex damage_mutex_;
  std::optional<RangeSet> damage_;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<const SegmentRecord>> records_;
};

// As ManifestDirectory::load_manifest(), but --salvage rebuilds one that is damaged or lost.
Result<std::optional<Manifest>> load_source_manifest(const Location& file, bool needs_manifest,
                                                     const CopyOptions& options) {
  const ManifestDirectory directory(file);
  auto manifest = directory.load_manifest();
  if (!options.salvages_source) {
    // Each run gives the manifest the file's readers, so a chmod or chown has followed the last
    // one.
    if (!manifest && manifest.error().code == EACCES && file.store->is_cluster())
      return std::nullopt;
    return manifest;
  }
  if (!manifest && is_unusable_document(manifest.error())) {
    fmt::print(stderr, "seamfs: {}\n", escape_message(manifest.error().message));
    return directory.rebuild_manifest();
  }
  if (!manifest || *manifest || !needs_manifest) return manifest;
  const auto records = directory.list_records();
  SEAMFS_RETURN_IF_ERROR(records);
  if (records->empty()) return std::nullopt;
  return directory.rebuild_manifest();
}

// A cluster has the holes and the seal itself, and applications may continue a restored file.
Result<bool> is_plain_cluster_file(const Location& file, const Manifest& manifest,
                                   const CopyOptions& options) {
  const bool is_interrupted = manifest.state == Manifest::State::kUpdating;
  if (!file.store->is_cluster()) return false;
  if (!is_interrupted && !options.salvages_source) return true;
  const auto status = file.store->get_status(file.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (!*status) return true;
  if (!is_interrupted) return (*status)->stamp != manifest.copy_stamp;
  // The manifest may be that of a deleted file. A copy gets its first byte after its identity.
  return manifest.copy_identity.empty() ? (*status)->attributes.size > 0
                                        : (*status)->identity != manifest.copy_identity;
}

Result<std::unique_ptr<SourceFile>> open_current_state(const Location& file, bool needs_manifest,
                                                       Context& context) {
  auto manifest = load_source_manifest(file, needs_manifest, context.options);
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (!*manifest && needs_manifest) {
    return make_error(ENOENT,
                      "it was not copied, or its manifest with its holes is missing. Copy it by "
                      "itself to take it as a plain file");
  }
  const auto is_plain = *manifest ? is_plain_cluster_file(file, **manifest, context.options) : true;
  SEAMFS_RETURN_IF_ERROR(is_plain);
  if (*is_plain) {
    auto source = file.store->open_file(file.path);
    if (!source || !context.options.salvages_source || !file.store->is_cluster()) return source;
    return salvage_cluster_file(std::move(*source), file, context.progress);
  }
  const bool needs_saved_state =
      (*manifest)->state == Manifest::State::kUpdating && !context.options.salvages_source;
  if (needs_saved_state && (!(*manifest)->has_saved_state || context.options.is_following)) {
    return make_error(EBUSY,
                      "it is a copy that was interrupted or is being updated. Finish that copy, or "
                      "pass --salvage to get what has arrived");
  }
  auto source = std::make_unique<CopiedFile>(file, **manifest, context);
  SEAMFS_RETURN_IF_ERROR(source->open());
  if (!needs_saved_state) return source;
  fmt::print(stderr, "seamfs: {} is taken as its follower last saved it; --salvage may add more\n",
             file.quote());
  return undo_growth(std::move(source), file, (*manifest)->attributes, context);
}

}  // namespace

Result<std::unique_ptr<SourceFile>> open_source(const Location& file, bool needs_manifest,
                                                Context& context) {
  auto source = open_current_state(file, needs_manifest, context);
  if (!source || !context.options.undo_time) return source;
  const auto original = resolve_link_copy(file);
  SEAMFS_RETURN_IF_ERROR(original);
  return undo_replacements(std::move(*source), *original, context);
}

}  // namespace seamfs::copy
