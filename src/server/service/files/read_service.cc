#include "server/service/files/read_service.h"

#include <array>

#include "server/replication/truncate_record.h"
#include "server/service/files/extent_listing.h"
#include "server/service/files/lost_ranges.h"
#include "shared/common/extent_checks.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/lookup.h"

namespace seamfs::server {
namespace {

// What an extent list in progress counts against its connection's read budget.
constexpr uint64_t kListingBytes = 256 * kKiB;
// A range with more extents is read in steps by the store.
constexpr size_t kMaxIndexExtentCount = 64;
// The index entries of this many ranges fit in the first-level cache.
constexpr int kPrefetchedRangeCount = 48;

// Also false if the answer would have to wait for the index.
bool has_version(Store& store, ChunkId chunk, Version expected_version) {
  return store.try_query([&] { return store.get_chunk_version(chunk); }) == expected_version;
}

Error make_cancel_error() { return {ECANCELED, "request was cancelled"}; }

void count_read(const ExtentList& extents, wire::TargetStatistics& counters) {
  counters.set_reads_total(counters.reads_total() + 1);
  counters.set_read_bytes_total(counters.read_bytes_total() + count_bytes(extents));
}

}  // namespace

ChunkId ReadService::Read::get_chunk() const {
  return {request->message.group(), request->get_inode(), get_chunk_index(range.begin)};
}

bool ReadService::Read::needs_read_lease() const {
  return request->message.read().is_lease_requested();
}

ReadService::ReadService(GroupContext& group, CallbackTracker& callbacks, LeaseService& leases)
    : group_(group),
      leases_(leases),
      flush_rounds_(group, callbacks, FlushRounds::Purpose::kRead),
      poll_rounds_(group, callbacks, FlushRounds::Purpose::kPoll) {
  leases_.set_release_observer(std::bind_front(&ReadService::handle_release, this));
}

void ReadService::handle_request(Request request) {
  request.release_byte_charges();
  request.count_charge = {};
  const std::unique_ptr<const wire::LookupRequest> lookup(request.message.release_lookup());
  const auto shared = std::make_shared<const Request>(std::move(request));
  const wire::DataRequest& message = shared->message;
  if (lookup) return start_lookup(shared, *lookup);
  const auto& range = message.has_read() ? message.read().range() : message.list_extents().range();
  start_read(shared, message.request_id(), decode_range(range).intersect(kWholeFile),
             message.read().mode());
}

void ReadService::start_lookup(const std::shared_ptr<const Request>& request,
                               const wire::LookupRequest& lookup) {
  Store& store = group_.server.store;
  std::array<ByteRange, kPrefetchedRangeCount> ranges;
  for (int first = 0; first < lookup.id_offsets_size(); first += kPrefetchedRangeCount) {
    const int count = std::min(lookup.id_offsets_size() - first, kPrefetchedRangeCount);
    for (int index = 0; index < count; ++index) {
      ranges[index] = get_lookup_range(lookup, first + index);
    }
    if (count > 1) {
      std::ignore = store.can_query([&] {
        store.prefetch_memory(group_.id, request->get_inode(), std::span(ranges).first(count));
      });
    }
    for (int index = 0; index < count; ++index) {
      start_read(request, request->message.request_id() + lookup.id_offsets(first + index),
                 ranges[index], lookup.mode());
    }
  }
}

void ReadService::start_read(const std::shared_ptr<const Request>& request, uint64_t request_id,
                             ByteRange range, wire::ReadRequest::Mode mode) {
  const Key key{request->connection->get_id(), request_id};
  const auto [entry, is_new] = reads_.try_emplace(key);
  if (!is_new) {
    wire::DataResponse response;
    encode_error({EINVAL, fmt::format("request ID {} is in use", request_id)},
                 response.mutable_error());
    return request->respond_to_read(request_id, std::move(response));
  }
  Read& read = entry->second;
  read = {request, key, ++last_serial_number_, range, mode, request->connection->charge_request()};
  if (mode == wire::ReadRequest::PREFETCH) read.arrival_time = group_.server.runtime.get_time();
  read.needs_flush = read.is_listing()
                         ? request->message.list_extents().is_coherent()
                         : mode == wire::ReadRequest::COHERENT || mode == wire::ReadRequest::POLL;
  continue_read(read);
}

void ReadService::process_waiters() {
  for (const Key& key : std::exchange(ready_, {})) {
    if (const auto entry = reads_.find(key); entry != reads_.end()) continue_read(entry->second);
  }
}

void ReadService::handle_flush(InodeId inode, ByteRange range) {
  auto entry = waiting_reads_.lower_bound({inode, range.begin, {}});
  for (; entry != waiting_reads_.end() && *entry < std::tuple(inode, range.end, Key{});
       entry = waiting_reads_.erase(entry)) {
    const Key& key = std::get<Key>(*entry);
    reads_.at(key).awaited_offset.reset();
    ready_.insert(key);
    group_.schedule_advance();
  }
}

void ReadService::wake_blocked() {
  if (blocked_.empty()) return;
  ready_.merge(blocked_);
  group_.schedule_advance();
}

void ReadService::cancel(const Request& cancel_request) {
  const auto entry = reads_.find(
      {cancel_request.connection->get_id(), cancel_request.message.cancel().request_id()});
  if (entry == reads_.end()) return;
  Read& read = entry->second;
  if (cancel_request.message.cancel().is_wait_only() && !read.awaited_offset &&
      !blocked_.contains(read.key)) {
    read.may_wait = false;
  } else {
    fail(read, make_cancel_error());
  }
}

void ReadService::drop_connection(ConnectionId connection) {
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const Read& read = (entry++)->second;
    if (read.key.first == connection) erase(read);
  }
}

void ReadService::fail_deleted_files(const RangeSet& inodes) {
  absl::btree_set<Key> keys;
  for (const auto& [key, read] : reads_) {
    if (inodes.contains_value(read.request->get_inode())) keys.insert(key);
  }
  for (const Key& key : keys) {
    const Read& read = reads_.at(key);
    fail(read, make_deleted_file_error(read.request->get_inode()));
  }
}

ReadService::Read* ReadService::find(Reference reference) {
  const auto entry = reads_.find(reference.key);
  const bool exists =
      entry != reads_.end() && entry->second.serial_number == reference.serial_number;
  return exists ? &entry->second : nullptr;
}

Task ReadService::make_continuation(const Read& read) {
  return group_.scope.bind([this, reference = make_reference(read)] { resume(reference); });
}

void ReadService::resume(Reference reference) {
  Read* read = find(reference);
  if (read == nullptr) return;
  if (group_.can_serve()) {
    continue_read(*read);
  } else {
    ready_.insert(reference.key);
    group_.schedule_advance();
  }
}

void ReadService::continue_read(Read& read) {
  const Request& request = *read.request;
  const InodeId inode = request.get_inode();
  if (request.is_abandoned()) {
    erase(read);
  } else if (read.range.end > group_.get_unfrozen_range(inode).end ||
             (read.needs_flush && group_.must_reads_await_report(inode)) ||
             (read.needs_lookup_lease() && !group_.can_grant(inode) && SEAMFS_RULE("L15.grace"))) {
    if (!read.may_wait) return fail(read, make_cancel_error());
    blocked_.insert(read.key);
    announce_deferral(read);
  } else if (!flush_holders(read) || !crop_to_unleased_prefix(read) || !load_index(read) ||
             answer_or_suspend(read)) {
    return;
  } else if (!request.connection->has_read_budget()) {
    request.connection->wait_for_read_budget(make_continuation(read));
  } else if (!read.is_listing()) {
    start_store_read(read);
  } else {
    start_listing(read);
  }
}

bool ReadService::flush_holders(Read& read) {
  if (!read.needs_flush || !SEAMFS_RULE("L3")) return true;
  const Request& request = *read.request;
  const ByteRange range = read.range;
  std::vector<SessionId> holders;
  const Access access{request.get_session(), request.get_inode(), false};
  for (const Lease* lease : leases_.get_table().list_conflicts(access, range)) {
    if (holders.empty() || holders.back() != lease->key.session) {
      holders.push_back(lease->key.session);
    }
  }
  std::erase_if(holders, [this](SessionId holder) { return group_.is_out_of_contact(holder); });
  if (!holders.empty() && !std::exchange(read.is_paced, true)) {
    const Duration delay = request.connection->reserve_callbacks(holders.size());
    if (delay > Duration::zero()) {
      SEAMFS_COVER("server.callback_paced");
      group_.server.runtime.schedule(delay, make_continuation(read));
      return false;
    }
  }
  read.needs_flush = false;
  read.awaited_holder_count = holders.size();
  FlushRounds& rounds = read.mode == wire::ReadRequest::POLL ? poll_rounds_ : flush_rounds_;
  for (const SessionId holder : holders) {
    rounds.request_flush(holder, access.inode, range, [this, reference = make_reference(read)] {
      Read* waiting = find(reference);
      if (waiting == nullptr) return;
      if (--waiting->awaited_holder_count == 0) resume(reference);
    });
  }
  return holders.empty();
}

bool ReadService::load_index(const Read& read) {
  const Request& request = *read.request;
  Store& store = group_.server.store;
  const ChunkId chunk = read.get_chunk();
  const auto on_loaded =
      group_.scope.bind([this, reference = make_reference(read)] { resume(reference); });
  if (!read.is_listing()) {
    return store.query_or_load(
        [&store, chunk, range = read.range] { store.prefetch_chunk(chunk, range); }, on_loaded);
  }
  return store.query_or_load(
      [&store, chunk, listing = request.message.list_extents()] {
        list_extents(store, chunk.group, chunk.inode, listing);
      },
      on_loaded);
}

bool ReadService::suspend_if_incomplete(Read& read) {
  if (read.mode != wire::ReadRequest::WAIT && !read.needs_lookup_lease()) return false;
  const auto hole = find_first_hole(group_.server.store, read.get_chunk(), read.range);
  if (!hole) return false;
  if (read.needs_lookup_lease() && *hole > read.range.begin) {
    read.range.end = *hole;
    return false;
  }
  if (!read.may_wait) {
    fail(read, make_cancel_error());
    return true;
  }
  read.awaited_offset = hole;
  waiting_reads_.insert({read.request->get_inode(), *hole, read.key});
  announce_deferral(read);
  return true;
}

bool ReadService::crop_to_unleased_prefix(Read& read) {
  if (!read.needs_lookup_lease() || !SEAMFS_RULE("L15.unheld")) return true;
  const Access access{read.request->get_session(), read.request->get_inode(), false};
  ByteRange prefix = read.range;
  for (const Lease* lease : leases_.get_table().list_conflicts(access, read.range)) {
    if (const auto run = lease->region.find_first(prefix)) prefix.end = run->begin;
    if (!prefix.empty()) continue;
    read.awaited_lease = lease->key;
    reads_awaiting_release_.insert({lease->key, read.range.begin, read.key});
    announce_deferral(read);
    return false;
  }
  read.range = prefix;
  return true;
}

bool ReadService::grant_lookup_lease(Read& read) {
  if (!read.needs_lookup_lease()) return true;
  const Duration wait_time = group_.server.runtime.get_time() - read.arrival_time;
  if (!leases_.try_grant_lookup_lease(*read.request, read.range)) {
    decline(read);
    return false;
  }
  read.lookup_lease_ms = (wait_time + kLookupLeaseDuration) / std::chrono::milliseconds(1);
  return true;
}

void ReadService::announce_deferral(Read& read) {
  if (read.mode != wire::ReadRequest::PREFETCH || std::exchange(read.is_deferred, true)) return;
  SEAMFS_COVER("server.prefetch_deferred");
  wire::DataResponse response;
  response.set_is_deferred(true);
  read.request->respond_to_read(read.key.second, std::move(response));
}

void ReadService::handle_release(LeaseKey lease, ByteRange range) {
  auto entry = reads_awaiting_release_.lower_bound({lease, range.begin, {}});
  for (; entry != reads_awaiting_release_.end() && *entry < std::tuple(lease, range.end, Key{});
       entry = reads_awaiting_release_.erase(entry)) {
    const Key& key = std::get<Key>(*entry);
    reads_.at(key).awaited_lease.reset();
    ready_.insert(key);
    group_.schedule_advance();
  }
}

bool ReadService::answer_or_suspend(Read& read) {
  if (!read.needs_lookup_lease()) return answer_from_index(read) || suspend_if_incomplete(read);
  return suspend_if_incomplete(read) || !grant_lookup_lease(read) || answer_from_index(read);
}

bool ReadService::answer_from_index(Read& read) {
  if (read.is_listing()) return false;
  Store& store = group_.server.store;
  const ChunkId chunk = read.get_chunk();
  if (read.range.size() > kMaxExtentBytes) {
    const auto written = store.list_written_ranges(chunk, read.range, kMaxIndexExtentCount);
    if (written.empty() || written.back().range.end != read.range.end) return false;
  }
  ChunkData references = store.list_references(chunk, read.range);
  if (!is_range_covered(read.range, references.extents)) return false;
  if (references.extents.size() > kMaxIndexExtentCount) return false;
  if (!check_read_for_stale_bytes(group_.server.map, chunk, references)) return false;
  SEAMFS_COVER("server.read_from_index");
  if (references.version > group_.server.replicator.get_committed_version(group_.id) &&
      SEAMFS_RULE("R1.lookup")) {
    await_commit(read, std::move(references));
  } else {
    finish_read(read, references.version, std::move(references.extents));
  }
  return true;
}

void ReadService::await_commit(const Read& read, ChunkData references) {
  auto uncommitted = last_uncommitted_.lock();
  if (!uncommitted || uncommitted->version < references.version) {
    uncommitted = std::make_shared<UncommittedReplies>(UncommittedReplies{references.version});
    last_uncommitted_ = uncommitted;
    group_.server.replicator.wait_for_commit(
        group_.id, group_.scope.bind([this, uncommitted](const Status& status) {
          for (auto& [reference, data] : std::exchange(uncommitted->replies, {})) {
            if (Read* finished = check_result(reference, status)) {
              finish_read(*finished, data.version, std::move(data.extents));
            }
          }
        }));
  }
  uncommitted->replies.emplace_back(make_reference(read), std::move(references));
}

void ReadService::start_store_read(Read& read) {
  const Request& request = *read.request;
  const ChunkId chunk = read.get_chunk();
  const ByteRange range = read.range;
  const Version version =
      read.needs_read_lease() ? group_.server.store.get_chunk_version(chunk) : Version{};
  auto finish = [this, reference = make_reference(read), chunk, version,
                 charge = request.connection->charge_read(range.size())](Result<ChunkData> data) {
    const Status status = data ? check_read_for_stale_bytes(group_.server.map, chunk, *data)
                               : std::unexpected(data.error());
    if (Read* finished = check_result(reference, status)) {
      finish_read(*finished, version, std::move(data->extents));
    }
  };
  group_.server.replicator.read(chunk, range, group_.scope.bind(std::move(finish)));
}

void ReadService::finish_read(Read& read, Version version, ExtentList extents) {
  const Request& request = *read.request;
  check_extent_order(request.get_inode(), read.range, extents);
  // A read that waited for a repair may see a later truncation.
  if (read.mode == wire::ReadRequest::WAIT && count_bytes(extents) != read.range.size()) {
    resume(make_reference(read));
    return;
  }
  const Status status =
      check_read_for_loss(group_.server.map, group_.server.replicator.get_findings(group_.id),
                          read.get_chunk(), read.range, extents);
  if (!status) return fail(read, status.error());
  if (extents.size() == 1 && extents.front().is_reference() &&
      extents.front().get_range() == read.range && !read.needs_read_lease()) {
    count_read(extents, group_.server.counters);
    request.connection->send_reference(request.message, read.key.second, extents.front(),
                                       read.lookup_lease_ms, /*is_lazy=*/read.is_deferred);
    return erase(read);
  }
  wire::DataResponse response;
  wire::ReadReply& reply = *response.mutable_read();
  reply.set_lookup_lease_ms(read.lookup_lease_ms);
  if (count_bytes(extents) < read.range.size() && !group_.is_frozen(request.get_inode())) {
    reply.set_thaw_revision(group_.server.get_thaw_revision(request.get_inode()));
  }
  // A lease promises that the bytes are current, and a flush may have passed this read.
  if (read.needs_read_lease() && group_.can_serve() &&
      (has_version(group_.server.store, read.get_chunk(), version) || !SEAMFS_RULE("L3.version"))) {
    leases_.grant_read_lease(request, extents, reply);
  }

  count_read(extents, group_.server.counters);
  BufferList payload;
  encode_extents(extents, reply.mutable_extents(), payload);
  respond(read, std::move(response), std::move(payload));
}

void ReadService::start_listing(Read& read) {
  const Request& request = *read.request;
  wire::DataResponse response;
  ServerContext& server = group_.server;
  const InodeId inode = request.get_inode();
  const wire::ExtentListRequest& body = request.message.list_extents();
  wire::ExtentListReply& list = *response.mutable_extent_list() =
      list_extents(server.store, group_.id, inode, body);
  const replication::FindingList& findings = server.replicator.get_findings(group_.id);
  list.set_has_accepted_loss(read.range.begin < server.map.get_lost_end(group_.id, inode) ||
                             findings.has_missing_bytes(inode, read.range));
  if (findings.covers_file(inode) || server.store.get_statistics().damaged_segment_count > 0) {
    for (auto& entry : *list.mutable_entries()) entry.set_may_be_unreadable(true);
  }
  if (list.has_changes()) {
    encode_version(server.replicator.get_committed_version(group_.id),
                   list.mutable_changes()->mutable_watermark());
  }
  if (body.base_revision() != 0) {
    const replication::TruncateRecord record(
        server.store.get_file_state(group_.id, inode).metadata);
    if (const auto size = record.find_min_size(body.base_revision())) {
      list.set_min_truncation_size(*size);
    }
  }
  auto finish = [this, reference = make_reference(read), response = std::move(response),
                 charge = request.connection->charge_read(kListingBytes)](Status status) mutable {
    if (const Read* finished = check_result(reference, status)) {
      respond(*finished, std::move(response));
    }
  };
  group_.server.replicator.wait_for_commit(group_.id, group_.scope.bind(std::move(finish)));
}

ReadService::Read* ReadService::check_result(Reference reference, const Status& result) {
  Read* read = find(reference);
  if (read == nullptr || (result && !read->request->is_abandoned())) return read;
  // After ECANCELED the client resends the request to the next primary.
  if (!result && result.error().code != ECANCELED) {
    fail(*read, result.error());
  } else {
    erase(*read);
  }
  return nullptr;
}

void ReadService::decline(const Read& read) {
  wire::DataResponse response;
  response.mutable_read();
  respond(read, std::move(response));
}

void ReadService::respond(const Read& read, wire::DataResponse response, BufferList payload) {
  // One release may complete prefetches of many clients, and no read waits for them.
  read.request->respond_to_read(read.key.second, std::move(response), std::move(payload),
                                /*is_lazy=*/read.is_deferred);
  erase(read);
}

void ReadService::fail(const Read& read, const Error& error) {
  wire::DataResponse response;
  encode_error(error, response.mutable_error());
  respond(read, std::move(response));
}

void ReadService::erase(const Read& read) {
  const Key key = read.key;
  if (read.awaited_offset) {
    waiting_reads_.erase({read.request->get_inode(), *read.awaited_offset, key});
  }
  if (read.awaited_lease)
    reads_awaiting_release_.erase({*read.awaited_lease, read.range.begin, key});
  blocked_.erase(key);
  ready_.erase(key);
  reads_.erase(key);
}

}  // namespace seamfs::server
