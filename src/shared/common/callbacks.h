#pragma once

#include <memory>
#include <type_traits>
#include <vector>

#include "shared/common/runtime.h"

namespace seamfs {

// Returns a callback that passes its result to `callback` from a deferred task.
template <typename T>
Callback<T> make_deferred(Runtime& runtime, Callback<T> callback) {
  return [&runtime, callback = std::move(callback)](Result<T> result) mutable {
    runtime.defer([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  };
}

// Returns a callback for one step of an operation. It passes an error on to `callback`, and
// otherwise calls `next(value, callback)`, or `next(callback)` if Input is void.
template <typename Input, typename Output, typename Next>
Callback<Input> on_success(Callback<Output> callback, Next next) {
  return [callback = std::move(callback), next = std::move(next)](Result<Input> input) mutable {
    if (!input) return callback(std::unexpected(std::move(input.error())));
    if constexpr (std::is_void_v<Input>) {
      next(std::move(callback));
    } else {
      next(std::move(*input), std::move(callback));
    }
  };
}

// Calls `start(index, callback)` for each index below `count`, and then `finish` with all results
// in the order of their indexes, once every callback has run. That may be within this call.
// `finish` never runs if a callback is dropped.
template <typename T, typename Start, typename Finish>
void join_all(size_t count, Start start, Finish finish) {
  struct State {
    std::vector<Result<T>> results;
    size_t pending_count;
    Finish finish;

    void complete_operation() {
      if (--pending_count == 0) finish(std::move(results));
    }
  };
  // The extra count keeps `finish` from running inside `start`.
  auto state = std::make_shared<State>(std::vector<Result<T>>(count), count + 1, std::move(finish));
  for (size_t index = 0; index < count; ++index) {
    start(index, Callback<T>([state, index](Result<T> result) {
            state->results[index] = std::move(result);
            state->complete_operation();
          }));
  }
  state->complete_operation();
}

// Returns the first error of `results`, or success.
template <typename T>
Status get_first_error(const std::vector<Result<T>>& results) {
  for (const Result<T>& result : results) SEAMFS_RETURN_IF_ERROR(result);
  return {};
}

}  // namespace seamfs
