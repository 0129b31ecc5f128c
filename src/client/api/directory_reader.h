#pragma once

#include "client/api/blocking_client.h"

namespace seamfs {

// Reads a directory one page at a time. Not thread-safe.
class DirectoryReader {
 public:
  DirectoryReader(BlockingClient& client, InodeId directory)
      : client_(client), directory_(directory) {}

  // Returns the entry at `index` in byte order, valid until the next call, or null at the end.
  // Entries are kept until rewind(), so that an index from telldir() keeps its meaning.
  Result<const wire::NamespaceReply::Entry*> get_entry(uint64_t index);
  void rewind();

 private:
  BlockingClient& client_;
  InodeId directory_;
  DirectoryPage page_{.has_more_entries = true};
};

}  // namespace seamfs
