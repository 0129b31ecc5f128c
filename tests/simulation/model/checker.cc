#include "simulation/model/checker.h"

#include "shared/common/range_set.h"

namespace seamfs::simulation {
namespace {

using enum Operation::Kind;

bool is_conflicting(const Operation& lock, const Operation& other) {
  return &other != &lock && other.kind == kLock && other.lock_kind == lock.lock_kind &&
         other.range.overlaps(lock.range) && (lock.is_exclusive || other.is_exclusive);
}

// Returns the tick until which a granted lock is certainly held.
Tick get_certain_end(const History& history, const Operation& lock) {
  return std::min(lock.unlock != nullptr ? lock.unlock->start : kNever,
                  history.get_session_loss(lock));
}

// A lock whose grant was lost stays with its client until that reports its locks again (L8).
bool may_have_lost_grant(const History& history, const Operation& lock, Duration time) {
  const auto losses = history.contact_losses.find(lock.client);
  return losses != history.contact_losses.end() &&
         std::ranges::any_of(losses->second, [&](const TimeInterval& loss) {
           return loss.begin <= lock.finish_time && time <= loss.end;
         });
}

// True if a server may regard the requested `lock` as held when `call` starts.
bool may_be_held(const History& history, const Operation& lock, const Operation& call) {
  if (lock.has_failed_with(EINTR) && may_have_lost_grant(history, lock, call.start_time))
    return true;
  if (lock.has_failed_with(EAGAIN) || lock.has_failed_with(EINTR)) return call.start < lock.finish;
  if (lock.unlock != nullptr && lock.unlock->has_succeeded())
    return call.start < lock.unlock->finish;
  const auto end = history.session_end_times.find(lock.session);
  return end == history.session_end_times.end() ||
         call.start_time <= history.get_settle_time(end->second);
}

bool is_delayed_by_fault(const History& history, const Operation& call) {
  return std::ranges::any_of(history.faults, [&call](const TimeInterval& fault) {
    return fault.begin <= call.finish_time && call.start_time <= fault.end + kSettleTime;
  });
}

Status check_lock(const History& history, const FileHistory& file, const Operation& lock) {
  bool has_possible_conflict = false;
  for (const Operation* other : file.operations) {
    if (!is_conflicting(lock, *other)) continue;
    has_possible_conflict |= other->start < lock.finish && may_be_held(history, *other, lock);
    if (lock.has_succeeded() && other->has_succeeded() &&
        std::max(lock.finish, other->finish) <
            std::min(get_certain_end(history, lock), get_certain_end(history, *other))) {
      return make_violation("conflicting locks are held together\n  {}\n  {}", lock.describe(),
                            other->describe());
    }
  }
  if (lock.has_failed_with(EAGAIN) && !has_possible_conflict) {
    return make_violation("lock refused without a conflict\n  {}", lock.describe());
  }
  return {};
}

// True if an unlink may have removed the name of `open` between its start and `tick`.
bool may_be_unlinked(const History& history, const Operation& open, Tick tick) {
  return std::ranges::any_of(history.unlinks, [&](const Operation* unlink) {
    return unlink->file_name == open.file_name && !unlink->has_failed_with(ENOENT) &&
           open.start < history.get_effect_deadline(*unlink) && unlink->start < tick;
  });
}

// Each open creates its name.
bool may_name_be_missing(const History& history, const Operation& unlink) {
  return std::ranges::none_of(history.operations, [&](const Operation& open) {
    return open.kind == kOpen && open.has_succeeded() && open.file_name == unlink.file_name &&
           open.finish < unlink.start && !may_be_unlinked(history, open, unlink.finish);
  });
}

// True if a suspension may have cost the operation's session bytes of its file (L13).
bool may_report_superseded_write(const History& history, const FileHistory& file,
                                 const Operation& operation) {
  const bool can_report_loss = operation.kind == kWrite || operation.kind == kAppend ||
                               operation.kind == kSync || operation.kind == kClose;
  return can_report_loss && operation.has_failed_with(EIO) &&
         std::ranges::any_of(file.updates, [&](const Update& write) {
           return !write.contested_ranges.empty() && write.saved == kNever &&
                  write.operation->session == operation.session &&
                  history.get_next_suspension(*write.operation) < operation.finish;
         });
}

// True if `session` wrote bytes that were not reported as saved, and that its client had neither
// replaced nor truncated between `loss` and the open of the handle of `call`. Emptying the file
// counts only if a sync has also reported the loss by then.
bool has_unreplaced_bytes(const FileHistory& file, SessionId session, Tick loss,
                          const Operation& call) {
  RangeSet ranges;
  for (const Update& update : file.updates) {
    if (!update.is_hole() && update.operation->session == session && update.start < call.start &&
        update.saved > loss) {
      ranges.insert(update.range);
    }
  }
  const auto follows_report = [&](Tick tick) {
    return std::ranges::any_of(file.operations, [&](const Operation* sync) {
      return sync->kind == kSync && sync->client == call.client && sync->has_failed_with(EIO) &&
             sync->open->start > loss && sync->finish < tick;
    });
  };
  for (const Update& update : file.updates) {
    if (update.operation != nullptr && update.operation->client == call.client &&
        update.operation->open->start > loss && update.saved < call.open->start &&
        ((update.is_hole() && update.range.begin == 0 && follows_report(call.open->start)) ||
         (update.operation->kind != kAppend && follows_report(update.start)))) {
      ranges.erase(update.range);
    }
  }
  return !ranges.empty();
}

// True if an earlier handle of the client left bytes of the file waiting for space, their session
// has since been lost or had bytes of the file superseded, and they are still missing (P7).
bool may_report_inherited_loss(const History& history, const FileHistory& file,
                               const Operation& call) {
  if ((call.kind != kSync && call.kind != kClose) || !call.has_failed_with(EIO)) return false;
  return std::ranges::any_of(history.operations, [&](const Operation& sync) {
    if ((sync.kind != kSync && sync.kind != kClose) || !sync.has_failed_with(ENOSPC) ||
        sync.client != call.client || sync.inode != call.inode) {
      return false;
    }
    const auto is_between = [&](Tick tick) {
      return sync.start < tick && tick < call.finish &&
             has_unreplaced_bytes(file, sync.session, tick, call);
    };
    const Tick session_loss = history.get_session_loss(sync);
    const auto superseded = history.superseded_writes.find({sync.session, sync.inode});
    return (sync.finish < call.start && session_loss < call.start &&
            has_unreplaced_bytes(file, sync.session, session_loss, call)) ||
           (superseded != history.superseded_writes.end() &&
            std::ranges::any_of(superseded->second, is_between));
  });
}

// True if the session lost bytes of the file between the handle's open and the start of `sync`
// (P7).
bool must_report_superseded_write(const History& history, const Operation& sync) {
  const auto ticks = history.superseded_writes.find({sync.session, sync.inode});
  return ticks != history.superseded_writes.end() &&
         std::ranges::any_of(ticks->second, [&sync](Tick tick) {
           return sync.open->finish < tick && tick < sync.start;
         });
}

// The refused bytes of one file may fill the cache, which all files of a client share.
bool may_need_memory_of_refused_bytes(const History& history, const Operation& write) {
  if (write.kind != kWrite && write.kind != kAppend) return false;
  const auto is_current = [&](const std::pair<Tick, Duration>& refusal) {
    return refusal.first < write.finish &&
           write.finish_time <= history.get_settle_time(refusal.second);
  };
  return std::ranges::any_of(history.space_refusals, [&](const auto& entry) {
    return entry.first.first == write.client && std::ranges::any_of(entry.second, is_current);
  });
}

// A disconnect closes the handles of calls in progress, which then keep no unlinked file.
bool was_interrupted_by_disconnect(const History& history, const Operation& call) {
  const auto disconnect = history.disconnects.find(call.session);
  return call.open != nullptr && disconnect != history.disconnects.end() &&
         call.start < disconnect->second && disconnect->second < call.finish;
}

bool is_error_permitted(const History& history, const Operation& operation) {
  const bool is_read = operation.kind == kRead || operation.kind == kReadWhenSaved ||
                       operation.kind == kGetSize || operation.kind == kListExtents;
  switch (operation.status.error().code) {
    case ESTALE:
      if (operation.kind == kOpen) return may_be_unlinked(history, operation, operation.finish);
      return was_interrupted_by_disconnect(history, operation) &&
             may_be_unlinked(history, *operation.open, operation.finish);
    case ENOSPC:
      return (!is_read && history.get_space_refusal(operation) < operation.finish) ||
             may_need_memory_of_refused_bytes(history, operation);
    case ENOENT:
      return operation.kind == kUnlink && may_name_be_missing(history, operation);
    case ETIMEDOUT:  // The client's clock may be 1% fast.
      return operation.kind == kReadWhenSaved &&
             operation.finish_time - operation.start_time >= operation.timeout * 99 / 100;
    case EAGAIN:
      return operation.kind == kLock && !operation.is_blocking;
    case EINTR:
      return operation.is_cancelled;
    case EIO:
    case ENOTCONN:      // The client disconnected.
    case ECONNABORTED:  // The client crashed.
      return history.get_session_loss(operation) < operation.finish;
    default:
      return false;
  }
}

// Checks two successful opens of one name, of which `first` started first.
Status check_open_pair(const History& history, const Operation& first, const Operation& second) {
  const bool is_possibly_unlinked =
      may_be_unlinked(history, first, std::max(first.finish, second.finish));
  bool is_certainly_unlinked = false;
  for (const Operation* unlink : history.unlinks) {
    if (unlink->file_name != first.file_name) continue;
    const Tick finish = unlink->has_succeeded() ? unlink->finish : kNever;
    is_certainly_unlinked |= first.finish < unlink->start && finish < second.start;
  }
  if (first.inode == second.inode ? !is_certainly_unlinked : is_possibly_unlinked) return {};
  return make_violation("wrong inode for a name\n  {}\n  {}", first.describe(), second.describe());
}

bool may_lack_fragments(const History& history, const Operation& operation) {
  if (!operation.has_failed_with(EIO) ||
      !operation.status.error().message.starts_with("too few intact fragments")) {
    return false;
  }
  const auto is_during = [&](const TimeInterval& interval) {
    return operation.finish_time >= interval.begin && operation.start_time <= interval.end;
  };
  return (history.missing_fragments && is_during(*history.missing_fragments)) ||
         std::ranges::any_of(history.incomplete_stripes, [&](const IncompleteStripe& stripe) {
           return stripe.inode == operation.inode && stripe.ranges.overlaps(operation.range) &&
                  is_during(stripe.interval);
         });
}

}  // namespace

Status check_locks(const History& history, const FileHistory& file) {
  for (const Operation* lock : file.operations) {
    if (lock->kind == kLock) SEAMFS_RETURN_IF_ERROR(check_lock(history, file, *lock));
  }
  return {};
}

Status check_timeouts(const History& history, const FileHistory& file) {
  constexpr Duration kMaxReadDuration = std::chrono::seconds(1);
  for (const Operation* read : file.operations) {
    if (read->has_succeeded() || read->status.error().code != ETIMEDOUT ||
        is_delayed_by_fault(history, *read) ||
        read->finish_time - read->start_time < kMaxReadDuration) {
      continue;
    }
    const auto first_late_call = std::ranges::upper_bound(
        file.operations, read->finish_time - kMaxReadDuration, {}, &Operation::start_time);
    const Tick deadline = (*std::prev(first_late_call))->start;
    RangeSet saved;
    for (const Update& update : file.updates) {
      if (update.is_hole() || update.saved > deadline) continue;
      saved.insert(
          update.range.intersect({0, file.get_least_truncate_size(update.start, read->finish)}));
    }
    if (saved.contains(read->range)) {
      return make_violation("timeout on saved bytes\n  {}", read->describe());
    }
  }
  return {};
}

Status check_errors(const History& history) {
  std::map<const Operation*, const Operation*> failed_sync_by_open;
  auto files = history.suspensions.empty() && history.space_refusals.empty()
                   ? std::map<InodeId, FileHistory>()
                   : split_history(history);
  for (const Operation& operation : history.operations) {
    if (operation.finish == kNever) continue;
    if (!operation.has_succeeded() && !is_error_permitted(history, operation) &&
        !may_lack_fragments(history, operation) &&
        !may_report_inherited_loss(history, files[operation.inode], operation) &&
        !may_report_superseded_write(history, files[operation.inode], operation)) {
      return make_violation("error without a cause\n  {}", operation.describe());
    }
    if (operation.kind != kSync && operation.kind != kClose) continue;
    if (!operation.has_succeeded()) {
      // Bytes that wait for space are not lost, and a later success must have saved them.
      if (!operation.has_failed_with(ENOSPC))
        failed_sync_by_open.emplace(operation.open, &operation);
    } else if (must_report_superseded_write(history, operation)) {
      return make_violation("success after a superseded write\n  {}", operation.describe());
    } else if (const auto failed = failed_sync_by_open.find(operation.open);
               failed != failed_sync_by_open.end() && failed->second->finish < operation.start) {
      return make_violation("success after a reported loss\n  {}\n  {}", failed->second->describe(),
                            operation.describe());
    }
  }
  return {};
}

Status check_names(const History& history) {
  std::vector<const Operation*> opens;
  for (const Operation& open : history.operations) {
    if (open.kind != kOpen || !open.has_succeeded()) continue;
    for (const Operation* earlier : opens) {
      if (earlier->file_name == open.file_name) {
        SEAMFS_RETURN_IF_ERROR(check_open_pair(history, *earlier, open));
      } else if (earlier->inode == open.inode) {
        return make_violation("inode reused\n  {}\n  {}", earlier->describe(), open.describe());
      }
    }
    opens.push_back(&open);
  }
  return {};
}

Status check_history(const History& history) {
  SEAMFS_RETURN_IF_ERROR(check_names(history));
  for (const auto& [inode, file] : split_history(history)) {
    SEAMFS_RETURN_IF_ERROR(check_bytes(file));
    SEAMFS_RETURN_IF_ERROR(check_sizes(history, file));
    SEAMFS_RETURN_IF_ERROR(check_locks(history, file));
    SEAMFS_RETURN_IF_ERROR(check_timeouts(history, file));
  }
  return check_errors(history);
}

}  // namespace seamfs::simulation
