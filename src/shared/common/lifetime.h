#pragma once

#include <memory>
#include <utility>

namespace seamfs {

// A member of an object that may be destroyed while its callbacks are outstanding.
class Lifetime {
 public:
  // Returns a function that calls `function`, or does nothing once this object is destroyed.
  template <typename Function>
  auto guard(Function function) const {
    return [token = std::weak_ptr(token_), function = std::move(function)](auto... values) mutable {
      if (!token.expired()) function(std::move(values)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace seamfs
