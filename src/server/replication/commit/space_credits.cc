#include "server/replication/commit/space_credits.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "shared/common/arithmetic.h"
#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::replication {
namespace {

// An unused credit is returned after this time, unless it is for unreserved space that is
// plentiful.
constexpr Duration kIdleCreditTimeout = std::chrono::seconds(1);

Status make_space_error(TargetId target) {
  return make_error(ENOSPC, "target {} is full, or its free space is reserved", target);
}

}  // namespace

const SpaceCredits::Stream* SpaceCredits::find_stream(const BackupState& backup) const {
  const auto entry = streams_.find(backup.member.target);
  return entry != streams_.end() && entry->second.route == backup.route ? &entry->second : nullptr;
}

SpaceVerdict SpaceCredits::check_space(const SpaceDemand& demand) const {
  // References use the reserve until the manager has moved the group. Their bytes are stored.
  if (demand.byte_count == 0) return SpaceVerdict::kAdmitted;
  const SpaceLedger& ledger = context_.ledger;
  const bool is_granted =
      ledger.is_granted({state_.group.id(), demand.inode}, demand.range, demand.byte_count);
  if (!is_granted &&
      !ledger.can_admit(demand.account, SpaceLedger::WriteKind::kInline, demand.byte_count)) {
    return SpaceVerdict::kRefused;
  }
  SpaceVerdict verdict = SpaceVerdict::kAdmitted;
  for (const BackupState& backup : std::views::values(backups_.get_backups())) {
    if (backup.state != BackupState::State::kStreaming) continue;
    const Stream* stream = find_stream(backup);
    if (stream != nullptr) {
      const auto credit = stream->credits.find(demand.account);
      if (credit != stream->credits.end() && credit->second.byte_count >= demand.byte_count) {
        continue;
      }
      if (stream->is_full && !is_granted) return SpaceVerdict::kRefused;
    }
    if (SEAMFS_RULE("M10.backups")) verdict = SpaceVerdict::kUnknown;
  }
  return verdict;
}

bool SpaceCredits::is_member_full(const Mutation& mutation) const {
  // A band record has 16 bytes, and a read of a hole may need it.
  if (is_band_table(mutation.inode)) return false;
  return check_space(make_space_demand(mutation.space_account, mutation.inode, mutation.extents)) ==
             SpaceVerdict::kRefused &&
         (context_.ledger.is_full() ||
          std::ranges::any_of(std::views::values(streams_), &Stream::is_full));
}

template <typename Send>
void SpaceCredits::ask_backups(Send send, Callback<void> callback) {
  add_and_drop_streams();
  std::vector<Stream*> streams;
  for (Stream& stream : std::views::values(streams_)) streams.push_back(&stream);
  join_all<void>(
      streams.size(),
      [&](size_t index, Callback<void> finish) { send(*streams[index], std::move(finish)); },
      [callback = make_deferred(context_.runtime, std::move(callback))](
          const std::vector<Status>& results) mutable { callback(get_first_error(results)); });
}

void SpaceCredits::request_space(const SpaceDemand& demand, Callback<void> callback) {
  SEAMFS_COVER("replication.write_awaits_credit");
  ask_backups(
      [&](Stream& stream, Callback<void> finish) {
        Credit& credit = stream.credits[demand.account];
        credit.use_time = context_.runtime.get_time();
        if (credit.byte_count >= demand.byte_count) return finish({});
        request_credit(stream, demand, std::move(finish));
      },
      std::move(callback));
}

void SpaceCredits::update_grant(InodeId inode, const SpaceLedger::GrantRequest& request,
                                Callback<void> callback) {
  if (!context_.ledger.update_grant({state_.group.id(), inode}, request,
                                    context_.runtime.get_time())) {
    return make_deferred(context_.runtime, std::move(callback))(make_space_error(context_.target));
  }
  ask_backups(
      [&](Stream& stream, Callback<void> finish) {
        wire::SpaceRequest& message =
            *context_.channels.add_message(stream.route).mutable_space_request();
        message.set_kind(wire::SpaceRequest::GRANT);
        message.set_account(request.account);
        message.set_inode(inode);
        encode_range(request.range, message.mutable_range());
        message.set_byte_count(request.file_bytes);
        message.set_session(request.session);
        stream.requests.push_back(
            {.callback = std::move(finish), .time = context_.runtime.get_time()});
      },
      std::move(callback));
}

void SpaceCredits::request_credit(Stream& stream, const SpaceDemand& demand,
                                  Callback<void> callback) {
  wire::SpaceRequest& message =
      *context_.channels.add_message(stream.route).mutable_space_request();
  message.set_kind(wire::SpaceRequest::CREDIT);
  message.set_account(demand.account);
  message.set_inode(demand.inode);
  encode_range(demand.range, message.mutable_range());
  message.set_byte_count(demand.byte_count);
  Credit& credit = stream.credits[demand.account];
  ++credit.request_count;
  stream.requests.push_back(
      {demand.account, credit.spent_bytes, std::move(callback), context_.runtime.get_time()});
}

void SpaceCredits::return_credit(const Stream& stream, SpaceAccount account, Credit& credit) {
  if (credit.byte_count == 0) return;
  wire::SpaceRequest& message =
      *context_.channels.add_message(stream.route).mutable_space_request();
  message.set_kind(wire::SpaceRequest::RETURN);
  message.set_account(account);
  message.set_byte_count(credit.byte_count);
  credit.spent_bytes += std::exchange(credit.byte_count, 0);
}

void SpaceCredits::debit_write(const Mutation& mutation) {
  context_.ledger.debit_grant({mutation.group, mutation.inode}, mutation.extents);
  const uint64_t byte_count = compute_physical_bytes(mutation.extents);
  if (byte_count == 0) return;
  context_.ledger.debit_account(mutation.space_account, byte_count);
  for (Stream& stream : std::views::values(streams_)) {
    Credit& credit = stream.credits[mutation.space_account];
    credit.byte_count = subtract_saturating(credit.byte_count, byte_count);
    credit.spent_bytes += byte_count;
    credit.use_time = context_.runtime.get_time();
    // A credit below the size of a write would not spare the next one its request.
    if (credit.byte_count < credit.renewal_bytes && byte_count <= credit.renewal_bytes &&
        credit.request_count == 0) {
      request_credit(stream, {.account = mutation.space_account}, nullptr);
    }
  }
}

void SpaceCredits::add_and_drop_streams() {
  const auto& backups = backups_.get_backups();
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    const auto backup = backups.find(entry->first);
    if (backup != backups.end() && backup->second.route == entry->second.route &&
        backup->second.state == BackupState::State::kStreaming) {
      ++entry;
      continue;
    }
    // A backup that gets no further entry needs no space.
    for (PendingRequest& request : entry->second.requests) {
      if (request.callback) request.callback({});
    }
    entry = streams_.erase(entry);
  }
  for (const auto& [target, backup] : backups) {
    if (backup.state != BackupState::State::kStreaming || streams_.contains(target)) continue;
    request_credit(streams_[target] = {.route = backup.route}, {}, nullptr);
  }
}

void SpaceCredits::update_streams() {
  add_and_drop_streams();
  const TimePoint idle_time = context_.runtime.get_time() - kIdleCreditTimeout;
  for (Stream& stream : std::views::values(streams_)) {
    for (auto entry = stream.credits.begin(); entry != stream.credits.end();) {
      auto& [account, credit] = *entry;
      const bool is_idle = (account != kUnreservedAccount || stream.is_space_short) &&
                           credit.request_count == 0 && credit.use_time < idle_time;
      if (is_idle) return_credit(stream, account, credit);
      entry = is_idle ? stream.credits.erase(entry) : std::next(entry);
    }
  }
}

void SpaceCredits::handle_acknowledgement(const BackupState& backup,
                                          const wire::Acknowledgement& acknowledgement) {
  if (find_stream(backup) == nullptr) add_and_drop_streams();
  if (find_stream(backup) == nullptr) return;
  Stream& stream = streams_.at(backup.member.target);
  const bool was_full = std::exchange(stream.is_full, acknowledgement.is_full());
  const bool was_short = std::exchange(stream.is_space_short, acknowledgement.is_space_short());
  if (stream.is_full && !was_full) {
    for (auto& [account, credit] : stream.credits) return_credit(stream, account, credit);
  }
  if (stream.is_space_short == was_short) return;
  if (was_short) return request_credit(stream, {}, nullptr);
  return_credit(stream, kUnreservedAccount, stream.credits[kUnreservedAccount]);
}

Status SpaceCredits::handle_reply(TargetId target, const wire::SpaceReply& reply) {
  const auto entry = streams_.find(target);
  if (entry == streams_.end() || entry->second.requests.empty()) {
    return make_error(EPROTO, "target={} answers no space request", target);
  }
  Stream& stream = entry->second;
  PendingRequest request = std::move(stream.requests.front());
  stream.requests.pop_front();
  if (request.account) {
    Credit& credit = stream.credits.at(*request.account);
    --credit.request_count;
    credit.byte_count =
        subtract_saturating(reply.held_bytes(), credit.spent_bytes - request.spent_bytes);
    credit.renewal_bytes = reply.held_bytes() / 2;
    credit.use_time = context_.runtime.get_time();
  }
  if (request.callback) request.callback(reply.is_refused() ? make_space_error(target) : Status());
  return {};
}

std::optional<TargetId> SpaceCredits::find_awaited_target(TimePoint time) const {
  for (const auto& [target, stream] : streams_) {
    const auto is_awaited = [time](const PendingRequest& request) {
      return request.callback && request.time <= time;
    };
    if (std::ranges::any_of(stream.requests, is_awaited)) return target;
  }
  return std::nullopt;
}

void SpaceCredits::cancel_requests(const Error& error) {
  for (auto& [target, stream] : std::exchange(streams_, {})) {
    for (PendingRequest& request : stream.requests) {
      if (request.callback) request.callback(std::unexpected(error));
    }
  }
}

}  // namespace seamfs::replication
