/* Verifies the records of write_survey.c as they are saved.
 * Build: cc read_survey.c $(pkg-config --cflags --libs seamfs) */
#include <fcntl.h>
#include <inttypes.h>
#include <seamfs/seamfs.h>
#include <stdio.h>
#include <stdlib.h>

enum { kRecordSize = 47008, kTimeoutMs = 60000 };

static int verify_records(seamfs_file* file, uint64_t record_count) {
  static unsigned char record[kRecordSize];
  for (uint64_t index = 0; index < record_count; ++index) {
    if (seamfs_pread_wait(file, record, sizeof(record), index * kRecordSize, kTimeoutMs) < 0) {
      fprintf(stderr, "record %" PRIu64 ": %s\n", index, seamfs_get_error_message());
      return EXIT_FAILURE;
    }
    for (size_t position = 0; position < sizeof(record); ++position) {
      if (record[position] == index % 256) continue;
      fprintf(stderr, "record %" PRIu64 " differs at byte %zu\n", index, position);
      return EXIT_FAILURE;
    }
  }
  printf("verified %" PRIu64 " records\n", record_count);
  return EXIT_SUCCESS;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fprintf(stderr, "usage: read_survey CLUSTER_FILE PATH RECORD_COUNT\n");
    return EXIT_FAILURE;
  }
  seamfs_client* client = NULL;
  seamfs_file* file = NULL;
  int exit_status = EXIT_FAILURE;
  /* O_CREAT lets the reader start before the writers. */
  if (seamfs_connect(arguments[1], NULL, &client) < 0 ||
      seamfs_open(client, arguments[2], O_RDONLY | O_CREAT, 0644, &file) < 0) {
    fprintf(stderr, "read_survey: %s\n", seamfs_get_error_message());
  } else {
    exit_status = verify_records(file, strtoull(arguments[3], NULL, 10));
  }
  seamfs_disconnect(client); /* Also closes the file. */
  return exit_status;
}
