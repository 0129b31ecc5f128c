#include "tools/copy/transfer/file_states.h"

namespace seamfs::copy {

void FileStates::run_task(FileTask& task, bool is_blocking, const std::function<Status()>& run) {
  const Path& path = task.source.path;
  std::unique_lock lock(mutex_);
  if (!is_blocking && busy_paths_.contains(path)) return;
  condition_.wait(lock, [&] { return !busy_paths_.contains(path); });
  busy_paths_.insert(path);
  if (auto node = states_.extract(path)) task.state = std::move(node.mapped());
  lock.unlock();
  task.status = run();
  FileState state = std::exchange(task.state, {});
  if (!task.status) state = {};
  lock.lock();
  if (state.has_copy()) states_[path] = std::move(state);
  busy_paths_.erase(path);
  condition_.notify_all();
}

}  // namespace seamfs::copy
