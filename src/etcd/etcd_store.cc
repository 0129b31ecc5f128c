#include "etcd/etcd_store.h"

#include <absl/strings/escaping.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "etcd/json_client.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Short enough that a leader reaches another member before a standby takes over.
constexpr Duration kBaseTimeout = 700ms;
constexpr Duration kTimeoutPerKey = 250us;
constexpr size_t kMaxTimeoutFactor = 4;

Json encode_operation(const char* type, Json fields) {
  return Json::object({{type, std::move(fields)}});
}

Json encode_key(const std::string& key) { return Json::object({{"key", absl::Base64Escape(key)}}); }

Json encode_guard(const KeyValue& guard) {
  Json comparison = encode_key(guard.key);
  if (guard.value.empty()) {
    comparison["target"] = "VERSION";
    comparison["version"] = "0";
  } else {
    comparison["target"] = "VALUE";
    comparison["value"] = absl::Base64Escape(guard.value);
  }
  return comparison;
}

Json encode_transaction(const Transaction& transaction) {
  Json reads = Json::array();
  for (const RangeRead& read : transaction.reads) {
    Json range = encode_key(read.begin);
    if (!read.end.empty()) {
      range["range_end"] = absl::Base64Escape(read.end);
      range["limit"] = read.max_count;
    }
    reads.push_back(encode_operation("request_range", std::move(range)));
  }
  if (transaction.is_read_only()) return Json::object({{"success", std::move(reads)}});

  Json operations = Json::array();
  for (const auto& [key, value] : transaction.puts) {
    Json put = encode_key(key);
    put["value"] = absl::Base64Escape(value);
    operations.push_back(encode_operation("request_put", std::move(put)));
  }
  for (const std::string& key : transaction.deletes) {
    operations.push_back(encode_operation("request_delete_range", encode_key(key)));
  }
  operations.insert(operations.end(), reads.begin(), reads.end());
  return Json::object({{"compare", Json::array({encode_guard(transaction.guard)})},
                       {"success", std::move(operations)},
                       {"failure", std::move(reads)}});
}

Result<ReadResults> decode_results(const Json& response, size_t read_count) try {
  ReadResults results;
  if (read_count == 0) return results;
  for (const Json& operation : response.at("responses")) {
    const auto range = operation.find("response_range");
    if (range == operation.end()) continue;
    std::vector<KeyValue>& records = results.emplace_back();
    if (!range->contains("kvs")) continue;
    for (const Json& stored : range->at("kvs")) {
      KeyValue& record = records.emplace_back();
      if (!absl::Base64Unescape(stored.at("key").get_ref<const std::string&>(), &record.key) ||
          !absl::Base64Unescape(stored.value("value", ""), &record.value)) {
        return make_error(EIO, "etcd returned invalid base64");
      }
    }
  }
  if (results.size() != read_count) {
    return make_error(EIO, "etcd returned {} ranges, expected {}", results.size(), read_count);
  }
  return results;
} catch (const Json::exception& error) {
  return make_error(EIO, "etcd returned a malformed response: {}", error.what());
}

class EtcdStore : public MetadataStore {
 public:
  EtcdStore(Runtime& runtime, const EtcdOptions& options)
      : runtime_(runtime),
        members_(options.members),
        client_(options.tls),
        member_index_(options.member_index),
        thread_([this](const std::stop_token& stop) { run_calls(stop); }) {}

  void execute(Transaction transaction, Callback<ReadResults> callback) override {
    const std::scoped_lock lock(mutex_);
    calls_.push_back({std::move(transaction), std::move(callback)});
    has_calls_.notify_one();
  }

 private:
  struct Call {
    Transaction transaction;
    Callback<ReadResults> callback;
  };

  void run_calls(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (has_calls_.wait(lock, stop, [this] { return !calls_.empty(); }) &&
           !stop.stop_requested()) {
      Call call = std::move(calls_.front());
      calls_.pop_front();
      lock.unlock();
      runtime_.run_exclusive(
          [result = send_transaction(call.transaction),
           callback = std::move(call.callback)]() mutable { callback(std::move(result)); });
      lock.lock();
    }
  }

  Result<ReadResults> send_transaction(const Transaction& transaction) {
    const auto response =
        client_.send_request(members_[member_index_].client_address, "/v3/kv/txn",
                             encode_transaction(transaction), compute_timeout(transaction));
    if (!response) {
      member_index_ = (member_index_ + 1) % members_.size();
      if (response.error().code == ETIMEDOUT) ++timeout_count_;
      return std::unexpected(response.error());
    }
    timeout_count_ = 0;
    return decode_results(*response, transaction.reads.size());
  }

  // Grows once every member has timed out, in case all of them are merely slow.
  [[nodiscard]] Duration compute_timeout(const Transaction& transaction) const {
    size_t key_count = transaction.puts.size() + transaction.deletes.size();
    for (const RangeRead& read : transaction.reads) key_count += read.max_count;
    const size_t factor = std::min(1 + timeout_count_ / members_.size(), kMaxTimeoutFactor);
    return (kBaseTimeout + kTimeoutPerKey * key_count) * factor;
  }

  Runtime& runtime_;
  const std::vector<EtcdMember> members_;
  JsonClient client_;
  size_t member_index_;
  size_t timeout_count_ = 0;  // Since the last success.

  std::mutex mutex_;
  std::condition_variable_any has_calls_;
  std::deque<Call> calls_;  // A manager has at most one per term.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> create_etcd_store(Runtime& runtime,
                                                         const EtcdOptions& options) {
  SEAMFS_RETURN_IF_ERROR(validate_options(options));
  return std::make_unique<EtcdStore>(runtime, options);
}

}  // namespace seamfs
