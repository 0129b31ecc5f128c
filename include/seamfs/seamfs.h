/* The SeamFS client library.
 *
 * Each call returns 0 or a byte count, or a negative errno. All are thread-safe, except on
 * one directory. One client is
 * one node's cache. After fork(), the child's calls on inherited objects fail with EBADF. Paths are
 * relative to the root of the file system, and calls without a comment behave as their POSIX
 * namesakes. */
#ifndef SEAMFS_SEAMFS_H
#define SEAMFS_SEAMFS_H

#include <stddef.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/types.h>
#include <time.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct seamfs_client seamfs_client;
typedef struct seamfs_file seamfs_file;
typedef struct seamfs_directory seamfs_directory;

/* A field that is zero has the value of the cluster file, or the default. */
typedef struct seamfs_options {
  uint64_t cache_bytes;
  const char* node_name; /* Shown by `seamfs clients` and `seamfs extents`. Default: host name. */
  uint32_t connect_timeout_ms;
  uint32_t reserved[11];
} seamfs_options;

typedef struct seamfs_read_request {
  void* buffer;
  size_t length;
  uint64_t offset;
  ssize_t result; /* Output: the byte count or a negative errno. */
} seamfs_read_request;

typedef struct seamfs_write_request {
  const void* buffer;
  size_t length;
  uint64_t offset;
  ssize_t result; /* Output: `length`, or a negative errno. */
} seamfs_write_request;

typedef struct seamfs_directory_entry {
  uint64_t inode;
  uint32_t mode; /* The file type bits of st_mode. */
  char name[256];
} seamfs_directory_entry;

/* An event of the audit log. An entry of the trash is the event of its deletion. */
typedef struct seamfs_event {
  uint64_t id; /* Ascending. */
  int64_t time_ns;
  uint64_t inode;
  int64_t size; /* Of a file in the trash, from a few seconds after its deletion. Otherwise -1. */
  int64_t uid;  /* -1 if unknown. */
  uint64_t session;
  uint32_t process_id;
  uint32_t is_admin;
  uint64_t reserved[4];
  char action[32];
  char node_name[256];
  char path[4096];
  char detail[4096];
} seamfs_event;

#define SEAMFS_PROTECTED 1
#define SEAMFS_SEALED 2
#define SEAMFS_WRITE_ONCE 4

#define SEAMFS_UNLIMITED UINT64_MAX

/* The usage includes reservations and the trash. */
typedef struct seamfs_quota {
  uint64_t max_bytes;
  uint64_t max_name_count;
  uint64_t used_bytes;
  uint64_t name_count;
  uint64_t reserved[4];
} seamfs_quota;

/* Counters since seamfs_connect, except for the two gauges. */
typedef struct seamfs_statistics {
  uint64_t written_bytes;
  uint64_t saved_bytes;
  uint64_t read_bytes;
  uint64_t cache_hit_bytes;
  uint64_t flush_requests;
  uint64_t lease_round_trips;
  uint64_t lease_waits;
  uint64_t revokes;
  uint64_t callbacks;
  uint64_t cached_bytes; /* Gauge. */
  uint64_t dirty_bytes;  /* Gauge. */
  uint64_t reserved[13];
} seamfs_statistics;

/* One bucket of the latency histogram of a phase, such as "fsync" or "stripe_write". */
typedef struct seamfs_latency_bucket {
  const char* phase; /* A static string. */
  uint64_t upper_bound_ns;
  uint64_t count; /* Since seamfs_connect. Excludes the lower buckets. */
} seamfs_latency_bucket;

/* `options` may be NULL. */
int seamfs_connect(const char* cluster_file, const seamfs_options* options, seamfs_client** client);
/* Saves and closes the files that are still open, waiting at most 30 s. No other call on the
 * client may be in progress. Fails if writes to one of them may be lost, and frees `client` also
 * then. exit() does the same for each remaining client, and reports a failure on stderr. */
int seamfs_disconnect_checked(seamfs_client* client);
/* As seamfs_disconnect_checked, without a result. Accepts NULL. */
void seamfs_disconnect(seamfs_client* client);
/* Describes the last failure of a call on this thread, in one line of printable UTF-8. */
const char* seamfs_get_error_message(void);
int seamfs_get_statistics(seamfs_client* client, seamfs_statistics* statistics);
/* Returns the number of buckets that are not empty, and stores the first `capacity` of them. */
ssize_t seamfs_get_latencies(seamfs_client* client, seamfs_latency_bucket* buckets,
                             size_t capacity);

/* `flags` may have O_CREAT, O_EXCL, O_TRUNC, O_APPEND, O_SYNC, O_DSYNC and O_NOFOLLOW. */
int seamfs_open(seamfs_client* client, const char* path, int flags, mode_t mode,
                seamfs_file** file);
/* Returns once the bytes are cached. All nodes read them while this one is in contact with the
 * cluster. With O_APPEND it ignores `offset`. */
ssize_t seamfs_pwrite(seamfs_file* file, const void* buffer, size_t length, uint64_t offset);
ssize_t seamfs_pread(seamfs_file* file, void* buffer, size_t length, uint64_t offset);
int seamfs_fsync(seamfs_file* file);
int seamfs_fstat(seamfs_file* file, struct stat* attributes);
int seamfs_ftruncate(seamfs_file* file, uint64_t size);
/* Saves the file's writes, and frees `file` also on failure. */
int seamfs_close(seamfs_file* file);
int seamfs_unlink(seamfs_client* client, const char* path);

/* Blocks until every byte of the range is saved, then reads it. Never returns a hole as zeros.
 * Returns -ETIMEDOUT otherwise. */
ssize_t seamfs_pread_wait(seamfs_file* file, void* buffer, size_t length, uint64_t offset,
                          uint32_t timeout_ms);

/* Run seamfs_pread or seamfs_pread_wait for all requests concurrently and set each `result`.
 * Return the number of requests that succeeded. */
ssize_t seamfs_pread_batch(seamfs_file* file, seamfs_read_request* requests, size_t count);
ssize_t seamfs_pread_wait_batch(seamfs_file* file, seamfs_read_request* requests, size_t count,
                                uint32_t timeout_ms);

/* Runs seamfs_pwrite for all requests and sets each `result`. Up to 1,024 disjoint requests or
 * 16 MiB share one round trip. Overlapping requests take effect in their order. The batch is not
 * atomic. Returns the number of requests that succeeded, or -EINVAL with O_APPEND. With O_SYNC or
 * O_DSYNC, a failure to save fails the call and every request. */
ssize_t seamfs_pwrite_batch(seamfs_file* file, seamfs_write_request* requests, size_t count);

/* Writes at the end of the file, atomically across nodes, and saves the bytes. `offset` receives
 * their position and may be NULL. */
ssize_t seamfs_append(seamfs_file* file, const void* buffer, size_t length, uint64_t* offset);
/* Announces `count` writes of `length` bytes at offset + i * stride. Optional: it saves the few
 * round trips in which the client learns the pattern. */
int seamfs_hint_writes(seamfs_file* file, uint64_t offset, uint64_t length, uint64_t stride,
                       uint64_t count);
/* Raises the size to `size` unless it is larger. Safe while other nodes write. */
int seamfs_extend(seamfs_file* file, uint64_t size);
/* Reserves space for the range, which other files then cannot take, and calls seamfs_extend for its
 * end. Returns -ENOSPC, and changes nothing, if the space is not free. */
int seamfs_fallocate(seamfs_file* file, uint64_t offset, uint64_t length);
/* Return the first written or unwritten offset from `offset` on, as SEEK_DATA and SEEK_HOLE. */
int64_t seamfs_seek_data(seamfs_file* file, uint64_t offset);
int64_t seamfs_seek_hole(seamfs_file* file, uint64_t offset);
/* Sets a cluster-wide fcntl lock that belongs to `file`. `type` is F_RDLCK, F_WRLCK or F_UNLCK.
 * A `length` of 0 has no end. On a conflict it waits if `is_blocking`, or returns -EAGAIN. */
int seamfs_lock(seamfs_file* file, int type, uint64_t offset, uint64_t length, int is_blocking);

int seamfs_stat(seamfs_client* client, const char* path, struct stat* attributes);
int seamfs_lstat(seamfs_client* client, const char* path, struct stat* attributes);
int seamfs_statvfs(seamfs_client* client, struct statvfs* attributes);
int seamfs_mkdir(seamfs_client* client, const char* path, mode_t mode);
int seamfs_rmdir(seamfs_client* client, const char* path);
int seamfs_rename(seamfs_client* client, const char* old_path, const char* new_path);
/* Does not follow a final symbolic link in `old_path`. */
int seamfs_link(seamfs_client* client, const char* old_path, const char* new_path);
int seamfs_mknod(seamfs_client* client, const char* path, mode_t mode, dev_t device);
int seamfs_symlink(seamfs_client* client, const char* target, const char* path);
ssize_t seamfs_readlink(seamfs_client* client, const char* path, char* buffer, size_t length);
int seamfs_chmod(seamfs_client* client, const char* path, mode_t mode);
int seamfs_chown(seamfs_client* client, const char* path, uid_t uid, gid_t gid);
/* `times` holds the access and the modification time, as for utimensat(). */
int seamfs_utimens(seamfs_client* client, const char* path, const struct timespec times[2]);

/* Extended attributes, as in Linux. All four follow a final symbolic link. With a `size` of 0, get
 * and list return the size that they need. `flags` is 0, XATTR_CREATE or XATTR_REPLACE. The names
 * and values of one file have at most 8,192 bytes together. */
ssize_t seamfs_getxattr(seamfs_client* client, const char* path, const char* name, void* value,
                        size_t size);
int seamfs_setxattr(seamfs_client* client, const char* path, const char* name, const void* value,
                    size_t size, int flags);
ssize_t seamfs_listxattr(seamfs_client* client, const char* path, char* list, size_t size);
int seamfs_removexattr(seamfs_client* client, const char* path, const char* name);

/* A protected file can be written, but not shrunk, deleted or replaced. A directory passes that on
 * to its new files and directories. A sealed file cannot change at all. Refused calls return
 * -EPERM. Lifting either needs the admin certificate, and returns -EACCES without it. */
int seamfs_protect(seamfs_client* client, const char* path);
/* As seamfs_protect, and saved bytes never change, except those of a survey's header. After a write
 * of other bytes over them, seamfs_fsync and seamfs_close return -EPERM. */
int seamfs_protect_write_once(seamfs_client* client, const char* path);
int seamfs_unprotect(seamfs_client* client, const char* path);
/* Returns -ENODATA, and seals nothing, unless the `length` bytes from `offset` are written.
 * If a concurrent truncate removes them after that check, it returns -ENODATA with the seal set. */
int seamfs_seal(seamfs_client* client, const char* path, uint64_t offset, uint64_t length);
int seamfs_unseal(seamfs_client* client, const char* path);
/* Returns a combination of SEAMFS_PROTECTED, SEAMFS_SEALED and SEAMFS_WRITE_ONCE. */
int seamfs_get_protection(seamfs_client* client, const char* path);
int seamfs_get_file_protection(seamfs_file* file);

/* Record i begins at header_size + i * record_size, and belongs to writer i % writer_count. */
typedef struct seamfs_survey_layout {
  uint64_t record_size;
  uint64_t header_size;
  uint64_t writer_count;
  uint64_t record_count; /* 0 if it is not planned. */
  uint64_t reserved[4];
} seamfs_survey_layout;
/* Returns what `seamfs survey create` has stored, -ENODATA without it, or -EINVAL if it is invalid.
 */
int seamfs_get_survey_layout(seamfs_file* file, seamfs_survey_layout* layout);

/* Reserves space for the first `size` bytes of the file, which is created if necessary. Unlike
 * seamfs_fallocate it leaves the file size, and its reservation survives a truncate. */
int seamfs_reserve(seamfs_client* client, const char* path, uint64_t size);
/* Ends the file's reservation. For a protected file it needs the admin certificate. */
int seamfs_unreserve(seamfs_client* client, const char* path);
/* Returns the reserved bytes that the file has not written yet. */
int64_t seamfs_get_reservation(seamfs_client* client, const char* path);

/* Limits a directory tree. Either limit may be SEAMFS_UNLIMITED. Calls beyond one return -EDQUOT.
 * These two need the admin certificate, and visit the whole tree. */
int seamfs_set_quota(seamfs_client* client, const char* path, uint64_t max_bytes,
                     uint64_t max_name_count);
int seamfs_remove_quota(seamfs_client* client, const char* path);
/* Gets the quota of `path`, or of the nearest directory above it. -ENODATA: there is none. */
int seamfs_get_quota(seamfs_client* client, const char* path, seamfs_quota* quota);

/* As seamfs_unlink, but the file does not enter the trash. */
int seamfs_unlink_permanently(seamfs_client* client, const char* path);
/* Return the next 1 to `count` events after `previous_id`, or 0 at the end. The audit log needs the
 * admin certificate. */
ssize_t seamfs_list_trash(seamfs_client* client, uint64_t previous_id, seamfs_event* events,
                          size_t count);
ssize_t seamfs_read_audit_log(seamfs_client* client, uint64_t previous_id, seamfs_event* events,
                              size_t count);
/* Moves an entry of the trash to `path`, which must not exist. Missing directories get the
 * owners and modes of those above the deleted file. */
int seamfs_restore(seamfs_client* client, uint64_t id, const char* path);
/* Deletes an entry of the trash. Needs the admin certificate. */
int seamfs_purge(seamfs_client* client, uint64_t id);

/* A directory is for one thread at a time, and must be closed before its client. */
int seamfs_opendir(seamfs_client* client, const char* path, seamfs_directory** directory);
/* Returns 1 and the next entry in byte order, or 0 at the end. Omits "." and "..". */
int seamfs_readdir(seamfs_directory* directory, seamfs_directory_entry* entry);
void seamfs_closedir(seamfs_directory* directory);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif /* SEAMFS_SEAMFS_H */
