#include "server/replication/primary.h"

#include "server/replication/resync_scheduler.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

constexpr int kMaxRepairsPerRead = 3;
constexpr Duration kIgnoredInterruption = std::chrono::seconds(2);

Error make_step_down_error(GroupId group) {
  return {ECANCELED, fmt::format("this target is no longer the primary of group={}", group)};
}

}  // namespace

Primary::Primary(ReplicationContext& context, GroupLog& log, const wire::Group& group,
                 std::vector<OutstandingLease> old_leases)
    : context_(context),
      log_(log),
      marker_version_{group.lease_epoch(), 0},
      commit_queue_(context),
      old_leases_(std::move(old_leases)),
      old_lease_timer_(context.runtime) {
  set_group(group);
}

void Primary::step_down() {
  commit_queue_.cancel_waiters(make_step_down_error(group_.id()));
  context_.resync_scheduler.schedule_steps();
}

bool Primary::is_serving() {
  const TimePoint now = context_.runtime.get_time();
  const bool has_leases = std::ranges::all_of(required_, [&](MemberId member) {
    return member == context_.self ||
           (find_streaming_follower(member) != nullptr &&
            (context_.monitor.holds_lease_from(member, now) || !SEAMFS_RULE("R2")));
  });
  if (has_leases && old_leases_.empty() &&
      commit_queue_.get_committed_version() >= marker_version_) {
    last_serving_time_ = now;
    return true;
  }
  is_serving_notified_ = false;
  return false;
}

bool Primary::has_served_recently() {
  return is_serving() || context_.runtime.get_time() < last_serving_time_ + kIgnoredInterruption;
}

void Primary::notify_if_serving() {
  if (is_serving_notified_ || !is_serving()) return;
  is_serving_notified_ = true;
  context_.runtime.defer([this, weak = weak_from_this()] {
    if (!weak.expired() && is_serving()) context_.handle_group_serving(group_.id());
  });
}

void Primary::submit(Mutation mutation, Callback<void> callback) {
  SEAMFS_CHECK(is_recovered_, "group={}", group_.id());
  const bool is_full =
      !context_.store.has_space(group_.id()) ||
      std::ranges::any_of(followers_, [](const auto& entry) {
        return entry.second.state == Follower::State::kStreaming && entry.second.is_full;
      });
  if (is_full && mutation.kind == Mutation::Kind::kWrite) {
    SEAMFS_COVER("replication.no_space");
    context_.runtime.defer([callback = std::move(callback), group = group_.id()]() mutable {
      callback(make_error(ENOSPC, "a target of group={} has no space left", group));
    });
    return;
  }
  mutation.version = {marker_version_.epoch, log_.get_version().sequence + 1};
  mutation.sets_group_version = true;
  if (mutation.kind == Mutation::Kind::kTruncate) truncate_version_ = mutation.version;
  commit_queue_.add_waiter(mutation.version, count_bytes(mutation.extents), std::move(callback));
  context_.resync_scheduler.record_client_write(count_bytes(mutation.extents),
                                                context_.uncommitted_bytes);
  append_entry(std::move(mutation));
}

void Primary::append_entry(Mutation mutation) {
  const Version version = mutation.version;
  LogEntry entry{log_.get_version(), std::move(mutation)};
  entry.previous_chunk_version =
      context_.store.get_chunk_version(get_affected_chunk(entry.mutation));
  announced_version_ = commit_queue_.get_committed_version();
  for (auto& [target, follower] : followers_) {
    if (follower.state == Follower::State::kResyncing) follower.resync->forward_entry(entry);
    if (follower.state != Follower::State::kStreaming) continue;
    wire::LogEntry& header = send_entry(context_.channels, follower.route, entry);
    encode_version(announced_version_, header.mutable_committed_version());
  }
  log_.append_entry(std::move(entry), make_durability_recorder(version));
}

Task Primary::make_durability_recorder(Version version) {
  return [this, weak = weak_from_this(), version] {
    if (weak.expired()) return;
    durable_version_ = std::max(durable_version_, version);
    advance_commit();
  };
}

void Primary::wait_for_commit(Callback<void> callback) {
  commit_queue_.add_waiter(log_.get_version(), 0, std::move(callback));
}

void Primary::announce_commit() {
  if (announced_version_ == commit_queue_.get_committed_version()) return;
  announced_version_ = commit_queue_.get_committed_version();
  for (const auto& [target, follower] : followers_) {
    if (follower.state != Follower::State::kStreaming) continue;
    encode_version(announced_version_,
                   context_.channels.add_message(follower.route).mutable_committed());
  }
}

Status Primary::handle_reply(TargetId target, const Route& route, const wire::GroupMessage& reply,
                             MessagePayload payload) {
  const auto found = followers_.find(target);
  if (found == followers_.end() || found->second.route != route) return {};
  Follower& follower = found->second;
  // Keeps the resync alive while it finishes.
  const std::shared_ptr<Resync> resync = follower.resync;
  if (reply.has_acknowledgement()) {
    handle_acknowledgement(follower, reply.acknowledgement());
  } else if (reply.has_is_detached()) {
    detach_backup(target);
  } else if (reply.has_entry() && follower.state == Follower::State::kAttaching) {
    return roll_forward(reply.entry(), std::move(payload));
  } else if (reply.has_attach_reply() && follower.state == Follower::State::kAttaching) {
    follower.state = Follower::State::kAttached;
    follower.attach_version = decode_version(reply.attach_reply().version());
    follower.is_exact = reply.attach_reply().is_exact();
    reconcile();
  } else if (reply.has_difference() && resync) {
    return resync->handle_difference(reply.difference());
  } else if (reply.has_is_copy_durable() && resync) {
    return resync->handle_durable_copy();
  } else {
    return make_error(EPROTO, "unexpected reply: type={} state={}",
                      static_cast<int>(reply.body_case()), static_cast<int>(follower.state));
  }
  return {};
}

void Primary::handle_acknowledgement(Follower& follower,
                                     const wire::Acknowledgement& acknowledgement) {
  follower.durable_version = decode_version(acknowledgement.durable_version());
  follower.view_epoch = acknowledgement.view_epoch();
  follower.is_full = acknowledgement.is_full();
  if (in_sync_.contains(follower.member)) {
    advance_commit();
  } else {
    reconcile();
  }
}

const Primary::Follower* Primary::find_streaming_follower(MemberId member) const {
  const auto found = followers_.find(member.target);
  if (found == followers_.end()) return nullptr;
  const Follower& follower = found->second;
  const bool matches = follower.member == member && follower.state == Follower::State::kStreaming;
  return matches ? &follower : nullptr;
}

void Primary::advance_commit() {
  for (const MemberId member : required_) {
    if (member != context_.self && find_streaming_follower(member) == nullptr) return;
  }
  Version version = durable_version_;
  for (const auto& [target, follower] : followers_) {
    if (follower.state == Follower::State::kStreaming && SEAMFS_RULE("R1")) {
      version = std::min(version, follower.durable_version);
    }
  }
  if (version >= marker_version_) {
    commit_queue_.advance_commit(version);
    log_.trim_tail(version);
  }
  notify_if_serving();
}

void Primary::read(ChunkId chunk, ByteRange range, int repair_count, Callback<ChunkData> callback) {
  context_.store.read(chunk, range,
                      [this, weak = weak_from_this(), chunk, range, repair_count,
                       truncate_version = truncate_version_,
                       callback = std::move(callback)](Result<ChunkData> data) mutable {
                        if (weak.expired())
                          return callback(std::unexpected(make_step_down_error(chunk.group)));
                        finish_read(chunk, range, repair_count, truncate_version, std::move(data),
                                    std::move(callback));
                      });
}

void Primary::finish_read(ChunkId chunk, ByteRange range, int repair_count,
                          Version truncate_version, Result<ChunkData> data,
                          Callback<ChunkData> callback) {
  if (data) {
    // Only mutations of this chunk matter, and truncates, which may have removed it.
    const Version version = std::max(data->version, truncate_version);
    if (version <= commit_queue_.get_committed_version()) return callback(std::move(data));
    commit_queue_.add_waiter(
        version, 0,
        [data = std::move(data), callback = std::move(callback)](Status status) mutable {
          callback(status ? std::move(data) : std::unexpected(status.error()));
        });
    return;
  }
  if (data.error().code != EBADMSG || repair_count == kMaxRepairsPerRead) {
    return callback(std::unexpected(Error{EIO, data.error().message}));
  }
  context_.repairer.repair_chunk(chunk, [this, weak = weak_from_this(), chunk, range, repair_count,
                                         callback = std::move(callback)](Status status) mutable {
    if (weak.expired()) return callback(std::unexpected(make_step_down_error(chunk.group)));
    if (context_.map.is_deleted(chunk.inode)) {
      return callback(make_error(ESTALE, "inode={} is deleted", chunk.inode));
    }
    if (!status) return callback(std::unexpected(status.error()));
    read(chunk, range, repair_count + 1, std::move(callback));
  });
}

}  // namespace seamfs::replication
