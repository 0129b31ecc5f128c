// Measures the production store without network or replication.
// See journal/decisions/storage-layout.md.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <latch>

#include "server/store/real_store.h"
#include "server/store/simulated_store.h"

namespace seamfs {
namespace {

constexpr InodeId kInode = 2;
constexpr GroupId kGroupCount = 24;
constexpr uint64_t kSlotBytes = 47'008;
constexpr uint64_t kSlotsPerChunk = kChunkBytes / kSlotBytes;

struct BenchmarkOptions {
  std::string mode;
  std::filesystem::path directory;
  uint32_t store_count = 1;
  uint64_t record_count = 20'000;
  uint64_t record_bytes = kSlotBytes;
  uint64_t queue_depth = 1024;
};

// Keeps `queue_depth` appends or reads in progress on one store.
class Workload {
 public:
  Workload(const BenchmarkOptions& options, const ExtentList& samples, std::latch& completion)
      : options_(options), samples_(samples), completion_(completion) {}

  void start_operations(Store& store) {
    for (uint64_t count = 0; count < options_.queue_depth; ++count) start_operation(store);
  }

 private:
  void start_operation(Store& store) {
    if (started_count_ == options_.record_count) return;
    if (options_.mode == "references") return append_references(store);
    uint64_t record = started_count_++;
    if (options_.mode == "read") record = random_() % options_.record_count;
    const uint64_t chunk_index = record / kSlotsPerChunk;
    const ChunkId chunk{static_cast<GroupId>(chunk_index % kGroupCount), kInode, chunk_index};
    Extent extent = samples_[record % samples_.size()];
    extent.offset = get_chunk_range(chunk_index).begin + record % kSlotsPerChunk * kSlotBytes;
    if (options_.mode == "read") {
      store.read(chunk, extent.get_range(), [this, &store, extent](const Result<ChunkData>& data) {
        SEAMFS_CHECK(data && data->extents.size() == 1 &&
                     data->extents.front().checksum == extent.checksum);
        finish_operation(store);
      });
    } else {
      store.append({.group = chunk.group,
                    .version = {1, record + 1},
                    .inode = kInode,
                    .chunk_index = chunk_index,
                    .extents = {extent},
                    .writers = {record % 400 + 1}},
                   [this, &store] { finish_operation(store); });
    }
  }

  // Appends the references of one fsync of a survey.
  void append_references(Store& store) {
    constexpr uint64_t kWriterCount = 400;
    constexpr uint64_t kRecordsPerSync = 32;
    const uint64_t batch = started_count_ / kRecordsPerSync;
    const uint64_t count = std::min(kRecordsPerSync, options_.record_count - started_count_);
    started_count_ += count;
    const uint64_t writer = batch * 151 % kWriterCount;  // Neighbors do not follow each other.
    Mutation mutation{.version = {1, batch + 1}, .inode = kInode, .stored_layout = 1};
    mutation.extents.reserve(count);
    for (uint64_t index = 0; index < count; ++index) {
      const uint64_t slot =
          (batch / kWriterCount * kRecordsPerSync + index) * kWriterCount + writer;
      mutation.extents.push_back(
          {slot / kSlotsPerChunk * kChunkBytes + slot % kSlotsPerChunk * kSlotBytes,
           {},
           static_cast<uint32_t>(random_()),
           {.stripe = (writer + 1) << 32 | batch,
            .stored_bytes = kSlotBytes,
            .length = kSlotBytes}});
    }
    mutation.chunk_index = get_chunk_index(mutation.extents.front().offset);
    mutation.modification_time_ns = int64_t{1} << 60;
    mutation.writers.assign(count, writer + 1);
    store.append(std::move(mutation), [this, &store, count] { finish_operation(store, count); });
  }

  void finish_operation(Store& store, uint64_t record_count = 1) {
    start_operation(store);
    finished_count_ += record_count;
    if (finished_count_ == options_.record_count) completion_.count_down();
  }

  const BenchmarkOptions& options_;
  const ExtentList& samples_;
  std::latch& completion_;
  std::mt19937_64 random_;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
};

double measure_seconds(const std::function<void()>& function) {
  const auto start_time = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

void run_workload(const BenchmarkOptions& options, std::deque<RealStore>& stores) {
  ExtentList samples;
  for (uint64_t seed = 0; seed < 1021; ++seed) {
    samples.push_back(copy_to_extents(0, generate_bytes(seed, options.record_bytes)).front());
  }
  std::latch completion(std::ssize(stores));
  std::deque<Workload> workloads;
  const double seconds = measure_seconds([&] {
    for (RealStore& subject : stores) {
      subject.call([&](Store& store) {
        workloads.emplace_back(options, samples, completion).start_operations(store);
      });
    }
    completion.wait();
  });
  const auto record_count = static_cast<double>(options.record_count * stores.size());
  fmt::print("{}: {:.0f} MB/s, {:.2f} us per record\n", options.mode,
             record_count * options.record_bytes / seconds / 1e6, seconds / record_count * 1e6);
}

void run_deletion(std::deque<RealStore>& stores) {
  const double seconds = measure_seconds([&] {
    for (RealStore& subject : stores) {
      subject.call([](Store& store) { store.delete_files(RangeSet({kInode, kInode + 1})); });
    }
    for (RealStore& subject : stores) {
      SEAMFS_CHECK(subject.wait_until(
          [](Store& store) { return store.get_statistics().stored_bytes == 0; }));
    }
  });
  fmt::print("delete: {:.2f} s\n", seconds);
}

void run_benchmark(const BenchmarkOptions& options) {
  std::deque<RealStore> stores(options.store_count);
  const double open_seconds = measure_seconds([&] {
    for (ServerId id = 0; id < stores.size(); ++id) {
      const Status status =
          stores[id].open({{options.directory / std::to_string(id)}, "bench", id});
      SEAMFS_CHECK(status, "{}", status.error().message);
    }
  });
  if (options.mode == "delete") {
    run_deletion(stores);
  } else {
    run_workload(options, stores);
  }
  if (options.mode == "rewrite") {
    run_deletion(stores);
    run_workload(options, stores);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("open: {:.2f} s, peak memory: {} MiB\n", open_seconds, usage.ru_maxrss / kKiB);
}

}  // namespace
}  // namespace seamfs

int main(int argument_count, char** arguments) {
  seamfs::BenchmarkOptions options;
  CLI::App app("Measures the storage engine");
  app.add_option("mode", options.mode, "rewrite: write, delete, and write into recycled segments")
      ->required()
      ->check(CLI::IsMember({"write", "rewrite", "read", "delete", "references"}));
  app.add_option("directory", options.directory)->required();
  app.add_option("--stores", options.store_count)->check(CLI::PositiveNumber);
  app.add_option("--records", options.record_count, "For each store")->check(CLI::PositiveNumber);
  app.add_option("--record-bytes", options.record_bytes)
      ->check(CLI::Range(uint64_t{1}, seamfs::kSlotBytes));
  app.add_option("--queue-depth", options.queue_depth)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  seamfs::run_benchmark(options);
}
