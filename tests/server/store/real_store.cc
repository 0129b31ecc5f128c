#include "server/store/real_store.h"

namespace seamfs {
namespace {

// Starts an operation under the runtime lock and returns the result that its callback gets.
template <typename T>
Result<T> wait_for_result(RealStore& subject, std::function<void(Store&, Callback<T>)> start) {
  std::promise<Result<T>> promise;
  auto result = promise.get_future();
  subject.call([&](Store& store) {
    start(store, [promise = std::move(promise)](Result<T> value) mutable {
      promise.set_value(std::move(value));
    });
  });
  return result.get();
}

}  // namespace

Status RealStore::open(const StoreOptions& options) {
  auto created = open_store(runtime_, options);
  SEAMFS_RETURN_IF_ERROR(created);
  store_ = std::move(*created);
  return wait_for_result<void>(*this, [](Store& store, Callback<void> callback) {
    store.open(
        {[](const Error& error) { SEAMFS_CHECK(false, "{}", error.message); }, [](ChunkId) {}},
        std::move(callback));
  });
}

void RealStore::append_durably(Mutation mutation) {
  std::ignore = wait_for_result<void>(*this, [&](Store& store, Callback<void> callback) {
    store.append(std::move(mutation), [callback = std::move(callback)]() mutable { callback({}); });
  });
}

Result<ChunkData> RealStore::read_chunk(ChunkId chunk, ByteRange range) {
  return wait_for_result<ChunkData>(*this, [&](Store& store, Callback<ChunkData> callback) {
    store.read(chunk, range, std::move(callback));
  });
}

bool RealStore::wait_until(const std::function<bool(Store&)>& condition) {
  const TimePoint deadline = runtime_.get_time() + std::chrono::minutes(1);
  while (!call(condition)) {
    if (runtime_.get_time() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace seamfs
