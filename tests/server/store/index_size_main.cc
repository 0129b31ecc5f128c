// Usage: index_size DIRECTORY [WRITER_COUNT [RECORD_COUNT [GROUP_COUNT [columns|spans]]]]
// Gives two production stores the index entries of a survey: those of one group, and the fragments
// of one target. Once they are idle, it prints the whole cluster's index bytes for each record, by
// part, and the CPU time of cold queries. The stores discard their logs. DIRECTORY must not exist.

#include <fmt/format.h>

#include <ctime>
#include <map>

#include "server/store/index/rocksdb_index.h"
#include "server/store/log_store.h"
#include "server/store/loop_runtime.h"
#include "server/store/survey_model.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kMemberCount = 4;

class DiscardingDevice final : public store::SegmentDevice {
 public:
  explicit DiscardingDevice(Runtime& runtime) : runtime_(runtime) {}

  MetadataFiles& get_metadata_files() override { std::abort(); }
  std::vector<SegmentInfo> list_segments() override { return {}; }
  void allocate(store::SegmentId, uint64_t, Callback<void> callback) override {
    complete_operation(std::move(callback));
  }
  void remove(store::SegmentId) override {}
  void write(store::SegmentId, uint64_t, BufferList, Callback<void> callback) override {
    complete_operation(std::move(callback));
  }
  void read(store::SegmentId, uint64_t, uint64_t, Inspector, Callback<Buffer>) override {
    std::abort();
  }
  void record_loss(store::SegmentId, Callback<void> callback) override {
    complete_operation(std::move(callback));
  }
  void check_segments(Callback<std::vector<store::SegmentId>>) override {}
  [[nodiscard]] store::DiskSpace get_space() const override {
    return {kMaxFileBytes / 4, kMaxFileBytes / 8};
  }

 private:
  void complete_operation(Callback<void> callback) {
    runtime_.schedule({}, [callback = std::move(callback)]() mutable { callback({}); });
  }

  Runtime& runtime_;
};

std::unique_ptr<Store> open_discarding_store(LoopRuntime& runtime, const fs::path& directory) {
  auto opened = store::create_log_store(
      runtime, std::make_unique<DiscardingDevice>(runtime),
      store::create_rocksdb_index(runtime, directory, {}).value(),
      {.payload_cache_bytes = 0, .row_cache_bytes = kMiB, .packing = {.cache_bytes = kMiB}});
  bool is_open = false;
  opened->open({[](const Error& error) { SEAMFS_CHECK(false, "{}", error.message); }, {}},
               [&](const Status& status) { is_open = status.has_value(); });
  SEAMFS_CHECK(runtime.run_until([&] { return is_open; }));
  return opened;
}

// Returns the bytes by part, apart from files of constant size.
std::map<std::string, uint64_t> measure_parts(const fs::path& directory) {
  const std::map<fs::path, std::string> parts{{".sst", "database"},
                                              {".snapshot", "journal"},
                                              {".commit", "journal"},
                                              {".archive", "archives"}};
  std::map<std::string, uint64_t> sizes;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    std::error_code error;
    const uint64_t size = entry.file_size(error);
    const auto part = parts.find(entry.path().extension());
    if (!error && part != parts.end()) sizes[part->second] += size;
  }
  return sizes;
}

double print_parts(std::string_view name, const fs::path& directory, double factor) {
  double total = 0;
  fmt::print("{}:", name);
  for (const auto& [part, size] : measure_parts(directory)) {
    fmt::print(" {} {:.2f}", part, static_cast<double>(size) * factor);
    total += static_cast<double>(size) * factor;
  }
  fmt::print("\n");
  return total;
}

double get_cpu_microseconds() { return 1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void print_query_costs(std::string_view name, Store& store, ChunkId first) {
  const double start_time = get_cpu_microseconds();
  std::vector<ChunkInfo> chunks;
  for (size_t count = 512; count == 512; first.index = chunks.back().index + 1) {
    const std::vector<ChunkInfo> page = store.list_chunk_versions(first, 512);
    chunks.insert(chunks.end(), page.begin(), page.end());
    count = page.size();
  }
  const auto measure_lookups = [&](size_t count) {
    const double begin = get_cpu_microseconds();
    for (const ChunkInfo& chunk : std::span(chunks).first(count)) {
      first.index = chunk.index;
      SEAMFS_CHECK(!store.list_written_ranges(first, kWholeFile, SIZE_MAX).empty());
    }
    return (get_cpu_microseconds() - begin) / static_cast<double>(count);
  };
  const double listing_time =
      (get_cpu_microseconds() - start_time) / static_cast<double>(chunks.size());
  const double ascending_time = measure_lookups(chunks.size() / 2);
  std::ranges::shuffle(chunks, std::mt19937_64());
  fmt::print(
      "{}, CPU microseconds for each chunk: listing {:.2f}, ascending lookup {:.1f}, random lookup "
      "{:.0f}\n",
      name, listing_time, ascending_time, measure_lookups(std::min<size_t>(chunks.size(), 2000)));
}

void run_benchmark(const fs::path& directory, const SurveyModel& model) {
  LoopRuntime runtime(1);
  const std::unique_ptr<Store> member = open_discarding_store(runtime, directory / "member");
  const std::unique_ptr<Store> target = open_discarding_store(runtime, directory / "target");
  const GroupId group = model.group_count / 2;
  std::array<double, 2> reference_counts{};  // Of all groups, and of `group`.
  std::array<double, 2> fragment_counts{};
  double manifest_bytes = 0;
  size_t pending_count = 0;
  const auto append_mutation = [&](Store& store, Mutation mutation) {
    ++pending_count;
    store.append(std::move(mutation), [&] { --pending_count; });
    if (pending_count == 16) runtime.run_until([&] { return pending_count == 0; });
  };
  model.generate_stripes(1, [&](SurveyModel::Stripe stripe) {
    for (Mutation& commit : stripe.commits) {
      reference_counts[0] += static_cast<double>(commit.extents.size());
      if (commit.group != group) continue;
      reference_counts[1] += static_cast<double>(commit.extents.size());
      append_mutation(*member, std::move(commit));
    }
    for (auto& [holder, fragment] : stripe.fragments) {
      ++fragment_counts[0];
      manifest_bytes += static_cast<double>(fragment.extents.back().data.size());
      if (holder != 0) continue;
      ++fragment_counts[1];
      append_mutation(*target, std::move(fragment));
    }
  });
  const double start_time = get_cpu_microseconds();
  // Longer than packing and the index wait for idleness.
  for (std::map<std::string, uint64_t> sizes; sizes != measure_parts(directory);) {
    sizes = measure_parts(directory);
    runtime.run_for(18s);
  }

  const auto record_count = static_cast<double>(model.writer_count * model.row_count);
  fmt::print("Bytes for each of {} records\n", record_count);
  double total =
      print_parts("references in 4 members", directory / "member",
                  kMemberCount * reference_counts[0] / reference_counts[1] / record_count);
  total += print_parts("fragments", directory / "target",
                       fragment_counts[0] / fragment_counts[1] / record_count);
  fmt::print("index: {:.2f}\nmanifests, in the log (modeled size): {:.0f}\n", total,
             manifest_bytes / record_count);
  fmt::print("CPU microseconds after the last write, for each reference and fragment: {:.2f}\n",
             (get_cpu_microseconds() - start_time) / (reference_counts[1] + fragment_counts[1]));
  print_query_costs("references", *member, {group, model.inode, 0});
  print_query_costs("fragments", *target, {kFirstFragmentGroup, model.inode, 0});
}

}  // namespace
}  // namespace seamfs

int main(int argument_count, char** argument_values) {
  const std::vector<std::string> arguments(argument_values, argument_values + argument_count);
  const auto get_number = [&](size_t index, uint64_t default_value) -> uint64_t {
    return index < arguments.size() ? std::stoull(arguments[index]) : default_value;
  };
  if (arguments.size() < 2 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr,
               "usage: index_size NEW_DIRECTORY [WRITER_COUNT [RECORD_COUNT [GROUP_COUNT "
               "[columns|spans]]]]\n");
    return 2;
  }
  seamfs::SurveyModel model{.writer_count = get_number(2, 1000),
                            .group_count = get_number(4, 32),
                            .has_columns = arguments.back() != "spans"};
  model.row_count = get_number(3, 42'500'000) / model.writer_count / model.stripe_record_count *
                    model.stripe_record_count;
  seamfs::run_benchmark(arguments[1], model);
  std::filesystem::remove_all(arguments[1]);
}
