#include "tools/copy/s3/s3_copy.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "shared/common/arithmetic.h"
#include "tools/copy/s3/s3_assembler.h"
#include "tools/copy/transfer/parallel.h"

namespace seamfs::copy {
namespace {

using Source = AssemblyPlan::Source;

constexpr size_t kConcurrentDeletionCount = 16;

class S3Copy : public CopyData {
 public:
  S3Copy(S3Bucket& bucket, std::string key, std::string staging_prefix, const Manifest& manifest)
      : bucket_(bucket),
        key_(std::move(key)),
        staging_prefix_(std::move(staging_prefix)),
        manifest_(manifest) {}

  Status open(Manifest& manifest, CopyAccess access, uint64_t expected_size) {
    auto object = bucket_.head_object(key_);
    SEAMFS_RETURN_IF_ERROR(object);
    object_ = object->value_or(S3Response{});
    if (access == CopyAccess::kRead) {
      is_assembled_ = manifest.state != Manifest::State::kUpdating &&
                      manifest.assembled_digest == manifest.compute_digest();
      if (is_assembled_ && !*object) return make_error(ENOENT, "the object is missing");
      if (manifest.upload_id.empty()) return {};
      return make_error(EBUSY, "its multipart upload is unfinished, and cannot be read");
    }
    const bool may_upload_parts =
        access == CopyAccess::kWrite && expected_size <= get_max_part_count() * kPieceBytes;
    if (!manifest.upload_id.empty()) return resume_upload(may_upload_parts);
    // An earlier run may have staged pieces.
    if (!may_upload_parts || *object || expected_size == 0 || manifest.attributes.size > 0)
      return {};
    const auto staged_names = bucket_.list_names(staging_prefix_, /*stops_at_first=*/true);
    SEAMFS_RETURN_IF_ERROR(staged_names);
    if (!staged_names->empty()) return {};
    const auto upload = bucket_.create_upload(key_);
    SEAMFS_RETURN_IF_ERROR(upload);
    manifest.upload_id = upload->id;
    return {};
  }

  [[nodiscard]] Traits get_traits() const override {
    return {.is_in_place = false, .is_readable = manifest_.upload_id.empty()};
  }

  Result<std::optional<uint64_t>> get_size() override {
    return is_assembled_ ? std::optional(object_.content_length) : std::nullopt;
  }

  Result<RangeSet> list_data(ByteRange range, uint64_t /*unit*/) override {
    return RangeSet(range.intersect({0, is_assembled_ ? object_.content_length : 0}));
  }

  Result<std::vector<StoredPiece>> list_stored_pieces(ByteRange range) override {
    std::vector<StoredPiece> pieces;
    if (is_assembled_) return pieces;
    const auto names = bucket_.list_names(staging_prefix_);
    SEAMFS_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      const std::vector<std::string> fields = absl::StrSplit(name, '_');  // As make_staged_key().
      uint64_t offset = 0;
      uint32_t length = 0;
      uint64_t digest = 0;
      if (fields.size() == 3 && absl::SimpleAtoi(fields[0], &offset) &&
          absl::SimpleAtoi(fields[1], &length) && absl::SimpleHexAtoi(fields[2], &digest) &&
          offset >= range.begin && offset < range.end) {
        pieces.push_back({{offset, offset + length}, digest});
      }
    }
    for (const ByteRange unit :
         list_units(RangeSet(ByteRange{0, object_.content_length}), kPieceBytes, range)) {
      pieces.push_back({unit, std::nullopt});
    }
    return pieces;
  }

  Status read(Piece& piece, const SegmentRecord& record) override {
    const ByteRange unit = get_unit_range(piece.range.begin, kPieceBytes);
    SEAMFS_CHECK(unit.contains(piece.range), "offset={}", piece.range.begin);
    const AssemblyPlan::Entry entry = locate_piece(unit, record);
    ByteRange stored{0,
                     entry.source == Source::kZeros && !is_assembled_ ? 0 : object_.content_length};
    std::string key = key_;
    std::string etag = object_.etag;
    if (entry.source == Source::kStagedObject) {
      const auto recovered = record.recovered_pieces.find(unit.begin);
      stored = recovered != record.recovered_pieces.end() ? recovered->second.range
                                                          : unit.intersect({0, record.end});
      key = make_staged_key(staging_prefix_, stored, entry.digest);
      etag.clear();
    }
    const ByteRange range = stored.intersect(piece.range);
    piece.written = RangeSet(range);
    piece.fill_holes();
    if (range.empty()) return {};
    return bucket_.read_range(key, range.begin - stored.begin, piece.get_bytes(range), etag);
  }

  Result<RangeSet> read_available_blocks(Piece& piece, const SegmentRecord& record) override {
    const Status status = read(piece, record);
    if (status) return RangeSet();
    // Any other error may be temporary.
    if (status.error().code != ENOENT) return std::unexpected(status.error());
    piece.written = {};
    piece.fill_holes();
    return RangeSet(piece.range);
  }

  Result<uint64_t> write(const Piece& piece, const RangeSet& /*ranges*/, const Contents& contents,
                         bool may_exist, RateLimiter& limiter) override {
    SEAMFS_CHECK(piece.range.begin % kPieceBytes == 0, "offset={}", piece.range.begin);
    const std::string_view bytes = piece.get_string(piece.range);
    if (!manifest_.upload_id.empty())
      return upload_part(piece.range.begin / kPieceBytes, bytes, limiter);
    const std::string key =
        make_staged_key(staging_prefix_, piece.range, contents.compute_digest());
    if (may_exist) {
      const auto object = bucket_.head_object(key);
      SEAMFS_RETURN_IF_ERROR(object);
      if (*object && (*object)->content_length == bytes.size()) return 0;
    }
    SEAMFS_RETURN_IF_ERROR(bucket_.put_object(key, bytes, &limiter));
    return bytes.size();
  }

  Status sync() override { return {}; }
  Status resize(uint64_t /*size*/) override { return {}; }

  Status assemble(Manifest& manifest, const RecordLoader& load_record) override {
    const uint64_t digest = manifest.compute_digest();
    if (digest != manifest.assembled_digest) {
      const auto plan = make_plan(load_record);
      SEAMFS_RETURN_IF_ERROR(plan);
      SEAMFS_RETURN_IF_ERROR(assemble_object(bucket_, *plan));
      const auto object = bucket_.head_object(key_);
      SEAMFS_RETURN_IF_ERROR(object);
      if (!*object || (*object)->content_length != plan->size) {
        return make_error(EIO, "the assembled object does not have size={}", plan->size);
      }
      object_ = **object;
    }
    manifest.assembled_digest = digest;
    manifest.upload_id.clear();
    ++manifest.assembly_count;
    return {};
  }

  Status delete_staged_data() override {
    const auto names = bucket_.list_names(staging_prefix_);
    SEAMFS_RETURN_IF_ERROR(names);
    return run_in_parallel(names->size(), kConcurrentDeletionCount, [&](size_t index) {
      return bucket_.delete_object(staging_prefix_ + (*names)[index]);
    });
  }

 private:
  Status resume_upload(bool may_upload_parts) {
    const S3Upload upload{key_, manifest_.upload_id};
    auto parts = bucket_.list_parts(upload);
    if (!parts && parts.error().code != ENOENT) return std::unexpected(parts.error());
    if (parts && !parts->empty() && may_upload_parts) {
      parts_ = std::move(*parts);
      return {};
    }
    if (parts) std::ignore = bucket_.abort_upload(upload);
    return make_error(ESTALE, "the multipart upload cannot be continued");
  }

  [[nodiscard]] AssemblyPlan::Entry locate_piece(ByteRange unit,
                                                 const SegmentRecord& record) const {
    if (const auto piece = record.recovered_pieces.find(unit.begin);
        piece != record.recovered_pieces.end()) {
      const auto& digest = piece->second.staged_digest;
      return {digest ? Source::kStagedObject : Source::kOldObject, digest.value_or(0)};
    }
    if (!record.contents.written.overlaps(unit)) return {Source::kZeros};
    const auto generation = record.upload_generations.find(unit.begin);
    if (generation == record.upload_generations.end() ||
        generation->second != manifest_.assembly_count) {
      return {Source::kOldObject};
    }
    if (!manifest_.upload_id.empty()) return {Source::kUploadedPart};
    return {Source::kStagedObject, record.contents.crop(unit).compute_digest()};
  }

  Result<uint64_t> upload_part(uint64_t index, std::string_view bytes, RateLimiter& limiter) {
    if (index >= get_max_part_count()) {
      return make_error(EAGAIN, "it has outgrown its multipart upload. Repeat the command");
    }
    std::string md5 = compute_md5(bytes);
    {
      const std::lock_guard lock(mutex_);
      const auto part = parts_.find(index);
      if (part != parts_.end() && part->second.etag.contains(absl::BytesToHexString(md5))) return 0;
    }
    auto part =
        bucket_.upload_part({key_, manifest_.upload_id}, index, bytes, &limiter, std::move(md5));
    SEAMFS_RETURN_IF_ERROR(part);
    const std::lock_guard lock(mutex_);
    parts_[index] = std::move(*part);
    return bytes.size();
  }

  Result<AssemblyPlan> make_plan(const RecordLoader& load_record) const {
    AssemblyPlan plan{.key = key_,
                      .size = manifest_.attributes.size,
                      .staging_prefix = staging_prefix_,
                      .old_etag = object_.etag,
                      .old_size = object_.content_length,
                      .upload_id = manifest_.upload_id,
                      .uploaded_parts = parts_};
    plan.pieces.resize(divide_rounding_up(plan.size, kPieceBytes));
    if (!plan.upload_id.empty() && plan.pieces.size() > get_max_part_count()) {
      return make_error(EAGAIN, "it has outgrown its multipart upload. Repeat the command");
    }
    for (const auto& [offset, digest] : manifest_.segment_digests) {
      const auto record = load_record(offset);
      SEAMFS_RETURN_IF_ERROR(record);
      for (const ByteRange unit : list_units(record->contents.written, kPieceBytes)) {
        plan.pieces.at(unit.begin / kPieceBytes) = locate_piece(unit, *record);
      }
    }
    return plan;
  }

  S3Bucket& bucket_;
  const std::string key_;
  const std::string staging_prefix_;
  const Manifest& manifest_;
  S3Response object_;          // Empty if there is none.
  bool is_assembled_ = false;  // It is open for reading, and `object_` has all of the copy.
  std::mutex mutex_;
  S3Parts parts_;
};

}  // namespace

Result<std::unique_ptr<CopyData>> open_s3_copy(S3Bucket& bucket, std::string key,
                                               std::string staging_prefix, Manifest& manifest,
                                               CopyAccess access, uint64_t expected_size) {
  auto copy = std::make_unique<S3Copy>(bucket, std::move(key), std::move(staging_prefix), manifest);
  SEAMFS_RETURN_IF_ERROR(copy->open(manifest, access, expected_size));
  return copy;
}

}  // namespace seamfs::copy
