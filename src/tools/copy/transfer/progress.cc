#include "tools/copy/transfer/progress.h"

#include <unistd.h>

#include <cstdio>

#include "shared/common/escape.h"
#include "shared/common/interruptible_sleep.h"
#include "tools/command/text_output.h"

namespace seamfs::copy {
namespace {

constexpr const char* kEraseLine = "\r\033[K";

const char* get_line_prefix() { return isatty(STDERR_FILENO) != 0 ? kEraseLine : ""; }

}  // namespace

void Progress::report_failure(const std::string& subject, const Error& error) {
  ++failure_count;
  fmt::print(stderr, "{}seamfs: {}: {}\n", get_line_prefix(), subject,
             escape_message(error.message));
}

std::jthread start_progress_output(const Progress& progress) {
  return std::jthread([&progress](const std::stop_token& stop) {
    const bool is_terminal = isatty(STDERR_FILENO) != 0;
    const auto start_time = std::chrono::steady_clock::now();
    // A log gets a line after a second, and then ever fewer, down to one a minute.
    for (std::chrono::seconds interval(1); sleep_unless_stopped(stop, interval);) {
      if (!is_terminal) interval = std::min(2 * interval, std::chrono::seconds(60));
      const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
      const double rate = progress.read_bytes / elapsed.count();
      const double pending_bytes = std::max<int64_t>(progress.pending_bytes, 0);
      fmt::print(stderr, "{}{} done at {}/s, {} left, remaining time {}{}", get_line_prefix(),
                 format_byte_count(progress.read_bytes), format_byte_count(rate),
                 format_byte_count(pending_bytes), format_remaining_time(pending_bytes, rate),
                 is_terminal ? "" : "\n");
    }
    fmt::print(stderr, "{}", get_line_prefix());
  });
}

}  // namespace seamfs::copy
