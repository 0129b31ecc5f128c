#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/common/types.h"

namespace seamfs::bench {

inline constexpr uint32_t kMaxFileCount = 4096;

// The node indexes [begin, end).
struct IndexRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// The records that a reader with one thread takes from each row of the file.
enum class SerialOrder { kWriters, kAdjacentWriters, kFile };

// The settings of `seamfs bench survey`. bench_command.cc describes each.
struct SurveyOptions {
  std::string cluster_file;
  std::vector<std::string> mount_points;
  uint64_t cache_bytes = 0;

  // These determine the contents of the files.
  std::string file_name;
  uint64_t seed = 0;
  uint32_t writer_count = 8;
  uint32_t file_count = 1;
  uint64_t total_bytes = 500'000'000;
  double duration_seconds = 0;  // Replaces total_bytes unless it is 0.
  uint64_t record_bytes = 47008;
  uint64_t file_header_bytes = 3600;
  uint32_t batch_records = 0;
  bool has_random_sizes = false;
  uint64_t rows_per_stride = 0;  // 0: the stride never changes.
  uint64_t rows_per_crew = 0;    // 0: no node leaves or joins.
  uint64_t backlog_rows = 0;
  double speed_ratio = 1;
  uint32_t channel_count = 1;
  bool has_random_slots = false;
  bool is_file_per_shot = false;  // Every writer writes each of the `file_count` files in turn.

  uint32_t fsync_interval = 32;
  uint64_t bytes_per_second = 0;
  uint32_t correction_interval = 0;
  bool splits_writes = false;
  bool batches_writes = false;
  bool rewrites_header = false;
  bool is_standby = false;
  bool keeps_files = false;
  std::string saved_log;

  uint32_t reader_count = 2;
  std::optional<SerialOrder> serial_order;
  bool sorts_records = false;
  bool is_polling = false;
  double poll_interval_ms = 5;
  double timeout_seconds = 60;
  bool is_verify_only = false;
  bool reads_sequentially = false;
  uint32_t verify_thread_count = 8;

  // Set if this machine runs only some of the nodes.
  std::optional<IndexRange> writer_slice;
  std::optional<IndexRange> reader_slice;
  double start_time = 0;  // Seconds since 1970.

  [[nodiscard]] bool is_slice() const { return writer_slice || reader_slice; }
};

}  // namespace seamfs::bench
