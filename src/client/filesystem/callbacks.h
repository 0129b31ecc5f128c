#pragma once

#include <type_traits>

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

}  // namespace seamfs
