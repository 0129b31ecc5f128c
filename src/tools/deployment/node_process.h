#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "shared/common/result.h"

namespace seamfs {

// A process of a local cluster, known by the file `pid` in its directory.
class NodeProcess {
 public:
  // `directory` is canonical, and its name is server-N, manager-N or etcd-N.
  explicit NodeProcess(std::filesystem::path directory) : directory_(std::move(directory)) {}

  [[nodiscard]] std::string get_name() const { return directory_.filename(); }
  // Returns nothing if the recorded process has ended, also if its ID was reused.
  [[nodiscard]] std::optional<pid_t> find_process() const;
  // Starts the server or manager in a new session, unless it is running. Its output is appended
  // to the file `log`.
  Status start() const;
  // Fails with the last line of the log if the process has ended.
  Status check_running() const;
  void send_signal(int signal_number) const;

 private:
  std::filesystem::path directory_;
};

}  // namespace seamfs
