#pragma once

#include "scenarios/scenario.h"

// Clusters that a scenario can fill.
namespace seamfs::simulation::small_disks {

inline constexpr uint64_t kDiskBytes = 40 * kMiB;
inline constexpr uint64_t kBatchBytes = 160 * kKiB;

constexpr ByteRange get_batch_range(uint64_t index) {
  return {index * kBatchBytes, (index + 1) * kBatchBytes};
}

inline ClusterOptions make_small_disk_options(size_t server_count, bool has_stripes) {
  ClusterOptions options{.server_count = server_count, .client_count = 1};
  options.manager.group_count = 12;
  options.manager.stripes.is_enabled = has_stripes;
  options.manager.stripes.spare_domain_count = 0;
  options.manager.replacement_timeout = 5s;
  options.disk.capacity_bytes = kDiskBytes;
  options.disk.max_latency = 200us;  // Writers avoid late members, which narrows their stripes.
  options.disk.store.segment_bytes = kMiB;
  options.disk.store.min_reserve_bytes = options.disk.store.max_reserve_bytes = 4 * kMiB;
  return options;
}

inline Status save_batches(ScriptedFile& file, uint64_t begin, uint64_t end) {
  for (uint64_t index = begin; index < end; ++index) {
    SEAMFS_RETURN_IF_ERROR(save_range(file, get_batch_range(index)));
  }
  return {};
}

}  // namespace seamfs::simulation::small_disks
