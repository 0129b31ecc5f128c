#include "client/data/cache/memory_budget.h"

#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

// Each evictable has a read lease, and servers limit the leases of a session.
constexpr size_t kMaxEvictableCount = 65536;

}  // namespace

MemoryBudget::MemoryBudget(Runtime& runtime, uint64_t limit_bytes, Task flush_all)
    : limit_bytes_(limit_bytes),
      flush_all_(std::move(flush_all)),
      admission_task_(runtime, [this] { admit_waiters(); }) {}

void MemoryBudget::wait_for_space(uint64_t byte_count, Task task) {
  byte_count = std::min(byte_count, limit_bytes_);
  if (make_space(byte_count)) {
    task();
    return;
  }
  SEAMFS_COVER("client.cache_full");
  waiters_.push_back({byte_count, std::move(task)});
  if (waiters_.size() == 1) flush_all_();
}

bool MemoryBudget::make_space(uint64_t byte_count) {
  return waiters_.empty() && byte_count <= limit_bytes_ && evict_until_fit(byte_count);
}

MemoryBudget::Charge MemoryBudget::try_charge(uint64_t byte_count) {
  return make_space(byte_count) ? make_charge(byte_count) : Charge{};
}

MemoryBudget::Charge MemoryBudget::make_charge(uint64_t byte_count) {
  used_bytes_ += byte_count;
  return {this,
          [byte_count](MemoryBudget* budget) {
            budget->used_bytes_ -= byte_count;
            if (!budget->waiters_.empty()) budget->admission_task_.request();
          },
          std::pmr::polymorphic_allocator<>(&node_pool_)};
}

MemoryBudget::EvictionId MemoryBudget::add_evictable(Task evict) {
  if (evictables_.size() >= kMaxEvictableCount) evict_oldest();
  evictables_.emplace_hint(evictables_.end(), next_eviction_id_, std::move(evict));
  return next_eviction_id_++;
}

void MemoryBudget::stop() {
  const auto waiters = std::exchange(waiters_, {});
  evictables_.clear();
}

bool MemoryBudget::evict_until_fit(uint64_t byte_count) {
  while (used_bytes_ + byte_count > limit_bytes_) {
    if (evictables_.empty()) return false;
    evict_oldest();
  }
  return true;
}

void MemoryBudget::evict_oldest() {
  SEAMFS_COVER("client.eviction");
  evictables_.extract(evictables_.begin()).mapped()();
}

void MemoryBudget::admit_waiters() {
  while (!waiters_.empty() && evict_until_fit(waiters_.front().byte_count)) {
    Task task = std::move(waiters_.front().task);
    waiters_.pop_front();
    task();
  }
}

}  // namespace seamfs::client
