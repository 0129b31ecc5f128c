#include "tools/copy/transfer/source.h"

#include "shared/common/escape.h"
#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/hard_links.h"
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
    if (is_salvaging()) manifest_.attributes.is_sealed = false;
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
    return EntryStatus{manifest_.attributes, get_identity(), get_file_token()};
  }

  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override {
    ChangeList changes{.token = get_file_token()};
    RangeSet data = segments_;
    if (get_unit_range(range.begin, kSegmentBytes).contains(range)) {
      const auto record = get_record(range.begin);
      SEAMFS_RETURN_IF_ERROR(record);
      data = (*record)->contents.written;
      changes.token = fmt::format("{:016x}-{:016x}", (*record)->contents.compute_digest(),
                                  compute_checksum((*record)->token));
    }
    if (changes.token == token) return changes;
    changes.removed_offset = 0;
    if (data_->get_traits().is_in_place && !is_salvaging()) {
      // Bytes that a program has written into the holes must not be skipped silently.
      auto stored_data = data_->list_data(range, unit);
      SEAMFS_RETURN_IF_ERROR(stored_data);
      changes.ranges = std::move(*stored_data);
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
    SEAMFS_RETURN_IF_ERROR(data_->read(piece, **record));
    const bool has_exact_holes = data_->get_traits().has_exact_holes;
    for (const ByteRange block :
         list_units(find_differences(piece, contents, has_exact_holes), kBlockBytes, piece.range)) {
      if (!is_salvaging()) {
        return make_mismatch_error(fmt::format("offset={} length={}", block.begin, block.size()));
      }
      if (contents.is_block_contained(piece, block)) continue;
      fmt::print(stderr, "seamfs: {}: the damaged offset={} length={} becomes a hole\n",
                 file_.quote(), block.begin, block.size());
      contents.written.erase(block);
      count_salvage();
    }
    piece.written = std::move(contents.written);
    piece.fill_holes();
    return {};
  }

 private:
  [[nodiscard]] bool is_salvaging() const { return context_.options.salvages_source; }

  [[nodiscard]] std::string get_file_token() const {
    // The records of an interrupted copy change without its manifest.
    if (manifest_.state == Manifest::State::kUpdating) return open_time_;
    return fmt::format("{:016x}-{:016x}", manifest_.compute_digest(),
                       compute_checksum(manifest_.token));
  }

  [[nodiscard]] Status make_mismatch_error(const std::string& detail) const {
    return make_error(EBADMSG,
                      "it differs from its manifest at {}. --salvage copies the intact parts. If "
                      "the change was intended, delete {}",
                      detail, directory_.get_location().quote());
  }

  void count_salvage() {
    if (!is_salvaged_.exchange(true)) ++context_.progress.salvaged_file_count;
  }

  Status add_unlisted_segments() {
    count_salvage();
    auto segments = directory_.list_records();
    SEAMFS_RETURN_IF_ERROR(segments);
    segments_ = std::move(*segments);
    for (const ByteRange segment : list_units(segments_, kSegmentBytes)) {
      if (segment.end <= manifest_.attributes.size) continue;
      const auto record = get_record(segment.begin);
      SEAMFS_RETURN_IF_ERROR(record);
      manifest_.attributes.size = std::max(manifest_.attributes.size, (*record)->end);
    }
    return {};
  }

  Result<std::shared_ptr<const SegmentRecord>> get_record(uint64_t offset) {
    const std::lock_guard lock(mutex_);
    const uint64_t index = offset / kSegmentBytes;
    if (const auto entry = records_.find(index); entry != records_.end()) return entry->second;
    auto record = directory_.load_checked_record(offset, manifest_);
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
  std::atomic<bool> is_salvaged_ = false;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<const SegmentRecord>> records_;
};

Result<std::unique_ptr<SourceFile>> open_current_state(const Location& file, bool needs_manifest,
                                                       Context& context) {
  auto manifest = ManifestDirectory(file).load_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (!*manifest && needs_manifest) {
    return make_error(ENOENT,
                      "it was not copied, or its manifest with its holes is missing. Copy it by "
                      "itself to take it as a plain file");
  }
  const bool is_interrupted = *manifest && (*manifest)->state == Manifest::State::kUpdating;
  if (is_interrupted && !context.options.salvages_source) {
    return make_error(EBUSY,
                      "it is a copy that was interrupted or is being updated. Finish that copy, or "
                      "pass --salvage to get what has arrived");
  }
  // A cluster has the holes and the seal itself, and applications may continue a restored file.
  if (!*manifest || (file.store->is_cluster() && !is_interrupted)) {
    return file.store->open_file(file.path);
  }
  auto source = std::make_unique<CopiedFile>(file, std::move(**manifest), context);
  SEAMFS_RETURN_IF_ERROR(source->open());
  return source;
}

}  // namespace

Result<std::unique_ptr<SourceFile>> open_source(const Location& file, bool needs_manifest,
                                                Context& context) {
  auto source = open_current_state(file, needs_manifest, context);
  if (!source || !context.options.undo_time) return source;
  const auto original = resolve_link_copy(file);
  SEAMFS_RETURN_IF_ERROR(original);
  return undo_replacements(std::move(*source), *original, *context.options.undo_time);
}

}  // namespace seamfs::copy
