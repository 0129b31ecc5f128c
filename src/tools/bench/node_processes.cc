#include "tools/bench/node_processes.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <map>

#include "tools/bench/survey_node.h"

namespace seamfs::bench {
namespace {

constexpr uint64_t kPollIntervalNs = 10'000'000;
constexpr uint64_t kSecondNs = std::nano::den;
// After an abort, nodes that are still blocked in a call are killed.
constexpr uint64_t kAbortTimeoutNs = 5 * kSecondNs;

struct NodeId {
  [[nodiscard]] std::string get_name() const {
    return fmt::format("{}-{}", is_writer ? "writer" : "reader", index);
  }

  bool is_writer = false;
  uint32_t index = 0;
};

uint64_t get_process_cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * kSecondNs + time.tv_nsec;
}

class NodeProcesses {
 public:
  explicit NodeProcesses(const SurveyContext& context)
      : context_(context),
        options_(context.options),
        shared_(context.shared),
        measurements_(context.shared.measurements) {}

  void run_all() {
    const uint64_t launch_time = get_wall_time_ns();
    SEAMFS_CHECK(pipe(start_pipe_.data()) == 0, "pipe: {}", std::strerror(errno));
    if (!options_.is_verify_only) launch_nodes(true, options_.writer_slice, options_.writer_count);
    launch_nodes(false, options_.reader_slice, options_.reader_count);

    const size_t node_count = children_.size();
    while (shared_.ready_node_count.get() + (node_count - children_.size()) < node_count) {
      poll_children();
    }
    const uint64_t now = get_wall_time_ns();
    measurements_.connect_ns.raise_to(now - launch_time);
    measurements_.start_time.raise_to(
        options_.start_time > 0 ? static_cast<uint64_t>(options_.start_time * 1e9) : now);
    for (const int descriptor : start_pipe_) close(descriptor);

    uint64_t second =
        (std::max(now, measurements_.start_time.get()) - measurements_.start_time.get()) /
        kSecondNs;
    while (!children_.empty()) {
      poll_children();
      if (get_wall_time_ns() >= measurements_.start_time.get() + (second + 1) * kSecondNs) {
        print_progress(second++);
      }
    }
  }

 private:
  void launch_nodes(bool is_writer, std::optional<IndexRange> slice, uint32_t count) {
    const IndexRange range = slice.value_or(IndexRange{0, options_.is_slice() ? 0 : count});
    const pid_t parent = getpid();
    for (uint32_t index = range.begin; index < range.end; ++index) {
      const NodeId node{is_writer, index};
      const pid_t child = fork();
      if (child == 0) run_child(node, parent);
      if (child < 0) return report_failure(node, fmt::format("fork: {}", std::strerror(errno)));
      children_.emplace(child, node);
      (is_writer ? measurements_.writer_count : measurements_.reader_count).add(1);
    }
  }

  [[noreturn]] void run_child(NodeId node, pid_t parent) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_NAME, node.get_name().c_str());
    close(start_pipe_[1]);
    if (getppid() != parent) _exit(1);
    if (const Status status = run_node(node); !status) report_failure(node, status.error().message);
    _exit(0);
  }

  Status run_node(NodeId id) {
    const auto storage = connect_storage(
        options_, id.is_writer ? id.index : options_.writer_count + id.index, id.get_name());
    SEAMFS_RETURN_IF_ERROR(storage);
    const auto node = (id.is_writer ? create_writer : create_reader)(context_, **storage, id.index);
    SEAMFS_RETURN_IF_ERROR(node->open_files());
    shared_.ready_node_count.add(1);
    char unused = 0;
    while (read(start_pipe_[0], &unused, 1) < 0 && errno == EINTR) continue;
    sleep_until(measurements_.start_time.get());

    const uint64_t start_cpu_ns = get_process_cpu_ns();
    Status status = node->run_workload();
    (id.is_writer ? measurements_.writer_cpu_ns : measurements_.reader_cpu_ns)
        .add(get_process_cpu_ns() - start_cpu_ns);
    for (const seamfs_latency_bucket& bucket : (*storage)->get_latencies()) {
      const auto phase = std::ranges::find(kPhaseNames, std::string_view(bucket.phase));
      measurements_.phase_latencies.at(phase - kPhaseNames.begin())
          .record_duration(bucket.upper_bound_ns, bucket.count);
    }
    if (const auto statistics = (*storage)->get_statistics()) {
      measurements_.statistics_node_count.add(1);
      measurements_.lease_round_trips.add(statistics->lease_round_trips);
      measurements_.revokes.add(statistics->revokes);
      measurements_.callbacks.add(statistics->callbacks);
    }
    return status;
  }

  void report_failure(NodeId node, std::string_view message) const {
    measurements_.error_count.add(1);
    context_.print_problem(fmt::format("{}: {}", node.get_name(), message));
    if (!options_.is_slice()) shared_.is_aborted = true;
  }

  void poll_children() {
    const uint64_t now = get_wall_time_ns();
    if (shared_.is_aborted) kill_time_ = std::min(kill_time_, now + kAbortTimeoutNs);
    if (now >= kill_time_) {
      for (const auto& [child, node] : children_) kill(child, SIGKILL);
    }
    sleep_until(now + kPollIntervalNs);
    int status = 0;
    rusage usage{};
    for (pid_t child = 0; (child = wait4(-1, &status, WNOHANG, &usage)) > 0;) {
      const auto entry = children_.extract(child);
      if (entry.empty()) continue;
      record_usage(entry.mapped(), usage);
      if (status == 0 || now >= kill_time_) continue;
      report_failure(entry.mapped(), WIFSIGNALED(status)
                                         ? strsignal(WTERMSIG(status))
                                         : fmt::format("exit status {}", WEXITSTATUS(status)));
    }
  }

  void record_usage(NodeId node, const rusage& usage) const {
    (node.is_writer ? measurements_.writer_peak_rss_bytes : measurements_.reader_peak_rss_bytes)
        .raise_to(usage.ru_maxrss * kKiB);
  }

  void print_progress(uint64_t second) const {
    if (second >= measurements_.saved_timeline.size()) return;
    fmt::print(stderr, "{:5} s  saved {:9.3f} GB {:7.3f} GB/s  verified {:9.3f} GB {:7.3f} GB/s\n",
               second + 1, measurements_.saved_bytes.get() / 1e9,
               measurements_.saved_timeline[second].get() / 1e9,
               measurements_.verified_bytes.get() / 1e9,
               measurements_.verified_timeline[second].get() / 1e9);
  }

  const SurveyContext& context_;
  const SurveyOptions& options_;
  SharedState& shared_;
  Measurements& measurements_;
  std::map<pid_t, NodeId> children_;
  std::array<int, 2> start_pipe_{};  // Nodes start when the parent closes it.
  uint64_t kill_time_ = UINT64_MAX;
};

}  // namespace

void run_node_processes(const SurveyContext& context) { NodeProcesses(context).run_all(); }

}  // namespace seamfs::bench
