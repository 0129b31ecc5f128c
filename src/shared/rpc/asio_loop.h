#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/basic_stream_descriptor.hpp>
#include <string>
#include <thread>

#include "shared/common/result.h"

namespace seamfs::rpc {

// Reports the readiness of a file descriptor that it owns.
using DescriptorWatcher = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

// A thread that runs one io_context, for work that needs its timers and its resolver: accepting,
// connecting, handshakes and forwarding.
class AsioLoop {
 public:
  explicit AsioLoop(const std::string& thread_name);
  ~AsioLoop() { stop(); }

  // Joins the thread. Pending tasks are destroyed with the loop.
  void stop();
  // Gives the calling thread a third of the usual share of a busy core.
  static void lower_priority();
  // Runs `task` on the loop's thread. Thread-safe.
  void post_task(Task task);
  asio::io_context& get_context() { return context_; }

 private:
  asio::io_context context_{1};
  std::thread thread_;
};

}  // namespace seamfs::rpc
