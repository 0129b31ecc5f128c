#include "client/data/data_path.h"

namespace seamfs::client {

DataPath::DataPath(Runtime& runtime, Network& network, SessionView& session,
                   const ClientOptions& options, ClientStatistics& statistics)
    : router_(runtime, network, session, *this),
      flusher_(runtime, router_, session),
      budget_(runtime, options.cache_bytes, [this] { flusher_.flush_all(); }),
      gate_(runtime, router_, [this] { handle_renewal(); }),
      context_{runtime, router_,    flusher_,      budget_,
               gate_,   statistics, read_streams_, learned_patterns_},
      sizes_(runtime, router_),
      saved_reads_(context_),
      locks_(router_, flusher_),
      close_task_(runtime, [this] { close_unused_files(); }) {}

void DataPath::handle_map_change() {
  if (!router_.apply_map()) return;
  flusher_.handle_route_change();
  sizes_.handle_route_change();
}

void DataPath::handle_renewal() {
  for (auto& [inode, entry] : files_) entry.file->get_writer().advance_waiters();
}

DataPath::FileEntry& DataPath::acquire_file(const FileLayout& layout) {
  FileEntry& entry = files_[layout.inode];
  if (!entry.file) {
    entry.file = std::make_unique<OpenFile>(context_, layout, sizes_, locks_);
    router_.use_groups(layout.list_all_groups());
    router_.set_idle_probing(true);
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
    router_.send_lazy_releases(TimePoint::max());
    files_.erase(inode);
  }
  router_.set_idle_probing(!files_.empty());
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

void DataPath::fill_report(GroupId group, wire::LeaseReport& report) {
  for (const auto& [inode, entry] : files_) entry.file->get_leases().fill_report(group, report);
  locks_.fill_report(group, report);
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
    } else {
      flusher_.flush_range(inode, range, group, std::move(complete));
    }
  }
  if (running_callbacks_.contains(key)) send_callback_reply(key, inode, false);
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
