#include "client/fuse/caller.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <iterator>
#include <mutex>
#include <sstream>
#include <thread>
#include <vector>

#include "shared/common/file_descriptor.h"

namespace seamfs {
namespace {

constexpr auto kSleepTimeout = std::chrono::seconds(60);
constexpr auto kShortSleepTimeout = std::chrono::seconds(1);
// Far more than a thread needs between sending a request and sleeping.
constexpr auto kMaxCpuTimeBeforeSleep = std::chrono::milliseconds(100);
constexpr auto kCpuTimePollInterval = std::chrono::milliseconds(10);
constexpr auto kSleepPollInterval = std::chrono::microseconds(1);
// The timer slack makes the shortest sleep last about this long.
constexpr auto kYieldDuration = std::chrono::microseconds(50);

// Requests carry thread IDs of this process's PID namespace, and /proc may show another.
bool has_own_proc() {
  std::error_code error;
  static const bool kIsOwn =
      std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
  return kIsOwn;
}

// Returns an empty string on failure.
std::string read_proc_file(pid_t thread_id, std::string_view name) {
  if (!has_own_proc()) return {};
  const std::string path = fmt::format("/proc/{}/{}", thread_id, name);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 4096> buffer;
  ssize_t byte_count = 0;
  while ((byte_count = read(file.get(), buffer.data(), buffer.size())) > 0) {
    text.append(buffer.data(), byte_count);
  }
  return byte_count == 0 ? text : std::string();
}

// Returns /proc/TID/syscall, or an empty string on failure. The files of recent callers stay open.
// The kernel checks the permission at each read, and never gives a descriptor to a later thread.
std::string read_system_call_file(pid_t thread_id) {
  struct OpenFile {
    std::mutex mutex;
    pid_t thread_id = 0;
    FileDescriptor descriptor;
  };
  static std::array<OpenFile, 64> files;
  OpenFile& file = files[static_cast<size_t>(thread_id) % files.size()];
  // A read can wait for an execve() of its thread, and that for this mount.
  const std::unique_lock lock(file.mutex, std::try_to_lock);
  if (!lock || !has_own_proc()) return read_proc_file(thread_id, "syscall");
  std::array<char, 256> buffer;  // For the number and eight 64-bit values in hexadecimal.
  const auto read_text = [&] {
    return pread(file.descriptor.get(), buffer.data(), buffer.size(), 0);
  };
  ssize_t byte_count = file.thread_id == thread_id ? read_text() : -1;
  if (byte_count < 0) {
    const std::string path = fmt::format("/proc/{}/syscall", thread_id);
    file.descriptor = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    file.thread_id = thread_id;
    byte_count = read_text();
  }
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(byte_count, 0))};
}

constexpr uint64_t make_signal_set(std::initializer_list<int> signals) {
  uint64_t set = 0;
  for (const int signal : signals) set |= uint64_t{1} << (signal - 1);
  return set;
}

// Returns the number in a line "field: number", or 0.
uint64_t parse_field(const std::string& text, int base, std::string_view field) {
  const size_t position = text.find(fmt::format("\n{}:", field));
  if (position == std::string::npos) return 0;
  return std::strtoull(&text[position + field.size() + 2], nullptr, base);
}

// Returns the sum of the thread's user and system time, or zero on failure.
std::chrono::milliseconds read_cpu_time(pid_t thread_id) {
  constexpr int kSkippedFieldCount = 11;  // Between the name and utime.
  const std::string text = read_proc_file(thread_id, fmt::format("task/{}/stat", thread_id));
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string field;
  for (int index = 0; index < kSkippedFieldCount; ++index) fields >> field;
  int64_t user_ticks = 0, system_ticks = 0;
  fields >> user_ticks >> system_ticks;
  return std::chrono::milliseconds((user_ticks + system_ticks) * 1000 / sysconf(_SC_CLK_TCK));
}

}  // namespace

std::optional<SystemCall> read_system_call(pid_t thread_id, bool is_waiting) {
  // The thread queues its request before it sleeps, and shows its registers only while it sleeps.
  const auto start_time = std::chrono::steady_clock::now();
  std::optional<std::chrono::milliseconds> start_cpu_time;
  std::string text;
  while ((text = read_system_call_file(thread_id)) == "running\n") {
    const auto elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed >= kSleepTimeout) break;
    if (elapsed < kYieldDuration) {
      std::this_thread::yield();
    } else if (is_waiting || elapsed < kShortSleepTimeout) {
      std::this_thread::sleep_for(kSleepPollInterval);
    } else {  // A thread that only lacks a CPU may still be inside its call.
      const auto cpu_time = read_cpu_time(thread_id);
      if (!start_cpu_time) start_cpu_time = cpu_time;
      if (cpu_time - *start_cpu_time >= kMaxCpuTimeBeforeSleep) break;
      std::this_thread::sleep_for(kCpuTimePollInterval);
    }
  }
  // The fields are the number, the arguments, the stack pointer and the program counter.
  const std::vector<absl::string_view> fields = absl::StrSplit(text, ' ');
  SystemCall call;
  if (fields.back() == "0x0\n") return SystemCall{.number = SYS_io_uring_enter};
  if (text == "running\n" || fields[0] == "-1") return SystemCall{.number = -1};
  if (fields.size() != call.arguments.size() + 3 || !absl::SimpleAtoi(fields[0], &call.number)) {
    return std::nullopt;
  }
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    if (!absl::SimpleHexAtoi(fields[index + 1], &call.arguments[index])) return std::nullopt;
  }
  return call;
}

std::optional<uint64_t> read_write_call_count(pid_t thread_id) {
  // /proc/TID/io has the sum of all threads.
  const std::string text = read_proc_file(thread_id, fmt::format("task/{}/io", thread_id));
  return text.empty() ? std::nullopt : std::optional(parse_field(text, 10, "syscw"));
}

std::vector<Mapping> list_mappings(pid_t thread_id, std::string_view path) {
  std::vector<Mapping> mappings;
  std::istringstream lines(read_proc_file(thread_id, "maps"));
  for (std::string line; std::getline(lines, line);) {
    if (!line.ends_with(path)) continue;
    Mapping mapping;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> mapping.addresses.begin >> separator >>
        mapping.addresses.end >> permissions >> mapping.file_offset;
    mappings.push_back(mapping);
  }
  return mappings;
}

std::optional<DescriptorState> read_descriptor(pid_t thread_id, int descriptor) {
  const std::string text = "\n" + read_proc_file(thread_id, fmt::format("fdinfo/{}", descriptor));
  const DescriptorState state{parse_field(text, 10, "ino"), parse_field(text, 10, "pos")};
  return state.inode != 0 ? std::optional(state) : std::nullopt;
}

std::optional<uint64_t> read_file_size_limit(pid_t thread_id) {
  constexpr std::string_view kLabel = "\nMax file size";
  const std::string text = read_proc_file(thread_id, "limits");
  const size_t position = text.find(kLabel);
  if (position == std::string::npos) return std::nullopt;
  const char* const begin = &text[position + kLabel.size()];
  char* end = nullptr;
  const uint64_t limit = std::strtoull(begin, &end, 10);
  return end != begin ? std::optional(limit) : std::nullopt;
}

std::vector<ByteRange> list_overridden_uids(pid_t thread_id) {
  const uint64_t capabilities = parse_field(read_proc_file(thread_id, "status"), 16, "CapEff");
  if ((capabilities & (1U << CAP_CHOWN | 1U << CAP_FOWNER)) == 0) return {};
  const std::string uid_map = read_proc_file(thread_id, "uid_map");
  // The second column is relative to the reader's namespace, or to its parent if both are the same.
  const bool is_own_namespace = uid_map == read_proc_file(getpid(), "uid_map");
  std::vector<ByteRange> uids;
  std::istringstream lines(uid_map);
  for (uint64_t inner_uid = 0, outer_uid = 0, count = 0;
       lines >> inner_uid >> outer_uid >> count;) {
    const uint64_t first_uid = is_own_namespace ? inner_uid : outer_uid;
    uids.push_back({first_uid, first_uid + count});
  }
  return uids;
}

ThreadState read_thread_state(pid_t thread_id) {
  const std::string status = read_proc_file(thread_id, "status");
  if (status.contains("\nState:\tR")) return ThreadState::kRunnable;
  return status.contains("\nState:\tD") ? ThreadState::kUninterruptible : ThreadState::kOther;
}

uint32_t read_process_id(pid_t thread_id) {
  // Signal 0 sends nothing, and tells without /proc that the thread is the first of its process.
  if (tgkill(thread_id, thread_id, 0) == 0 || errno == EPERM) return thread_id;
  return parse_field(read_proc_file(thread_id, "status"), 10, "Tgid");
}

std::optional<std::vector<gid_t>> read_groups(pid_t thread_id) {
  constexpr std::string_view kLabel = "\nGroups:";
  const std::string status = read_proc_file(thread_id, "status");
  const size_t position = status.find(kLabel);
  if (position == std::string::npos) return std::nullopt;
  std::istringstream numbers(status.substr(position + kLabel.size()));
  return std::vector<gid_t>(std::istream_iterator<gid_t>(numbers), {});
}

bool can_override_permissions(pid_t thread_id) {
  const uint64_t capabilities = parse_field(read_proc_file(thread_id, "status"), 16, "CapEff");
  return (capabilities & 1U << CAP_DAC_OVERRIDE) != 0 &&
         read_proc_file(thread_id, "uid_map") == read_proc_file(getpid(), "uid_map");
}

bool is_thread_killed(pid_t thread_id) {
  const std::string status = read_proc_file(thread_id, "status");
  const auto get_set = std::bind_front(parse_field, std::cref(status), 16);
  const uint64_t pending = get_set("SigPnd") | get_set("ShdPnd");
  const uint64_t unhandled = pending & ~(get_set("SigBlk") | get_set("SigIgn") | get_set("SigCgt"));
  // A fatal signal makes SIGKILL pending. The thread takes that one and frees its memory before it
  // closes its files, and then only the original signal is left.
  if (!status.contains("\nVmSize:")) return unhandled != 0;
  // A signal that dumps core stays pending itself. A tracer may still discard it.
  constexpr uint64_t kCoreSignals = make_signal_set(
      {SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS});
  return (pending & make_signal_set({SIGKILL})) != 0 ||
         ((unhandled & kCoreSignals) != 0 && get_set("TracerPid") == 0);
}

}  // namespace seamfs
