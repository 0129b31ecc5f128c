/* Writes one node's share of a survey. Run it once for each WRITER, on any machines.
 * Build: cc write_survey.c $(pkg-config --cflags --libs seamfs) */
#include <fcntl.h>
#include <seamfs/seamfs.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kRecordSize = 47008 };

static void exit_on_error(ssize_t result) {
  if (result >= 0) return;
  fprintf(stderr, "write_survey: %s\n", seamfs_get_error_message());
  exit(EXIT_FAILURE);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 6) {
    fprintf(stderr, "usage: write_survey CLUSTER_FILE PATH RECORD_COUNT WRITER WRITER_COUNT\n");
    return EXIT_FAILURE;
  }
  const uint64_t record_count = strtoull(arguments[3], NULL, 10);
  const uint64_t writer = strtoull(arguments[4], NULL, 10);
  const uint64_t writer_count = strtoull(arguments[5], NULL, 10);

  seamfs_client* client = NULL;
  seamfs_file* file = NULL;
  exit_on_error(seamfs_connect(arguments[1], NULL, &client));
  exit_on_error(seamfs_open(client, arguments[2], O_WRONLY | O_CREAT, 0644, &file));

  static char record[kRecordSize];
  for (uint64_t index = writer; index < record_count; index += writer_count) {
    memset(record, (int)(index % 256), sizeof(record));
    exit_on_error(seamfs_pwrite(file, record, sizeof(record), index * kRecordSize));
    if (index / writer_count % 32 == 31) exit_on_error(seamfs_fsync(file));
  }
  exit_on_error(seamfs_close(file));
  seamfs_disconnect(client);
  return EXIT_SUCCESS;
}
