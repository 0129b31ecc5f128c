#include "manager/service/storage/skipped_revision_archive.h"

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr int kMaxHeadRangeCount = 32;

void prepend_ranges(google::protobuf::RepeatedPtrField<wire::Range> ranges, metadata::Head& head) {
  ranges.MergeFrom(head.skipped_revisions());
  *head.mutable_skipped_revisions() = std::move(ranges);
}

}  // namespace

void SkippedRevisionArchive::load_range(const wire::Range& range) {
  *ranges_.Add() = range;
  end_revision_ = std::max(end_revision_, range.end());
}

void SkippedRevisionArchive::archive_ranges() {
  auto& head_ranges = *state_.head.mutable_skipped_revisions();
  int count = 0;
  for (; head_ranges.size() - count > kMaxHeadRangeCount && !state_.is_batch_full(); ++count) {
    if (!SEAMFS_RULE("M3.archive")) continue;
    // The index keeps their order. A recovery can add several ranges with one bound.
    state_.put_record(keys::make_key(keys::kSkippedRevisions, ranges_.size()), head_ranges[count]);
    load_range(head_ranges[count]);
  }
  head_ranges.DeleteSubrange(0, count);
}

bool SkippedRevisionArchive::is_needed_for(const wire::ServerHeartbeat& heartbeat) const {
  return heartbeat.applied_revision() < end_revision_ ||
         std::ranges::any_of(
             heartbeat.targets(),
             [this](const wire::TargetReport& report) {
               return report.seen_revision() < end_revision_;
             });
}

metadata::Head SkippedRevisionArchive::make_complete_head() const {
  metadata::Head head = state_.head;
  prepend_ranges(ranges_, head);
  return head;
}

void unarchive_skipped_revisions(MetadataImage& image) {
  const auto ranges = image.parse_records<wire::Range>(keys::kSkippedRevisions);
  prepend_ranges({ranges.begin(), ranges.end()}, image.head);
  image.erase_records(keys::kSkippedRevisions);
}

}  // namespace seamfs
