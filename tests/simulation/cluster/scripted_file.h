#pragma once

#include <memory>
#include <optional>
#include <string>

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

inline constexpr uint64_t kRecordBytes = 47'008;

// Returns 0 on success.
template <typename T>
int get_error_code(const Result<T>& result) {
  return result ? 0 : result.error().code;
}

// The result of a call that has been started.
template <typename T>
class PendingCall {
 public:
  explicit PendingCall(EventLoop& loop) : loop_(&loop) {}

  [[nodiscard]] Callback<T> make_callback() const {
    return [result = result_](Result<T> value) { *result = std::move(value); };
  }
  [[nodiscard]] bool is_finished() const { return result_->has_value(); }
  // Runs the simulation until the call has finished. Fails with ETIME after `timeout`.
  [[nodiscard]] Result<T> wait_for_result(Duration timeout = std::chrono::seconds(60)) const {
    if (loop_->run_until([this] { return is_finished(); }, timeout)) return **result_;
    return make_error(ETIME, "no result after timeout={} s", format_time(timeout));
  }

 private:
  EventLoop* loop_;
  std::shared_ptr<std::optional<Result<T>>> result_ = std::make_shared<std::optional<Result<T>>>();
};

// Runs `start(Client&, Callback<T>)` under the runtime lock of client `client_index`.
template <typename T, typename Start>
PendingCall<T> start_client_call(SimulatedCluster& cluster, size_t client_index, Start start) {
  PendingCall<T> call(cluster);
  cluster.get_client_node(client_index)
      .get_runtime()
      .run_exclusive([&cluster, client_index, call, start = std::move(start)]() mutable {
        start(cluster.get_client(client_index), call.make_callback());
      });
  return call;
}

// Returns the bytes of a read at `offset`, with zeros for holes.
std::string flatten_read_result(uint64_t offset, const ReadResult& result);

// One handle of one client, for scripted tests. A start_*() method returns at once. Its
// counterpart without the prefix runs the simulation until the call has finished.
//
//   SimulatedCluster cluster({.seed = 7, .client_count = 2});
//   ASSERT_TRUE(cluster.connect_clients());
//   ScriptedFile writer(cluster, 0, "survey"), reader(cluster, 1, "survey");
//   ASSERT_TRUE(writer.write(0, "abc"));
//   EXPECT_EQ(reader.read({0, 10}), "abc");
class ScriptedFile {
 public:
  // Opens `name` in the root directory, and creates it if necessary. Aborts on failure.
  ScriptedFile(SimulatedCluster& cluster, size_t client_index, const std::string& name);
  ScriptedFile(SimulatedCluster& cluster, size_t client_index, wire::Inode file);

  PendingCall<void> start_write(uint64_t offset, std::string bytes);
  PendingCall<uint64_t> start_append(std::string bytes);
  PendingCall<void> start_sync();
  PendingCall<void> start_close();
  PendingCall<std::string> start_read(ByteRange range);
  PendingCall<std::string> start_read_when_saved(ByteRange range, Duration timeout);
  PendingCall<uint64_t> start_get_size();
  PendingCall<void> start_truncate(uint64_t size);
  // Sets a POSIX lock whose owner is this handle.
  PendingCall<void> start_lock(wire::FileLock::Mode mode, ByteRange range, bool is_blocking = true);

  Status write(uint64_t offset, std::string bytes) {
    return start_write(offset, std::move(bytes)).wait_for_result();
  }
  Result<uint64_t> append(std::string bytes) {
    return start_append(std::move(bytes)).wait_for_result();
  }
  Status sync() { return start_sync().wait_for_result(); }
  // write(), then sync().
  Status save(uint64_t offset, std::string bytes);
  Status close() { return start_close().wait_for_result(); }
  Result<std::string> read(ByteRange range) { return start_read(range).wait_for_result(); }
  Result<uint64_t> get_size() { return start_get_size().wait_for_result(); }
  Status truncate(uint64_t size) { return start_truncate(size).wait_for_result(); }
  Status lock(wire::FileLock::Mode mode, ByteRange range, bool is_blocking = true) {
    return start_lock(mode, range, is_blocking).wait_for_result();
  }

  [[nodiscard]] HandleId get_handle() const { return handle_; }
  [[nodiscard]] const wire::Inode& get_inode() const { return inode_; }
  // Returns the group that holds file offset `offset`, from the cluster's current map.
  [[nodiscard]] const wire::Group& get_group(uint64_t offset) const;

 private:
  template <typename T, typename Start>
  PendingCall<T> start_call(Start start);

  SimulatedCluster* cluster_;
  size_t client_index_;
  wire::Inode inode_;
  HandleId handle_ = 0;
};

}  // namespace seamfs::simulation
