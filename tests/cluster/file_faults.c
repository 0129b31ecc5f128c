// For LD_PRELOAD. Makes system calls fail as disks, exFAT and tape drives do:
// - pread() of FAULT_INODE fails in the sector at FAULT_OFFSET, until all of it is written again.
// - With FAULT_CHMOD, every change of a mode fails.
// - With FAULT_CLOSE, the close of standard output fails.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kSectorBytes = 512 };

static _Atomic bool is_sector_replaced;

// Returns -1 unless `descriptor` has the bad sector.
static off_t find_bad_sector(int descriptor) {
  struct stat file;
  const char* inode_number = getenv("FAULT_INODE");
  if (inode_number == NULL || is_sector_replaced || fstat(descriptor, &file) != 0 ||
      file.st_ino != strtoull(inode_number, NULL, 10)) {
    return -1;
  }
  return strtoll(getenv("FAULT_OFFSET"), NULL, 10);
}

static int fail_with_error(int code) {
  errno = code;
  return -1;
}

ssize_t pread(int descriptor, void* buffer, size_t length, off_t offset) {
  const off_t sector = find_bad_sector(descriptor);
  if (sector >= 0 && offset < sector + kSectorBytes && sector < offset + (off_t)length) {
    return fail_with_error(EIO);
  }
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t length, off_t offset) {
  const off_t sector = find_bad_sector(descriptor);
  if (offset <= sector && sector + kSectorBytes <= offset + (off_t)length)
    is_sector_replaced = true;
  return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

int chmod(const char* path, mode_t mode) {
  if (getenv("FAULT_CHMOD") != NULL) return fail_with_error(EPERM);
  return syscall(SYS_fchmodat, AT_FDCWD, path, mode);
}

int fchmod(int descriptor, mode_t mode) {
  if (getenv("FAULT_CHMOD") != NULL) return fail_with_error(EPERM);
  return syscall(SYS_fchmod, descriptor, mode);
}

int close(int descriptor) {
  // TSan reports a race on the next descriptor with this number unless it sees the close.
  int (*const next_close)(int) = dlsym(RTLD_NEXT, "close");
  const int result = next_close(descriptor);
  return descriptor == STDOUT_FILENO && getenv("FAULT_CLOSE") != NULL ? fail_with_error(EIO)
                                                                      : result;
}
