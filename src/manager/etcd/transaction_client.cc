#include "manager/etcd/transaction_client.h"

#include <arpa/inet.h>

#include <cstring>

#include "shared/protocol/etcd.pb.h"

namespace seamfs {
namespace {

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

Result<MemberReply> decode_reply(const std::string& body, size_t read_count) {
  etcd::TransactionResponse response;
  if (body.size() < kMessagePrefixBytes ||
      !response.ParseFromArray(&body[kMessagePrefixBytes], body.size() - kMessagePrefixBytes)) {
    return make_error(EIO, "etcd returned a malformed response: size={}", body.size());
  }
  MemberReply reply;
  ReadResults& results = reply.results;
  for (etcd::OperationResult& result : *response.mutable_results()) {
    if (!result.has_range()) continue;
    std::vector<KeyValue>& records = results.emplace_back();
    reply.etcd_revisions.push_back(0);
    for (etcd::Pair& pair : *result.mutable_range()->mutable_pairs()) {
      records.push_back({std::move(*pair.mutable_key()), std::move(*pair.mutable_value())});
      reply.etcd_revisions.back() = pair.mod_revision();
    }
  }
  if (results.size() != read_count) {
    return make_error(EIO, "etcd returned {} ranges, expected {}", results.size(), read_count);
  }
  return reply;
}

}  // namespace

Result<MemberReply> TransactionClient::send_transaction(const Transaction& transaction,
                                                        Duration timeout) {
  const auto response = client_.send_request(member_.client_address, "/etcdserverpb.KV/Txn",
                                             encode_transaction(transaction), timeout);
  // libcurl keeps an HTTP/2 connection after a timeout, even if its peer is gone.
  if (!response && response.error().code == ETIMEDOUT)
    client_ = {tls_, HttpClient::Protocol::kGrpc};
  SEAMFS_RETURN_IF_ERROR(response);
  if (const std::string status = client_.get_response_field("grpc-status"); status != "0") {
    return make_error(EIO, "{}: grpc-status={} grpc-message={}", member_.client_address, status,
                      client_.get_response_field("grpc-message"));
  }
  return decode_reply(*response, transaction.reads.size());
}

}  // namespace seamfs
