#pragma once

#include <utility>

#include "server/store/index/index_reader.h"
#include "server/store/log/segment_device.h"
#include "server/store/log_store_options.h"
#include "server/store/store.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// What the parts of one LogStore share.
struct StoreContext {
  Runtime& runtime;
  SegmentDevice& device;
  Index& index;
  LogStoreOptions options;
  Store::Observer observer;
  bool has_failed = false;
  IndexReader index_reader{runtime, index, [this](const Error& error) { report_failure(error); }};

  // Takes the store out of service for good.
  void report_failure(const Error& error) {
    if (!std::exchange(has_failed, true)) observer.handle_failure(error);
  }

  // Returns a function that calls `function` unless the store has failed by then.
  template <typename Function>
  auto guard_callback(Function function) {
    return [this, function = std::move(function)](auto&&... arguments) mutable {
      if (!has_failed) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  // As IndexReader::run_when_loaded(), unless the store has failed by then.
  void run_when_loaded(Task queries, Task task) {
    index_reader.run_when_loaded(std::move(queries), guard_callback(std::move(task)));
  }
};

// Returns how long `byte_count` bytes take at the given rate.
inline Duration compute_transfer_time(uint64_t byte_count, uint64_t bytes_per_second) {
  return Duration(std::chrono::seconds(1)) * byte_count / bytes_per_second;
}

}  // namespace seamfs::store
