#pragma once

#include <future>

#include "server/store/open_store.h"
#include "server/store/thread_runtime.h"

namespace seamfs {

// The production store with its own runtime and blocking wrappers. A store failure aborts.
// Destruction writes nothing, like SIGKILL.
class RealStore {
 public:
  ~RealStore() { runtime_.stop(); }

  Status open(const StoreOptions& options);
  void append_durably(Mutation mutation);
  Result<ChunkData> read_chunk(ChunkId chunk, ByteRange range = kWholeFile);

  // Returns `function(store)`, evaluated under the runtime lock.
  template <typename Function>
  auto call(Function function) {
    std::packaged_task task([&] { return function(*store_); });
    auto result = task.get_future();
    runtime_.run_exclusive(std::move(task));
    return result.get();
  }

  // Polls `condition(store)` under the runtime lock. Returns false after a minute.
  [[nodiscard]] bool wait_until(const std::function<bool(Store&)>& condition);

 private:
  ThreadRuntime runtime_;
  std::unique_ptr<Store> store_;
};

}  // namespace seamfs
