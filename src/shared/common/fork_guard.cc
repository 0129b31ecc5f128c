#include "shared/common/fork_guard.h"

#include <pthread.h>

#include <atomic>

#include "shared/common/block_pool.h"

namespace seamfs {
namespace {

// A pthread_rwlock_t would not do: the child's thread has another ID, so it could not unlock it.
constexpr int kForking = -1;
std::atomic<int> guard_count = 0;

// Blocks no guard while it waits, because guards nest.
void start_fork() {
  for (int count = 0; !guard_count.compare_exchange_strong(count, kForking); count = 0) {
    guard_count.wait(count);
  }
}

void finish_fork() {
  guard_count = 0;
  guard_count.notify_all();
}

[[gnu::constructor]] void register_fork_handlers() {
  // A guarded call may allocate a block, so fork() must lock the pool last. It runs the handlers
  // in the reverse order of their registration.
  get_block_pool();
  pthread_atfork(start_fork, finish_fork, finish_fork);
}

}  // namespace

ForkGuard::ForkGuard() {
  int count = 0;
  do {
    guard_count.wait(kForking);
    count = guard_count;
  } while (count == kForking || !guard_count.compare_exchange_weak(count, count + 1));
}

ForkGuard::~ForkGuard() {
  if (--guard_count == 0) guard_count.notify_all();
}

}  // namespace seamfs
