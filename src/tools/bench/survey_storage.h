#pragma once

#include <memory>
#include <optional>
#include <span>

#include "seamfs/seamfs.h"
#include "shared/common/result.h"
#include "tools/bench/survey_options.h"

namespace seamfs::bench {

// An open file. Thread-safe. Results are a byte count, 0 or a negative errno, as in the C API.
class SurveyFile {
 public:
  virtual ~SurveyFile() = default;

  virtual ssize_t write_bytes(std::span<const std::byte> bytes, uint64_t offset) = 0;
  // Returns the number of requests that succeeded. Only the C API supports it.
  virtual ssize_t write_batch(std::span<seamfs_write_request> requests) = 0;
  virtual int set_size(uint64_t size) = 0;
  virtual int sync_data() = 0;
  virtual int64_t get_size() = 0;
  // Sets the `result` of each request. With a `wait_timeout_ms`, which only the C API supports,
  // each waits until its bytes are saved.
  virtual void read_batch(std::span<seamfs_read_request> requests,
                          std::optional<uint32_t> wait_timeout_ms) = 0;
};

// One node's access to the file system. It must outlive its files.
class SurveyStorage {
 public:
  virtual ~SurveyStorage() = default;

  virtual Result<std::unique_ptr<SurveyFile>> open_file(const std::string& name, int flags) = 0;
  virtual int remove_file(const std::string& name) = 0;
  // Only the C API has statistics.
  virtual std::optional<seamfs_statistics> get_statistics() = 0;
  virtual std::vector<seamfs_latency_bucket> get_latencies() { return {}; }
};

// Uses mount point `node_index`, modulo their number, or the C API if there is none.
Result<std::unique_ptr<SurveyStorage>> connect_storage(const SurveyOptions& options,
                                                       uint32_t node_index,
                                                       const std::string& node_name);

// Converts a negative `result` of the operation `description` to an error.
Status check_result(int64_t result, std::string_view description);

}  // namespace seamfs::bench
