// Times stat, open, header scans and hot rereads through the C API and through a mount.
// Usage: call_latency CLUSTER_FILE MOUNT_POINT. It leaves the files that call_latency.py reads.
#include <fcntl.h>
#include <fmt/core.h>
#include <seamfs/seamfs.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <functional>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr uint64_t kRecordBytes = 47'008;
constexpr uint64_t kHeaderBytes = 240;
constexpr uint64_t kLargeRecordCount = 10'000;
constexpr uint64_t kCallCount = 2000;
constexpr uint64_t kBatchSize = 1000;

void check(bool condition) {
  if (condition) return;
  fmt::print(stderr, "call_latency: a call failed: {}\n", seamfs_get_error_message());
  std::exit(EXIT_FAILURE);
}

// Prints the median time of `call(index)`, divided by `items_per_call`.
void measure(const std::string& name, uint64_t call_count,
             const std::function<bool(uint64_t)>& call, uint64_t items_per_call = 1) {
  std::vector<std::chrono::duration<double, std::micro>> times;
  for (uint64_t index = 0; index < call_count; ++index) {
    const auto start = std::chrono::steady_clock::now();
    check(call(index));
    times.emplace_back(std::chrono::steady_clock::now() - start);
  }
  std::ranges::sort(times);
  fmt::print("{:44}{:10.1f} us\n", name, times[times.size() / 2].count() / items_per_call);
}

// Each record starts with its index.
void write_file(seamfs_client* client, const char* path, uint64_t record_count) {
  std::vector<uint64_t> record(kRecordBytes / sizeof(uint64_t));
  std::mt19937_64 random;
  seamfs_file* file = nullptr;
  check(seamfs_open(client, path, O_WRONLY | O_CREAT | O_TRUNC, 0644, &file) == 0);
  for (uint64_t index = 0; index < record_count; ++index) {
    std::ranges::generate(record, std::ref(random));
    record[0] = index;
    check(seamfs_pwrite(file, record.data(), kRecordBytes, index * kRecordBytes) > 0);
  }
  check(seamfs_close(file) == 0);
}

// `read(buffer, length, offset)` is pread().
void measure_reads(const std::string& interface,
                   const std::function<ssize_t(void*, size_t, uint64_t)>& read) {
  std::vector<uint64_t> buffer((1 << 20) / sizeof(uint64_t));
  const auto read_record = [&](uint64_t index, ssize_t length) {
    buffer[0] = UINT64_MAX;
    return read(buffer.data(), length, index * kRecordBytes) == length && buffer[0] == index;
  };
  measure(interface + " header scan", kCallCount,
          [&](uint64_t index) { return read_record(index, kHeaderBytes); });
  measure(interface + " record scan", kCallCount,
          [&](uint64_t index) { return read_record(kCallCount + index, kRecordBytes); });
  for (const uint64_t length : {kHeaderBytes, kRecordBytes, uint64_t{1} << 20}) {
    measure(fmt::format("{} hot reread of {} bytes", interface, length), kCallCount,
            [&](uint64_t index) { return read_record(9000 + index * index % 7, length); });
  }
}

void measure_header_batches(seamfs_file* file) {
  std::vector<char> headers(kBatchSize * kHeaderBytes);
  const auto read_batch = [&](uint64_t batch) {
    std::vector<seamfs_read_request> requests;
    requests.reserve(kBatchSize);
    for (uint64_t index = 0; index < kBatchSize; ++index) {
      requests.push_back({&headers[index * kHeaderBytes], kHeaderBytes,
                          (batch * kBatchSize + index) * kRecordBytes});
    }
    return seamfs_pread_batch(file, requests.data(), kBatchSize) == kBatchSize;
  };
  measure("C API header scan in batches, each", kLargeRecordCount / kBatchSize, read_batch,
          kBatchSize);
}

void measure_library(seamfs_client* client) {
  struct stat status{};
  seamfs_file* file = nullptr;
  for (const char* path : {"latency-small", "latency-large"}) {
    measure(fmt::format("C API stat {}", path), kCallCount,
            [&](uint64_t) { return seamfs_stat(client, path, &status) == 0; });
    measure(fmt::format("C API open and close {}", path), kCallCount, [&](uint64_t) {
      return seamfs_open(client, path, O_RDONLY, 0, &file) == 0 && seamfs_close(file) == 0;
    });
  }
  check(seamfs_open(client, "latency-large", O_RDONLY, 0, &file) == 0);
  measure("C API fstat", kCallCount, [&](uint64_t) { return seamfs_fstat(file, &status) == 0; });
  measure_reads("C API", std::bind_front(seamfs_pread, file));
  measure_header_batches(file);
}

void measure_mount(const std::string& mount_point) {
  struct stat status{};
  for (const char* name : {"latency-small", "latency-large"}) {
    const std::string path = mount_point + "/" + name;
    measure(fmt::format("mount stat {}", name), kCallCount,
            [&](uint64_t) { return stat(path.c_str(), &status) == 0; });
    measure(fmt::format("mount open and close {}", name), kCallCount,
            [&](uint64_t) { return close(open(path.c_str(), O_RDONLY)) == 0; });
  }
  const int file = open((mount_point + "/latency-large").c_str(), O_RDONLY);
  measure("mount fstat", kCallCount, [&](uint64_t) { return fstat(file, &status) == 0; });
  measure_reads("mount", std::bind_front(pread, file));
  close(file);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: call_latency CLUSTER_FILE MOUNT_POINT\n");
    return EXIT_FAILURE;
  }
  seamfs_client* client = nullptr;
  check(seamfs_connect(arguments[1], nullptr, &client) == 0);
  write_file(client, "latency-small", 1);
  write_file(client, "latency-large", kLargeRecordCount);
  measure_library(client);
  seamfs_disconnect(client);
  measure_mount(arguments[2]);
  return EXIT_SUCCESS;
}
