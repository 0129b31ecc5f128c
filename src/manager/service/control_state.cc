#include "manager/service/control_state.h"

#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

// A longer interval between two steps of the leader is a stall.
constexpr Duration kMaxStepInterval = std::chrono::milliseconds(250);
// These leave room for the request that fills the batch, and for a change of every group.
constexpr size_t kMaxBatchOperations = 2000;
constexpr size_t kMaxBatchBytes = kMiB;
// Copying these takes a small part of the time that a term lasts without a commit.
constexpr size_t kMaxBatchSnapshotBytes = 64 * kMiB;

}  // namespace

ControlState::ControlState(const ManagerContext& manager_context, Committer& committer)
    : context(manager_context),
      head(committer.get_committed_head()),
      committer_(committer),
      last_advance_time_(context.runtime.get_time()) {
  map.revision = head.revision();
  map.thaw_revision = head.thaw_revision();
  map.scrub_generation = head.scrub_generation();
  map.revoked_certificates = {head.revoked_certificates().begin(),
                              head.revoked_certificates().end()};
}

void ControlState::advance_active_time() {
  const TimePoint now = context.runtime.get_time();
  const auto previous_time = std::chrono::floor<std::chrono::milliseconds>(active_time_);
  active_time_ += std::min(now - std::exchange(last_advance_time_, now), kMaxStepInterval);
  if (!head.is_serving() || head.last_trashed_event() == 0) return;
  const auto step = std::chrono::floor<std::chrono::milliseconds>(active_time_) - previous_time;
  head.set_service_time_ms(head.service_time_ms() + step.count());
}

bool ControlState::load_record(KeyValue& record) {
  const bool is_intact = verify_record(record);
  index_state_record(record.key, record.value);
  return is_intact && !record.key.starts_with(keys::kSplit);
}

void ControlState::finish_load() {
  if (corruption_ || !writes_checksums() || state_digest_ == head.state_digest() ||
      !SEAMFS_RULE("M6.digest")) {
    return;
  }
  corruption_ =
      make_error(EBADMSG, "a metadata record is missing or old: digest={:x} expected={:x}",
                 state_digest_, head.state_digest())
          .error();
}

bool ControlState::verify_record(KeyValue& record) {
  const Status status = remove_record_checksum(
      record.key, record.value,
      committer_.get_committed_head().checksum_state() == metadata::Head::ALL_RECORDS);
  if (status) return true;
  SEAMFS_COVER("manager.corrupt_record");
  if (!corruption_) corruption_ = status.error();
  record.value = "corrupt";
  return false;
}

void ControlState::index_state_record(const std::string& key, const std::string& value) {
  const uint32_t checksum = value.empty() ? 0 : compute_record_checksum(key, value);
  state_digest_ += checksum - std::exchange(state_checksums_[key], checksum);
  if (value.empty()) state_checksums_.erase(key);
  if (!key.starts_with(keys::kSplit)) return;
  if (value.empty()) return split_keys_.erase(key.substr(keys::kSplit.size()));
  split_keys_.insert(key.substr(keys::kSplit.size()));
}

void ControlState::put_record(const std::string& key, const google::protobuf::MessageLite& record) {
  std::string value = record.SerializeAsString();
  SEAMFS_CHECK(!value.empty(), "key={}", key);
  write_value(key, std::move(value));
}

void ControlState::write_value(const std::string& key, std::string value) {
  SEAMFS_CHECK(!committer_.is_busy(), "key={}", key);
  mark_changed();
  batch_.byte_count += key.size() + value.size();
  if (key.starts_with(keys::kState)) {
    index_state_record(key, value);
  } else {
    cache_.insert(key, value);
    if (writes_checksums() && SplitKeys::is_sampled(key)) {
      write_value(std::string(keys::kSplit) + key, value.empty() ? "" : "1");
    }
  }
  batch_.writes[key] = std::move(value);
}

void ControlState::rewrite_record(const KeyValue& record) {
  if (!batch_.writes.contains(record.key)) write_value(record.key, record.value);
}

std::shared_ptr<RecordMap> ControlState::track_writes() {
  auto writes = std::make_shared<RecordMap>();
  write_trackers_.push_back(writes);
  return writes;
}

void ControlState::change_map(wire::MapUpdate change) {
  mark_changed();
  change.set_revision(get_next_revision());
  map.apply_update(change);
  if (!batch_.map_update) batch_.map_update.emplace();
  batch_.map_update->MergeFrom(change);
}

void ControlState::read_range(RangeRead range, RangeHandler handler) {
  batch_.range_key_count += range.max_count;
  batch_.range_reads.emplace_back(std::move(range), std::move(handler));
}

void ControlState::respond(Caller caller, wire::ManagerResponse response) {
  if (caller.request_id == 0) return;
  response.set_request_id(caller.request_id);
  if (!batch_.is_changed && (committer_.has_lease() || !SEAMFS_RULE("M1"))) {
    return context.connections.send(caller.connection, std::move(response));
  }
  batch_.has_urgent_response = true;
  batch_.responses.push_back({caller.connection, std::move(response)});
}

void ControlState::respond(Caller caller, const Result<wire::NamespaceReply>& reply) {
  if (!reply) return respond_with_error(caller, reply.error());
  wire::ManagerResponse response;
  *response.mutable_namespace_reply() = *reply;
  respond(caller, std::move(response));
}

void ControlState::respond_with_error(Caller caller, const Error& error) {
  wire::ManagerResponse response;
  encode_error(error, response.mutable_error());
  respond(caller, std::move(response));
}

void ControlState::respond_after_backup(Caller caller, const wire::NamespaceReply& reply) {
  wire::ManagerResponse response;
  response.set_request_id(caller.request_id);
  *response.mutable_namespace_reply() = reply;
  batch_.has_urgent_response = true;
  batch_.responses.push_back({.connection = caller.connection,
                              .message = std::move(response),
                              .awaits_backup = SEAMFS_RULE("M7")});
}

void ControlState::respond_after_any_backup(Caller caller, wire::ManagerResponse response) {
  response.set_request_id(caller.request_id);
  batch_.has_urgent_response = true;
  batch_.responses.push_back({.connection = caller.connection,
                              .message = std::move(response),
                              .awaits_backup = true,
                              .accepts_single_backup = true});
}

void ControlState::record_restore() {
  mark_changed();
  if (SEAMFS_RULE("M7.restore")) last_restore_revision_ = get_next_revision();
}

void ControlState::confirm_backup(Revision revision, Revision redundant_revision) {
  if (redundant_revision < last_restore_revision_)
    revision = std::min(revision, redundant_revision);
  backup_revision_ = std::max(backup_revision_, revision);
  send_responses(responses_after_backup_, backup_revision_);
  send_responses(responses_after_any_backup_, backup_revision_);
}

void ControlState::confirm_single_backup(Revision revision) {
  send_responses(responses_after_any_backup_, revision);
}

void ControlState::send_responses(ResponseQueue& responses, Revision max_revision) {
  for (; !responses.empty() && responses.front().first <= max_revision; responses.pop_front()) {
    Response& response = responses.front().second;
    context.connections.send(response.connection, std::move(response.message));
  }
}

Revision ControlState::get_awaited_backup_revision() const {
  if (std::ranges::any_of(batch_.responses, &Response::awaits_backup)) return get_next_revision();
  const auto get_newest = [](const ResponseQueue& responses) {
    return responses.empty() ? 0 : responses.back().first;
  };
  return std::max(get_newest(responses_after_backup_), get_newest(responses_after_any_backup_));
}

void ControlState::respond_with_grant(Caller caller, wire::ManagerResponse response,
                                      bool is_urgent) {
  response.set_request_id(caller.request_id);
  batch_.snapshot_byte_count += publisher_.estimate_snapshot_bytes(caller.connection);
  batch_.has_urgent_response |= is_urgent || batch_.snapshot_byte_count >= kMaxBatchSnapshotBytes;
  batch_.responses.push_back({caller.connection, std::move(response), /*is_grant=*/true});
}

size_t ControlState::get_operation_count() const {
  return batch_.writes.size() + batch_.missing_keys.size() + batch_.range_key_count;
}

bool ControlState::is_batch_full() const {
  return get_operation_count() >= kMaxBatchOperations || batch_.byte_count >= kMaxBatchBytes ||
         batch_.snapshot_byte_count >= kMaxBatchSnapshotBytes;
}

void ControlState::submit_batch(bool is_commit_due, Task handle_completion) {
  publisher_.send_pending_updates();
  const bool needs_commit = is_commit_due || batch_.is_changed || batch_.has_urgent_response;
  Transaction transaction{.reads = prepare_reads()};
  if (!needs_commit && transaction.reads.empty()) return;

  context.statistics.set_transactions_total(context.statistics.transactions_total() + 1);
  auto handler = [this, needs_commit,
                  handle_completion = std::move(handle_completion)](ReadResults results) mutable {
    if (needs_commit) complete_commit();
    complete_reads(std::move(results));
    handle_completion();
  };
  if (!needs_commit) return committer_.read(std::move(transaction.reads), std::move(handler));

  std::erase_if(write_trackers_, [](const auto& tracker) { return tracker.expired(); });
  for (auto& [key, value] : std::exchange(batch_.writes, {})) {
    for (const auto& tracker : write_trackers_) (*tracker.lock())[key] = value;
    if (value.empty()) {
      transaction.deletes.push_back(key);
    } else {
      if (writes_checksums()) append_record_checksum(key, value);
      transaction.puts.push_back({key, std::move(value)});
    }
  }
  if (batch_.is_changed) head.set_revision(get_next_revision());
  if (batch_.is_changed && writes_checksums()) head.set_state_digest(state_digest_);
  committer_.commit(head, std::move(transaction), std::move(handler));
}

std::vector<RangeRead> ControlState::prepare_reads() {
  std::vector<RangeRead> reads;
  reads.reserve(batch_.missing_keys.size() + batch_.range_reads.size());
  for (const std::string& key : batch_.missing_keys) reads.push_back({.begin = key});
  for (PendingRead& read : batch_.range_reads) {
    read.narrowed_end = reads.emplace_back(split_keys_.narrow_range(read.range)).end;
  }
  return reads;
}

void ControlState::complete_commit() {
  map.revision = head.revision();
  batch_.byte_count = 0;
  batch_.snapshot_byte_count = 0;
  batch_.is_changed = false;
  batch_.has_urgent_response = false;
  if (const auto update = std::exchange(batch_.map_update, std::nullopt)) {
    publisher_.publish_update(*update);
  }
  for (Response& response : std::exchange(batch_.responses, {})) {
    if (response.is_grant) publisher_.subscribe(response.connection);
    if (response.awaits_backup && head.revision() > backup_revision_) {
      ResponseQueue& responses =
          response.accepts_single_backup ? responses_after_any_backup_ : responses_after_backup_;
      responses.emplace_back(head.revision(), std::move(response));
    } else {
      context.connections.send(response.connection, std::move(response.message));
    }
  }
}

void ControlState::complete_reads(ReadResults results) {
  // A request that missed needs its earlier records too, so none is evicted before its retry.
  const bool has_retries = !batch_.missing_keys.empty();
  cache_.shrink_to(context.options.cache_bytes + (has_retries ? 16 * kMaxBatchBytes : 0));

  auto result = results.begin();
  for (const std::string& key : std::exchange(batch_.missing_keys, {})) {
    if (result->empty()) {
      cache_.insert(key, {});
    } else if (verify_record(result->front())) {
      cache_.insert(key, std::move(result->front().value));
    }
    ++result;
  }
  batch_.range_key_count = 0;
  for (PendingRead& read : std::exchange(batch_.range_reads, {})) {
    RangePage page{std::move(*result++)};
    for (KeyValue& record : page.records) verify_record(record);
    if (page.records.size() == read.range.max_count) {
      page.next_key = keys::make_successor(page.records.back().key);
    } else if (read.narrowed_end != read.range.end) {
      page.next_key = std::move(read.narrowed_end);
    }
    if (page.records.empty() && page.next_key) {
      read.range.begin = std::move(*page.next_key);
      read_range(std::move(read.range), std::move(read.handler));
    } else {
      read.handler(page);
    }
  }
}

}  // namespace seamfs
