#include "manager/service/storage/committer.h"

#include "manager/service/election.h"
#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kCommitTimeout = 10s;
constexpr Duration kLeaseDuration = kTakeoverTimeout * 95 / 100;  // Allows for clock drift.

// The head is the last read of every transaction.
bool has_head(const ReadResults& results, const metadata::Head& head) {
  return !results.back().empty() && results.back().front().value == encode_head(head);
}

}  // namespace

Committer::Committer(Runtime& runtime, MetadataStore& store, const metadata::Head& head,
                     LossHandler handle_loss)
    : runtime_(runtime),
      store_(store),
      handle_loss_(std::move(handle_loss)),
      head_(head),
      retry_timer_(runtime) {}

void Committer::commit(metadata::Head head, Transaction transaction, Handler handler) {
  SEAMFS_CHECK(!is_busy_);
  is_busy_ = true;
  handler_ = std::move(handler);
  next_head_ = std::move(head);
  next_head_.set_sequence(head_.sequence() + 1);
  transaction_ = std::move(transaction);
  transaction_.guard = {keys::kHead, encode_head(head_)};
  transaction_.puts.push_back({keys::kHead, encode_head(next_head_)});
  transaction_.reads.push_back({.begin = keys::kHead});
  commit_start_ = runtime_.get_time();
  send_commit();
}

void Committer::read(std::vector<RangeRead> reads, Handler handler) {
  SEAMFS_CHECK(!is_busy_);
  is_busy_ = true;
  handler_ = std::move(handler);
  Transaction transaction{.reads = reads};
  transaction.reads.push_back({.begin = keys::kHead});
  auto handle_result = [this, reads = std::move(reads)](Result<ReadResults> results) mutable {
    if (results && has_head(*results, head_)) return finish(std::move(*results));
    // Only a write tells a stale read from a lost term.
    SEAMFS_COVER("manager.read_repeated_as_write");
    is_busy_ = false;
    commit(head_, {.reads = std::move(reads)}, std::move(handler_));
  };
  store_.execute(std::move(transaction), scope_.bind(std::move(handle_result)));
}

void Committer::resign(std::string reason) {
  SEAMFS_CHECK(!is_busy_);
  is_busy_ = true;
  handle_loss_(std::move(reason));
}

void Committer::send_commit() {
  store_.execute(transaction_, scope_.bind([this](Result<ReadResults> results) {
    handle_commit_result(std::move(results));
  }));
}

void Committer::handle_commit_result(Result<ReadResults> results) {
  if (!results) {
    SEAMFS_COVER("manager.unknown_outcome");
    if (runtime_.get_time() - commit_start_ > kCommitTimeout) {
      return handle_loss_("the metadata store is unavailable: " + results.error().message);
    }
    return retry_timer_.start(kRetryDelay, [this] { send_commit(); });
  }
  if (!has_head(*results, next_head_)) {
    SEAMFS_COVER("manager.term_lost");
    return handle_loss_("another manager replaced the head");
  }
  head_ = next_head_;
  lease_end_ = commit_start_ + kLeaseDuration;
  transaction_ = {};
  finish(std::move(*results));
}

void Committer::finish(ReadResults results) {
  results.pop_back();
  is_busy_ = false;
  std::exchange(handler_, nullptr)(std::move(results));
}

}  // namespace seamfs
