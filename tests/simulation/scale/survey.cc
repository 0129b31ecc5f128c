#include "simulation/scale/survey.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRecordPitch = 47'008;
constexpr uint64_t kRecordsPerSync = 32;
constexpr Duration kReadDelay = 2s;
constexpr Tag kRecordTag = 1;

}  // namespace

Survey::Survey(SimulatedCluster& cluster, SurveyOptions options)
    : cluster_(cluster), options_(options) {
  for (size_t index = 0; index < options.writer_count + options.reader_count; ++index) {
    handles_.push_back(ScriptedFile(cluster, index, "survey").get_handle());
  }
}

void Survey::start() {
  start_time_ = cluster_.get_time();
  for (uint64_t record = 0; record < options_.writer_count; ++record) schedule_write(record);
  for (uint64_t record = 0; record < options_.reader_count; ++record) schedule_read(record);
}

ByteRange Survey::get_record_range(uint64_t record) const {
  return {record * kRecordPitch, record * kRecordPitch + options_.record_bytes};
}

Duration Survey::get_delay_until_record(uint64_t record) const {
  return start_time_ + Duration(1s) * record / options_.records_per_second - cluster_.get_time();
}

void Survey::schedule_write(uint64_t record) {
  if (is_stopped_) return;
  const size_t index = record % options_.writer_count;
  Runtime& runtime = cluster_.get_client_node(index).get_runtime();
  runtime.schedule(get_delay_until_record(record), [this, index, record] {
    const ByteRange range = get_record_range(record);
    cluster_.get_client(index).write(
        handles_[index], copy_to_extents(range.begin, codec_.encode_bytes(range, kRecordTag)),
        [this, record, start_time = cluster_.get_time()](const Status& status) {
          SEAMFS_CHECK(status.has_value(), "{}", status.error().message);
          statistics_.longest_write =
              std::max(statistics_.longest_write, cluster_.get_time() - start_time);
          finish_write(record);
        });
  });
}

void Survey::finish_write(uint64_t record) {
  ++statistics_.written_records;
  const size_t index = record % options_.writer_count;
  const uint64_t next_record = record + options_.writer_count;
  if (next_record / options_.writer_count % kRecordsPerSync != 0)
    return schedule_write(next_record);
  cluster_.get_client(index).sync(
      handles_[index], [this, next_record, start_time = cluster_.get_time()](const Status& status) {
        SEAMFS_CHECK(status.has_value(), "{}", status.error().message);
        statistics_.saved_records += kRecordsPerSync;
        statistics_.longest_sync =
            std::max(statistics_.longest_sync, cluster_.get_time() - start_time);
        schedule_write(next_record);
      });
}

void Survey::schedule_read(uint64_t record) {
  const size_t index = options_.writer_count + record % options_.reader_count;
  Runtime& runtime = cluster_.get_client_node(index).get_runtime();
  runtime.schedule(get_delay_until_record(record) + kReadDelay, [this, index, record] {
    if (is_stopped_) return;
    const ByteRange range = get_record_range(record);
    cluster_.get_client(index).read_when_saved(
        handles_[index], range, 30s, [this, range](const Result<ReadResult>& result) {
          if (is_stopped_ && get_error_code(result) == ETIMEDOUT) return;
          SEAMFS_CHECK(result.has_value(), "{}", result.error().message);
          const std::string bytes = flatten_read_result(range.begin, *result);
          SEAMFS_CHECK(std::ranges::equal(std::as_bytes(std::span(bytes)),
                                          codec_.encode_bytes(range, kRecordTag)),
                       "wrong bytes at offset={}", range.begin);
          ++statistics_.verified_records;
        });
    schedule_read(record + options_.reader_count);
  });
}

}  // namespace seamfs::simulation
