#include "shared/rpc/loop_thread.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/crypto.h>

#include <csignal>

#include "shared/common/fork_guard.h"

namespace seamfs::rpc {

std::thread start_loop_thread(const std::string& thread_name, Task body) {
  sigset_t blocked_signals;
  sigset_t previous_signals;
  sigfillset(&blocked_signals);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] {
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  return std::thread([thread_name, body = std::move(body)]() mutable {
    pthread_setname_np(pthread_self(), thread_name.c_str());
    body();
    const ForkGuard fork_guard;
    OPENSSL_thread_stop();
  });
}

}  // namespace seamfs::rpc
