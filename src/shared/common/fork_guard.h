#pragma once

namespace seamfs {

// Delays fork() on other threads while it lives. It surrounds the calls that take a process-wide
// lock of a library, such as OpenSSL's, which a child must not inherit locked. Guards may nest and
// do not exclude each other. A thread must not fork while it has one.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();
};

}  // namespace seamfs
