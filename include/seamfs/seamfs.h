/* The SeamFS client library.
 *
 * Each call returns 0 or a byte count, or a negative errno. All are thread-safe. One client is
 * one node's cache. */
#ifndef SEAMFS_SEAMFS_H
#define SEAMFS_SEAMFS_H

#include <stddef.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/types.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct seamfs_client seamfs_client;
typedef struct seamfs_file seamfs_file;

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

/* `options` may be NULL. */
int seamfs_connect(const char* cluster_file, const seamfs_options* options, seamfs_client** client);
/* Saves and closes the files that are still open. */
void seamfs_disconnect(seamfs_client* client);
/* Describes the last failure of a call on this thread. */
const char* seamfs_get_error_message(void);
int seamfs_get_statistics(seamfs_client* client, seamfs_statistics* statistics);

int seamfs_open(seamfs_client* client, const char* path, int flags, mode_t mode,
                seamfs_file** file);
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

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif /* SEAMFS_SEAMFS_H */
