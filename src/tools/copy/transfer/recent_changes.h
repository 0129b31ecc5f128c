#pragma once

#include <thread>

#include "tools/copy/transfer/file_states.h"

namespace seamfs::copy {

// A directory as a round has listed it.
struct ListedDirectory {
  Location source;
  Location destination;
  std::string stamp;
  std::map<std::string, std::string> entry_stamps;
};

// Returns a thread that copies, once a second, the files of `directories` that have changed since
// that listing. So a follower's long round does not delay a recording. It leaves failures, hard
// links and new directories to the next round.
std::jthread start_copying_recent_changes(const std::vector<ListedDirectory>& directories,
                                          FileStates& states, Context& context);

}  // namespace seamfs::copy
