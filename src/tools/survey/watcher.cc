#include "tools/survey/watcher.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "shared/common/arithmetic.h"
#include "shared/common/escape.h"
#include "shared/protocol/extended_attributes.h"
#include "tools/survey/watch_report.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kAttentionExitStatus = 2;
constexpr Duration kReportInterval = 1s;
// A live report waits this long for the servers and the manager, and then uses older answers.
constexpr Duration kSampleTimeout = 300ms;
constexpr Duration kManagerTimeout = 3s;
constexpr Duration kMaxSampleAge = 5s;
constexpr Duration kFirstAnswerTimeout = 60s;  // Also for each answer with --once.
constexpr Duration kRateWindow = 5s;
constexpr Duration kMeanRateWindow = 30s;

std::atomic<bool> is_interrupted = false;

// The process must close its session, or the next change of a primary would wait for it (L7). A
// second signal ends it at once.
void install_signal_handlers() {
  struct sigaction action = {};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP})
    sigaction(signal_number, &action, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
}

void sleep_unless_interrupted(TimePoint deadline) {
  while (!is_interrupted && Clock::now() < deadline) {
    std::this_thread::sleep_for(std::min<Duration>(deadline - Clock::now(), 50ms));
  }
}

// Samples the index on another thread, so that an unavailable server delays no writer's state.
class Watcher {
 public:
  Watcher(const InspectedFile& file, AdminConnection& admin, const std::string& path,
          const SurveyLayout& layout)
      : file_(file),
        admin_(admin),
        sampler_(file, layout),
        report_{.path = path, .layout = layout} {}
  // Fails the calls of a sample in progress.
  ~Watcher() { std::ignore = file_.client->disconnect(); }

  // Unless `requires_answers`, a missing answer is a problem in the report.
  Result<WatchReport> make_report(bool requires_answers) {
    report_.problems.clear();
    const Duration manager_timeout = requires_answers ? kFirstAnswerTimeout : kManagerTimeout;
    Status status = fetch_writers(manager_timeout);
    if (requires_answers) SEAMFS_RETURN_IF_ERROR(status);
    const std::set<SessionId> known_sessions = list_tail_sessions();
    SEAMFS_RETURN_IF_ERROR(update_sample(requires_answers));
    if (status && !std::ranges::includes(known_sessions, list_tail_sessions())) {
      status = fetch_writers(manager_timeout);
    }
    if (requires_answers) SEAMFS_RETURN_IF_ERROR(status);
    if (!status) {
      report_.problems.push_back("The writers' states are outdated: " + status.error().message);
    }
    if (const Duration age = Clock::now() - report_.sample.time;
        !requires_answers && age > kMaxSampleAge) {
      report_.problems.push_back(fmt::format(
          "The progress is {} s old: a server does not answer. Run `seamfs status`.", age / 1s));
    }
    report_.bytes_per_second = compute_rate(kRateWindow);
    report_.mean_bytes_per_second = compute_rate(kMeanRateWindow);
    report_.slots =
        assess_slots(report_.layout, writers_, report_.sample, report_.bytes_per_second > 0);
    assess_file(report_);
    return report_;
  }

 private:
  [[nodiscard]] std::set<SessionId> list_tail_sessions() const {
    std::set<SessionId> sessions;
    for (const auto& [slot, tail] : report_.sample.tails) {
      if (tail.session != 0) sessions.insert(tail.session);
    }
    return sessions;
  }

  Status fetch_writers(Duration timeout) {
    auto writers =
        FileWriters::fetch(admin_, file_.inode.id(), report_.layout, list_tail_sessions(), timeout);
    SEAMFS_RETURN_IF_ERROR(writers);
    writers_ = std::move(*writers);
    return {};
  }

  Status update_sample(bool requires_answer) {
    if (!pending_sample_.valid()) {
      pending_sample_ = std::async(std::launch::async, &IndexSampler::take_sample, &sampler_,
                                   list_tail_slots(report_.layout, writers_));
    }
    if (pending_sample_.wait_for(requires_answer ? kFirstAnswerTimeout : kSampleTimeout) !=
        std::future_status::ready) {
      if (!requires_answer) return {};
      return make_error(ETIMEDOUT, "the servers have not answered for {} s; run `seamfs status`",
                        kFirstAnswerTimeout / 1s);
    }
    auto sample = pending_sample_.get();
    SEAMFS_RETURN_IF_ERROR(sample);
    report_.sample = std::move(*sample);
    history_.emplace_back(report_.sample.time, report_.sample.saved_bytes);
    while (history_.size() > 2 && history_[1].first < report_.sample.time - kMeanRateWindow) {
      history_.pop_front();
    }
    // The time before the first write is no part of the mean rate.
    if (history_.size() == 2 && history_[0].second == history_[1].second) history_.pop_front();
    return {};
  }

  [[nodiscard]] double compute_rate(Duration window) const {
    const auto [time, saved_bytes] = history_.back();
    auto first = history_.begin();
    while (first + 1 != history_.end() && (first + 1)->first <= time - window) ++first;
    if (first->first == time) return 0;
    return subtract_saturating(saved_bytes, first->second) /
           std::chrono::duration<double>(time - first->first).count();
  }

  const InspectedFile& file_;
  AdminConnection& admin_;
  IndexSampler sampler_;  // Belongs to `pending_sample_` while that is valid.
  std::future<Result<IndexSample>> pending_sample_;
  FileWriters writers_;
  WatchReport report_;
  std::deque<std::pair<TimePoint, uint64_t>> history_;  // Of the saved bytes.
};

// Overwrites the previous screen, with line wrapping off.
std::string format_screen(const WatchReport& report, bool has_colors) {
  winsize window{};
  const bool has_size = ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_row > 0;
  std::string screen = "\x1b[?7l\x1b[H";
  for (const char character :
       format_watch_text(report, (has_size ? window.ws_row : 24) - 1, has_colors)) {
    if (character == '\n') screen += "\x1b[K";
    screen += character;
  }
  return screen + "\x1b[J\x1b[?7h";
}

std::string format_report(const WatchReport& report, const WatchArguments& arguments) {
  if (arguments.file.is_json) return format_watch_json(report);
  const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  const bool has_colors = is_terminal && std::getenv("NO_COLOR") == nullptr;
  if (is_terminal && !arguments.is_once) return format_screen(report, has_colors);
  return format_watch_text(report, SIZE_MAX, has_colors) + (arguments.is_once ? "" : "\n");
}

}  // namespace

Result<int> watch_survey(const WatchArguments& arguments) {
  const auto file = InspectedFile::open(arguments.file, /*reads_saved_sizes=*/true);
  SEAMFS_RETURN_IF_ERROR(file);
  install_signal_handlers();
  const std::string* attribute = find_extended_attribute(file->inode, kSurveyAttributeName);
  if (attribute == nullptr && !arguments.survey.writer_count) {
    return make_error(ENODATA,
                      "{} has no survey layout: run `seamfs survey create`, or pass --record-size, "
                      "--header-size and --writers",
                      quote_bytes(arguments.file.path));
  }
  const auto layout = arguments.survey.get_layout(attribute);
  SEAMFS_RETURN_IF_ERROR(layout);
  const auto admin = AdminConnection::create(arguments.file.cluster_file);
  SEAMFS_RETURN_IF_ERROR(admin);
  Watcher watcher(*file, **admin, arguments.file.path, *layout);
  // A rate needs two samples.
  auto report = watcher.make_report(/*requires_answers=*/true);
  SEAMFS_RETURN_IF_ERROR(report);
  TimePoint start_time = Clock::now();
  bool is_last = false;
  while (!is_last) {
    if (!report->is_finished()) sleep_unless_interrupted(start_time + kReportInterval);
    if (is_interrupted) break;
    start_time = Clock::now();
    report = watcher.make_report(arguments.is_once);
    SEAMFS_RETURN_IF_ERROR(report);
    is_last = arguments.is_once || report->is_finished();
    const std::string text = format_report(*report, arguments);
    if (std::fputs(text.c_str(), stdout) == EOF || std::fflush(stdout) == EOF) {
      if (errno == EPIPE || errno == EIO) break;
      return make_error(errno, "cannot write the report: {}", std::strerror(errno));
    }
  }
  return report->needs_attention() ? kAttentionExitStatus : 0;
}

}  // namespace seamfs
