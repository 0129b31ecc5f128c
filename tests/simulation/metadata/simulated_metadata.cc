#include "simulation/metadata/simulated_metadata.h"

#include <set>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

// Fails where etcd would reject the request.
void check_limits(const Transaction& transaction) {
  std::set<std::string_view> keys(transaction.deletes.begin(), transaction.deletes.end());
  size_t byte_count = 0;
  for (const auto& [key, value] : transaction.puts) {
    keys.insert(key);
    byte_count += key.size() + value.size();
  }
  SEAMFS_CHECK(keys.size() == transaction.puts.size() + transaction.deletes.size());
  SEAMFS_CHECK(keys.size() + transaction.reads.size() <= kMaxTransactionOperations);
  SEAMFS_CHECK(byte_count <= kMaxTransactionBytes, "byte_count={}", byte_count);
}

ReadResults read_ranges(const SimulatedMetadata::Contents& contents,
                        const std::vector<RangeRead>& reads) {
  ReadResults results;
  for (const RangeRead& read : reads) {
    std::vector<KeyValue>& records = results.emplace_back();
    const std::string end = read.end.empty() ? read.begin + '\0' : read.end;
    for (auto record = contents.lower_bound(read.begin);
         record != contents.end() && record->first < end && records.size() < read.max_count;
         ++record) {
      records.push_back({record->first, record->second});
    }
  }
  return results;
}

// Returns the previous value. An empty value stands for an absent key.
std::string exchange_value(SimulatedMetadata::Contents& contents, const std::string& key,
                           const std::string& value) {
  std::string previous = std::exchange(contents[key], value);
  if (value.empty()) contents.erase(key);
  return previous;
}

}  // namespace

struct SimulatedMetadata::Call {
  uint32_t manager_index = 0;
  Transaction transaction;
  std::weak_ptr<Runtime*> manager_runtime;  // Expires with the store.
  Callback<ReadResults> callback;
  TimerId timeout_timer = 0;

  void complete(Result<ReadResults> result) {
    if (manager_runtime.expired() || !callback) return;
    std::exchange(callback, nullptr)(std::move(result));
  }
};

class SimulatedMetadata::Store : public MetadataStore {
 public:
  Store(SimulatedMetadata& metadata, Runtime& runtime, uint32_t manager_index)
      : metadata_(metadata),
        runtime_(std::make_shared<Runtime*>(&runtime)),
        manager_index_(manager_index) {}

  void execute(Transaction transaction, Callback<ReadResults> callback) override {
    check_limits(transaction);
    const auto call = std::make_shared<Call>(
        Call{manager_index_, std::move(transaction), runtime_, std::move(callback)});
    call->timeout_timer = (*runtime_)->schedule(metadata_.faults_.timeout, [call] {
      call->complete(make_error(ETIMEDOUT, "the simulated transaction timed out"));
    });
    metadata_.submit(call);
  }

 private:
  SimulatedMetadata& metadata_;
  std::shared_ptr<Runtime*> runtime_;
  uint32_t manager_index_;
};

std::unique_ptr<MetadataStore> SimulatedMetadata::create_store(Runtime& manager_runtime,
                                                               uint32_t manager_index) {
  return std::make_unique<Store>(*this, manager_runtime, manager_index);
}

void SimulatedMetadata::restore(Contents contents) {
  contents_ = std::move(contents);
  overwritten_.clear();
}

void SimulatedMetadata::submit(const std::shared_ptr<Call>& call) {
  if (!is_reachable(call->manager_index)) return;
  const bool is_response_lost = draw_event(faults_.timeout_probability);
  Duration delay = draw_duration(faults_.min_latency, faults_.max_latency);
  if (is_response_lost && draw_event(1.0 / 3)) return;
  if (is_response_lost && draw_event(0.5)) delay = draw_duration(delay, 4 * faults_.timeout);

  runtime_.schedule(delay, [this, call, is_response_lost] {
    if (has_outage_) return;
    ReadResults results = apply(call->transaction);
    const auto manager_runtime = call->manager_runtime.lock();
    if (is_response_lost || !manager_runtime || !is_reachable(call->manager_index)) return;
    Runtime& runtime = **manager_runtime;
    runtime.schedule(draw_duration(faults_.min_latency, faults_.max_latency),
                     [&runtime, call, results = std::move(results)]() mutable {
                       runtime.cancel(call->timeout_timer);
                       call->complete(std::move(results));
                     });
  });
}

ReadResults SimulatedMetadata::apply(const Transaction& transaction) {
  if (transaction.is_read_only()) {
    const bool is_stale = draw_event(faults_.stale_read_probability);
    if (is_stale) swap_latest_write();
    ReadResults results = read_ranges(contents_, transaction.reads);
    if (is_stale) swap_latest_write();
    return results;
  }
  const auto guard = contents_.find(transaction.guard.key);
  if (transaction.guard.value == (guard == contents_.end() ? "" : guard->second) ||
      !SEAMFS_RULE("M1.guard")) {
    ++write_count_;
    overwritten_.clear();
    for (const auto& [key, value] : transaction.puts) overwritten_[key] = value;
    for (const std::string& key : transaction.deletes) overwritten_[key] = "";
    swap_latest_write();
  }
  return read_ranges(contents_, transaction.reads);
}

void SimulatedMetadata::swap_latest_write() {
  for (auto& [key, value] : overwritten_) value = exchange_value(contents_, key, value);
}

bool SimulatedMetadata::draw_event(double probability) {
  constexpr uint64_t kResolution = 1'000'000;
  return probability > 0 &&
         static_cast<double>(runtime_.generate_random() % kResolution) < probability * kResolution;
}

Duration SimulatedMetadata::draw_duration(Duration minimum, Duration maximum) {
  if (maximum <= minimum) return minimum;
  return minimum + Duration(runtime_.generate_random() % (maximum - minimum).count());
}

}  // namespace seamfs
