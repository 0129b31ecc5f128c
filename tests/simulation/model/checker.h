#pragma once

#include "simulation/model/file_history.h"

// Checks of a complete history. Each fails with a message that names the first violation's
// bytes, operations and times.
namespace seamfs::simulation {

// Runs all of the checks below.
Status check_history(const History& history);

// P1 to P3 and P5 to P8: every byte is a linearizable register, except that an unsaved write may
// vanish once its session is lost, or where another update supersedes it in a suspension, and that
// read_when_saved need not see unsaved writes.
Status check_bytes(const FileHistory& file);
// P4, for size queries, the lengths of reads and the offsets of appends.
Status check_sizes(const History& history, const FileHistory& file);
// Conflicting locks are never held together, and a lock is refused only on a conflict.
Status check_locks(const History& history, const FileHistory& file);
// Without faults, read_when_saved does not time out on bytes that have long been saved.
Status check_timeouts(const History& history, const FileHistory& file);
// Every error has a cause in the history, and a handle that reported a loss keeps reporting it.
Status check_errors(const History& history);
// A name keeps its inode until it is unlinked, and no longer.
Status check_names(const History& history);

template <typename... Arguments>
[[nodiscard]] std::unexpected<Error> make_violation(fmt::format_string<Arguments...> format,
                                                    Arguments&&... arguments) {
  return make_error(EINVAL, format, std::forward<Arguments>(arguments)...);
}

}  // namespace seamfs::simulation
