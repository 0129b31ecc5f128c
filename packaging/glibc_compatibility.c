// The symbols that Debian 12's headers and archives use, and that glibc 2.28 lacks. A new one makes
// the portable link fail with "undefined symbol".
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <dlfcn.h>
#include <errno.h>
#include <linux/fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/types.h>
#include <time.h>
#include <unistd.h>

#define HIDDEN __attribute__((visibility("hidden")))

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)

// 0 makes libstdc++ use atomic reference counts.
HIDDEN char __libc_single_threaded = 0;

// On 64-bit machines, glibc's struct stat is the kernel's.
HIDDEN int fstatat(int directory, const char* path, void* output, int flags) {
  return (int)syscall(SYS_newfstatat, directory, path, output, flags);
}
HIDDEN int stat(const char* path, void* output) { return fstatat(AT_FDCWD, path, output, 0); }
HIDDEN int lstat(const char* path, void* output) {
  return fstatat(AT_FDCWD, path, output, AT_SYMLINK_NOFOLLOW);
}
HIDDEN int fstat(int descriptor, void* output) {
  return (int)syscall(SYS_fstat, descriptor, output);
}
HIDDEN int stat64(const char* path, void* output) { return stat(path, output); }
HIDDEN int lstat64(const char* path, void* output) { return lstat(path, output); }
HIDDEN int fstat64(int descriptor, void* output) { return fstat(descriptor, output); }

HIDDEN int mknod(const char* path, mode_t mode, dev_t device) {
  if (device > UINT32_MAX) {
    errno = EINVAL;
    return -1;
  }
  return (int)syscall(SYS_mknodat, AT_FDCWD, path, mode, (uint32_t)device);
}

HIDDEN pid_t gettid(void) { return (pid_t)syscall(SYS_gettid); }
HIDDEN int tgkill(pid_t process_id, pid_t thread_id, int signal_number) {
  return (int)syscall(SYS_tgkill, process_id, thread_id, signal_number);
}

HIDDEN int close_range(unsigned first, unsigned last, int flags) {
  return (int)syscall(SYS_close_range, first, last, flags);
}
HIDDEN void closefrom(int first) {
  struct rlimit limit;
  if (close_range(first, ~0U, 0) == 0 || getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  // Linux before 5.9 has no close_range.
  for (int descriptor = first; (rlim_t)descriptor < limit.rlim_cur; ++descriptor) close(descriptor);
}

HIDDEN int fsopen(const char* type, unsigned flags) {
  return (int)syscall(SYS_fsopen, type, flags);
}
HIDDEN int fsconfig(int context, unsigned command, const char* key, const void* value, int extra) {
  return (int)syscall(SYS_fsconfig, context, command, key, value, extra);
}
HIDDEN int fsmount(int context, unsigned flags, unsigned attributes) {
  return (int)syscall(SYS_fsmount, context, flags, attributes);
}
HIDDEN int move_mount(int source_directory, const char* source_path, int target_directory,
                      const char* target_path, unsigned flags) {
  return (int)syscall(SYS_move_mount, source_directory, source_path, target_directory, target_path,
                      flags);
}

HIDDEN uint32_t arc4random(void) {
  uint32_t value = 0;
  while (getrandom(&value, sizeof(value), 0) < 0) {
    if (errno != EINTR) abort();
  }
  return value;
}

typedef int ClockWait(pthread_cond_t*, pthread_mutex_t*, clockid_t, const struct timespec*);
int pthread_cond_timedwait(pthread_cond_t*, pthread_mutex_t*, const struct timespec*);

static ClockWait* native_clock_wait;

__attribute__((constructor)) static void find_native_clock_wait(void) {
  native_clock_wait = (ClockWait*)dlvsym(RTLD_DEFAULT, "pthread_cond_clockwait", "GLIBC_2.30");
}

// Before glibc 2.30, a backward step of CLOCK_REALTIME lengthens the wait, as it does in the
// libstdc++ of such a system.
HIDDEN int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                  clockid_t clock_id, const struct timespec* deadline) {
  if (native_clock_wait != NULL) return native_clock_wait(condition, mutex, clock_id, deadline);
  const long nanoseconds_per_second = 1000000000;
  struct timespec now;
  struct timespec real_deadline;
  clock_gettime(clock_id, &now);
  clock_gettime(CLOCK_REALTIME, &real_deadline);
  const long nanoseconds =
      nanoseconds_per_second + real_deadline.tv_nsec + deadline->tv_nsec - now.tv_nsec;
  real_deadline.tv_sec += deadline->tv_sec - now.tv_sec - 1 + nanoseconds / nanoseconds_per_second;
  real_deadline.tv_nsec = nanoseconds % nanoseconds_per_second;
  return pthread_cond_timedwait(condition, mutex, &real_deadline);
}

// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
