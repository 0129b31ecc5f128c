#pragma once

#include <string>
#include <vector>

#include "shared/common/types.h"

namespace seamfs {

struct ClientOptions {
  std::vector<std::string> manager_addresses;
  std::string node_name;
  uint32_t process_id = 0;
  uint32_t uid = 0;
  uint64_t cache_bytes = 64 * kMiB;
  Duration connect_timeout = std::chrono::seconds(10);
  // For `survey watch`: sizes omit other nodes' unsaved writes, and so wait for no writer.
  bool reads_saved_sizes = false;
  // For the simulator, whose files are too small for a stride to be recognized: the client
  // proposes a random one for each band.
  bool proposes_random_strides = false;
};

}  // namespace seamfs
