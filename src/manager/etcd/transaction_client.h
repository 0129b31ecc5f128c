#pragma once

#include "manager/etcd/http_client.h"
#include "manager/etcd/options.h"
#include "manager/service/storage/metadata_store.h"

namespace seamfs {

struct MemberReply {
  ReadResults results;
  std::vector<int64_t> etcd_revisions;  // At which the last record of each result was written.
};

// Sends blocking transactions to one etcd member. Not thread-safe.
class TransactionClient {
 public:
  TransactionClient(EtcdMember member, TlsFiles tls)
      : member_(std::move(member)), tls_(std::move(tls)) {}

  Result<MemberReply> send_transaction(const Transaction& transaction, Duration timeout);
  [[nodiscard]] const std::string& get_name() const { return member_.name; }

 private:
  EtcdMember member_;
  TlsFiles tls_;
  HttpClient client_{tls_, HttpClient::Protocol::kGrpc};
};

}  // namespace seamfs
