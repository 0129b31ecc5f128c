#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/common/result.h"

namespace seamfs::store {

struct IndexRow {
  std::string key;
  std::string value;
};

struct IndexChange {
  std::string key;
  std::optional<std::string> value;  // Absent: erases the key.
};

using IndexBatch = std::vector<IndexChange>;

// A durable, ordered key-value map. Methods require the runtime lock. Key ranges are half-open.
class Index {
 public:
  virtual ~Index() = default;

  virtual Result<std::optional<std::string>> get(const std::string& key) = 0;
  // Returns the first `max_count` rows of the range.
  virtual Result<std::vector<IndexRow>> scan(const std::string& begin, const std::string& end,
                                             size_t max_count) = 0;
  virtual Result<std::optional<std::string>> find_last_key(const std::string& begin,
                                                           const std::string& end) = 0;
  // Applies `batch` atomically and succeeds once it is durable. Until then reads return the old
  // or the new rows. Waits for space instead of failing with ENOSPC. One commit at a time.
  virtual void commit(IndexBatch batch, Callback<void> callback) = 0;
};

}  // namespace seamfs::store
