#include "tools/copy/s3/s3_assembler.h"

#include <cstdlib>

#include "shared/common/arithmetic.h"
#include "tools/copy/format/piece.h"
#include "tools/copy/transfer/parallel.h"

namespace seamfs::copy {
namespace {

using Source = AssemblyPlan::Source;

constexpr size_t kConcurrentCopyCount = 8;

class Assembler {
 public:
  Assembler(S3Bucket& bucket, const AssemblyPlan& plan) : bucket_(bucket), plan_(plan) {}

  Status run() {
    if (plan_.size == 0) {
      if (!plan_.upload_id.empty())
        std::ignore = bucket_.abort_upload({plan_.key, plan_.upload_id});
      return bucket_.put_object(plan_.key, "");
    }
    SEAMFS_RETURN_IF_ERROR(stage_zeros());
    // With too many pieces, each part is first assembled as a temporary object.
    const uint64_t group_size = divide_rounding_up(plan_.pieces.size(), get_max_part_count());
    const auto add_part = [&](const S3Upload& upload, uint64_t index) {
      return group_size == 1 ? add_piece(upload, index, index)
                             : add_group(upload, index, group_size);
    };
    return build_object({plan_.key, plan_.upload_id},
                        divide_rounding_up(plan_.pieces.size(), group_size), add_part);
  }

 private:
  [[nodiscard]] ByteRange get_range(uint64_t first_piece, uint64_t count = 1) const {
    return {first_piece * kPieceBytes, std::min(plan_.size, (first_piece + count) * kPieceBytes)};
  }
  [[nodiscard]] std::string get_zeros_key(uint64_t size) const {
    return fmt::format("{}zeros-{}", plan_.staging_prefix, size);
  }

  // Holes cross the link once, whatever their size.
  Status stage_zeros() {
    for (uint64_t index = 0, staged_size = 0; index < plan_.pieces.size(); ++index) {
      const uint64_t size = get_range(index).size();
      if (plan_.pieces[index].source != Source::kZeros || size == staged_size) continue;
      SEAMFS_RETURN_IF_ERROR(bucket_.put_object(get_zeros_key(size), std::string(size, 0)));
      staged_size = size;
    }
    return {};
  }

  // Not every server evaluates conditional copies and completions correctly.
  Status check_old_object() {
    const auto object = bucket_.head_object(plan_.key);
    SEAMFS_RETURN_IF_ERROR(object);
    if ((*object ? (*object)->etag : "") == plan_.old_etag) return {};
    return make_error(ESTALE, "another program has changed the object during the copy");
  }

  // Creates the upload unless it has an ID.
  Status build_object(S3Upload upload, uint64_t part_count,
                      const std::function<Result<S3Part>(const S3Upload&, uint64_t)>& add_part) {
    const bool is_new = upload.id.empty();
    if (is_new) {
      auto created = bucket_.create_upload(upload.key);
      SEAMFS_RETURN_IF_ERROR(created);
      upload = std::move(*created);
    }
    std::mutex mutex;
    S3Parts parts;
    Status status = run_in_parallel(part_count, kConcurrentCopyCount, [&](size_t index) -> Status {
      auto part = add_part(upload, index);
      SEAMFS_RETURN_IF_ERROR(part);
      const std::lock_guard lock(mutex);
      parts[index] = std::move(*part);
      return {};
    });
    if (status && upload.key == plan_.key) status = check_old_object();
    if (status) status = bucket_.complete_upload(upload, parts);
    if (!status && is_new) std::ignore = bucket_.abort_upload(upload);
    return status;
  }

  Result<S3Part> add_piece(const S3Upload& upload, uint64_t part_index, uint64_t piece_index) {
    const ByteRange range = get_range(piece_index);
    const AssemblyPlan::Entry& entry = plan_.pieces[piece_index];
    if (entry.source == Source::kOldObject) return copy_old_range(upload, part_index, range);
    if (entry.source == Source::kUploadedPart) {
      const auto part = plan_.uploaded_parts.find(piece_index);
      if (part != plan_.uploaded_parts.end() && part->second.size == range.size())
        return part->second;
      return make_error(EBADMSG, "the upload lacks offset={}; pass --repair", range.begin);
    }
    const std::string key = entry.source == Source::kZeros
                                ? get_zeros_key(range.size())
                                : make_staged_key(plan_.staging_prefix, range, entry.digest);
    return bucket_.copy_part(upload, part_index, key, range, /*is_whole=*/true);
  }

  Result<S3Part> copy_old_range(const S3Upload& upload, uint64_t part_index, ByteRange range) {
    if (range.end > plan_.old_size) {
      return make_error(EBADMSG, "the object lacks offset={}; pass --repair", range.begin);
    }
    return bucket_.copy_part(upload, part_index, plan_.key, range, range.size() == plan_.old_size);
  }

  Result<S3Part> add_group(const S3Upload& upload, uint64_t index, uint64_t group_size) {
    const uint64_t first = index * group_size;
    const auto pieces =
        std::span(plan_.pieces).subspan(first, std::min(group_size, plan_.pieces.size() - first));
    const ByteRange range = get_range(first, group_size);
    if (std::ranges::all_of(pieces,
                            [](const auto& entry) { return entry.source == Source::kOldObject; })) {
      return copy_old_range(upload, index, range);
    }
    const std::string key = fmt::format("{}group-{}", plan_.staging_prefix, index);
    SEAMFS_RETURN_IF_ERROR(
        build_object({key}, pieces.size(), [&](const S3Upload& group, uint64_t part_index) {
          return add_piece(group, part_index, first + part_index);
        }));
    auto part = bucket_.copy_part(upload, index, key, range, /*is_whole=*/true);
    SEAMFS_RETURN_IF_ERROR(bucket_.delete_object(key));
    return part;
  }

  S3Bucket& bucket_;
  const AssemblyPlan& plan_;
};

}  // namespace

uint64_t get_max_part_count() {
#ifdef SEAMFS_TEST_HOOKS
  if (const char* count = std::getenv("SEAMFS_MAX_S3_PART_COUNT")) return std::stoull(count);
#endif
  return 10'000;
}

std::string make_staged_key(const std::string& staging_prefix, ByteRange piece, uint64_t digest) {
  return fmt::format("{}{}_{}_{:016x}", staging_prefix, piece.begin, piece.size(), digest);
}

Status assemble_object(S3Bucket& bucket, const AssemblyPlan& plan) {
  return Assembler(bucket, plan).run();
}

}  // namespace seamfs::copy
