#pragma once

#include <list>
#include <string>
#include <vector>

#include "client/filesystem/prefetched_files.h"

namespace seamfs {

// Recognizes a program that visits the entries of a directory in the order of their listing, as
// `ls -l` and tar do, and has the next entries prefetched.
class DirectoryPrefetcher {
 public:
  DirectoryPrefetcher(const Runtime& runtime, PrefetchedFiles& files)
      : runtime_(runtime), files_(files) {}

  void observe_page(InodeId directory, const DirectoryPage& page);
  void observe_lookup(InodeId directory, const std::string& name);
  void observe_open(InodeId inode);
  // A program that changes the entries, as `rm -r` does, would drop their leases.
  void observe_change() { recent_visit_count_ = 0; }

 private:
  struct Listing {
    InodeId directory = 0;
    std::vector<wire::NamespaceReply::Entry> entries;  // Ascending by name.
    size_t next_index = 0;                             // Follows the last entry that was looked up.
    size_t prefetched_end_index = 0;
    bool are_files_opened = false;
  };

  const Runtime& runtime_;
  PrefetchedFiles& files_;
  std::list<Listing> listings_;    // The most recently used first.
  double recent_visit_count_ = 0;  // With exponential decay.
  TimePoint last_visit_time_;
};

}  // namespace seamfs
