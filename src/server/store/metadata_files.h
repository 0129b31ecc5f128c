#pragma once

#include <string>

#include "shared/common/result.h"

namespace seamfs {

// The files in which a disk keeps copies of the control plane's state (M5). Methods require the
// runtime lock. Callbacks run under it, never from within the call. A failure does not stop the
// store. Callers start at most one write per file at a time.
class MetadataFiles {
 public:
  struct Write {
    std::string name;
    uint64_t offset = 0;  // 0 creates or empties the file. Otherwise the file's size.
    std::string bytes;
    std::string new_name;  // Unless empty, the written file then replaces this one atomically.
  };

  virtual ~MetadataFiles() = default;

  // Succeeds once the change is durable.
  virtual void write_file(Write write, Callback<void> callback) = 0;
  // Returns fewer than `max_size` bytes only at the end of the file. A missing file is empty.
  virtual void read_file(std::string name, uint64_t offset, uint64_t max_size,
                         Callback<std::string> callback) = 0;
};

}  // namespace seamfs
