#include "server/service/read_service.h"

#include "server/service/extent_listing.h"
#include "server/service/lost_ranges.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// What an extent list in progress counts against its connection's read budget.
constexpr uint64_t kListingBytes = 256 * kKiB;

bool has_mode(const Request& request, wire::ReadRequest::Mode mode) {
  return request.message.has_read() && request.message.read().mode() == mode;
}

ByteRange get_range(const Request& request) {
  const wire::DataRequest& message = request.message;
  const auto& range = message.has_read() ? message.read().range() : message.list_extents().range();
  return decode_range(range).intersect(kWholeFile);
}

ChunkId get_chunk(const Request& request) {
  return {request.message.group(), request.get_inode(), get_chunk_index(get_range(request).begin)};
}

// Also false if the answer would have to wait for the index.
bool has_version(Store& store, ChunkId chunk, Version expected_version) {
  Version version;
  return store.can_query([&] { version = store.get_chunk_version(chunk); }) &&
         version == expected_version;
}

bool needs_lease(const Request& request) {
  return request.message.read().is_lease_requested() ||
         has_mode(request, wire::ReadRequest::READ_AHEAD);
}

}  // namespace

ReadService::ReadService(GroupContext& group, CallbackTracker& callbacks, LeaseService& leases)
    : group_(group), leases_(leases), flush_rounds_(group, callbacks) {}

void ReadService::handle_request(Request request) {
  const auto [entry, is_new] =
      reads_.try_emplace({request.connection->get_id(), request.message.request_id()});
  if (!is_new) {
    request.fail(make_error(EINVAL, "request ID {} is in use", entry->first.second).error());
    return;
  }
  request.release_byte_charges();
  Read& read = entry->second;
  read.serial_number = ++last_serial_number_;
  read.needs_flush = has_mode(request, wire::ReadRequest::COHERENT) ||
                     request.message.list_extents().is_coherent();
  read.request = std::move(request);
  continue_read(read);
}

void ReadService::advance() {
  while (!ready_.empty() && group_.can_serve()) {
    continue_read(reads_.at(ready_.extract(ready_.begin()).value()));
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
  entry->second.request.fail({ECANCELED, "request was cancelled"});
  erase(entry->second);
}

void ReadService::drop_connection(ConnectionId connection) {
  auto entry = reads_.lower_bound({connection, 0});
  while (entry != reads_.end() && entry->first.first == connection) erase((entry++)->second);
}

void ReadService::fail_deleted_files(const RangeSet& inodes) {
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const Read& read = (entry++)->second;
    const InodeId inode = read.request.get_inode();
    if (!inodes.contains_value(inode)) continue;
    read.request.fail(make_deleted_file_error(inode));
    erase(read);
  }
}

ReadService::Reference ReadService::make_reference(const Read& read) {
  return {{read.request.connection->get_id(), read.request.message.request_id()},
          read.serial_number};
}

ReadService::Read* ReadService::find(Reference reference) {
  const auto entry = reads_.find(reference.key);
  const bool exists =
      entry != reads_.end() && entry->second.serial_number == reference.serial_number;
  return exists ? &entry->second : nullptr;
}

Task ReadService::make_continuation(const Read& read) {
  return group_.bind_to_lifetime([this, reference = make_reference(read)] { resume(reference); });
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
  const Request& request = read.request;
  if (request.is_abandoned()) {
    erase(read);
  } else if (has_mode(request, wire::ReadRequest::READ_AHEAD) &&
             !group_.can_grant(request.get_inode())) {
    wire::DataResponse response;
    response.mutable_read();
    request.respond(std::move(response));
    erase(read);
  } else if (group_.is_frozen(request.get_inode()) ||
             (read.needs_flush && group_.must_reads_await_report(request.get_inode()))) {
    blocked_.insert(make_reference(read).key);
  } else if (!flush_holders(read) || !load_index(read) || suspend_if_incomplete(read)) {
    return;
  } else if (!request.connection->has_read_budget()) {
    request.connection->wait_for_read_budget(make_continuation(read));
  } else if (request.message.has_read()) {
    start_store_read(read);
  } else {
    start_listing(read);
  }
}

bool ReadService::flush_holders(Read& read) {
  if (!read.needs_flush || !SEAMFS_RULE("L3")) return true;
  const Request& request = read.request;
  const ByteRange range = get_range(request);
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
  for (const SessionId holder : holders) {
    flush_rounds_.request_flush(holder, access.inode, range,
                                [this, reference = make_reference(read)] {
                                  Read* waiting = find(reference);
                                  if (waiting == nullptr) return;
                                  if (--waiting->awaited_holder_count == 0) resume(reference);
                                });
  }
  return holders.empty();
}

bool ReadService::load_index(const Read& read) {
  const Request& request = read.request;
  Store& store = group_.server.store;
  const ChunkId chunk = get_chunk(request);
  const auto on_loaded =
      group_.bind_to_lifetime([this, reference = make_reference(read)] { resume(reference); });
  if (request.message.has_read()) {
    return store.query_or_load(
        [&store, chunk, range = get_range(request)] { store.prefetch_chunk(chunk, range); },
        on_loaded);
  }
  return store.query_or_load(
      [&store, chunk, listing = request.message.list_extents()] {
        list_extents(store, chunk.group, chunk.inode, listing);
      },
      on_loaded);
}

bool ReadService::suspend_if_incomplete(Read& read) {
  const Request& request = read.request;
  if (!has_mode(request, wire::ReadRequest::WAIT)) return false;
  read.awaited_offset =
      find_first_hole(group_.server.store, get_chunk(request), get_range(request));
  if (!read.awaited_offset) return false;
  waiting_reads_.insert({request.get_inode(), *read.awaited_offset, make_reference(read).key});
  return true;
}

void ReadService::start_store_read(Read& read) {
  const Request& request = read.request;
  const ChunkId chunk = get_chunk(request);
  const ByteRange range = get_range(request);
  const Version version =
      needs_lease(request) ? group_.server.store.get_chunk_version(chunk) : Version{};
  auto finish = [this, reference = make_reference(read), version,
                 charge = request.connection->charge_read(range.size())](Result<ChunkData> data) {
    const Status status = data ? Status() : std::unexpected(data.error());
    if (Read* finished = check_result(reference, status)) {
      finish_store_read(*finished, version, std::move(data->extents));
    }
  };
  group_.server.replicator.read(chunk, range, group_.bind_to_lifetime(std::move(finish)));
}

void ReadService::finish_store_read(Read& read, Version version, ExtentList extents) {
  const Request& request = read.request;
  // A read that waited for a repair may see a later truncation.
  if (has_mode(request, wire::ReadRequest::WAIT) &&
      count_bytes(extents) != get_range(request).size()) {
    resume(make_reference(read));
    return;
  }
  wire::DataResponse response;
  wire::ReadReply& reply = *response.mutable_read();
  const bool is_read_ahead = has_mode(request, wire::ReadRequest::READ_AHEAD);
  if (!is_read_ahead) {
    const Status status =
        check_read_for_loss(group_.server.map, get_chunk(request), get_range(request), extents);
    if (!status) {
      request.fail(status.error());
      return erase(read);
    }
  }
  // A lease promises that the bytes are current, and a flush may have passed this read.
  if (needs_lease(request) && group_.can_serve() &&
      (has_version(group_.server.store, get_chunk(request), version) ||
       !SEAMFS_RULE("L3.version"))) {
    leases_.grant_read_lease(request, is_read_ahead, extents, reply);
  } else if (is_read_ahead) {
    extents.clear();
  }

  wire::TargetStatistics& counters = group_.server.counters;
  counters.set_reads_total(counters.reads_total() + 1);
  counters.set_read_bytes_total(counters.read_bytes_total() + count_bytes(extents));
  BufferList payload;
  encode_extents(extents, reply.mutable_extents(), payload);
  request.respond(std::move(response), std::move(payload));
  erase(read);
}

void ReadService::start_listing(Read& read) {
  const Request& request = read.request;
  wire::DataResponse response;
  *response.mutable_extent_list() = list_extents(
      group_.server.store, group_.id, request.get_inode(), request.message.list_extents());
  response.mutable_extent_list()->set_has_accepted_loss(
      get_range(request).begin < group_.server.map.get_lost_end(group_.id, request.get_inode()));
  auto finish = [this, reference = make_reference(read), response = std::move(response),
                 charge = request.connection->charge_read(kListingBytes)](Status status) mutable {
    if (const Read* finished = check_result(reference, status)) {
      finished->request.respond(std::move(response));
      erase(*finished);
    }
  };
  group_.server.replicator.wait_for_commit(group_.id, group_.bind_to_lifetime(std::move(finish)));
}

ReadService::Read* ReadService::check_result(Reference reference, const Status& result) {
  Read* read = find(reference);
  if (read == nullptr || (result && !read->request.is_abandoned())) return read;
  // After ECANCELED the client resends the request to the next primary.
  if (!result && result.error().code != ECANCELED) read->request.fail(result.error());
  erase(*read);
  return nullptr;
}

void ReadService::erase(const Read& read) {
  const Key key = make_reference(read).key;
  if (read.awaited_offset) {
    waiting_reads_.erase({read.request.get_inode(), *read.awaited_offset, key});
  }
  blocked_.erase(key);
  ready_.erase(key);
  reads_.erase(key);
}

}  // namespace seamfs::server
