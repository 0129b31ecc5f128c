#pragma once

#include <map>
#include <memory>
#include <string>

#include "manager/service/storage/metadata_store.h"
#include "shared/common/runtime.h"

namespace seamfs {

struct MetadataFaults {
  Duration min_latency = std::chrono::microseconds(200);  // Of each direction.
  Duration max_latency = std::chrono::milliseconds(2);
  Duration timeout = std::chrono::seconds(1);
  // A transaction that times out is applied at once, up to 3 timeouts later, or never.
  double timeout_probability = 0;
  // A read-only transaction returns the state before the latest write.
  double stale_read_probability = 0;
};

// An in-memory replacement for the etcd cluster. All randomness comes from the runtimes.
class SimulatedMetadata {
 public:
  using Contents = std::map<std::string, std::string>;

  // `runtime` applies the transactions. It belongs to a node that never pauses or crashes.
  explicit SimulatedMetadata(Runtime& runtime) : runtime_(runtime) {}

  // Returns the store of one manager process, whose completions run on `manager_runtime`.
  // Destroy it when that process crashes; its transactions in flight may still be applied.
  std::unique_ptr<MetadataStore> create_store(Runtime& manager_runtime, uint32_t manager_index);

  void set_faults(const MetadataFaults& faults) { faults_ = faults; }
  // While there is an outage, or the manager is cut off, transactions time out.
  void set_outage(bool has_outage) { has_outage_ = has_outage; }
  void set_cut_off(uint32_t manager_index, bool is_cut_off) {
    is_cut_off_[manager_index] = is_cut_off;
  }

  [[nodiscard]] const Contents& get_contents() const { return contents_; }
  // Replaces the state with an earlier result of get_contents().
  void restore(Contents contents);
  [[nodiscard]] uint64_t get_write_count() const { return write_count_; }

 private:
  class Store;
  struct Call;

  void submit(const std::shared_ptr<Call>& call);
  ReadResults apply(const Transaction& transaction);
  void swap_latest_write();
  [[nodiscard]] bool is_reachable(uint32_t manager_index) {
    return !has_outage_ && !is_cut_off_[manager_index];
  }
  bool draw_event(double probability);
  Duration draw_duration(Duration minimum, Duration maximum);

  Runtime& runtime_;
  MetadataFaults faults_;
  bool has_outage_ = false;
  std::map<uint32_t, bool> is_cut_off_;
  Contents contents_;
  Contents overwritten_;  // By the latest write. An empty value stands for an absent key.
  uint64_t write_count_ = 0;
};

}  // namespace seamfs
