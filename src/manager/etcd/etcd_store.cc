#include "manager/etcd/etcd_store.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "manager/etcd/copy_comparison.h"
#include "manager/etcd/transaction_client.h"
#include "manager/service/storage/keys.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Short enough that a leader reaches another member before a standby takes over.
constexpr Duration kBaseTimeout = 700ms;
constexpr Duration kTimeoutPerKey = 250us;
constexpr size_t kMaxTimeoutFactor = 4;
// A copy that is not needed gets less time, and is left alone for a while after a failure.
constexpr int kOptionalTimeoutDivisor = 3;
constexpr Duration kOptionalRetryDelay = 10s;
// Together below kTakeoverTimeout, and the first is above the interval of a leader's commits.
constexpr Duration kStalledHeadAge = 500ms;
constexpr Duration kProbeTimeout = 500ms;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

std::string get_single_value(const std::vector<KeyValue>& records) {
  return records.empty() ? std::string() : records.front().value;
}

bool has_lost_guard(const Transaction& transaction, const std::string& head) {
  return std::ranges::any_of(transaction.puts, [&head](const KeyValue& put) {
    return put.key == keys::kHead && put.value != head;
  });
}

class EtcdStore : public MetadataStore {
 public:
  EtcdStore(Runtime& runtime, const EtcdOptions& options)
      : runtime_(runtime), member_index_(options.member_index) {
    for (const EtcdMember& member : options.members) members_.push_back({{member, options.tls}});
    thread_ = std::jthread([this](const std::stop_token& stop) { run_calls(stop); });
  }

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

  struct Member {
    TransactionClient client;
    TimePoint failure_time = TimePoint::min();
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
      probe_members_before_takeover();
      lock.lock();
    }
  }

  // The leading manager may have been lost with its host, and with others. A successor that first
  // waited for each of their members would lose its term before it had loaded the state.
  void probe_members_before_takeover() {
    if (!std::exchange(is_probe_due_, false)) return;
    std::vector<std::jthread> threads;
    threads.reserve(members_.size());
    for (Member& member : members_) {
      threads.emplace_back([&member] {
        const auto reply =
            member.client.send_transaction({.reads = {{keys::kHead}}}, kProbeTimeout);
        if (!reply && reply.error().code == ETIMEDOUT) member.failure_time = get_time();
      });
    }
  }

  void record_polled_head(const std::string& head) {
    if (head != polled_head_) {
      polled_head_ = head;
      probe_time_ = get_time() + kStalledHeadAge;
    } else if (get_time() >= probe_time_) {
      probe_time_ = TimePoint::max();
      is_probe_due_ = true;
    }
  }

  Result<ReadResults> send_transaction(const Transaction& transaction) {
    auto reply = call_member(members_[member_index_], transaction, compute_timeout(transaction));
    const Status status =
        reply ? verify_results(transaction, reply->results) : std::unexpected(reply.error());
    if (!status) {
      timeout_count_ += status.error().code == ETIMEDOUT;
      if (status.error().code != EAGAIN) member_index_ = (member_index_ + 1) % members_.size();
      return std::unexpected(status.error());
    }
    timeout_count_ = 0;
    return std::move(reply->results);
  }

  static Result<MemberReply> call_member(Member& member, const Transaction& transaction,
                                         Duration timeout) {
    auto reply = member.client.send_transaction(transaction, timeout);
    if (!reply) member.failure_time = get_time();
    return reply;
  }

  // Every change replaces the head, so members with the same `head` must have the same records.
  // The last of `reads` is that of the head.
  Result<MemberReply> read_at_head(Member& member, const Transaction& reads,
                                   const std::string& head, bool is_optional) {
    if (is_optional && get_time() < member.failure_time + kOptionalRetryDelay) {
      return make_error(EIO, "{} has failed recently", member.client.get_name());
    }
    auto reply = call_member(member, reads,
                             compute_timeout(reads) / (is_optional ? kOptionalTimeoutDivisor : 1));
    if (!reply || get_single_value(reply->results.back()) == head) return reply;
    member.failure_time = get_time();
    return make_error(EIO, "{} has another head record", member.client.get_name());
  }

  // Fails with EAGAIN after a repair.
  Status verify_results(const Transaction& transaction, const ReadResults& results) {
    if (results.empty() || transaction.reads.back().begin != keys::kHead) return {};
    const std::string head = get_single_value(results.back());
    SEAMFS_RETURN_IF_ERROR(decode_head(head));
    const bool reads_only_head = std::ranges::all_of(transaction.reads, [](const RangeRead& read) {
      return read.begin == keys::kHead && read.end.empty();
    });
    if (reads_only_head && transaction.is_read_only()) record_polled_head(head);
    if (reads_only_head || has_lost_guard(transaction, head)) return {};

    const auto differing_keys = compare_copies(transaction.reads, results, head);
    SEAMFS_RETURN_IF_ERROR(differing_keys);
    std::set<std::string> suspect_keys = list_corrupt_keys(results);
    suspect_keys.insert(differing_keys->begin(), differing_keys->end());
    if (suspect_keys.empty()) return {};
    Transaction repair = plan_repair(suspect_keys, head);
    if (repair.is_read_only()) {
      if (differing_keys->empty()) return {};
      return make_error(EBADMSG, "two etcd members differ in the record {}: start the others",
                        quote_bytes(*differing_keys->begin()));
    }
    // A deletion alone would advance etcd's revision only in the members that have the key.
    repair.puts.push_back(repair.guard);
    SEAMFS_RETURN_IF_ERROR(call_member(members_[member_index_], repair, compute_timeout(repair)));
    return make_error(EAGAIN, "{} metadata records were repaired", suspect_keys.size());
  }

  // Returns the keys in which other members differ from `results`. Fails unless one answers.
  Result<std::set<std::string>> compare_copies(const std::vector<RangeRead>& reads,
                                               const ReadResults& results,
                                               const std::string& head) {
    const Transaction repetition{.reads = narrow_reads(reads, results)};
    Result<std::set<std::string>> keys = make_error(EIO, "etcd has no second member");
    for (Member* member : list_members_by_last_failure()) {
      if (member == &members_[member_index_]) continue;
      if (keys && std::ranges::none_of(reads, &RangeRead::checks_all_copies)) break;
      const auto reply = read_at_head(*member, repetition, head, /*is_optional=*/keys.has_value());
      if (reply) {
        if (!keys) keys.emplace();
        keys->merge(list_differing_keys(results, reply->results));
      } else if (!keys) {
        keys = std::unexpected(reply.error());
      }
    }
    return keys;
  }

  // Returns a transaction that gives every member the intact value of each key that has one.
  Transaction plan_repair(const std::set<std::string>& suspect_keys, const std::string& head) {
    Transaction lookup;
    for (const std::string& key : suspect_keys) {
      if (!key.empty() && key != keys::kHead) lookup.reads.push_back({.begin = key});
    }
    std::vector<std::vector<RecordCopy>> copies(lookup.reads.size());
    lookup.reads.push_back({.begin = keys::kHead});
    for (Member& member : members_) {
      const auto reply = read_at_head(member, lookup, head, /*is_optional=*/false);
      for (size_t index = 0; reply && index < copies.size(); ++index) {
        copies[index].push_back(
            {get_single_value(reply->results[index]), reply->etcd_revisions[index]});
      }
    }
    Transaction repair{.guard = {keys::kHead, head}};
    for (size_t index = 0; index < copies.size(); ++index) {
      const std::string& key = lookup.reads[index].begin;
      const auto value = choose_intact_value(key, copies[index], members_.size());
      if (!value) continue;
      spdlog::warn("etcd's copies of the record {} differ, so it is rewritten from an intact one",
                   quote_bytes(key));
      if (value->empty()) {
        repair.deletes.push_back(key);
      } else {
        repair.puts.push_back({key, *value});
      }
    }
    return repair;
  }

  std::vector<Member*> list_members_by_last_failure() {
    std::vector<Member*> members;
    members.reserve(members_.size());
    for (Member& member : members_) members.push_back(&member);
    std::ranges::stable_sort(members, {}, &Member::failure_time);
    return members;
  }

  // Grows once every member has timed out, in case all of them are merely slow.
  [[nodiscard]] Duration compute_timeout(const Transaction& transaction) const {
    size_t key_count = transaction.puts.size() + transaction.deletes.size();
    for (const RangeRead& read : transaction.reads) key_count += read.max_count;
    const size_t factor = std::min(1 + timeout_count_ / members_.size(), kMaxTimeoutFactor);
    return (kBaseTimeout + kTimeoutPerKey * key_count) * factor;
  }

  Runtime& runtime_;
  std::vector<Member> members_;
  size_t member_index_;
  size_t timeout_count_ = 0;  // Since the last success.
  std::string polled_head_;
  TimePoint probe_time_ = TimePoint::max();  // If polled_head_ is unchanged until then.
  bool is_probe_due_ = false;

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
