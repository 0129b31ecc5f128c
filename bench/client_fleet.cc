// Runs many paced writers of one survey file, each with its own session, for reconnect_storm.py.
//
// Usage: client_fleet CLIENT_FILE FIRST_WRITER END_WRITER WRITER_COUNT INTERVAL_MS
// It prints a line of counters once all have connected, and one for each line of input. The first
// line of input starts the writers. At the end of the input, each verifies its records.

#include <fcntl.h>
#include <seamfs/seamfs.h>
#include <spdlog/fmt/fmt.h>

#include <chrono>
#include <condition_variable>
#include <iostream>
#include <latch>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

// The stride is the survey's, so the file has many groups. The short records keep the disks idle.
constexpr uint64_t kStrideBytes = 47'008;
constexpr size_t kRecordWordCount = 256;

void check_result(int64_t result, const char* call) {
  if (result >= 0) return;
  fmt::print(stderr, "{} failed: {}\n", call, seamfs_get_error_message());
  std::_Exit(1);
}

std::vector<uint64_t> generate_record(uint64_t offset) {
  std::vector<uint64_t> words(kRecordWordCount);
  for (uint64_t& word : words) word = ++offset * 0x9e3779b97f4a7c15;
  return words;
}

class Fleet {
 public:
  Fleet(uint64_t writer_count, Clock::duration interval)
      : writer_count_(writer_count), interval_(interval) {}

  void run_writer(seamfs_client* client, uint64_t writer, const std::stop_token& stop) {
    start_.wait();
    seamfs_file* file = nullptr;
    check_result(seamfs_open(client, "survey", O_RDWR | O_CREAT, 0644, &file), "open");
    // After the first record, the writers are spread over the interval.
    Clock::time_point due_time = start_time_ + interval_ * writer / writer_count_;
    uint64_t record_count = 0;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop.stop_requested()) {
      save_record(file, get_offset(writer, record_count), record_count == 0);
      ++record_count;
      due_time = std::max(due_time + interval_, Clock::now());
      stop_condition.wait_until(lock, stop, due_time, [] { return false; });
    }
    for (uint64_t index = 0; index < record_count; ++index) {
      const uint64_t offset = get_offset(writer, index);
      std::vector<uint64_t> words(kRecordWordCount);
      check_result(seamfs_pread(file, words.data(), sizeof(uint64_t) * words.size(), offset),
                   "pread");
      check_result(words == generate_record(offset) ? 0 : -1, "the comparison of a record");
    }
  }

  void start_writers() {
    start_time_ = Clock::now();
    start_.count_down();
  }

  // Prints the started writers, the time until the last of their first records, the saved records,
  // and the longest save since the previous call.
  void print_counters() {
    const std::lock_guard lock(mutex_);
    std::cout << fmt::format("{} {:.3f} {} {:.3f}\n", started_count_, start_seconds_, saved_count_,
                             std::exchange(max_save_seconds_, 0))
              << std::flush;
  }

 private:
  [[nodiscard]] uint64_t get_offset(uint64_t writer, uint64_t index) const {
    return (index * writer_count_ + writer) * kStrideBytes;
  }

  void save_record(seamfs_file* file, uint64_t offset, bool is_first) {
    const std::vector<uint64_t> words = generate_record(offset);
    const Clock::time_point call_time = is_first ? start_time_ : Clock::now();
    check_result(seamfs_pwrite(file, words.data(), sizeof(uint64_t) * words.size(), offset),
                 "pwrite");
    check_result(seamfs_fsync(file), "fsync");
    const double seconds = std::chrono::duration<double>(Clock::now() - call_time).count();
    const std::lock_guard lock(mutex_);
    double& maximum = is_first ? start_seconds_ : max_save_seconds_;
    maximum = std::max(maximum, seconds);
    started_count_ += is_first ? 1 : 0;
    ++saved_count_;
  }

  const uint64_t writer_count_;
  const Clock::duration interval_;
  std::latch start_{1};
  Clock::time_point start_time_;

  std::mutex mutex_;  // Guards the rest.
  uint64_t started_count_ = 0;
  uint64_t saved_count_ = 0;
  double start_seconds_ = 0;
  double max_save_seconds_ = 0;
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 6) return 2;
  const auto get_number = [&](int index) { return std::strtoull(arguments[index], nullptr, 10); };
  Fleet fleet(get_number(4), std::chrono::milliseconds(get_number(5)));
  std::vector<std::jthread> threads;
  for (uint64_t writer = get_number(2); writer < get_number(3); ++writer) {
    const seamfs_options options{.cache_bytes = 8 << 20, .connect_timeout_ms = 120'000};
    seamfs_client* client = nullptr;
    check_result(seamfs_connect(arguments[1], &options, &client), "connect");
    threads.emplace_back([&fleet, client, writer](const std::stop_token& stop) {
      fleet.run_writer(client, writer, stop);
    });
  }
  fleet.print_counters();
  std::string line;
  std::getline(std::cin, line);
  fleet.start_writers();
  while (std::getline(std::cin, line)) fleet.print_counters();
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  std::_Exit(0);
}
