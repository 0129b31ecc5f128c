#include "client/fuse/hold_point.h"

#ifdef SEAMFS_TEST_HOOKS

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

namespace seamfs {

void wait_at_hold_point(std::string_view name) {
  static const char* const kDirectory = std::getenv("SEAMFS_HOLD_DIRECTORY");
  if (kDirectory == nullptr) return;
  const std::string path = std::string(kDirectory).append("/").append(name);
  const std::string held_path = path + ".held";
  if (std::rename(path.c_str(), held_path.c_str()) != 0) return;
  while (access(held_path.c_str(), F_OK) == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace seamfs

#endif
