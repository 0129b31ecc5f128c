// Connection and open files. The namespace calls are in client_namespace.cc.
#include "client/filesystem/client.h"

#include <sys/stat.h>

#include <functional>

#include "client/filesystem/directory_prefetcher.h"
#include "client/filesystem/inode_cache.h"
#include "client/filesystem/inode_reader.h"
#include "client/filesystem/lock_confirmer.h"
#include "client/filesystem/prefetched_files.h"
#include "client/filesystem/session_manager.h"
#include "client/filesystem/set_id_remover.h"
#include "shared/common/callbacks.h"
#include "shared/common/survey_layout.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/extended_attributes.h"

namespace seamfs {
namespace {

std::optional<SurveyLayout> find_survey_layout(const wire::Inode& file) {
  const std::string* value = find_extended_attribute(file, kSurveyAttributeName);
  if (value == nullptr) return std::nullopt;
  const auto layout = parse_survey_layout(*value);
  return layout ? std::optional(*layout) : std::nullopt;
}

}  // namespace

FileLayout get_file_layout(const wire::Inode& inode) { return decode_layout(inode.layout()); }

Client::Client(Runtime& runtime, Network& network, ClientOptions options)
    : runtime_(runtime),
      node_name_(options.node_name.substr(0, kMaxNodeNameBytes)),
      calling_process_{options.process_id, options.uid},
      sessions_(std::make_unique<SessionManager>(runtime, network, std::move(options))),
      inodes_(sessions_->get_inodes()),
      inode_reader_(std::make_unique<InodeReader>(runtime, *this, inodes_)),
      locks_(std::make_unique<LockConfirmer>(*sessions_, inodes_, *inode_reader_)),
      set_id_remover_(std::make_unique<SetIdRemover>(runtime, *this, inodes_, *inode_reader_)),
      prefetched_files_(std::make_unique<PrefetchedFiles>(runtime, *this, inodes_)),
      prefetcher_(std::make_unique<DirectoryPrefetcher>(runtime, *prefetched_files_)),
      disconnect_timer_(runtime) {}

Client::~Client() = default;

void Client::connect(Callback<void> callback) { sessions_->start(std::move(callback)); }

void Client::disconnect(Callback<void> callback) {
  SEAMFS_CHECK(!is_disconnecting_);
  is_disconnecting_ = true;
  disconnect_callback_ = std::move(callback);
  disconnect_timer_.start(kDisconnectTimeout, [this] {
    disconnect_status_ = make_error(ETIMEDOUT, "{} open files were not saved within {} s",
                                    open_files_.size(), kDisconnectTimeout.count());
    finish_disconnect();
  });
  if (pending_truncation_count_ == 0 || open_files_.empty() || !SEAMFS_RULE("L12.disconnect")) {
    return close_all_handles();
  }
  // A close releases locks, and the truncation could then erase the next holder's writes (L12).
  deferred_handles_ = std::exchange(handles_, {});
  flush_all_files([](const Status&) {});  // The closes or the timeout report a failure.
}

void Client::finish_truncation() {
  if (--pending_truncation_count_ > 0 || !deferred_handles_ || !disconnect_callback_) return;
  handles_ = std::move(*deferred_handles_);
  deferred_handles_.reset();
  close_all_handles();
}

void Client::close_all_handles() {
  while (!handles_.empty()) {
    close(handles_.begin()->first, [this](Status status) {
      if (!status && disconnect_status_) disconnect_status_ = std::move(status);
    });
  }
  if (open_files_.empty()) complete_stripes();
}

// The bytes are saved, and after the timeout repair completes their stripes (S11).
void Client::complete_stripes() {
  constexpr Duration kCompletionTimeout = std::chrono::seconds(2);
  if (!disconnect_callback_) return;
  if (get_session_id() == 0 || !SEAMFS_RULE("S11.disconnect")) return finish_disconnect();
  disconnect_timer_.start(kCompletionTimeout, [this] { finish_disconnect(); });
  get_data_client().complete_stripes(
      make_deferred<void>(runtime_, [this](const Status&) { finish_disconnect(); }));
}

void Client::finish_disconnect() {
  if (!disconnect_callback_) return;
  disconnect_timer_.cancel();
  sessions_->stop(open_files_.empty(), [this, callback = std::exchange(disconnect_callback_,
                                                                       nullptr)]() mutable {
    callback(disconnect_status_ ? sessions_->get_losses().check_all_files() : disconnect_status_);
  });
}

SessionId Client::get_session_id() const {
  const Session* session = sessions_->get_session();
  return session != nullptr ? session->get_id() : 0;
}

bool Client::is_file_in_use(InodeId inode) const {
  return get_session_id() != 0 && get_data_client().is_file_in_use(inode);
}

ClientStatistics Client::get_statistics() const { return sessions_->get_statistics(); }

const PhaseLatencies& Client::get_latencies() const { return sessions_->get_latencies(); }

void Client::get_cluster_map(Callback<ClusterMap> callback) {
  make_deferred(runtime_, std::move(callback))(sessions_->get_map());
}

void Client::open(InodeId inode, Callback<HandleId> callback) {
  open_handle(inode, /*is_writable=*/true, std::move(callback));
}

void Client::open_for_reading(InodeId inode, Callback<HandleId> callback) {
  prefetcher_->observe_open(inode);
  open_handle(inode, /*is_writable=*/false, std::move(callback));
}

void Client::open_handle(InodeId inode, bool is_writable, Callback<HandleId> callback) {
  const auto add_handle = [this, is_writable](const wire::Inode& file,
                                              Session& session) -> Result<HandleId> {
    if (is_disconnecting_) return make_error(ENOTCONN, "the client is disconnecting");
    const FileLayout layout = get_file_layout(file);
    inodes_.pin(file);
    ++open_files_[layout.inode].handle_count;
    handles_[next_handle_] = {layout.inode, session.get_id(),
                              session.get_data_client().open(layout), is_writable,
                              calling_process_.process_id};
    if (is_writable) {
      session.get_data_client().track_writes(handles_[next_handle_].data_handle,
                                             find_survey_layout(file));
    }
    return next_handle_++;
  };
  const auto finish_open = [this, is_writable, add_handle](
                               const wire::Inode& file, Session* session, Callback<HandleId> done) {
    const InodeId id = file.id();
    if (is_writable && SEAMFS_RULE("M11.own_open")) inodes_.release_data_lease(id);
    const Result<HandleId> handle = add_handle(file, *session);
    if (!handle || !is_writable || !sessions_->get_declared_files().has_data_leases(id) ||
        !SEAMFS_RULE("M11.data")) {
      return done(handle);
    }
    revoke_data_leases(*handle, std::move(done));
  };
  auto open_inode = [this, finish_open](const wire::Inode& file, Callback<HandleId> done) {
    if (const Status status = check_data_access(); !status)
      return done(std::unexpected(status.error()));
    if (!S_ISREG(file.mode())) {
      const int other_code = S_ISLNK(file.mode()) ? ELOOP : ENXIO;
      return done(make_error(S_ISDIR(file.mode()) ? EISDIR : other_code,
                             "inode {} is not a regular file", file.id()));
    }
    sessions_->declare_file(
        file.id(), on_success<Session*>(std::move(done), std::bind_front(finish_open, file)));
  };
  get_inode(inode, on_success<wire::Inode>(std::move(callback), std::move(open_inode)));
}

// The handle keeps the file declared meanwhile, which prevents new leases of level DATA.
void Client::revoke_data_leases(HandleId handle, Callback<HandleId> callback) {
  const Handle file = handles_.at(handle);
  wire::NamespaceRequest request;
  request.set_inode(file.inode);
  request.mutable_revoke_data_leases();
  auto handle_reply = [this, handle, file, callback = std::move(callback)](
                          const Result<wire::NamespaceReply>& reply) mutable {
    if (reply && find_handle(handle)) {
      sessions_->get_declared_files().record_data_lease_revoke(file.inode);
      return callback(handle);
    }
    close(handle, [](const Status&) {});
    if (!reply && file.session == get_session_id()) return callback(std::unexpected(reply.error()));
    open(file.inode, std::move(callback));
  };
  send_namespace_request(std::move(request), std::move(handle_reply), file.session);
}

InodeId Client::get_handle_inode(HandleId handle) const {
  const auto entry = handles_.find(handle);
  return entry != handles_.end() ? entry->second.inode : 0;
}

void Client::close(HandleId handle, Callback<void> callback) {
  callback = add_inherited_loss(handle, std::move(callback));
  if (const auto entry = handles_.find(handle); entry != handles_.end()) {
    callback = [this, inode = entry->second.inode,
                callback = std::move(callback)](Status status) mutable {
      release_file(inode);
      callback(std::move(status));
    };
  }
  run_on_handle(handle, std::move(callback), &DataClient::close);
  handles_.erase(handle);
  rewritten_ranges_.erase(handle);
}

Status Client::check_data_access() const {
  if (!is_admin_) return {};
  return make_error(EACCES, "the data and sizes of files need a client certificate (client.toml)");
}

void Client::release_file(InodeId inode) {
  const auto file = open_files_.find(inode);
  if (--file->second.handle_count > 0) return;
  open_files_.erase(file);
  inodes_.unpin(inode);
  sessions_->release_file(inode);
  if (is_disconnecting_ && open_files_.empty()) runtime_.defer([this] { complete_stripes(); });
}

Result<Client::Handle> Client::find_handle(HandleId handle) const {
  const auto entry = handles_.find(handle);
  if (entry == handles_.end()) {
    if (is_disconnecting_) return make_error(ENOTCONN, "the client is not connected");
    return make_error(EBADF, "handle {} is not open", handle);
  }
  if (entry->second.session != get_session_id()) {
    return std::unexpected(make_expiry_error(entry->second.session));
  }
  return entry->second;
}

template <typename T, typename Method, typename... Arguments>
void Client::run_on_handle(HandleId handle, Callback<T> callback, Method method,
                           Arguments&&... arguments) {
  callback = make_deferred(runtime_, std::move(callback));
  const Result<Handle> found = find_handle(handle);
  if (!found) return callback(std::unexpected(found.error()));
  (get_data_client().*method)(found->data_handle, std::forward<Arguments>(arguments)...,
                              std::move(callback));
}

DataClient& Client::get_data_client() const { return sessions_->get_session()->get_data_client(); }

void Client::write(HandleId handle, ExtentList extents, Callback<void> callback) {
  callback = track_rewrite(handle, extents, std::move(callback));
  run_on_handle(handle, std::move(callback), &DataClient::write, std::move(extents));
}

void Client::write_exclusive(HandleId handle, ExtentList extents, Callback<void> callback) {
  callback = track_rewrite(handle, extents, std::move(callback));
  run_on_handle(handle, std::move(callback), &DataClient::write_exclusive, std::move(extents));
}

void Client::append(HandleId handle, Buffer data, bool is_lock_held, Callback<uint64_t> callback) {
  callback = track_rewrite(handle, data, std::move(callback));
  run_on_handle(handle, std::move(callback), &DataClient::append, std::move(data), is_lock_held);
}

void Client::continue_append(HandleId handle, Buffer data, PreviousPiece previous,
                             Callback<uint64_t> callback) {
  callback = track_rewrite(handle, data, std::move(callback));
  run_on_handle(handle, std::move(callback), &DataClient::continue_append, std::move(data),
                previous);
}

void Client::sync(HandleId handle, Callback<void> callback) {
  inherit_loss(handle);
  sync_before_close(handle, std::move(callback));
}

void Client::sync_before_close(HandleId handle, Callback<void> callback) {
  if (const auto found = find_handle(handle); found && found->is_writable) inherit_loss(handle);
  run_on_handle(handle, add_inherited_loss(handle, std::move(callback)), &DataClient::sync);
}

bool Client::has_lost_bytes(InodeId inode) const {
  return sessions_->get_losses().find_loss(inode) != nullptr;
}

void Client::set_opening_process(HandleId handle, uint32_t process_id) {
  if (const auto entry = handles_.find(handle); entry != handles_.end()) {
    entry->second.opening_process_id = process_id;
  }
}

std::vector<OpenHandle> Client::list_handles() const {
  std::vector<OpenHandle> handles;
  handles.reserve(handles_.size());
  for (const auto& [id, handle] : handles_)
    handles.push_back({handle.inode, handle.opening_process_id, handle.is_writable});
  return handles;
}

void Client::set_handle_process(HandleId handle, uint32_t process_id) {
  if (const auto entry = handles_.find(handle); entry != handles_.end()) {
    entry->second.process_id = process_id;
  }
}

void Client::record_refused_writer(InodeId inode, uint32_t process_id) {
  sessions_->get_losses().record_refused_writer(inode, process_id,
                                                std::bind_front(&Client::is_file_in_use, this));
}

void Client::erase_exited_writers(InodeId inode, const std::function<bool(uint32_t)>& has_exited) {
  sessions_->get_losses().erase_writers(inode, has_exited);
}

void Client::inherit_loss(HandleId handle) {
  const Result<Handle> found = find_handle(handle);
  if (!found) return;
  UnreportedLosses::Loss* loss = sessions_->get_losses().find_loss(found->inode);
  const auto is_rewritten = [&](ByteRange range) {
    return rewritten_ranges_[handle].contains(range);
  };
  if (loss == nullptr || loss->acknowledging_process_ids.contains(found->process_id) ||
      (loss->ranges.empty() && !loss->is_report_pending &&
       !loss->unnotified_writer_ids.contains(found->process_id)) ||
      (loss->notified_process_ids.contains(found->process_id) &&
       std::ranges::all_of(loss->ranges.list_ranges(), is_rewritten))) {
    return;
  }
  handles_.at(handle).inherited_loss = std::unexpected(loss->error);
  loss->is_report_pending = false;
  if (!loss->notified_process_ids.insert(found->process_id).second) return;
  for (auto& [id, other] : handles_) {
    if (other.inode == found->inode && other.is_writable && other.process_id == found->process_id)
      other.inherited_loss = std::unexpected(loss->error);
  }
  sessions_->get_losses().erase_writers(
      found->inode, [&](uint32_t writer_id) { return writer_id == found->process_id; });
}

std::function<void(ByteRange)> Client::make_rewrite_recorder(HandleId handle) {
  UnreportedLosses& losses = sessions_->get_losses();
  if (!losses.has_losses()) return nullptr;
  const Result<Handle> found = find_handle(handle);
  const UnreportedLosses::Loss* initial_loss = found ? losses.find_loss(found->inode) : nullptr;
  // Before the first report, a write into the lost range may be new data at the lowered file size.
  if (initial_loss == nullptr || initial_loss->notified_process_ids.empty()) return nullptr;
  const bool is_notified =
      found->process_id != 0 && initial_loss->notified_process_ids.contains(found->process_id);
  return [this, handle, is_notified](ByteRange range) {
    const auto entry = handles_.find(handle);
    if (entry == handles_.end()) return;
    const Handle& writer = entry->second;
    UnreportedLosses::Loss* loss = sessions_->get_losses().find_loss(writer.inode);
    if (loss == nullptr) return;
    for (const ByteRange lost : loss->ranges.list_ranges(range))
      rewritten_ranges_[handle].insert(lost);
    // A further loss during the write has reset the notifications.
    if (is_notified && loss->notified_process_ids.contains(writer.process_id)) {
      loss->acknowledging_process_ids.insert(writer.process_id);
    }
  };
}

Callback<void> Client::track_rewrite(HandleId handle, const ExtentList& extents,
                                     Callback<void> callback) {
  auto record_rewrite = make_rewrite_recorder(handle);
  if (!record_rewrite || extents.empty()) return callback;
  const ByteRange range{extents.front().offset, extents.back().get_range().end};
  return [record_rewrite, range, callback = std::move(callback)](Status status) mutable {
    if (status) record_rewrite(range);
    callback(std::move(status));
  };
}

Callback<uint64_t> Client::track_rewrite(HandleId handle, const Buffer& data,
                                         Callback<uint64_t> callback) {
  auto record_rewrite = make_rewrite_recorder(handle);
  if (!record_rewrite || data.empty()) return callback;
  return [record_rewrite, callback = std::move(callback)](Result<uint64_t> offset) mutable {
    // An append acknowledges the loss, but replaces no lost bytes even if it gets their offset.
    if (offset) record_rewrite({});
    callback(std::move(offset));
  };
}

Callback<void> Client::add_inherited_loss(HandleId handle, Callback<void> callback) {
  const auto entry = handles_.find(handle);
  if (entry == handles_.end()) return callback;
  const Handle& file = entry->second;
  // Only a mount has handles of other processes.
  if (file.process_id != calling_process_.process_id) {
    callback = [this, file, callback = std::move(callback)](const Status& status) mutable {
      if (!status && status.error().code == ENOSPC) {
        record_refused_writer(file.inode, file.process_id);
      }
      callback(status);
    };
  }
  if (file.inherited_loss && !rewritten_ranges_.contains(handle)) return callback;
  return [this, inode = file.inode, loss = file.inherited_loss,
          ranges = rewritten_ranges_[handle].list_ranges(),
          callback = std::move(callback)](const Status& status) mutable {
    // After a newer loss, the sync of a handle that was open has failed.
    if (status) {
      for (const ByteRange range : ranges) sessions_->get_losses().erase_range(inode, range);
    }
    callback(loss ? status : loss);
  };
}

void Client::sync_all_files(Callback<void> callback) {
  struct Progress {
    size_t remaining_count = 0;
    Callback<void> callback;
    Status status;
  };
  const auto progress =
      std::make_shared<Progress>(Progress{handles_.size() + 1, std::move(callback)});
  const auto add_result = [progress](Status status) {
    if (progress->status) progress->status = std::move(status);
    if (--progress->remaining_count == 0) progress->callback(progress->status);
  };
  for (const auto& [id, handle] : handles_) sync_before_close(id, add_result);
  flush_all_files([this, add_result](const Status& status) {
    const Status loss = sessions_->get_losses().take_latest_loss();
    add_result(loss ? status : loss);
  });
}

void Client::flush_all_files(Callback<void> callback) {
  callback = make_deferred(runtime_, std::move(callback));
  if (get_session_id() == 0) return callback({});
  get_data_client().flush_all_files(std::move(callback));
}

void Client::hint_writes(HandleId handle, const StridedRange& pattern) {
  if (const auto found = find_handle(handle)) {
    get_data_client().hint_writes(found->data_handle, pattern);
  }
}

void Client::read(HandleId handle, ByteRange range, Callback<ReadResult> callback) {
  const Result<Handle> found = find_handle(handle);
  if (!found || !prefetched_files_->has_entry(found->inode)) {
    return run_on_handle(handle, std::move(callback), &DataClient::read, range);
  }
  prefetched_files_->find_bytes(
      found->inode, range,
      [this, handle, range, callback = std::move(callback)](const ReadResult* leased) mutable {
        if (leased != nullptr) return make_deferred(runtime_, std::move(callback))(*leased);
        run_on_handle(handle, std::move(callback), &DataClient::read, range);
      });
}

void Client::lease_for_external_cache(HandleId handle, ByteRange piece, ExternalCache* cache,
                                      Callback<void> callback) {
  run_on_handle(handle, std::move(callback), &DataClient::lease_for_external_cache, piece, cache);
}

void Client::read_when_saved(HandleId handle, ByteRange range, Duration timeout,
                             Callback<ReadResult> callback) {
  run_on_handle(handle, std::move(callback), &DataClient::read_when_saved, range, timeout);
}

void Client::list_extents(HandleId handle, ByteRange range, bool is_coherent,
                          Callback<ExtentListing> callback) {
  run_on_handle(handle, std::move(callback), &DataClient::list_extents, range,
                ListingOptions{.is_coherent = is_coherent});
}

void Client::list_written_ranges(HandleId handle, ByteRange range, bool is_coherent,
                                 Callback<ExtentListing> callback) {
  run_on_handle(handle, std::move(callback), &DataClient::list_extents, range,
                ListingOptions{.is_coherent = is_coherent, .ignores_writers = true});
}

void Client::find_stride(HandleId handle, uint64_t offset,
                         Callback<std::optional<uint64_t>> callback) {
  run_on_handle(handle, std::move(callback), &DataClient::find_stride, offset);
}

void Client::list_changes(HandleId handle, GroupId group, ByteRange range, Version version,
                          Callback<wire::ExtentListReply> callback) {
  run_on_handle(handle, std::move(callback), &DataClient::list_changes, group, range, version);
}

OperationId Client::lock(HandleId handle, wire::LockRequest request,
                         Callback<std::optional<wire::FileLock>> callback) {
  callback = make_deferred(runtime_, std::move(callback));
  const Result<Handle> found = find_handle(handle);
  if (!found) {
    callback(std::unexpected(found.error()));
    return 0;
  }
  auto send_request = [this, handle, request](LockConfirmer::LockCallback done) -> OperationId {
    const Result<Handle> file = find_handle(handle);
    if (file) return get_data_client().lock(file->data_handle, request, std::move(done));
    done(std::unexpected(file.error()));
    return 0;
  };
  return locks_->request_lock(found->inode, request, std::move(send_request), std::move(callback));
}

void Client::cancel_lock(HandleId handle, OperationId operation) {
  if (find_handle(handle)) locks_->cancel_lock(operation);
}

void Client::abandon_lock(OperationId operation) { locks_->abandon_lock(operation); }

void Client::get_file_attributes(HandleId handle, Callback<FileAttributes> callback) {
  const Result<Handle> found = find_handle(handle);
  if (!found) return make_deferred(runtime_, std::move(callback))(std::unexpected(found.error()));
  // get_size() continues in the next session, which lacks this one's unsaved writes.
  get_attributes(found->inode, [this, session = found->session, callback = std::move(callback)](
                                   Result<FileAttributes> attributes) mutable {
    if (session != get_session_id()) return callback(std::unexpected(make_expiry_error(session)));
    callback(std::move(attributes));
  });
}

void Client::truncate_file(HandleId handle, uint64_t size, Callback<void> callback) {
  resize_file(handle, size, ResizeMode::kTruncate, std::move(callback));
}

void Client::extend_file(HandleId handle, uint64_t size, Callback<void> callback) {
  resize_file(handle, size, ResizeMode::kExtend, std::move(callback));
}

void Client::confirm_file_size(HandleId handle, uint64_t size, Callback<void> callback) {
  resize_file(handle, size, ResizeMode::kConfirm, std::move(callback));
}

void Client::resize_file(HandleId handle, uint64_t size, ResizeMode mode, Callback<void> callback) {
  const Result<Handle> found = find_handle(handle);
  if (!found) return make_deferred(runtime_, std::move(callback))(std::unexpected(found.error()));
  wire::NamespaceRequest request;
  request.set_inode(found->inode);
  request.mutable_truncate()->set_size(size);
  request.mutable_truncate()->set_is_grow_only(mode != ResizeMode::kTruncate);
  request.mutable_truncate()->set_confirms_size(mode == ResizeMode::kConfirm);
  if (mode == ResizeMode::kTruncate) {
    get_data_client().begin_truncation(found->inode);
    callback = [this, file = *found, callback = std::move(callback)](Status status) mutable {
      if (file.session == get_session_id()) get_data_client().end_truncation(file.inode);
      callback(std::move(status));
    };
  }
  send_truncate(std::move(request), std::move(callback), found->session);
}

void Client::get_size(const FileLayout& layout, Callback<FileSize> callback) {
  if (const Status status = check_data_access(); !status)
    return callback(std::unexpected(status.error()));
  auto query = [this, layout](Session* session, Callback<FileSize> done) {
    Callback<FileSize> retry_after_expiry = [this, layout, session_id = session->get_id(),
                                             done = std::move(done)](auto size) mutable {
      if (!size && session_id != get_session_id()) return get_size(layout, std::move(done));
      done(std::move(size));
    };
    session->get_data_client().get_size(layout,
                                        make_deferred(runtime_, std::move(retry_after_expiry)));
  };
  sessions_->wait_for_session(on_success<Session*>(std::move(callback), std::move(query)));
}

void Client::save_writes(InodeId inode, ByteRange range, Callback<void> callback) {
  // A coherent listing has the holders of all write leases in its range flush.
  auto list_and_close = [this, range](HandleId handle, Callback<void> done) {
    list_written_ranges(handle, range, /*is_coherent=*/true,
                        [this, handle, done = std::move(done)](const auto& listing) mutable {
                          close(handle, [](const Status&) {});
                          done(listing ? Status{} : std::unexpected(listing.error()));
                        });
  };
  open(inode, on_success<HandleId>(std::move(callback), std::move(list_and_close)));
}

}  // namespace seamfs
