#include "client/fuse/caller.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <filesystem>
#include <thread>
#include <vector>

#include "shared/common/file_descriptor.h"

namespace seamfs {
namespace {

constexpr uint64_t kNoAppendFlag = 0x20;            // RWF_NOAPPEND, of Linux 6.9.
constexpr uint64_t kMaxCallBytes = 0x7fff'f000;     // Linux shortens a longer write.
constexpr uint64_t kMaxControlBlockCount = 65'536;  // The default of fs.aio-max-nr.
constexpr auto kSleepTimeout = std::chrono::seconds(60);
constexpr auto kSleepPollInterval = std::chrono::microseconds(1);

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
  std::array<char, 4096> buffer;
  const ssize_t byte_count = read(file.get(), buffer.data(), buffer.size());
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(0, byte_count))};
}

// Returns a hexadecimal field of /proc/TID/status, or 0.
uint64_t parse_signal_set(const std::string& status, std::string_view field) {
  const size_t position = status.find(fmt::format("\n{}:", field));
  if (position == std::string::npos) return 0;
  return std::strtoull(&status[position + field.size() + 2], nullptr, 16);
}

// Copies `count` values from the thread's memory. Returns none on failure.
template <typename T>
std::vector<T> read_array(pid_t thread_id, uint64_t address, size_t count) {
  std::vector<T> values(count);
  const iovec local{values.data(), count * sizeof(T)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) !=
      static_cast<ssize_t>(local.iov_len)) {
    values.clear();
  }
  return values;
}

// The arguments of one write, of which a system call has one or several.
struct WriteArguments {
  bool is_vectored = false;
  uint64_t address = 0;
  uint64_t count = 0;  // Of bytes, or of segments if `is_vectored`.
  uint64_t flags = 0;

  [[nodiscard]] bool is_append(bool has_append_flag) const {
    return (flags & RWF_APPEND) != 0 || (has_append_flag && (flags & kNoAppendFlag) == 0);
  }

  [[nodiscard]] std::optional<uint64_t> get_byte_count(pid_t thread_id) const {
    if (!is_vectored) return std::min(count, kMaxCallBytes);
    const auto segments = read_array<iovec>(thread_id, address, std::min<uint64_t>(count, IOV_MAX));
    if (segments.empty()) return std::nullopt;
    uint64_t byte_count = 0;
    for (const iovec& segment : segments) byte_count += std::min(segment.iov_len, kMaxCallBytes);
    return std::min(byte_count, kMaxCallBytes);
  }

  [[nodiscard]] WriteCall make_call(pid_t thread_id, bool has_append_flag) const {
    if (!is_append(has_append_flag)) return {};
    return {.is_append = true, .byte_count = get_byte_count(thread_id)};
  }
};

// Any write of the batch may be the current one, unless its range excludes `offset`.
Result<WriteCall> inspect_aio_batch(pid_t thread_id, const SystemCall& submit, uint64_t offset,
                                    bool has_append_flag) {
  std::optional<WriteCall> result;
  const uint64_t count = std::min(submit.arguments[1], kMaxControlBlockCount);
  for (const uint64_t address : read_array<uint64_t>(thread_id, submit.arguments[2], count)) {
    for (const iocb& block : read_array<iocb>(thread_id, address, 1)) {
      const bool is_vectored = block.aio_lio_opcode == IOCB_CMD_PWRITEV;
      if (!is_vectored && block.aio_lio_opcode != IOCB_CMD_PWRITE) continue;
      const WriteArguments write{is_vectored, block.aio_buf, block.aio_nbytes,
                                 static_cast<uint64_t>(block.aio_rw_flags)};
      WriteCall call = write.make_call(thread_id, has_append_flag);
      if (!call.is_append && offset - block.aio_offset >= write.get_byte_count(thread_id)) continue;
      if (result && result->is_append != call.is_append) {
        return make_error(EOPNOTSUPP, "io_submit has both an append and a write at offset={}",
                          offset);
      }
      if (result && result->byte_count != call.byte_count) call.byte_count.reset();
      result = call;
    }
  }
  return result.value_or(WriteCall{.is_append = has_append_flag});
}

}  // namespace

std::optional<SystemCall> read_system_call(pid_t thread_id) {
  // The thread queues its request before it sleeps, and shows its registers only while it sleeps.
  const auto deadline = std::chrono::steady_clock::now() + kSleepTimeout;
  std::string text;
  while ((text = read_proc_file(thread_id, "syscall")) == "running\n" &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kSleepPollInterval);
  }
  // The fields are the number, the arguments, the stack pointer and the program counter.
  const std::vector<absl::string_view> fields = absl::StrSplit(text, ' ');
  SystemCall call;
  if (fields.back() == "0x0\n") return SystemCall{.number = SYS_io_uring_enter};
  if (fields.size() != call.arguments.size() + 3 || !absl::SimpleAtoi(fields[0], &call.number)) {
    return std::nullopt;
  }
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    if (!absl::SimpleHexAtoi(fields[index + 1], &call.arguments[index])) return std::nullopt;
  }
  return call;
}

Result<WriteCall> inspect_write_call(pid_t thread_id, uint64_t offset, bool has_append_flag) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call) return WriteCall{.is_append = has_append_flag};
  WriteArguments write{.address = call->arguments[1], .count = call->arguments[2]};
  switch (call->number) {
    case SYS_pwritev2:
      write.flags = call->arguments[5];
      [[fallthrough]];
    case SYS_writev:
    case SYS_pwritev:
      write.is_vectored = true;
      [[fallthrough]];
    case SYS_write:
    case SYS_pwrite64:
      return write.make_call(thread_id, has_append_flag);
    case SYS_io_submit:
      return inspect_aio_batch(thread_id, *call, offset, has_append_flag);
    default:
      return WriteCall{.is_append = has_append_flag};
  }
}

bool is_thread_killed(pid_t thread_id) {
  const std::string status = read_proc_file(thread_id, "status");
  const auto get_set = std::bind_front(parse_signal_set, std::cref(status));
  const uint64_t pending = get_set("SigPnd") | get_set("ShdPnd");
  // Any fatal signal makes SIGKILL pending. The thread takes that one and frees its memory before
  // it closes its files, and then only the original signal is left.
  if (status.contains("\nVmSize:")) return (pending >> (SIGKILL - 1) & 1) != 0;
  return (pending & ~(get_set("SigBlk") | get_set("SigIgn") | get_set("SigCgt"))) != 0;
}

}  // namespace seamfs
