#include "tools/copy/transfer/verifier.h"

#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/parallel.h"

namespace seamfs::copy {
namespace {

constexpr size_t kConcurrentSegmentCount = 2;

class Verifier {
 public:
  Verifier(const Location& file, const Manifest& manifest, CopyData& data, Context& context)
      : directory_(file), manifest_(manifest), data_(data), context_(context) {}

  Result<Verification> run() {
    auto ranges = data_.list_data(kWholeFile, kSegmentBytes);
    SEAMFS_RETURN_IF_ERROR(ranges);
    insert_ranges(manifest_.list_segments(), *ranges);
    const auto size = data_.get_size();
    SEAMFS_RETURN_IF_ERROR(size);
    const uint64_t expected_size = manifest_.attributes.size;
    const uint64_t actual_size = size->value_or(expected_size);
    const uint64_t common_size = std::min(actual_size, expected_size);
    result_.differences.insert({common_size, std::max(actual_size, expected_size)});

    const auto segments = list_units(*ranges, kSegmentBytes, {0, expected_size});
    PendingBytes pending(context_.progress, std::min(segments.size() * kSegmentBytes, common_size));
    SEAMFS_RETURN_IF_ERROR(
        run_in_parallel(segments.size(), kConcurrentSegmentCount,
                        [&](size_t index) { return verify_segment(segments[index], pending); }));
    return std::move(result_);
  }

 private:
  Status verify_segment(ByteRange segment, PendingBytes& pending) {
    const auto record = directory_.load_checked_record(segment.begin, manifest_);
    SEAMFS_RETURN_IF_ERROR(record);
    auto ranges = data_.list_data(segment, kPieceBytes);
    SEAMFS_RETURN_IF_ERROR(ranges);
    insert_ranges(record->contents.written, *ranges);
    const auto pieces = list_units(*ranges, kPieceBytes, segment);
    return run_in_parallel(pieces.size(), context_.options.job_count, [&](size_t index) -> Status {
      const BufferPool::Lease buffer = context_.buffers.acquire();
      Piece piece{pieces[index], buffer.get()};
      const auto differences = find_damaged_blocks(data_, piece, *record);
      SEAMFS_RETURN_IF_ERROR(differences);
      pending.subtract(piece.range.size());
      context_.progress.read_bytes += piece.range.size();
      const std::lock_guard lock(mutex_);
      insert_ranges(*differences, result_.differences);
      for (const ByteRange range : record->contents.written.list_ranges(piece.range)) {
        result_.written_bytes += range.size();
      }
      return {};
    });
  }

  ManifestDirectory directory_;
  const Manifest& manifest_;
  CopyData& data_;
  Context& context_;
  std::mutex mutex_;
  Verification result_;
};

}  // namespace

Result<Verification> verify_copy(const Location& file, Manifest manifest, Context& context) {
  if (manifest.state == Manifest::State::kUpdating) {
    return make_error(EBUSY, "the copy was interrupted or is being updated");
  }
  const auto data = file.store->open_copy(file.path, manifest, CopyAccess::kRead, 0);
  SEAMFS_RETURN_IF_ERROR(data);
  return Verifier(file, manifest, **data, context).run();
}

}  // namespace seamfs::copy
