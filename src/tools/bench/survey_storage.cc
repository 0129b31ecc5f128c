#include "tools/bench/survey_storage.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "shared/common/file_descriptor.h"

namespace seamfs::bench {
namespace {

constexpr mode_t kFileMode = 0644;
// Hundreds of nodes start at once on one machine.
constexpr uint32_t kConnectTimeoutMs = 60'000;

int64_t convert_errno(int64_t result) { return result < 0 ? -errno : result; }

class ApiFile final : public SurveyFile {
 public:
  explicit ApiFile(seamfs_file* file) : file_(file) {}
  ~ApiFile() override { seamfs_close(file_); }

  ssize_t write_bytes(std::span<const std::byte> bytes, uint64_t offset) override {
    return seamfs_pwrite(file_, bytes.data(), bytes.size(), offset);
  }
  ssize_t write_batch(std::span<seamfs_write_request> requests) override {
    return seamfs_pwrite_batch(file_, requests.data(), requests.size());
  }
  int set_size(uint64_t size) override { return seamfs_ftruncate(file_, size); }
  int sync_data() override { return seamfs_fsync(file_); }
  int64_t get_size() override {
    struct stat attributes{};
    const int result = seamfs_fstat(file_, &attributes);
    return result < 0 ? result : attributes.st_size;
  }
  void read_batch(std::span<seamfs_read_request> requests,
                  std::optional<uint32_t> wait_timeout_ms) override {
    if (wait_timeout_ms && requests.size() == 1) {
      seamfs_read_request& request = requests[0];
      request.result = seamfs_pread_wait(file_, request.buffer, request.length, request.offset,
                                         *wait_timeout_ms);
    } else if (wait_timeout_ms) {
      seamfs_pread_wait_batch(file_, requests.data(), requests.size(), *wait_timeout_ms);
    } else if (requests.size() == 1) {
      seamfs_read_request& request = requests[0];
      request.result = seamfs_pread(file_, request.buffer, request.length, request.offset);
    } else {
      seamfs_pread_batch(file_, requests.data(), requests.size());
    }
  }

 private:
  seamfs_file* file_;
};

class ApiStorage final : public SurveyStorage {
 public:
  explicit ApiStorage(seamfs_client* client) : client_(client) {}
  ~ApiStorage() override { seamfs_disconnect(client_); }

  Result<std::unique_ptr<SurveyFile>> open_file(const std::string& name, int flags) override {
    seamfs_file* file = nullptr;
    SEAMFS_RETURN_IF_ERROR(
        check_result(seamfs_open(client_, name.c_str(), flags, kFileMode, &file), "open " + name));
    return std::make_unique<ApiFile>(file);
  }
  int remove_file(const std::string& name) override {
    return seamfs_unlink_permanently(client_, name.c_str());
  }
  std::optional<seamfs_statistics> get_statistics() override {
    seamfs_statistics statistics{};
    if (seamfs_get_statistics(client_, &statistics) != 0) return std::nullopt;
    return statistics;
  }
  std::vector<seamfs_latency_bucket> get_latencies() override {
    std::vector<seamfs_latency_bucket> buckets(seamfs_get_latencies(client_, nullptr, 0));
    seamfs_get_latencies(client_, buckets.data(), buckets.size());
    return buckets;
  }

 private:
  seamfs_client* client_;
};

class MountFile final : public SurveyFile {
 public:
  explicit MountFile(int descriptor) : descriptor_(descriptor) {}

  ssize_t write_bytes(std::span<const std::byte> bytes, uint64_t offset) override {
    return convert_errno(pwrite(descriptor_.get(), bytes.data(), bytes.size(), offset));
  }
  ssize_t write_batch(std::span<seamfs_write_request> /*requests*/) override { return -ENOTSUP; }
  int set_size(uint64_t size) override { return convert_errno(ftruncate(descriptor_.get(), size)); }
  int sync_data() override { return convert_errno(fsync(descriptor_.get())); }
  int64_t get_size() override {
    struct stat attributes{};
    return fstat(descriptor_.get(), &attributes) < 0 ? -errno : attributes.st_size;
  }
  void read_batch(std::span<seamfs_read_request> requests,
                  std::optional<uint32_t> /*wait_timeout_ms*/) override {
    for (seamfs_read_request& request : requests) {
      request.result =
          convert_errno(pread(descriptor_.get(), request.buffer, request.length, request.offset));
    }
  }

 private:
  FileDescriptor descriptor_;
};

class MountStorage final : public SurveyStorage {
 public:
  explicit MountStorage(std::string mount_point) : mount_point_(std::move(mount_point)) {}

  Result<std::unique_ptr<SurveyFile>> open_file(const std::string& name, int flags) override {
    const std::string path = get_path(name);
    const int descriptor = convert_errno(open(path.c_str(), flags | O_CLOEXEC, kFileMode));
    SEAMFS_RETURN_IF_ERROR(check_result(descriptor, "open " + path));
    return std::make_unique<MountFile>(descriptor);
  }
  int remove_file(const std::string& name) override {
    // An empty file does not stay in the trash.
    const std::string path = get_path(name);
    return convert_errno(truncate(path.c_str(), 0) == 0 ? unlink(path.c_str()) : -1);
  }
  std::optional<seamfs_statistics> get_statistics() override { return std::nullopt; }

 private:
  [[nodiscard]] std::string get_path(const std::string& name) const {
    return mount_point_ + "/" + name;
  }

  std::string mount_point_;
};

}  // namespace

Result<std::unique_ptr<SurveyStorage>> connect_storage(const SurveyOptions& options,
                                                       uint32_t node_index,
                                                       const std::string& node_name) {
  if (const auto& mounts = options.mount_points; !mounts.empty()) {
    return std::make_unique<MountStorage>(mounts[node_index % mounts.size()]);
  }
  const bool is_node = node_index < options.writer_count + options.reader_count;
  const seamfs_options settings{.cache_bytes = options.cache_bytes,
                                .node_name = node_name.c_str(),
                                .connect_timeout_ms = is_node ? kConnectTimeoutMs : 0};
  seamfs_client* client = nullptr;
  if (const int result = seamfs_connect(options.cluster_file.c_str(), &settings, &client)) {
    return make_error(-result, "{}", seamfs_get_error_message());
  }
  return std::make_unique<ApiStorage>(client);
}

Status check_result(int64_t result, std::string_view description) {
  if (result >= 0) return {};
  return make_error(-result, "{}: {}", description, std::strerror(-result));
}

}  // namespace seamfs::bench
