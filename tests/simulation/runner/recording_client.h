#pragma once

#include <map>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/runner/access_patterns.h"

namespace seamfs::simulation {

// The state that all clients of a run share.
struct Recording {
  History history;
  std::map<std::string, SessionId> newest_sessions;  // By client name, as granted.
  std::map<InodeId, std::vector<TaggedRange>> used_tags;
};

// Makes calls on one client process and records them in the history. Its methods require that
// client's runtime lock.
class RecordingClient {
 public:
  using Completion = std::function<void(const Operation&)>;

  struct Handle {
    const Operation* open = nullptr;
    HandleId id = 0;
    bool has_appends = false;
    Operation* lock = nullptr;  // The newest kLock, until its kUnlock.
  };

  RecordingClient(SimulatedCluster& cluster, size_t client_index, Recording& recording);

  // Opens `file_name`, creating it if necessary, and fills in `handle` on success.
  void open_file(const std::string& file_name, Handle& handle, Completion completion);
  void run_step(const Step& step, Handle& handle, Completion completion);
  // Records that the process has crashed. Needs no lock.
  void record_crash();

  Runtime& get_runtime() { return runtime_; }

 private:
  Operation& start_operation(Operation operation);
  void finish_operation(Operation& operation, Status status, const Completion& completion);
  // Returns a callback that passes a successful result to `record` and finishes `operation`.
  template <typename T, typename Record>
  Callback<T> make_callback(Operation& operation, Completion completion, Record record);
  Callback<void> make_callback(Operation& operation, Completion completion);

  Tag allocate_tag(InodeId inode, ByteRange range);
  void start_write(Operation& operation, const Handle& handle, Completion completion);
  void start_read(Operation& operation, const Handle& handle, Completion completion);
  void start_listing(Operation& operation, const Handle& handle, Completion completion);
  void start_lock(Operation& operation, Handle& handle, bool is_blocking, Completion completion);

  SimulatedCluster& cluster_;
  Client& client_;
  Runtime& runtime_;
  std::string name_;
  Recording& recording_;
};

}  // namespace seamfs::simulation
