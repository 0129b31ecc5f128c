#include "manager/service/election.h"

#include <spdlog/spdlog.h>

#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
// After an outage of the store, the leader gets this long to commit again.
constexpr Duration kOutageGracePeriod = 1s;
constexpr Duration kWarmPeriod = 10s;
constexpr Duration kErrorLogInterval = 10s;

}  // namespace

Election::Election(Runtime& runtime, MetadataStore& store, const ManagerOptions& options,
                   std::function<void(ElectionResult)> handle_elected)
    : runtime_(runtime),
      store_(store),
      options_(options),
      handle_elected_(std::move(handle_elected)),
      timer_(runtime) {}

void Election::start(Duration delay) {
  observed_value_.reset();
  claimed_value_.clear();
  timer_.start(delay, [this] { poll_head(); });
}

void Election::record_head(const metadata::Head& head) {
  newest_sequence_ = std::max(newest_sequence_, head.sequence());
  newest_revision_ = std::max(newest_revision_, head.revision());
}

void Election::poll_head() { execute({}); }

void Election::claim_term(metadata::Head head) {
  head.set_format_version(keys::kFormatVersion);
  head.set_cluster_id(options_.cluster_id);
  head.set_term(head.term() + 1);
  head.set_leader_index(options_.index);
  head.set_term_nonce(runtime_.generate_random());
  head.set_sequence(head.sequence() + 1);
  head.set_is_serving(false);
  head.set_is_refused(false);
  claimed_value_ = encode_head(head);
  execute({.guard = {keys::kHead, *observed_value_}, .puts = {{keys::kHead, claimed_value_}}});
}

void Election::execute(Transaction transaction) {
  transaction.reads.push_back({.begin = keys::kHead});
  store_.execute(std::move(transaction), [this](Result<ReadResults> results) {
    if (!results) return retry_after_error(results.error());
    handle_head(results->front().empty() ? std::string() : results->front().front().value);
  });
}

void Election::handle_head(const std::string& value) {
  const auto head = parse_head(value);
  if (!head) return retry_after_error(head.error());
  const TimePoint now = runtime_.get_time();

  if (!value.empty() && value == claimed_value_) {
    const bool is_warm = last_service_time_ && now - *last_service_time_ < kWarmPeriod;
    return handle_elected_({*head, newest_revision_, is_warm});
  }
  if (value != observed_value_) {
    if (observed_value_ && head->is_serving() && head->sequence() > newest_sequence_) {
      last_service_time_ = now;
    }
    const bool is_first_start = value.empty() && newest_sequence_ == 0;
    claim_time_ = is_first_start ? now : now + kTakeoverTimeout;
    observed_value_ = value;
    record_head(*head);
  }
  if (now >= claim_time_) return claim_term(*head);
  timer_.start(std::min(kPollInterval, claim_time_ - now), [this] { poll_head(); });
}

Result<metadata::Head> Election::parse_head(const std::string& value) const {
  auto decoded_head = decode_head(value);
  if (!decoded_head || value.empty()) return decoded_head;
  const metadata::Head& head = *decoded_head;
  if (head.format_version() == 0 || head.format_version() > keys::kFormatVersion) {
    return make_error(EPROTO, "the metadata has format_version={}, this program supports 1 to {}",
                      head.format_version(), keys::kFormatVersion);
  }
  if (head.cluster_id() != options_.cluster_id) {
    return make_error(EINVAL, "the metadata belongs to cluster_id={}, expected {}",
                      head.cluster_id(), options_.cluster_id);
  }
  return head;
}

void Election::retry_after_error(const Error& error) {
  if (runtime_.get_time() >= next_log_time_) {
    logged_error_codes_.clear();
    next_log_time_ = runtime_.get_time() + kErrorLogInterval;
  }
  // Consecutive requests go to different members, so their errors may alternate.
  if (logged_error_codes_.insert(error.code).second) {
    spdlog::warn("manager {} cannot join the election: {}", options_.index, error.message);
  }
  if (newest_sequence_ != 0) {
    claim_time_ = std::max(claim_time_, runtime_.get_time() + kOutageGracePeriod);
  }
  timer_.start(kPollInterval / 2, [this] { poll_head(); });
}

}  // namespace seamfs
