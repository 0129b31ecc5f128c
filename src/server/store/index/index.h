#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "shared/common/result.h"

namespace seamfs::store {

struct IndexRow {
  std::string key;
  std::string value;

  static auto tie_fields(auto& self) { return std::tie(self.key, self.value); }
};

using IndexRows = std::vector<IndexRow>;

struct IndexQuery {
  enum class Kind {
    kGet,   // The row with the key `begin`.
    kScan,  // The first `max_count` rows in [begin, end).
    kLast,  // The last `max_count` rows in [begin, end), descending.
  };

  Kind kind = Kind::kGet;
  std::string begin;
  std::string end;
  size_t max_count = 1;
  bool may_omit_extents = false;  // Of chunk rows, which is faster if they are packed.

  auto operator<=>(const IndexQuery&) const = default;
};

using IndexChange = IndexRow;  // An empty value erases the key.
using IndexBatch = std::vector<IndexChange>;
using RowSource = absl::FunctionRef<Result<IndexRows>(const IndexQuery&)>;

// A durable, ordered key-value map. Methods require the runtime lock. Callbacks run under it,
// never from within the call.
class Index {
 public:
  using Job = std::move_only_function<Result<IndexRows>(RowSource)>;

  virtual ~Index() = default;

  // Must succeed before any other call. Takes as long as a rebuild or a migration needs. Unlike the
  // other callbacks, this one may run from within the call.
  virtual void open(Callback<void> callback) = 0;

  // Returns nothing if the query needs the disk, or more work than its rows account for.
  virtual std::optional<IndexRows> read_cached(const IndexQuery& query) = 0;
  // Runs `job` without the runtime lock. Its reads may block, and commits may come between them.
  virtual void start_job(Job job, Callback<IndexRows> callback) = 0;
  virtual Result<IndexRows> read_blocking(const IndexQuery& query) = 0;
  // Applies `batch` atomically and succeeds once it is durable. Until then reads return the old
  // or the new rows. Waits for space instead of failing with ENOSPC. One commit at a time.
  virtual void commit(IndexBatch batch, Callback<void> callback) = 0;
};

}  // namespace seamfs::store
