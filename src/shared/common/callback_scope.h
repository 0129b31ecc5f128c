#pragma once

#include <memory>
#include <utility>

namespace seamfs {

// A member of an object that may be destroyed while its callbacks are outstanding. Not thread-safe:
// the scope and its callbacks need the same runtime lock.
class CallbackScope {
 public:
  CallbackScope() = default;
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;

  // Returns a function that calls `function`, or does nothing once this scope is destroyed or
  // cancelled.
  template <typename Function>
  auto bind(Function function) const {
    return [token = get_token(), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  // For a table of pending requests, which drops an entry whose token has expired.
  [[nodiscard]] std::weak_ptr<void> get_token() const { return token_; }

  // Disables the functions that were bound so far.
  void cancel_callbacks() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

}  // namespace seamfs
