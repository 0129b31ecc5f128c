#include "tools/copy/transfer/replaced_bytes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include <cstring>

#include "shared/common/escape.h"
#include "tools/copy/stores/manifest_directory.h"

// The files are named replaced/TIME_SIZE/OFFSET_LENGTH_CHECKSUM.
namespace seamfs::copy {
namespace {

constexpr const char* kTimeFormat = "%Y-%m-%dT%H-%M-%E6SZ";

Location get_root(const Location& file) {
  return {file.store, get_manifest_path(file.path) / "replaced"};
}

struct ReplacedRange {
  ByteRange range;
  uint64_t checksum = 0;
  Location location;
};

std::optional<ReplacedRange> parse_range_name(const Location& pass, const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '_');
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t checksum = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &offset) ||
      !absl::SimpleAtoi(fields[1], &length) || !absl::SimpleHexAtoi(fields[2], &checksum)) {
    return std::nullopt;  // An interrupted write has left it.
  }
  return ReplacedRange{{offset, offset + length}, checksum, pass.get_child(name)};
}

class UndoneFile : public SourceFile {
 public:
  // By the offset of their piece, newest first.
  using Ranges = std::multimap<uint64_t, ReplacedRange>;

  UndoneFile(std::unique_ptr<SourceFile> base, std::string pass_name, uint64_t size, Ranges ranges)
      : base_(std::move(base)),
        pass_name_(std::move(pass_name)),
        size_(size),
        ranges_(std::move(ranges)) {}

  [[nodiscard]] std::string get_identity() const override {
    return base_->get_identity() + "@" + pass_name_;
  }

  Result<EntryStatus> get_status() override {
    auto status = base_->get_status();
    SEAMFS_RETURN_IF_ERROR(status);
    status->attributes.size = size_;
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
  std::string pass_name_;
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
    : directory_(get_root(file).get_child(fmt::format(
          "{}_{}", absl::FormatTime(kTimeFormat, absl::Now(), absl::UTCTimeZone()), size))) {}

Result<uint64_t> ReplacedBytesWriter::save_ranges(const Piece& piece,
                                                  const RangeSet& ranges) const {
  uint64_t byte_count = 0;
  for (const ByteRange range : ranges.list_ranges()) {
    const std::string_view bytes = piece.get_string(range);
    const std::string name =
        fmt::format("{}_{}_{:016x}", range.begin, range.size(), compute_checksum(bytes));
    SEAMFS_RETURN_IF_ERROR(directory_.store->create_file(directory_.path / name, bytes));
    byte_count += range.size();
  }
  return byte_count;
}

Result<std::unique_ptr<SourceFile>> undo_replacements(std::unique_ptr<SourceFile> source,
                                                      const Location& file, absl::Time time) {
  const Location root = get_root(file);
  auto pass_names = root.store->list_directory(root.path);
  SEAMFS_RETURN_IF_ERROR(pass_names);
  std::ranges::sort(*pass_names, std::greater());
  UndoneFile::Ranges ranges;
  std::string oldest_pass_name;
  uint64_t size = 0;
  for (const std::string& pass_name : *pass_names) {
    const auto pass_time = parse_time(pass_name);
    uint64_t pass_size = 0;
    if (!pass_time || *pass_time < time ||
        !absl::SimpleAtoi(pass_name.substr(pass_name.find('_') + 1), &pass_size)) {
      continue;
    }
    const Location pass = root.get_child(pass_name);
    const auto names = pass.store->list_directory(pass.path);
    SEAMFS_RETURN_IF_ERROR(names);
    oldest_pass_name = pass_name;
    size = std::max(size, pass_size);
    for (const std::string& name : *names) {
      auto replaced = parse_range_name(pass, name);
      if (!replaced) continue;
      size = std::max(size, replaced->range.end);
      ranges.emplace(get_unit_range(replaced->range.begin, kPieceBytes).begin,
                     std::move(*replaced));
    }
  }
  if (ranges.empty()) return source;
  return std::make_unique<UndoneFile>(std::move(source), oldest_pass_name, size, std::move(ranges));
}

}  // namespace seamfs::copy
