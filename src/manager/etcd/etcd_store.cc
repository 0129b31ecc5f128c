#include "manager/etcd/etcd_store.h"

#include <arpa/inet.h>

#include <condition_variable>
#include <cstring>
#include <deque>
#include <mutex>
#include <thread>

#include "manager/etcd/http_client.h"
#include "shared/protocol/etcd.pb.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Short enough that a leader reaches another member before a standby takes over.
constexpr Duration kBaseTimeout = 700ms;
constexpr Duration kTimeoutPerKey = 250us;
constexpr size_t kMaxTimeoutFactor = 4;
// A gRPC message follows a compression flag and its length, in 32 big-endian bits.
constexpr size_t kMessagePrefixBytes = 5;

void encode_guard(const KeyValue& guard, etcd::Comparison& comparison) {
  comparison.set_key(guard.key);
  if (guard.value.empty()) return comparison.set_version(0);
  comparison.set_target(etcd::Comparison::VALUE);
  comparison.set_value(guard.value);
}

void encode_reads(const std::vector<RangeRead>& reads,
                  google::protobuf::RepeatedPtrField<etcd::Operation>& operations) {
  for (const RangeRead& read : reads) {
    etcd::Operation::Range& range = *operations.Add()->mutable_range();
    range.set_key(read.begin);
    range.set_range_end(read.end);
    range.set_limit(read.max_count);
  }
}

std::string encode_transaction(const Transaction& transaction) {
  etcd::TransactionRequest request;
  for (const auto& [key, value] : transaction.puts) {
    etcd::Operation::Put& put = *request.add_success()->mutable_put();
    put.set_key(key);
    put.set_value(value);
  }
  for (const std::string& key : transaction.deletes) {
    request.add_success()->mutable_delete_range()->set_key(key);
  }
  encode_reads(transaction.reads, *request.mutable_success());
  if (!transaction.is_read_only()) {
    encode_guard(transaction.guard, *request.add_comparisons());
    encode_reads(transaction.reads, *request.mutable_failure());
  }
  std::string body(kMessagePrefixBytes, '\0');
  request.AppendToString(&body);
  const uint32_t length = htonl(body.size() - kMessagePrefixBytes);
  std::memcpy(&body[1], &length, sizeof(length));
  return body;
}

Result<ReadResults> decode_results(const std::string& body, size_t read_count) {
  etcd::TransactionResponse response;
  if (body.size() < kMessagePrefixBytes ||
      !response.ParseFromArray(&body[kMessagePrefixBytes], body.size() - kMessagePrefixBytes)) {
    return make_error(EIO, "etcd returned a malformed response: size={}", body.size());
  }
  ReadResults results;
  for (etcd::OperationResult& result : *response.mutable_results()) {
    if (!result.has_range()) continue;
    std::vector<KeyValue>& records = results.emplace_back();
    for (etcd::Pair& pair : *result.mutable_range()->mutable_pairs()) {
      records.push_back({std::move(*pair.mutable_key()), std::move(*pair.mutable_value())});
    }
  }
  if (results.size() != read_count) {
    return make_error(EIO, "etcd returned {} ranges, expected {}", results.size(), read_count);
  }
  return results;
}

class EtcdStore : public MetadataStore {
 public:
  EtcdStore(Runtime& runtime, const EtcdOptions& options)
      : runtime_(runtime),
        members_(options.members),
        tls_(options.tls),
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
    const auto response = call_member(members_[member_index_].client_address, transaction);
    if (!response) {
      if (response.error().code == ETIMEDOUT) {
        ++timeout_count_;
        // libcurl keeps an HTTP/2 connection after a timeout, even if its peer is gone.
        client_ = {tls_, HttpClient::Protocol::kGrpc};
      }
      member_index_ = (member_index_ + 1) % members_.size();
      return std::unexpected(response.error());
    }
    timeout_count_ = 0;
    return decode_results(*response, transaction.reads.size());
  }

  Result<std::string> call_member(const std::string& address, const Transaction& transaction) {
    auto response =
        client_.send_request(address, "/etcdserverpb.KV/Txn", encode_transaction(transaction),
                             compute_timeout(transaction));
    SEAMFS_RETURN_IF_ERROR(response);
    if (const std::string status = client_.get_response_field("grpc-status"); status != "0") {
      return make_error(EIO, "{}: grpc-status={} grpc-message={}", address, status,
                        client_.get_response_field("grpc-message"));
    }
    return response;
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
  const TlsFiles tls_;
  HttpClient client_{tls_, HttpClient::Protocol::kGrpc};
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
