#pragma once

#include <map>
#include <set>

#include "client/data/context.h"

namespace seamfs::client {

// Requests file locks and records those that this session holds, for its reports (L7).
//
// The record changes with each successful reply. A report also assumes that every unanswered
// unlock or downgrade has happened, because the old primary may have granted those bytes since.
// A downgrade therefore must not fail. A shared request that needs further bytes first acquires
// them with `keeps_exclusive`, and is then sent again as a downgrade.
class HeldLocks {
 public:
  using LockCallback = Callback<std::optional<wire::FileLock>>;

  HeldLocks(RequestRouter& router, Flusher& flusher) : router_(router), flusher_(flusher) {}

  // As DataClient::lock(). Before an unlock or a downgrade, it saves the writes to all files.
  OperationId request_lock(const FileLayout& layout, wire::LockRequest request,
                           LockCallback callback);
  void cancel_request(OperationId operation);
  void fill_report(GroupId group, wire::LeaseReport& report);
  [[nodiscard]] bool has_locks(InodeId inode) const;

 private:
  struct OwnerKey {
    GroupId group = 0;
    InodeId inode = 0;
    wire::FileLock::Kind kind = wire::FileLock::POSIX;
    uint64_t id = 0;

    auto operator<=>(const OwnerKey&) const = default;
  };

  struct Holding {
    RangeSet shared;
    RangeSet exclusive;
    uint64_t access_token = 0;  // Of the last grant.
    uint32_t process_id = 0;
  };
  struct Operation {
    OwnerKey owner;
    FileLayout layout;
    wire::LockRequest request;
    LockCallback callback;
    RequestId request_id = 0;  // 0 until it is sent.
    bool is_flushing = false;
  };

  [[nodiscard]] bool is_reduction(const Operation& operation) const;
  [[nodiscard]] bool holds_range(const Operation& operation) const;
  void start_operation(OperationId id);
  void send_requests(const OwnerKey& owner);
  void handle_reply(OperationId id, const Result<Reply>& reply);
  void apply_reduction(const Operation& operation);
  void apply_grant(const Operation& operation);

  RequestRouter& router_;
  Flusher& flusher_;
  CallbackScope scope_;
  std::map<OwnerKey, Holding> holdings_;
  std::set<std::pair<InodeId, OwnerKey>> holdings_by_inode_;  // The same keys.
  std::map<OperationId, Operation> operations_;
  OperationId next_operation_id_ = 1;
};

}  // namespace seamfs::client
