#pragma once

#include "client/api/blocking_client.h"

namespace seamfs {

// Reads a directory one page at a time. Not thread-safe.
class DirectoryReader {
 public:
  DirectoryReader(BlockingClient& client, InodeId directory)
      : client_(client), directory_(directory) {}

  // Returns the entry at `index` in byte order, valid until the next call, or null at the end.
  // An index before the current page reads the directory again from its start.
  Result<const wire::NamespaceReply::Entry*> get_entry(uint64_t index);
  void rewind();

 private:
  BlockingClient& client_;
  InodeId directory_;
  DirectoryPage page_{.has_more_entries = true};
  uint64_t page_index_ = 0;  // Of the page's first entry.
};

}  // namespace seamfs
