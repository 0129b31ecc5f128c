#include "tools/copy/transfer/replaced_bytes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include <cstring>

#include "shared/common/escape.h"
#include "tools/copy/stores/manifest_directory.h"

// The files are named replaced/TIME_SIZE/OFFSET_LENGTH_CHECKSUM_TIME. The second time is that of
// the replacement: a pass can last for hours, and can replace a range twice.
namespace seamfs::copy {
namespace {

constexpr const char* kTimeFormat = "%Y-%m-%dT%H-%M-%E6SZ";

Location get_root(const Location& file) {
  return {file.store, get_manifest_path(file.path) / "replaced"};
}

std::string format_current_time() {
  return absl::FormatTime(kTimeFormat, absl::Now(), absl::UTCTimeZone());
}

struct ReplacedRange {
  ByteRange range;
  uint64_t checksum = 0;
  absl::Time time;
  Location location;
};

std::optional<ReplacedRange> parse_range_name(const Location& pass, const std::string& name) {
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
  return ReplacedRange{{offset, offset + length}, checksum, time, pass.get_child(name)};
}

class UndoneFile : public SourceFile {
 public:
  // By the offset of their piece, newest first.
  using Ranges = std::multimap<uint64_t, ReplacedRange>;

  UndoneFile(std::unique_ptr<SourceFile> base, absl::Time time, uint64_t size, Ranges ranges)
      : base_(std::move(base)), time_(time), size_(size), ranges_(std::move(ranges)) {}

  [[nodiscard]] std::string get_identity() const override {
    return base_->get_identity() + "@" + std::to_string(absl::ToUnixMicros(time_));
  }

  Result<EntryStatus> get_status() override {
    auto status = base_->get_status();
    SEAMFS_RETURN_IF_ERROR(status);
    status->attributes.size = std::max(status->attributes.size, size_);
    status->attributes.is_sealed = false;
    return status;
  }

  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override {
    auto changes = base_->list_changes(range, "", unit);
    SEAMFS_RETURN_IF_ERROR(changes);
    if (changes->token == token) return ChangeList{.token = token};
    for (const auto& [offset, replaced] : find_ranges(range)) {
      changes->ranges.insert(align_range(replaced.range, unit));
    }
    return changes;
  }

  [[nodiscard]] std::optional<RangeSet> list_damage() const override {
    return base_->list_damage();
  }

  Status read(Piece& piece) override {
    SEAMFS_RETURN_IF_ERROR(base_->read(piece));
    for (const auto& [offset, replaced] : find_ranges(piece.range)) {
      const ByteRange part = replaced.range.intersect(piece.range);
      if (part.empty()) continue;
      const auto bytes = replaced.location.store->read_file(replaced.location.path);
      SEAMFS_RETURN_IF_ERROR(bytes);
      if (!*bytes || (*bytes)->size() != replaced.range.size() ||
          compute_checksum(**bytes) != replaced.checksum) {
        return make_error(EBADMSG, "{} is damaged", replaced.location.quote());
      }
      std::memcpy(piece.get_bytes(part).data(), &(**bytes)[part.begin - replaced.range.begin],
                  part.size());
      piece.written.insert(part);
    }
    return {};
  }

 private:
  [[nodiscard]] std::ranges::subrange<Ranges::const_iterator> find_ranges(ByteRange range) const {
    return {ranges_.lower_bound(get_unit_range(range.begin, kPieceBytes).begin),
            ranges_.lower_bound(range.end)};
  }

  std::unique_ptr<SourceFile> base_;
  absl::Time time_;  // Of the oldest replacement.
  uint64_t size_;
  Ranges ranges_;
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
    SEAMFS_RETURN_IF_ERROR(save_bytes(range.begin, piece.get_string(range)));
    byte_count += range.size();
  }
  return byte_count;
}

Status ReplacedBytesWriter::save_size() const { return save_bytes(0, ""); }

Status ReplacedBytesWriter::save_bytes(uint64_t offset, std::string_view bytes) const {
  const std::string name = fmt::format("{}_{}_{:016x}_{}", offset, bytes.size(),
                                       compute_checksum(bytes), format_current_time());
  return directory_.store->create_file(directory_.path / name, bytes);
}

Result<std::unique_ptr<SourceFile>> undo_replacements(std::unique_ptr<SourceFile> source,
                                                      const Location& file, absl::Time time) {
  const Location root = get_root(file);
  const auto pass_names = root.store->list_directory(root.path);
  SEAMFS_RETURN_IF_ERROR(pass_names);
  std::vector<ReplacedRange> replacements;
  uint64_t size = 0;
  for (const std::string& pass_name : *pass_names) {
    uint64_t pass_size = 0;
    if (!parse_time(pass_name) ||
        !absl::SimpleAtoi(pass_name.substr(pass_name.find('_') + 1), &pass_size)) {
      continue;
    }
    const Location pass = root.get_child(pass_name);
    const auto names = pass.store->list_directory(pass.path);
    SEAMFS_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      auto replaced = parse_range_name(pass, name);
      if (!replaced || replaced->time < time) continue;
      size = std::max({size, pass_size, replaced->range.end});
      replacements.push_back(std::move(*replaced));
    }
  }
  if (replacements.empty()) return source;
  std::ranges::sort(replacements, std::greater(), &ReplacedRange::time);
  const absl::Time oldest_time = replacements.back().time;
  UndoneFile::Ranges ranges;
  for (ReplacedRange& replaced : replacements) {
    if (replaced.range.empty()) continue;
    const uint64_t piece_offset = get_unit_range(replaced.range.begin, kPieceBytes).begin;
    ranges.emplace(piece_offset, std::move(replaced));
  }
  return std::make_unique<UndoneFile>(std::move(source), oldest_time, size, std::move(ranges));
}

}  // namespace seamfs::copy
