#include "tools/copy/transfer/replaced_bytes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include <cstring>

#include "shared/common/escape.h"
#include "tools/copy/stores/manifest_directory.h"

// The files are named replaced/TIME_SIZE/OFFSET_LENGTH_CHECKSUM_TIME. The second time is that of
// the replacement: a pass can last for hours, and can replace a range twice. The files
// replaced/state_KEY each have an EarlierState.
namespace seamfs::copy {
namespace {

constexpr const char* kTimeFormat = "%Y-%m-%dT%H-%M-%E6SZ";
constexpr std::string_view kStatePrefix = "state_";

Location get_root(const Location& file) {
  return {file.store, get_manifest_path(file.path) / "replaced"};
}

std::string format_current_time() {
  return absl::FormatTime(kTimeFormat, absl::Now(), absl::UTCTimeZone());
}

std::string format_state_name(uint64_t key) { return fmt::format("{}{:016x}", kStatePrefix, key); }

struct ReplacedRange {
  ByteRange range;
  uint64_t checksum = 0;
  uint64_t file_size = 0;  // Before its pass.
  Location location;
};

// One of `bytes`, `state` and `damage` is set.
struct Change {
  absl::Time time;
  std::optional<ReplacedRange> bytes;
  std::optional<EarlierState> state;
  std::optional<std::string> damage;  // Describes a damaged state, whose time is unknown.
};

std::optional<Change> parse_range_name(const Location& pass, uint64_t file_size,
                                       const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '_');
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t checksum = 0;
  absl::Time time;
  if (fields.size() != 4 || !absl::SimpleAtoi(fields[0], &offset) ||
      !absl::SimpleAtoi(fields[1], &length) || !absl::SimpleHexAtoi(fields[2], &checksum) ||
      !absl::ParseTime(kTimeFormat, fields[3], &time, nullptr)) {
    return std::nullopt;  // An interrupted write has left it.
  }
  return Change{
      time, ReplacedRange{{offset, offset + length}, checksum, file_size, pass.get_child(name)}};
}

// Returns nothing if the file is missing or unreadable. From S3, EIO means an outage.
Result<std::optional<std::string>> read_kept_file(const Location& location) {
  auto text = location.store->read_file(location.path);
  if (!text && location.store->is_file_system() && is_damage_error(text.error()))
    return std::nullopt;
  return text;
}

Result<Change> load_state(const Location& location) {
  const auto text = read_kept_file(location);
  SEAMFS_RETURN_IF_ERROR(text);
  auto state = parse_document<EarlierState>(text->value_or(""));
  if (!state) {
    return Change{
        .time = absl::InfiniteFuture(),
        .damage = fmt::format("{} is damaged: {}", location.quote(), state.error().message)};
  }
  return Change{.time = absl::FromUnixNanos(state->time_ns), .state = std::move(*state)};
}

// Returns the changes from `time` on, newest first.
Result<std::vector<Change>> list_kept_changes(const Location& file, absl::Time time) {
  const Location root = get_root(file);
  const auto root_names = root.store->list_directory(root.path);
  SEAMFS_RETURN_IF_ERROR(root_names);
  std::vector<Change> changes;
  for (const std::string& root_name : *root_names) {
    const Location entry = root.get_child(root_name);
    uint64_t file_size = 0;
    if (root_name.starts_with(kStatePrefix) && root_name.size() == format_state_name(0).size()) {
      auto change = load_state(entry);
      SEAMFS_RETURN_IF_ERROR(change);
      if (change->state && change->state->is_other_file) {
        time = std::max(time, change->time);
      } else {
        changes.push_back(std::move(*change));
      }
    } else if (parse_time(root_name) &&
               absl::SimpleAtoi(root_name.substr(root_name.find('_') + 1), &file_size)) {
      const auto names = entry.store->list_directory(entry.path);
      SEAMFS_RETURN_IF_ERROR(names);
      for (const std::string& name : *names) {
        if (auto change = parse_range_name(entry, file_size, name)) changes.push_back(*change);
      }
    }
  }
  std::erase_if(changes, [&](const Change& change) { return change.time < time; });
  std::ranges::sort(changes, std::greater(), &Change::time);
  return changes;
}

class UndoneFile : public SourceFile {
 public:
  UndoneFile(std::unique_ptr<SourceFile> base, const Location& file, std::vector<Change> changes,
             Context& context)
      : base_(std::move(base)), file_(file), changes_(std::move(changes)), context_(context) {
    for (size_t index = 0; index < changes_.size(); ++index) {
      const Change& change = changes_[index];
      if (change.state && change.state->removed_offset < kMaxFileBytes) {
        truncate_indexes_.push_back(index);
        expected_ranges_.erase({change.state->removed_offset, kMaxFileBytes});
        insert_ranges(change.state->written, expected_ranges_);
      } else if (change.bytes && !change.bytes->range.empty()) {
        range_indexes_.emplace(get_unit_range(change.bytes->range.begin, kPieceBytes).begin, index);
      }
    }
  }

  // Fails if a state is damaged, unless the command salvages.
  Status report_damaged_states() {
    for (const Change& change : changes_) {
      if (!change.damage) continue;
      if (!context_.options.salvages_source) {
        return make_error(EBADMSG, "{}. --salvage undoes the other changes", *change.damage);
      }
      report_damage(*change.damage + "; the size, the holes and the attributes may be later ones",
                    {});
    }
    return {};
  }

  [[nodiscard]] std::string get_identity() const override {
    return base_->get_identity() + "@" + std::to_string(absl::ToUnixMicros(changes_.back().time));
  }

  Result<EntryStatus> get_status() override {
    auto status = base_->get_status();
    SEAMFS_RETURN_IF_ERROR(status);
    Attributes& attributes = status->attributes;
    const Attributes present = attributes;
    uint64_t size = attributes.size;
    bool is_exact = false;
    for (const Change& change : changes_) {
      if (change.bytes) size = std::max({size, change.bytes->file_size, change.bytes->range.end});
      if (change.state) attributes = change.state->attributes;
      if (change.state && change.state->removed_offset < kMaxFileBytes) size = attributes.size;
      is_exact = change.state && change.state->removed_offset == 0;
    }
    attributes.size = size;
    attributes.is_sealed &= is_exact && !list_damage();
    // Only the present manifest was checked for its right to set-ID bits.
    const bool has_same_owner = attributes.uid == present.uid && attributes.gid == present.gid;
    const uint32_t set_id_bits = has_same_owner ? present.mode & (S_ISUID | S_ISGID) : 0;
    attributes.mode = S_IFREG | (attributes.mode & (ACCESSPERMS | S_ISVTX | set_id_bits));
    return status;
  }

  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override {
    auto changes = base_->list_changes(range, "", unit);
    SEAMFS_RETURN_IF_ERROR(changes);
    if (changes->token == token) return ChangeList{.token = token};
    for (const size_t index : list_range_indexes(range)) {
      changes->ranges.insert(align_range(changes_[index].bytes->range, unit));
    }
    for (const ByteRange part : expected_ranges_.list_ranges(range)) {
      changes->ranges.insert(align_range(part, unit));
    }
    return changes;
  }

  [[nodiscard]] std::optional<RangeSet> list_damage() const override {
    auto damage = base_->list_damage();
    const std::lock_guard lock(mutex_);
    if (!missing_ranges_) return damage;
    if (!damage) damage.emplace();
    insert_ranges(*missing_ranges_, *damage);
    return damage;
  }

  Status read(Piece& piece) override {
    SEAMFS_RETURN_IF_ERROR(read_base(piece));
    std::vector<size_t> indexes = list_range_indexes(piece.range);
    std::ranges::copy(truncate_indexes_, std::back_inserter(indexes));
    std::ranges::sort(indexes);
    for (const size_t index : indexes) {
      if (const Change& change = changes_[index]; change.bytes) {
        SEAMFS_RETURN_IF_ERROR(restore_bytes(*change.bytes, piece));
      } else {
        const ByteRange removed =
            piece.range.intersect({change.state->removed_offset, kMaxFileBytes});
        for (const ByteRange hole : change.state->written.list_gaps(removed)) {
          piece.written.erase(hole);
        }
      }
    }
    piece.fill_holes();
    for (const ByteRange range : expected_ranges_.list_ranges(piece.range)) {
      for (const ByteRange gap : piece.written.list_gaps(range)) {
        SEAMFS_RETURN_IF_ERROR(report_missing_bytes(gap, "they were not kept"));
      }
    }
    return {};
  }

 private:
  [[nodiscard]] std::vector<size_t> list_range_indexes(ByteRange range) const {
    std::vector<size_t> indexes;
    for (auto entry = range_indexes_.lower_bound(get_unit_range(range.begin, kPieceBytes).begin);
         entry != range_indexes_.end() && entry->first < range.end; ++entry) {
      indexes.push_back(entry->second);
    }
    return indexes;
  }

  // The earlier size may end within a block of the base, whose checksum covers all of it.
  Status read_base(Piece& piece) {
    if (piece.range.end % kBlockBytes == 0) return base_->read(piece);
    const auto status = base_->get_status();
    SEAMFS_RETURN_IF_ERROR(status);
    const uint64_t end =
        std::min(align_range(piece.range, kBlockBytes).end, status->attributes.size);
    if (end <= piece.range.end) return base_->read(piece);
    std::vector<std::byte> buffer(end - piece.range.begin);
    Piece extended{{piece.range.begin, end}, buffer.data()};
    SEAMFS_RETURN_IF_ERROR(base_->read(extended));
    std::memcpy(piece.buffer, buffer.data(), piece.range.size());
    piece.written = std::move(extended.written);
    piece.written.erase({piece.range.end, end});
    return {};
  }

  Status restore_bytes(const ReplacedRange& replaced, Piece& piece) {
    const ByteRange part = replaced.range.intersect(piece.range);
    if (part.empty()) return {};
    const auto bytes = read_kept_file(replaced.location);
    SEAMFS_RETURN_IF_ERROR(bytes);
    if (!*bytes || (*bytes)->size() != replaced.range.size() ||
        compute_checksum(**bytes) != replaced.checksum) {
      piece.written.erase(part);
      return report_missing_bytes(part, replaced.location.quote() + " is damaged");
    }
    std::memcpy(piece.get_bytes(part).data(), &(**bytes)[part.begin - replaced.range.begin],
                part.size());
    piece.written.insert(part);
    return {};
  }

  // Fails unless the command salvages.
  Status report_missing_bytes(ByteRange range, const std::string& cause) {
    const std::string text = fmt::format("cannot restore the bytes at offset={} length={}: {}",
                                         range.begin, range.size(), cause);
    if (!context_.options.salvages_source) {
      return make_error(EBADMSG, "{}. --salvage leaves a hole there", text);
    }
    report_damage(text, range);
    return {};
  }

  void report_damage(const std::string& text, ByteRange range) {
    fmt::print(stderr, "seamfs: {}: {}\n", file_.quote(), escape_message(text));
    const bool is_counted = base_->list_damage().has_value();
    const std::lock_guard lock(mutex_);
    if (!missing_ranges_) {
      missing_ranges_.emplace();
      if (!is_counted) ++context_.progress.salvaged_file_count;
    }
    missing_ranges_->insert(range);
  }

  std::unique_ptr<SourceFile> base_;
  Location file_;
  std::vector<Change> changes_;  // Newest first.
  Context& context_;
  std::multimap<uint64_t, size_t> range_indexes_;  // Into `changes_`, by the offset of the piece.
  std::vector<size_t> truncate_indexes_;
  RangeSet expected_ranges_;  // Those that the states show to have been written.
  mutable std::mutex mutex_;
  std::optional<RangeSet> missing_ranges_;  // Set once damage was reported.
};

}  // namespace

Result<absl::Time> parse_time(const std::string& text) {
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) ||
      absl::ParseTime(kTimeFormat, text.substr(0, text.find('_')), &time, nullptr)) {
    return time;
  }
  return make_error(EINVAL, "{} is not a time such as 2027-01-10T14:30:00Z", quote_bytes(text));
}

ReplacedBytesWriter::ReplacedBytesWriter(const Location& file, uint64_t size)
    : directory_(get_root(file).get_child(fmt::format("{}_{}", format_current_time(), size))) {}

Result<uint64_t> ReplacedBytesWriter::save_ranges(const Piece& piece,
                                                  const RangeSet& ranges) const {
  uint64_t byte_count = 0;
  for (const ByteRange range : ranges.list_ranges()) {
    const std::string_view bytes = piece.get_string(range);
    const std::string name = fmt::format("{}_{}_{:016x}_{}", range.begin, bytes.size(),
                                         compute_checksum(bytes), format_current_time());
    SEAMFS_RETURN_IF_ERROR(directory_.store->create_file(directory_.path / name, bytes));
    byte_count += range.size();
  }
  return byte_count;
}

Status save_earlier_state(const Location& file, uint64_t key, EarlierState state) {
  const Location location = get_root(file).get_child(format_state_name(key));
  const auto status = location.store->get_status(location.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (*status) return {};
  // The names of the ranges have microseconds, and those that follow must not seem older.
  state.time_ns = absl::ToUnixMicros(absl::Now()) * 1000;
  return location.store->create_file(location.path, serialize_document(state));
}

Status disown_replaced_bytes(const Location& file) {
  const Location root = get_root(file);
  const auto names = root.store->list_directory(root.path);
  SEAMFS_RETURN_IF_ERROR(names);
  if (names->empty()) return {};
  return save_earlier_state(file, compute_checksum(format_current_time()), {.is_other_file = true});
}

Status archive_replaced_bytes(const Location& file) {
  const Location root = get_root(file);
  const auto status = root.store->get_status(root.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (!*status) return {};
  return root.store->rename_entry(root.path, Path(root.path).concat("_" + format_current_time()));
}

Status move_replaced_bytes(const Location& file, const Location& link) {
  const Location root = get_root(file);
  const auto status = root.store->get_status(root.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (!*status) return {};
  SEAMFS_RETURN_IF_ERROR(archive_replaced_bytes(link));
  return root.store->rename_entry(root.path, get_root(link).path);
}

std::unique_ptr<SourceFile> undo_growth(std::unique_ptr<SourceFile> source, const Location& file,
                                        const Attributes& attributes, Context& context) {
  const EarlierState state{.attributes = attributes, .removed_offset = attributes.size};
  return std::make_unique<UndoneFile>(std::move(source), file, std::vector{Change{.state = state}},
                                      context);
}

Result<std::unique_ptr<SourceFile>> undo_replacements(std::unique_ptr<SourceFile> source,
                                                      const Location& file, Context& context) {
  auto changes = list_kept_changes(file, *context.options.undo_time);
  SEAMFS_RETURN_IF_ERROR(changes);
  if (changes->empty()) return source;
  auto undone = std::make_unique<UndoneFile>(std::move(source), file, std::move(*changes), context);
  SEAMFS_RETURN_IF_ERROR(undone->report_damaged_states());
  return undone;
}

}  // namespace seamfs::copy
