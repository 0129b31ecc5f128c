#include "tools/copy/transfer/file_copier.h"

#include "tools/copy/format/attribute_values.h"
#include "tools/copy/transfer/parallel.h"
#include "tools/copy/transfer/segment_copier.h"

namespace seamfs::copy {
namespace {

// While one segment waits for its sync and its record, the others keep the jobs busy.
constexpr size_t kConcurrentSegmentCount = 3;
constexpr int kMaxRewindCount = 8;

class CopyPass {
 public:
  CopyPass(SourceFile& source, Destination& destination, Context& context)
      : source_(source),
        destination_(destination),
        old_(destination.get_manifest()),
        context_(context) {}

  Result<bool> run() {
    Result<ChangeList> changes;
    Result<EntryStatus> status = EntryStatus{old_.attributes};
    // The size must follow the listing, to include all that the token covers. A new protection must
    // precede it, because the copy can then no longer take the changes that the listing lacks.
    AttributeNames protections;
    do {
      protections = list_protections(status->attributes);
      changes = source_.list_changes(kWholeFile, old_.token, kSegmentBytes);
      SEAMFS_RETURN_IF_ERROR(changes);
      status = source_.get_status();
      SEAMFS_RETURN_IF_ERROR(status);
    } while (!std::ranges::includes(protections, list_protections(status->attributes)));
    const uint64_t size = status->attributes.size;
    const bool was_saved = old_.state != Manifest::State::kUpdating;
    const bool has_same_attributes = status->attributes == old_.attributes;
    if (!destination_.is_uncertain() && was_saved && has_same_attributes &&
        changes->ranges.empty() && changes->removed_offset >= size) {
      return true;
    }
    SEAMFS_RETURN_IF_ERROR(destination_.check_size_limit(size));
    const bool was_unsealed =
        was_saved && old_.attributes.is_sealed &&
        (!status->attributes.is_sealed || size != old_.attributes.size || !changes->ranges.empty());
    if (was_unsealed || changes->truncated_offset < old_.attributes.size) {
      SEAMFS_RETURN_IF_ERROR(destination_.keep_state(was_unsealed ? 0 : changes->truncated_offset));
    }
    const auto stored_size = destination_.get_data().get_size();
    SEAMFS_RETURN_IF_ERROR(stored_size);
    if (std::max(old_.attributes.size, stored_size->value_or(0)) > size) {
      rewind_offset_ = size;
      return make_error(ERESTART, "the source keeps shrinking; last to size={}", size);
    }

    SEAMFS_RETURN_IF_ERROR(destination_.declare_survey_header(status->attributes));
    next_ = {.attributes = std::move(status->attributes),
             .segment_digests = old_.segment_digests,
             .token = changes->token};
    const auto segments = list_segments(std::move(*changes));
    SEAMFS_RETURN_IF_ERROR(segments);
    if (!segments->empty()) SEAMFS_RETURN_IF_ERROR(destination_.restrict_access(next_.attributes));
    SEAMFS_RETURN_IF_ERROR(copy_segments(*segments));
    if (context_.options.shard_count > 0) return false;
    next_.is_salvaged = source_.list_damage().has_value();
    if (next_.is_salvaged) next_.attributes.is_sealed = false;
    const bool is_unchanged =
        was_saved && has_same_attributes && next_.compute_digest() == old_.compute_digest();
    SEAMFS_RETURN_IF_ERROR(destination_.commit(std::move(next_)));
    return is_unchanged;
  }

  [[nodiscard]] uint64_t get_rewind_offset() const { return rewind_offset_; }

 private:
  Result<std::vector<ByteRange>> list_segments(ChangeList changes) {
    const uint64_t size = next_.attributes.size;
    RangeSet& candidates = changes.ranges;
    candidates.erase({size, kMaxFileBytes});
    if (size > old_.attributes.size) {
      changes.removed_offset = std::min(changes.removed_offset, old_.attributes.size);
    }
    for (const ByteRange range :
         old_.list_segments().list_ranges({changes.removed_offset, kMaxFileBytes})) {
      candidates.insert(range);
    }
    if (destination_.is_uncertain()) {
      for (const auto& ranges : {destination_.get_directory().list_records(),
                                 destination_.get_data().list_data({0, size + 1}, kSegmentBytes)}) {
        SEAMFS_RETURN_IF_ERROR(ranges);
        insert_ranges(*ranges, candidates);
      }
    }
    std::vector<ByteRange> segments = list_units(candidates, kSegmentBytes);
    if (const CopyOptions& options = context_.options; options.shard_count > 0) {
      // The name spreads the first segments of many small files.
      const uint64_t rotation =
          compute_checksum(destination_.get_location().path.filename().native()) >> 32;
      std::erase_if(segments, [&](ByteRange segment) {
        return (segment.begin / kSegmentBytes + rotation) % options.shard_count !=
               options.shard_index;
      });
    }
    return segments;
  }

  Status copy_segments(const std::vector<ByteRange>& segments) {
    const uint64_t size = next_.attributes.size;
    uint64_t byte_count = 0;
    for (const ByteRange segment : segments) byte_count += segment.intersect({0, size}).size();
    PendingBytes pending(context_.progress, byte_count);
    return run_in_parallel(segments.size(), kConcurrentSegmentCount, [&](size_t index) -> Status {
      const uint64_t offset = segments[index].begin;
      SegmentCopier copier(source_, destination_, offset, size, pending, context_);
      const auto contents = copier.run();
      const std::lock_guard lock(mutex_);
      rewind_offset_ = std::min(rewind_offset_, copier.get_rewind_offset());
      SEAMFS_RETURN_IF_ERROR(contents);
      next_.segment_digests.erase(offset);
      if (!contents->written.empty()) next_.segment_digests[offset] = contents->compute_digest();
      return {};
    });
  }

  SourceFile& source_;
  Destination& destination_;
  const Manifest& old_;
  Context& context_;
  std::mutex mutex_;  // Guards the next two.
  Manifest next_;
  uint64_t rewind_offset_ = kMaxFileBytes;
};

}  // namespace

Result<bool> run_copy_pass(SourceFile& source, Destination& destination, Context& context) {
  destination.set_source_identity(source.get_identity());
  for (int rewind_count = 0;; ++rewind_count) {
    CopyPass pass(source, destination, context);
    auto result = pass.run();
    if (result) return result;
    if (result.error().code != ERESTART || rewind_count == kMaxRewindCount) {
      std::ignore = destination.record_interruption();  // Without it, the next pass reads more.
      return result;
    }
    SEAMFS_RETURN_IF_ERROR(destination.rewind(pass.get_rewind_offset()));
  }
}

}  // namespace seamfs::copy
