#pragma once

#include "manager/service/storage/metadata_store.h"
#include "shared/common/callback_scope.h"
#include "shared/common/runtime.h"
#include "shared/protocol/metadata.pb.h"

namespace seamfs {

// Runs a leader's transactions, one at a time. Each is guarded by the previous head and replaces
// it, so one with an unknown outcome can be resent and is applied at most once (M1).
class Committer {
 public:
  using Handler = std::move_only_function<void(ReadResults)>;
  using LossHandler = std::move_only_function<void(std::string reason)>;

  // `handle_loss` is called at most once, instead of a Handler. is_busy() stays true afterwards.
  Committer(Runtime& runtime, MetadataStore& store, const metadata::Head& head,
            LossHandler handle_loss);

  // Both require !is_busy(). The results are those of the state that `head` describes.
  void commit(metadata::Head head, Transaction transaction, Handler handler);
  void read(std::vector<RangeRead> reads, Handler handler);
  // Ends the term. Requires !is_busy().
  void resign(std::string reason);

  [[nodiscard]] bool is_busy() const { return is_busy_; }
  // True if no other manager can have claimed a later term yet.
  [[nodiscard]] bool has_lease() const { return runtime_.get_time() < lease_end_; }
  [[nodiscard]] const metadata::Head& get_committed_head() const { return head_; }
  [[nodiscard]] TimePoint get_last_commit_start() const { return commit_start_; }

 private:
  void send_commit();
  void handle_commit_result(Result<ReadResults> results);
  void finish(ReadResults results);

  Runtime& runtime_;
  MetadataStore& store_;
  LossHandler handle_loss_;
  metadata::Head head_;
  TimePoint lease_end_ = TimePoint::min();

  bool is_busy_ = false;
  metadata::Head next_head_;
  Transaction transaction_;
  Handler handler_;
  TimePoint commit_start_;
  Timer retry_timer_;
  CallbackScope scope_;
};

}  // namespace seamfs
