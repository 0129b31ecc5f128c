#pragma once

#include <deque>
#include <map>
#include <memory>
#include <memory_resource>

#include "shared/common/coalesced_task.h"

namespace seamfs::client {

// Bounds the memory of the cache. Must outlive its charges.
class MemoryBudget {
 public:
  // Counts toward the limit until its last copy is destroyed. Every slice of an allocation holds
  // the charge for the whole allocation.
  using Charge = std::shared_ptr<void>;
  using EvictionId = uint64_t;

  // `flush_all` starts the write-back that frees memory for blocked writes.
  MemoryBudget(Runtime& runtime, uint64_t limit_bytes, Task flush_all);

  // Runs `task` once `byte_count` bytes fit, in FIFO order, possibly at once. `task` then calls
  // make_charge(). More than the limit fits when nothing else is charged.
  void wait_for_space(uint64_t byte_count, Task task);
  // Returns false if the bytes do not fit after eviction, or if a write is waiting.
  [[nodiscard]] bool make_space(uint64_t byte_count);
  // Returns null if make_space() fails.
  Charge try_charge(uint64_t byte_count);
  // Charges without regard to the limit.
  Charge make_charge(uint64_t byte_count);

  // `evict` drops cached bytes that can be read again. The oldest is evicted first.
  EvictionId add_evictable(Task evict);
  void remove_evictable(EvictionId id) { evictables_.erase(id); }
  // Drops the waiting tasks and the evictables, before their owners are destroyed.
  void stop();

  // For the bookkeeping of cached bytes, which the writing thread allocates and the network thread
  // frees. With a per-thread allocator cache, the writing thread would keep touching new pages.
  std::pmr::memory_resource& get_node_pool() { return node_pool_; }
  [[nodiscard]] uint64_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] uint64_t get_limit_bytes() const { return limit_bytes_; }

 private:
  struct Waiter {
    uint64_t byte_count = 0;
    Task task;
  };

  bool evict_until_fit(uint64_t byte_count);
  void evict_oldest();
  void admit_waiters();

  std::pmr::unsynchronized_pool_resource node_pool_;
  uint64_t limit_bytes_;
  uint64_t used_bytes_ = 0;
  Task flush_all_;
  std::deque<Waiter> waiters_;
  std::map<EvictionId, Task> evictables_;
  EvictionId next_eviction_id_ = 1;
  CoalescedTask admission_task_;
};

}  // namespace seamfs::client
