#include "simulation/model/file_history.h"

#include "simulation/runtime/event_loop.h"

namespace seamfs::simulation {
namespace {

using enum Operation::Kind;

// Returns the finish of the first sync or close that reported `write` as saved.
Tick find_saved_tick(const FileHistory& file, const Operation& write, Tick loss) {
  Tick saved = kNever;
  for (const Operation* sync : file.operations) {
    if (sync->start > saved) break;
    if (sync->start < write.finish || (sync->kind != kSync && sync->kind != kClose) ||
        !sync->has_succeeded() || sync->session != write.session) {
      continue;
    }
    // A handle need not report a loss that may have preceded its open.
    if (sync->open->finish < std::max(write.start, loss)) saved = std::min(saved, sync->finish);
  }
  return saved;
}

Update make_write_update(const History& history, const FileHistory& file, const Operation& write) {
  Update update{&write, write.range, write.tag, write.start, write.finish, kNever, 0};
  if (!write.has_succeeded()) return update;
  const Tick loss = history.get_loss(write);
  update.saved = write.kind == kAppend ? write.finish : find_saved_tick(file, write, loss);
  update.loss = update.saved == kNever ? loss : kNever;
  update.hidden_intervals = history.list_hidden_intervals(write);
  return update;
}

Update make_truncate_update(const History& history, const Operation& truncate) {
  const Tick saved = truncate.has_succeeded() ? truncate.finish : kNever;
  const ByteRange range{truncate.size, truncate.kind == kExtend ? truncate.size : kMaxFileBytes};
  const Tick loss = truncate.has_succeeded() ? kNever : 0;
  return {&truncate, range, kHoleTag, truncate.start, history.get_effect_deadline(truncate),
          saved,     loss};
}

bool is_failed_append(const Update& update) {
  return update.operation != nullptr && update.operation->kind == kAppend &&
         !update.operation->has_succeeded();
}

// A failed append returns no offset. It lies between the least and the greatest possible file size.
ByteRange bound_failed_append(const FileHistory& file, const Update& append) {
  ByteRange sizes;
  uint64_t failed_append_bytes = 0;
  for (const Update& update : file.updates) {
    if (update.start > append.finish) break;
    if (is_failed_append(update)) {
      failed_append_bytes += update.operation->range.size();
      continue;
    }
    sizes.end = std::max(sizes.end, update.get_size());
    if (update.operation != nullptr && update.saved < append.start) {
      const uint64_t truncate_size = file.get_least_truncate_size(update.start, append.finish);
      sizes.begin = std::max(sizes.begin, std::min(update.get_size(), truncate_size));
    }
  }
  return {sizes.begin, sizes.end + failed_append_bytes};
}

// True if `other` may reach the servers after `tick`.
bool may_be_applied_after(const History& history, const Update& other, Tick tick) {
  if (other.finish > tick) return true;
  return !other.is_hole() && other.saved > tick &&
         history.get_next_suspension(*other.operation) < other.saved;
}

// Returns the first tick by which the writer has reported that it has nothing left to reclaim.
Tick find_reclaim_end(const History& history, const Update& write) {
  const Duration end_time =
      history.suspensions.at(write.operation->session).rbegin()->second.interval.end;
  const auto next =
      std::ranges::upper_bound(history.operations, end_time, {}, &Operation::start_time);
  return next == history.operations.end() ? kNever : next->start;
}

void mark_contested_ranges(const History& history, const FileHistory& file, Update& write) {
  const Tick suspension = history.get_next_suspension(*write.operation);
  if (suspension >= write.saved) return;
  const Tick reclaim_end = find_reclaim_end(history, write);
  for (const Update& other : file.updates) {
    if (other.operation != nullptr && other.start < reclaim_end &&
        (other.is_hole() || other.operation->session != write.operation->session) &&
        may_be_applied_after(history, other, suspension)) {
      write.contested_ranges.insert(other.range.intersect(write.range));
    }
  }
  if (write.contested_ranges.empty()) return;
  write.uncontested_loss = write.loss;
  if (write.operation->kind == kWrite && write.operation->has_succeeded()) {
    const Tick loss = std::min(history.get_loss(*write.operation), suspension);
    write.saved = find_saved_tick(file, *write.operation, loss);
    if (write.saved == kNever) write.loss = loss;
  }
}

}  // namespace

std::string Update::describe() const {
  if (operation == nullptr) return "the creation of the file";
  const char* state = saved != kNever ? "saved" : loss == kNever ? "unsaved" : "possibly lost";
  return fmt::format("{} ({})", operation->describe(), state);
}

uint64_t FileHistory::get_surviving_size(const Update& update, Tick tick) const {
  uint64_t size = kMaxFileBytes;
  for (const Update& truncate : truncates) {
    if (update.finish < truncate.start && truncate.saved < tick) {
      size = std::min(size, truncate.get_size());
    }
  }
  return size;
}

uint64_t FileHistory::get_least_truncate_size(Tick from, Tick to) const {
  uint64_t size = kMaxFileBytes;
  for (const Update& truncate : truncates) {
    if (from < truncate.finish && truncate.start < to) size = std::min(size, truncate.get_size());
  }
  return size;
}

std::map<InodeId, FileHistory> split_history(const History& history) {
  std::map<InodeId, FileHistory> files;
  for (const Operation& operation : history.operations) {
    if (operation.inode != 0) files[operation.inode].operations.push_back(&operation);
  }
  for (auto& [inode, file] : files) {
    file.updates.push_back({.range = kWholeFile});
    for (const Operation* operation : file.operations) {
      if (operation->kind == kWrite || operation->kind == kAppend) {
        file.updates.push_back(make_write_update(history, file, *operation));
      } else if (operation->kind == kTruncate || operation->kind == kExtend) {
        file.updates.push_back(make_truncate_update(history, *operation));
      }
    }
    std::ranges::copy_if(
        file.updates, std::back_inserter(file.truncates),
        [](const Update& update) { return update.is_hole() && !update.range.empty(); });
    for (Update& update : file.updates) {
      if (is_failed_append(update)) update.range = bound_failed_append(file, update);
    }
    for (Update& update : file.updates) {
      if (!update.is_hole()) mark_contested_ranges(history, file, update);
    }
  }
  return files;
}

}  // namespace seamfs::simulation
