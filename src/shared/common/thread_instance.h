#pragma once

#include <pthread.h>

#include "shared/common/result.h"

namespace seamfs {

// Returns the calling thread's default-initialized instance of T. Unlike a thread_local object, it
// may be used from atexit() handlers and from the destructors of static and thread-local objects.
template <typename T>
T& get_thread_instance() {
  // exit() runs no key destructor, and a thread's exit repeats them while a value is set.
  static const pthread_key_t kKey = [] {
    pthread_key_t key = 0;
    SEAMFS_CHECK(pthread_key_create(&key, [](void* value) { delete static_cast<T*>(value); }) == 0);
    return key;
  }();
  auto* instance = static_cast<T*>(pthread_getspecific(kKey));
  if (instance == nullptr) {
    instance = new T;
    SEAMFS_CHECK(pthread_setspecific(kKey, instance) == 0);
  }
  return *instance;
}

}  // namespace seamfs
