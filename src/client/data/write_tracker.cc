#include "client/data/write_tracker.h"

#include <algorithm>

#include "shared/protocol/conversions.h"
#include "shared/protocol/limits.h"

namespace seamfs::client {
namespace {

constexpr Duration kClosedWriterRetention = std::chrono::seconds(5);  // Several renewals.

}  // namespace

void WriteTracker::add_handle(HandleId handle, InodeId inode,
                              const std::optional<SurveyLayout>& survey) {
  open_writers_[handle] = {.handle = handle, .inode = inode, .survey = survey};
}

void WriteTracker::record_write(HandleId handle, const ExtentList& extents) {
  const auto entry = open_writers_.find(handle);
  if (entry == open_writers_.end()) return;
  Writer& writer = entry->second;
  const ByteRange range{extents.front().offset, extents.back().get_range().end};
  if (writer.write_count++ == 0) {
    writer.last_run = range;
  } else if (range.begin <= writer.last_run.end) {
    writer.last_run.end = std::max(writer.last_run.end, range.end);
  } else {
    const uint64_t distance = range.begin - writer.last_run.begin;
    if (std::exchange(writer.last_distance, distance) == distance) writer.stride = distance;
    writer.last_run = range;
  }
}

void WriteTracker::close_handle(HandleId handle, TimePoint now) {
  const auto entry = open_writers_.extract(handle);
  if (!entry || entry.mapped().stride == 0) return;
  if (closed_writers_.size() == kMaxReportedWriters) closed_writers_.pop_front();
  closed_writers_.emplace_back(entry.mapped()).close_time = now;
}

void WriteTracker::fill_report(TimePoint now, wire::DataPathReport& report) const {
  std::vector<const Writer*> writers;
  for (const auto& [handle, writer] : open_writers_) {
    if (writer.write_count > 0) writers.push_back(&writer);
  }
  for (const Writer& writer : closed_writers_) {
    if (writer.close_time > now - kClosedWriterRetention) writers.push_back(&writer);
  }
  std::ranges::sort(writers, {}, [](const Writer* writer) {
    return std::tuple(!writer->survey, writer->stride == 0, writer->handle);
  });
  writers.resize(std::min<size_t>(writers.size(), kMaxReportedWriters));
  for (const Writer* writer : writers) {
    wire::WriteProgress& progress = *report.add_writes();
    progress.set_inode(writer->inode);
    progress.set_handle(writer->handle);
    progress.set_write_count(writer->write_count);
    encode_range(writer->last_run, progress.mutable_last_run());
    progress.set_stride(writer->stride);
    progress.set_is_closed(writer->close_time.has_value());
    progress.set_is_survey(writer->survey.has_value());
    if (const auto& survey = writer->survey; survey && survey->record_count > 0) {
      progress.set_planned_end(survey->get_record_offset(survey->record_count));
    }
  }
}

}  // namespace seamfs::client
