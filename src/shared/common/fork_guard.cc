#include "shared/common/fork_guard.h"

#include <pthread.h>

#include "shared/common/block_pool.h"

namespace seamfs {
namespace {

// The default kind prefers readers, so a waiting fork() never blocks a nested guard.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_INITIALIZER;
pthread_rwlock_t fork_lock = kUnlocked;

[[gnu::constructor]] void register_fork_handlers() {
  // A guarded call may allocate a block, so fork() must lock the pool last. It runs the handlers
  // in the reverse order of their registration.
  get_block_pool();
  // The child's thread has another ID, so it cannot unlock.
  pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                 [] { pthread_rwlock_unlock(&fork_lock); }, [] { fork_lock = kUnlocked; });
}

}  // namespace

ForkGuard::ForkGuard() { pthread_rwlock_rdlock(&fork_lock); }

ForkGuard::~ForkGuard() { pthread_rwlock_unlock(&fork_lock); }

}  // namespace seamfs
