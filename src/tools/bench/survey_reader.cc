#include <fcntl.h>

#include <list>
#include <map>
#include <thread>

#include "tools/bench/record_sorter.h"
#include "tools/bench/survey_node.h"
#include "tools/bench/writer_follower.h"

namespace seamfs::bench {
namespace {

using ReadJob = std::move_only_function<Status()>;

// Returns the first error, after all threads have ended.
Status run_jobs(std::vector<ReadJob>& jobs, size_t thread_count) {
  std::vector<Status> results(jobs.size());
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(thread_count, jobs.size()));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < jobs.size(); index = next_index++) {
        results[index] = jobs[index]();
      }
    });
  }
  threads.clear();
  for (const Status& result : results) SEAMFS_RETURN_IF_ERROR(result);
  return {};
}

class SurveyReader final : public SurveyNode {
 public:
  SurveyReader(const SurveyContext& context, SurveyStorage& storage, uint32_t reader)
      : context_(context),
        options_(context.options),
        layout_(context.layout),
        storage_(storage),
        reader_(reader) {}

  Status open_files() override {
    if (options_.sorts_records) return plan_sorting();
    if (options_.serial_order) return plan_serial_reads(*options_.serial_order);
    return options_.reads_sequentially ? plan_sequential_reads() : plan_followers();
  }

  Status run_workload() override {
    // A thread for each live writer, so that a slow or dead one delays only its own records.
    Status status =
        run_jobs(jobs_, options_.is_verify_only ? options_.verify_thread_count : jobs_.size());
    context_.shared.measurements.last_reader_end_time.raise_to(get_wall_time_ns());
    SEAMFS_RETURN_IF_ERROR(status);
    return run_jobs(final_jobs_, final_jobs_.size());
  }

 private:
  Result<std::unique_ptr<SurveyFile>> open_file(uint32_t file_index) {
    return storage_.open_file(layout_.get_file_name(file_index),
                              options_.is_verify_only ? O_RDONLY : O_RDONLY | O_CREAT);
  }

  Result<SurveyFile*> get_file(uint32_t file_index) {
    std::unique_ptr<SurveyFile>& file = files_[file_index];
    if (!file) {
      auto opened = open_file(file_index);
      SEAMFS_RETURN_IF_ERROR(opened);
      file = std::move(*opened);
    }
    return file.get();
  }

  Status plan_followers() {
    for (uint32_t writer = reader_; writer < options_.writer_count;
         writer += options_.reader_count) {
      if (options_.is_file_per_shot) {
        jobs_.emplace_back([this, writer] { return follow_shots(writer); });
        continue;
      }
      const uint32_t file_index = layout_.get_file_index(writer);
      const auto file = get_file(file_index);
      SEAMFS_RETURN_IF_ERROR(file);
      jobs_.emplace_back(
          [follower = WriterFollower(context_, **file, file_index, writer)]() mutable {
            // Moved, so that its buffer is freed when the job ends.
            return WriterFollower(std::move(follower)).verify_records();
          });
    }
    return {};
  }

  Status plan_serial_reads(SerialOrder order) {
    const bool reads_rows = order == SerialOrder::kFile;
    std::list<WriterFollower> followers;
    for (uint32_t writer = 0; writer < options_.writer_count; ++writer) {
      const uint64_t reader =
          order == SerialOrder::kWriters
              ? writer % options_.reader_count
              : uint64_t{writer} * options_.reader_count / options_.writer_count;
      if (!reads_rows && reader != reader_) continue;
      const uint32_t file_index = layout_.get_file_index(writer);
      const auto file = get_file(file_index);
      SEAMFS_RETURN_IF_ERROR(file);
      followers.emplace_back(context_, **file, file_index, writer, reads_rows ? reader_ : 0,
                             reads_rows ? options_.reader_count : 1);
    }
    jobs_.emplace_back([followers = std::move(followers)]() mutable -> Status {
      while (!followers.empty()) {
        followers.remove_if(std::mem_fn(&WriterFollower::is_finished));
        for (WriterFollower& follower : followers) {
          SEAMFS_RETURN_IF_ERROR(follower.verify_next_records());
        }
      }
      return {};
    });
    return {};
  }

  Status plan_sorting() {
    const auto source = get_file(0);
    SEAMFS_RETURN_IF_ERROR(source);
    auto destination = storage_.open_file(layout_.get_sorted_file_name(), O_RDWR | O_CREAT);
    SEAMFS_RETURN_IF_ERROR(destination);
    sorted_file_ = std::move(*destination);
    const uint64_t thread_count = options_.verify_thread_count;
    for (uint64_t thread = 0; thread < thread_count; ++thread) {
      const RecordSorter sorter(context_, **source, *sorted_file_, reader_ * thread_count + thread,
                                options_.reader_count * thread_count);
      jobs_.emplace_back([sorter] { return sorter.sort_rows(); });
      final_jobs_.emplace_back([sorter] { return sorter.verify_sorted_rows(); });
    }
    return {};
  }

  Status follow_shots(uint32_t writer) {
    for (uint32_t index = 0; index < options_.file_count && !context_.shared.is_aborted; ++index) {
      auto file = open_file(index);
      SEAMFS_RETURN_IF_ERROR(file);
      SEAMFS_RETURN_IF_ERROR(WriterFollower(context_, **file, index, writer).verify_records());
      file->reset();
      SEAMFS_RETURN_IF_ERROR(context_.finish_shot(storage_, index));
    }
    return {};
  }

  // Every thread of every reader gets one contiguous part of each file.
  Status plan_sequential_reads() {
    const uint64_t thread_count = options_.verify_thread_count;
    const uint64_t part_count = thread_count * options_.reader_count;
    for (uint32_t file_index = 0; file_index < options_.file_count; ++file_index) {
      const auto file = get_file(file_index);
      SEAMFS_RETURN_IF_ERROR(file);
      const uint64_t slot_count =
          layout_.get_record_count(0) * layout_.get_writer_count(file_index);
      for (uint64_t part = reader_ * thread_count; part < (reader_ + 1) * thread_count; ++part) {
        jobs_.emplace_back([=, this, file = *file]() -> Status {
          RecordChecker checker(context_, *file, file_index);
          if (part == 0) SEAMFS_RETURN_IF_ERROR(checker.verify_file_header());
          return verify_slots(checker, file_index, slot_count * part / part_count,
                              slot_count * (part + 1) / part_count);
        });
      }
    }
    return {};
  }

  Status verify_slots(RecordChecker& checker, uint32_t file_index, uint64_t slot,
                      uint64_t end_slot) const {
    while (slot < end_slot && !context_.shared.is_aborted) {
      std::vector<ByteRange> ranges(
          std::min<uint64_t>(layout_.get_batch_records(), end_slot - slot));
      for (ByteRange& range : ranges) range = layout_.get_slot_range(file_index, slot++);
      const auto verifications = checker.read_adjacent_records(ranges);
      SEAMFS_RETURN_IF_ERROR(verifications);
      for (size_t index = 0; index < ranges.size(); ++index) {
        checker.count_record(ranges[index], (*verifications)[index]);
      }
    }
    return {};
  }

  const SurveyContext& context_;
  const SurveyOptions& options_;
  const SurveyLayout& layout_;
  SurveyStorage& storage_;
  const uint32_t reader_;
  std::map<uint32_t, std::unique_ptr<SurveyFile>> files_;
  std::unique_ptr<SurveyFile> sorted_file_;
  std::vector<ReadJob> jobs_;
  std::vector<ReadJob> final_jobs_;  // Not timed.
};

}  // namespace

std::unique_ptr<SurveyNode> create_reader(const SurveyContext& context, SurveyStorage& storage,
                                          uint32_t reader) {
  return std::make_unique<SurveyReader>(context, storage, reader);
}

}  // namespace seamfs::bench
