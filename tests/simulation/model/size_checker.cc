#include <set>

#include "shared/common/range_set.h"
#include "simulation/model/checker.h"

namespace seamfs::simulation {
namespace {

using enum Operation::Kind;

// True if at most three sessions can have held write leases during `observer` (L16).
bool has_few_writers(const FileHistory& file, const Operation& observer) {
  std::set<SessionId> sessions;
  for (const Operation* operation : file.operations) {
    if (operation->start > observer.finish) break;
    if (operation->kind == kWrite || operation->kind == kAppend)
      sessions.insert(operation->session);
  }
  return sessions.size() <= 3;
}

// True if the writer's file can have been out of space during `observer` (C7): a server refused it
// 2 s before the end of `observer`, less the clock drift, and shortly before its start.
bool may_be_out_of_space(const History& history, const Operation& write,
                         const Operation& observer) {
  constexpr Duration kMinRefusalDuration = std::chrono::milliseconds(1950);
  const auto entry = history.space_refusals.find({write.client, write.inode});
  return entry != history.space_refusals.end() &&
         entry->second.front().second + kMinRefusalDuration <= observer.finish_time &&
         std::ranges::any_of(entry->second, [&](const auto& refusal) {
           return refusal.first < observer.finish &&
                  history.get_settle_time(refusal.second) >= observer.start_time;
         });
}

// Fails if the file was certainly larger than `size` throughout `observer`.
Status check_lower_bound(const History& history, const FileHistory& file, const Operation& observer,
                         uint64_t size) {
  const bool is_coherent = observer.kind == kGetSize && has_few_writers(file, observer);
  for (const Update& update : file.updates) {
    if (update.start > observer.start) break;
    if (update.get_size() <= size) continue;
    const bool is_accepted = update.finish < observer.start && observer.finish < update.loss &&
                             !update.may_be_hidden_from(observer);
    const bool is_own_write = update.operation->session == observer.session;
    const bool is_flushed =
        is_coherent && !may_be_out_of_space(history, *update.operation, observer);
    if ((update.saved < observer.start || (is_accepted && (is_own_write || is_flushed))) &&
        file.get_least_truncate_size(update.start, observer.finish) > size) {
      return make_violation("size is too small: size={}\n  seen by {}\n  after {}", size,
                            observer.describe(), update.describe());
    }
  }
  return {};
}

// Fails unless an update that may be in effect gives the file this size, or with `is_exact`
// false at least this size.
Status check_upper_bound(const FileHistory& file, const Operation& observer, uint64_t size,
                         bool is_exact) {
  for (const Update& update : file.updates) {
    if (update.start > observer.finish) break;
    if (update.operation == &observer || update.get_size() < size) continue;
    if (is_exact && !update.can_give_size(size)) continue;
    if (file.get_surviving_size(update, observer.start) >= size) return {};
  }
  return make_violation("no write or truncate explains size={}\n  seen by {}", size,
                        observer.describe());
}

// Fails if the observer's session has seen a larger size that cannot have fallen since.
Status check_monotonicity(const History& history, const FileHistory& file,
                          const Operation& observer, uint64_t size) {
  if (history.get_loss(observer) < observer.finish) return {};
  for (const Operation* earlier : file.operations) {
    if (earlier->start > observer.start) break;
    if (earlier->kind == kGetSize && earlier->has_succeeded() && earlier->size > size &&
        earlier->session == observer.session && earlier->finish < observer.start &&
        file.get_least_truncate_size(earlier->start, observer.finish) > size) {
      return make_violation("size fell without a truncate\n  {}\n  {}", earlier->describe(),
                            observer.describe());
    }
  }
  return {};
}

Status check_exact_size(const History& history, const FileHistory& file, const Operation& observer,
                        uint64_t size) {
  SEAMFS_RETURN_IF_ERROR(check_lower_bound(history, file, observer, size));
  SEAMFS_RETURN_IF_ERROR(check_upper_bound(file, observer, size, true));
  return check_monotonicity(history, file, observer, size);
}

Status check_read_length(const History& history, const FileHistory& file, const Operation& read) {
  const uint64_t end = read.range.begin + read.size;
  if (end > read.range.end) return make_violation("read is too long\n  {}", read.describe());
  if (end < read.range.end) SEAMFS_RETURN_IF_ERROR(check_lower_bound(history, file, read, end));
  return read.size == 0 ? Status() : check_upper_bound(file, read, end, false);
}

Status check_append_atomicity(const FileHistory& file, const Operation& append) {
  for (const Operation* other : file.operations) {
    if (other == &append) break;
    if (other->kind == kAppend && other->has_succeeded() && other->range.overlaps(append.range) &&
        file.get_least_truncate_size(other->start, std::max(other->finish, append.finish)) ==
            kMaxFileBytes) {
      return make_violation("appends overlap\n  {}\n  {}", other->describe(), append.describe());
    }
  }
  return {};
}

// An append whose offset is no size that the file can have had after a concurrent truncate
// precedes that truncate, and must lose its bytes to it.
Status check_append_order(const FileHistory& file, const Operation& append,
                          const Update& truncate) {
  if (truncate.saved == kNever || truncate.finish < append.start || append.finish < truncate.start)
    return {};
  const bool may_follow = std::ranges::any_of(file.updates, [&](const Update& update) {
    return update.operation != &append && truncate.start < update.finish &&
           update.start < append.finish && update.can_give_size(append.range.begin);
  });
  if (may_follow) return {};
  for (const Operation* read : file.operations) {
    if (read->start < truncate.finish) continue;
    for (const TaggedRange& run : read->returned_runs) {
      if (run.tag != append.tag || !run.range.overlaps(truncate.range)) continue;
      return make_violation("an append straddles a truncate\n  {}\n  {}\n  bytes returned by {}",
                            append.describe(), truncate.describe(), read->describe());
    }
  }
  return {};
}

// The gaps of a listing are checked as holes, in check_bytes().
Status check_listed_extents(const FileHistory& file, const Operation& listing) {
  for (const auto& [range, writer] : listing.listed_extents) {
    RangeSet written;
    for (const Update& update : file.updates) {
      if (!update.is_hole() && update.operation->session == writer &&
          update.start < listing.finish && update.range.overlaps(range)) {
        written.insert(update.range.intersect({0, file.get_surviving_size(update, listing.start)}));
      }
    }
    if (!written.contains(range)) {
      return make_violation("listed bytes [{}, {}) that session={} did not write\n  {}",
                            range.begin, range.end, writer, listing.describe());
    }
  }
  return {};
}

}  // namespace

Status check_sizes(const History& history, const FileHistory& file) {
  for (const Operation* operation : file.operations) {
    if (!operation->has_succeeded()) continue;
    if (operation->kind == kGetSize) {
      SEAMFS_RETURN_IF_ERROR(check_exact_size(history, file, *operation, operation->size));
    } else if (operation->kind == kRead) {
      SEAMFS_RETURN_IF_ERROR(check_read_length(history, file, *operation));
    } else if (operation->kind == kListExtents) {
      SEAMFS_RETURN_IF_ERROR(check_listed_extents(file, *operation));
    } else if (operation->kind == kAppend) {
      SEAMFS_RETURN_IF_ERROR(check_append_atomicity(file, *operation));
      for (const Update& truncate : file.truncates) {
        SEAMFS_RETURN_IF_ERROR(check_append_order(file, *operation, truncate));
      }
      SEAMFS_RETURN_IF_ERROR(check_exact_size(history, file, *operation, operation->range.begin));
    }
  }
  return {};
}

}  // namespace seamfs::simulation
