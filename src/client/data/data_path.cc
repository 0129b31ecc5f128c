#include "client/data/data_path.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "shared/cluster/access_token.h"
#include "shared/common/callbacks.h"

namespace seamfs::client {

DataPath::DataPath(Runtime& runtime, Network& network, SessionView& session,
                   const ClientOptions& options, ClientStatistics& statistics)
    : session_(session),
      router_(runtime, network, session, *this),
      flusher_(runtime, router_, session, options.cache_bytes),
      budget_(runtime, options.cache_bytes, [this] { flusher_.flush_all(); }),
      gate_(runtime, router_, [this] { handle_renewal(); }),
      context_{
          runtime, session,    router_,       flusher_,          budget_,
          gate_,   statistics, read_streams_, learned_patterns_, options.proposes_random_strides},
      sizes_(runtime, router_, options.reads_saved_sizes),
      saved_reads_(context_),
      locks_(router_, flusher_),
      close_task_(runtime, [this] { close_unused_files(); }) {
  router_.get_fragment_client().set_access_token_source(
      std::bind_front(&DataPath::find_access_token, this));
}

void DataPath::handle_map_change() {
  if (router_.apply_map()) {
    flusher_.handle_route_change();
    sizes_.handle_route_change();
  }
  // An accepted loss replaces a group's bytes without a write, so no primary revokes the leases.
  for (const auto& [id, group] : session_.get_map().groups) {
    const Revision revision = group.loss().revision();
    if (revision != 0 && std::exchange(loss_revisions_[id], revision) != revision) {
      revoke_group_leases(id);
    }
  }
}

void DataPath::revoke_group_leases(GroupId group) {
  for (FileEntry& entry : std::views::values(files_)) {
    if (std::ranges::count(entry.file->get_layout().list_all_groups(), group) == 0) continue;
    ++entry.reference_count;
    entry.file->get_bands().handle_loss();
    entry.file->revoke(group, kWholeFile, [this, &entry] { release_file(entry); });
  }
}

void DataPath::report_lost_files() {
  for (const auto& [inode, entry] : files_) {
    entry.file->report_loss_to_session(
        {EIO, fmt::format("written bytes were lost: inode={}: session {} ended while they waited "
                          "for space",
                          inode, session_.get_id())});
  }
}

void DataPath::handle_renewal() {
  for (auto& [inode, entry] : files_) entry.file->get_writer().advance_waiters();
}

DataPath::FileEntry& DataPath::acquire_file(const FileLayout& layout) {
  FileEntry& entry = files_[layout.inode];
  if (!entry.file) {
    entry.file = std::make_unique<OpenFile>(context_, layout, sizes_, locks_);
    router_.get_links().acquire_file_groups(layout.list_all_groups());
    router_.set_idle_probing(true);
  } else if (is_write_token(layout.access_token)) {
    entry.file->set_access_token(layout.access_token);  // The access may have been extended.
  }
  ++entry.reference_count;
  return entry;
}

DataPath::FileEntry* DataPath::find_file(InodeId inode) {
  const auto entry = files_.find(inode);
  return entry != files_.end() ? &entry->second : nullptr;
}

bool DataPath::is_file_in_use(InodeId inode) const {
  return files_.contains(inode) || locks_.has_locks(inode);
}

void DataPath::release_file(FileEntry& entry) {
  if (--entry.reference_count > 0) return;
  unused_files_.push_back(entry.file->get_layout().inode);
  close_task_.request();
}

void DataPath::close_unused_files() {
  for (const InodeId inode : std::exchange(unused_files_, {})) {
    FileEntry* entry = find_file(inode);
    if (entry == nullptr || entry->reference_count > 0) continue;
    if (flusher_.has_unsaved_bytes(inode)) {
      ++entry->reference_count;
      flusher_.flush_range(inode, kWholeFile, std::nullopt,
                           [this, entry] { release_file(*entry); });
      continue;
    }
    entry->file->get_leases().release_in_all_groups(
        [](GroupId, const LeaseCache::Lease&) { return std::vector{kWholeFile}; });
    router_.get_links().send_lazy_requests(TimePoint::max());
    const FileLayout layout = entry->file->get_layout();
    files_.erase(inode);
    flusher_.close_file(inode);
    if (!locks_.has_locks(inode) || !locked_files_.try_emplace(inode, layout).second) {
      router_.get_links().release_file_groups(layout.list_all_groups());
    }
  }
  if (!locked_file_timer_.is_pending()) release_unlocked_files();
  router_.set_idle_probing(!files_.empty());
}

void DataPath::release_unlocked_files() {
  constexpr Duration kCheckInterval = std::chrono::seconds(5);
  std::erase_if(locked_files_, [this](const auto& entry) {
    if (locks_.has_locks(entry.first)) return false;
    router_.get_links().release_file_groups(entry.second.list_all_groups());
    return true;
  });
  if (locked_files_.empty()) return;
  locked_file_timer_.start(kCheckInterval, [this] { release_unlocked_files(); });
}

ClientStatistics DataPath::get_statistics() const {
  ClientStatistics statistics = context_.statistics;
  statistics.flush_requests = flusher_.get_request_count();
  statistics.cached_bytes = budget_.get_used_bytes();
  for (const auto& [inode, entry] : files_) {
    statistics.dirty_bytes += entry.file->get_unsaved_byte_count();
  }
  return statistics;
}

wire::DataPathReport DataPath::make_report() const {
  wire::DataPathReport report;
  report.set_is_isolated(router_.get_links().is_isolated());
  const auto is_reclaiming = [](const auto& entry) {
    return entry.second.file->get_reclaimer().is_active() && SEAMFS_RULE("L13.keep");
  };
  if (std::ranges::none_of(files_, is_reclaiming)) {
    report.set_reclaimed_generation(router_.get_lease_generation());
  }
  return report;
}

bool DataPath::has_lost_locks(const wire::Session& session) const {
  return std::ranges::any_of(session.suspensions(), [this](const wire::Suspension& suspension) {
    return suspension.lease_generation() > router_.get_lease_generation() &&
           std::ranges::any_of(suspension.unlocked_inodes(),
                               [this](InodeId inode) { return locks_.has_locks(inode); });
  });
}

// Revokes every lease. The flushes that this causes are refused, which hands the unsaved bytes to
// the files' reclaimers.
void DataPath::handle_suspension(const wire::Session& session) {
  if (has_lost_locks(session) && SEAMFS_RULE("L12.locks")) {
    SEAMFS_COVER("client.locks_lost");
    return session_.handle_refusal();
  }
  spdlog::info("session {} was suspended and reclaims its unsaved writes", session.id());
  router_.suspend_flushes();
  std::vector<std::pair<FileEntry*, GroupId>> revokes;
  for (FileEntry& entry : std::views::values(files_)) {
    for (const GroupId group : entry.file->get_layout().list_all_groups()) {
      revokes.emplace_back(&entry, group);
    }
  }
  const auto start_revoke = [&](size_t index, Callback<void> callback) {
    FileEntry& entry = *revokes[index].first;
    ++entry.reference_count;
    entry.file->revoke(revokes[index].second, kWholeFile,
                       [this, &entry, callback = std::move(callback)]() mutable {
                         release_file(entry);
                         callback({});
                       });
  };
  join_all<void>(
      revokes.size(), start_revoke,
      [this, generation = session.lease_generation()](const auto& /*results*/) {
        context_.runtime.defer(scope_.bind([this, generation] { resume_session(generation); }));
      });
}

void DataPath::resume_session(uint64_t lease_generation) {
  router_.resume_session(lease_generation);
  for (auto& [inode, entry] : files_) entry.file->get_reclaimer().send_requests();
}

void DataPath::fill_report(GroupId group, wire::LeaseReport& report) {
  for (const auto& [inode, entry] : files_) entry.file->get_leases().fill_report(group, report);
  locks_.fill_report(group, report);
  for (const wire::Lease& lease : report.leases()) {
    add_access_token(lease.inode(), find_access_token(lease.inode()), report);
  }
}

uint64_t DataPath::find_access_token(InodeId inode) const {
  const auto entry = files_.find(inode);
  return entry != files_.end() ? entry->second.file->get_layout().access_token : 0;
}

void DataPath::handle_lookup_revoke(InodeId inode, ByteRange range) {
  FileEntry* entry = find_file(inode);
  if (entry != nullptr && SEAMFS_RULE("L15.drop")) entry->file->get_reader().drop_prefetched(range);
}

void DataPath::handle_refused_overwrite(InodeId inode, ByteRange range) {
  if (FileEntry* entry = find_file(inode)) entry->file->record_refused_overwrite(range);
}

void DataPath::handle_callback(const wire::DataResponse& response) {
  const wire::Callback& callback = response.callback();
  const GroupId group = response.group();
  const InodeId inode = response.inode();
  const CallbackKey key{group, router_.get_route(group).version, callback.id()};
  if (running_callbacks_.insert(key).second) {
    const bool is_revoke = callback.kind() == wire::Callback::REVOKE;
    ++(is_revoke ? context_.statistics.revokes : context_.statistics.callbacks);
    FileEntry* entry = find_file(inode);
    if (entry != nullptr) ++entry->reference_count;
    Task complete = [this, key, inode, entry] {
      running_callbacks_.erase(key);
      send_callback_reply(key, inode, true);
      if (entry != nullptr) release_file(*entry);
    };
    const ByteRange range = decode_range(callback.range()).intersect(kWholeFile);
    if (entry == nullptr || range.empty()) {
      complete();
    } else if (is_revoke) {
      entry->file->get_leases().record_early_revoke(callback.lease_id(), range);
      entry->file->revoke(group, range, std::move(complete));
    } else if (callback.skips_refused_bytes()) {
      flusher_.get_space_waiter().wait_while_space_remains(
          inode,
          [&](Task task) {
            flusher_.flush_for_reader(inode, range, group, /*is_poll=*/false, std::move(task));
          },
          [complete = std::move(complete)](const Status& /*status*/) mutable { complete(); });
    } else {
      flusher_.flush_for_reader(inode, range, group, callback.is_for_poll(), std::move(complete));
    }
  }
  if (running_callbacks_.contains(key)) send_callback_reply(key, inode, false);
  if (callback.has_truncated_range()) {
    // The primary of another group may not have frozen the range yet, and would serve stale bytes.
    flusher_.drop_refused_bytes(inode, callback.truncated_range().begin(), group);
  }
}

// After a report, the primary repeats the callbacks that it still needs (L8).
void DataPath::send_callback_reply(CallbackKey key, InodeId inode, bool is_complete) {
  const auto [group, route_version, id] = key;
  if (router_.get_route(group).version != route_version) return;
  wire::DataRequest request = make_request(group, inode);
  request.mutable_callback_reply()->set_id(id);
  request.mutable_callback_reply()->set_is_complete(is_complete);
  router_.notify(std::move(request));
}

}  // namespace seamfs::client
