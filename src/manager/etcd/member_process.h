#pragma once

#include <sys/types.h>

#include "manager/etcd/options.h"

namespace seamfs {

// The etcd process of the local member. Not thread-safe.
class MemberProcess {
 public:
  // Cumulative counters, which are 0 if the kernel does not provide them.
  struct Activity {
    uint64_t cpu_ticks = 0;
    uint64_t io_bytes = 0;  // Of files and sockets.
  };

  // Adopts the process in the pid file if it is still this member.
  explicit MemberProcess(const EtcdOptions& options);

  // Fails unless `options.executable` names a program.
  static Status check_executable(const EtcdOptions& options);

  // etcd ignores both arguments if the data directory has a log.
  Status start(const std::vector<EtcdMember>& initial_members, bool is_new_cluster);
  bool is_running();
  [[nodiscard]] Activity read_activity() const;
  // Kills the process, which has synced all that it acknowledged, and waits for it.
  void stop();

 private:
  [[nodiscard]] std::vector<std::string> list_arguments(
      const std::vector<EtcdMember>& initial_members, bool is_new_cluster) const;
  [[nodiscard]] std::string get_data_argument() const;
  [[nodiscard]] bool is_member_process(pid_t pid) const;
  [[nodiscard]] Status write_pid_file() const;

  const EtcdOptions& options_;
  pid_t pid_ = 0;
  bool is_child_ = false;
};

}  // namespace seamfs
