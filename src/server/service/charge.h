#pragma once

#include <cstdint>
#include <memory>
#include <utility>

namespace seamfs::server {

using SharedCounter = std::shared_ptr<uint64_t>;

// Adds an amount to a counter until it is destroyed or overwritten. The counter is shared
// because a charge may outlive the server, inside a callback that never runs.
class Charge {
 public:
  Charge() = default;
  Charge(SharedCounter counter, uint64_t amount) : counter_(std::move(counter)), amount_(amount) {
    *counter_ += amount_;
  }
  Charge(Charge&&) noexcept = default;
  Charge& operator=(Charge&& other) noexcept {
    Charge previous(std::move(*this));
    counter_ = std::move(other.counter_);
    amount_ = other.amount_;
    return *this;
  }
  ~Charge() {
    if (counter_) *counter_ -= amount_;
  }

  // Returns the sum of all charges on the counter.
  [[nodiscard]] uint64_t get_total() const { return *counter_; }

 private:
  SharedCounter counter_;
  uint64_t amount_ = 0;
};

}  // namespace seamfs::server
