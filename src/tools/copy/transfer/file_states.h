#pragma once

#include <condition_variable>
#include <set>

#include "tools/copy/transfer/file_task.h"

namespace seamfs::copy {

// The states of a tree's files, by source path. One task at a time works on a file.
class FileStates {
 public:
  // Calls `run` while `task` has the state of its file, which a failure discards. If another task
  // has it, this waits if `is_blocking`, and otherwise does nothing. Thread-safe.
  void run_task(FileTask& task, bool is_blocking, const std::function<Status()>& run);
  // No task may be running. Has only the files that have a copy.
  [[nodiscard]] std::map<Path, FileState>& get_states() { return states_; }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::map<Path, FileState> states_;
  std::set<Path> busy_paths_;
};

}  // namespace seamfs::copy
