#include "tools/copy/transfer/lossy_file.h"

#include <mutex>

namespace seamfs::copy {
namespace {

class LossyFile : public SourceFile {
 public:
  LossyFile(std::unique_ptr<SourceFile> base, Location file, Progress& progress)
      : base_(std::move(base)), file_(std::move(file)), progress_(progress) {}

  [[nodiscard]] std::string get_identity() const override { return base_->get_identity(); }
  [[nodiscard]] bool is_original() const override { return true; }
  Status save_writes() override { return base_->save_writes(); }

  Result<EntryStatus> get_status() override {
    auto status = base_->get_status();
    if (status && list_damage()) status->attributes.is_sealed = false;
    return status;
  }

  // Another run does not accept the token of the whole file, and so visits the damaged segments.
  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override {
    if (range != kWholeFile) return base_->list_changes(range, token, unit);
    const std::string prefix = "salvage-" + get_run_id() + " ";
    auto changes = base_->list_changes(
        range, token.starts_with(prefix) ? token.substr(prefix.size()) : "", unit);
    if (changes) changes->token.insert(0, prefix);
    return changes;
  }

  Status read(Piece& piece) override {
    const auto lost_ranges = base_->read_remaining_bytes(piece);
    SEAMFS_RETURN_IF_ERROR(lost_ranges);
    const std::lock_guard lock(mutex_);
    for (const ByteRange range : lost_ranges->list_ranges()) {
      if (damage_.empty()) ++progress_.salvaged_file_count;
      if (damage_.contains(range)) continue;
      damage_.insert(range);
      fmt::print(stderr, "seamfs: {}: offset={} length={} may be lost, and becomes a hole\n",
                 file_.quote(), range.begin, range.size());
    }
    return {};
  }

  [[nodiscard]] std::optional<RangeSet> list_damage() const override {
    const std::lock_guard lock(mutex_);
    return damage_.empty() ? std::nullopt : std::optional(damage_);
  }

 private:
  std::unique_ptr<SourceFile> base_;
  Location file_;
  Progress& progress_;
  mutable std::mutex mutex_;
  RangeSet damage_;
};

}  // namespace

std::unique_ptr<SourceFile> salvage_cluster_file(std::unique_ptr<SourceFile> source,
                                                 const Location& file, Progress& progress) {
  return std::make_unique<LossyFile>(std::move(source), file, progress);
}

}  // namespace seamfs::copy
