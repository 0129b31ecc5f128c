// Connection and open files. The namespace calls are in client_namespace.cc.
#include "client/filesystem/client.h"

#include <sys/stat.h>

#include <functional>

#include "client/filesystem/attribute_reader.h"
#include "client/filesystem/directory_prefetcher.h"
#include "client/filesystem/disconnector.h"
#include "client/filesystem/handle_table.h"
#include "client/filesystem/inode_cache.h"
#include "client/filesystem/inode_reader.h"
#include "client/filesystem/lock_confirmer.h"
#include "client/filesystem/namespace_client.h"
#include "client/filesystem/prefetched_files.h"
#include "client/filesystem/session_manager.h"
#include "client/filesystem/set_id_remover.h"
#include "client/filesystem/write_error_tracker.h"
#include "shared/cluster/access_token.h"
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

Client::Client(Runtime& runtime, Network& network, const ClientOptions& options)
    : runtime_(runtime),
      sessions_(std::make_unique<SessionManager>(runtime, network, options)),
      inodes_(sessions_->get_inodes()),
      handles_(std::make_unique<HandleTable>(*sessions_)),
      write_errors_(std::make_unique<WriteErrorTracker>(*sessions_, *handles_)),
      namespace_(std::make_unique<NamespaceClient>(runtime, *sessions_, options,
                                                   [this] { prefetcher_->observe_change(); })),
      inode_reader_(std::make_unique<InodeReader>(runtime, *namespace_, *handles_, inodes_)),
      attribute_reader_(std::make_unique<AttributeReader>(runtime, *sessions_, *namespace_,
                                                          *handles_, *inode_reader_)),
      locks_(std::make_unique<LockConfirmer>(*sessions_, inodes_, *inode_reader_)),
      set_id_remover_(std::make_unique<SetIdRemover>(runtime, *this, inodes_, *inode_reader_)),
      prefetched_files_(std::make_unique<PrefetchedFiles>(runtime, *this, inodes_)),
      prefetcher_(std::make_unique<DirectoryPrefetcher>(runtime, *prefetched_files_)),
      disconnector_(std::make_unique<Disconnector>(runtime, *this, *sessions_, *handles_)) {}

Client::~Client() = default;

void Client::connect(Callback<void> callback) { sessions_->start(std::move(callback)); }

void Client::disconnect(Callback<void> callback) { disconnector_->disconnect(std::move(callback)); }

SessionId Client::get_session_id() const { return sessions_->get_session_id(); }

bool Client::is_open(InodeId inode) const { return handles_->is_open(inode); }

bool Client::is_file_in_use(InodeId inode) const { return sessions_->is_file_in_use(inode); }

ClientStatistics Client::get_statistics() const { return sessions_->get_statistics(); }

const PhaseLatencies& Client::get_latencies() const { return sessions_->get_latencies(); }

uint64_t Client::get_installation_id() const { return sessions_->get_installation_id(); }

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
    if (handles_->is_disconnecting()) return make_error(ENOTCONN, "the client is disconnecting");
    const FileLayout layout = get_file_layout(file);
    inodes_.pin(file);
    const HandleId data_handle = session.get_data_client().open(layout);
    if (is_writable) session.get_data_client().track_writes(data_handle, find_survey_layout(file));
    return handles_->add_handle({layout.inode, session.get_id(), data_handle, is_writable,
                                 namespace_->get_calling_process().process_id});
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
    if (const Status status = namespace_->check_data_access(); !status)
      return done(std::unexpected(status.error()));
    if (!S_ISREG(file.mode())) {
      const int other_code = S_ISLNK(file.mode()) ? ELOOP : ENXIO;
      return done(make_error(S_ISDIR(file.mode()) ? EISDIR : other_code,
                             "inode {} is not a regular file", file.id()));
    }
    sessions_->declare_file(
        file.id(), file.layout().access_token(),
        on_success<Session*>(std::move(done), std::bind_front(finish_open, file)));
  };
  get_inode(inode, on_success<wire::Inode>(std::move(callback), std::move(open_inode)));
}

// The handle keeps the file declared meanwhile, which prevents new leases of level DATA.
void Client::revoke_data_leases(HandleId handle, Callback<HandleId> callback) {
  const FileHandle file = handles_->get_entries().at(handle);
  wire::NamespaceRequest request;
  request.set_inode(file.inode);
  request.mutable_revoke_data_leases();
  auto handle_reply = [this, handle, file, callback = std::move(callback)](
                          const Result<wire::NamespaceReply>& reply) mutable {
    if (reply && handles_->find_usable_handle(handle)) {
      sessions_->get_declared_files().record_data_lease_revoke(file.inode);
      return callback(handle);
    }
    close(handle, [](const Status&) {});
    if (!reply && file.session == get_session_id()) return callback(std::unexpected(reply.error()));
    open(file.inode, std::move(callback));
  };
  namespace_->send_request(std::move(request), std::move(handle_reply), file.session);
}

bool Client::is_write_denied(InodeId inode) const {
  const wire::Inode* file = inodes_.find_last_known(inode);
  return file != nullptr && is_read_only_token(file->layout().access_token());
}

InodeId Client::get_handle_inode(HandleId handle) const {
  const FileHandle* entry = handles_->find_entry(handle);
  return entry != nullptr ? entry->inode : 0;
}

void Client::close(HandleId handle, Callback<void> callback) {
  callback = write_errors_->add_inherited_loss(handle, namespace_->get_calling_process().process_id,
                                               std::move(callback));
  if (const FileHandle* entry = handles_->find_entry(handle)) {
    callback = [this, inode = entry->inode, callback = std::move(callback)](Status status) mutable {
      release_file(inode);
      callback(std::move(status));
    };
  }
  run_on_handle(handle, std::move(callback), &DataClient::close);
  handles_->erase_handle(handle);
  write_errors_->erase_handle(handle);
}

void Client::release_file(InodeId inode) {
  if (!handles_->release_file(inode)) return;
  inodes_.unpin(inode);
  sessions_->release_file(inode);
  disconnector_->handle_file_release();
}

template <typename T, typename Method, typename... Arguments>
void Client::run_on_handle(HandleId handle, Callback<T> callback, Method method,
                           Arguments&&... arguments) {
  callback = make_deferred(runtime_, std::move(callback));
  const Result<FileHandle> found = handles_->find_usable_handle(handle);
  if (!found) return callback(std::unexpected(found.error()));
  (sessions_->get_data_client().*method)(found->data_handle, std::forward<Arguments>(arguments)...,
                                         std::move(callback));
}

void Client::write(HandleId handle, ExtentList extents, Callback<void> callback) {
  callback = write_errors_->track_rewrite(handle, extents, std::move(callback));
  run_on_handle(handle, std::move(callback), &DataClient::write, std::move(extents));
}

void Client::write_exclusive(HandleId handle, ExtentList extents, Callback<void> callback) {
  callback = write_errors_->track_rewrite(handle, extents, std::move(callback));
  run_on_handle(handle, std::move(callback), &DataClient::write_exclusive, std::move(extents));
}

void Client::append(HandleId handle, Buffer data, bool is_lock_held, Callback<uint64_t> callback) {
  callback = write_errors_->track_rewrite(handle, data, std::move(callback));
  run_on_handle(handle, std::move(callback), &DataClient::append, std::move(data), is_lock_held);
}

void Client::continue_append(HandleId handle, Buffer data, PreviousPiece previous,
                             Callback<uint64_t> callback) {
  callback = write_errors_->track_rewrite(handle, data, std::move(callback));
  run_on_handle(handle, std::move(callback), &DataClient::continue_append, std::move(data),
                previous);
}

void Client::sync(HandleId handle, Callback<void> callback) {
  write_errors_->inherit_loss(handle);
  sync_before_close(handle, std::move(callback));
}

void Client::sync_before_close(HandleId handle, Callback<void> callback) {
  if (const auto found = handles_->find_usable_handle(handle); found && found->is_writable)
    write_errors_->inherit_loss(handle);
  run_on_handle(handle,
                write_errors_->add_inherited_loss(
                    handle, namespace_->get_calling_process().process_id, std::move(callback)),
                &DataClient::sync);
}

bool Client::has_lost_bytes(InodeId inode) const {
  return sessions_->get_losses().find_loss(inode) != nullptr;
}

void Client::set_opening_process(HandleId handle, uint32_t process_id) {
  if (FileHandle* entry = handles_->find_entry(handle)) entry->opening_process_id = process_id;
}

std::vector<OpenHandle> Client::list_handles() const {
  std::vector<OpenHandle> handles;
  handles.reserve(handles_->get_entries().size());
  for (const auto& [id, handle] : handles_->get_entries())
    handles.push_back({handle.inode, handle.opening_process_id, handle.is_writable});
  return handles;
}

void Client::set_handle_process(HandleId handle, uint32_t process_id) {
  if (FileHandle* entry = handles_->find_entry(handle)) entry->process_id = process_id;
}

void Client::record_refused_writer(InodeId inode, uint32_t process_id) {
  write_errors_->record_refused_writer(inode, process_id);
}

void Client::erase_exited_writers(InodeId inode, const std::function<bool(uint32_t)>& has_exited) {
  sessions_->get_losses().erase_writers(inode, has_exited);
}

void Client::flush_all_files(Callback<void> callback) {
  sessions_->flush_all_files(std::move(callback));
}

void Client::sync_all_files(Callback<void> callback) {
  const HandleTable::Entries& handles = handles_->get_entries();
  auto next_handle = handles.begin();
  const auto start_sync = [&](size_t /*index*/, Callback<void> done) {
    if (next_handle != handles.end())
      return sync_before_close(next_handle++->first, std::move(done));
    sessions_->flush_all_files([this, done = std::move(done)](const Status& status) mutable {
      const Status loss = sessions_->get_losses().take_latest_loss();
      done(loss ? status : loss);
    });
  };
  join_all<void>(handles.size() + 1, start_sync,
                 [callback = std::move(callback)](const std::vector<Status>& results) mutable {
                   callback(get_first_error(results));
                 });
}

void Client::hint_writes(HandleId handle, const StridedRange& pattern) {
  if (const auto found = handles_->find_usable_handle(handle)) {
    sessions_->get_data_client().hint_writes(found->data_handle, pattern);
  }
}

void Client::read(HandleId handle, ByteRange range, Callback<ReadResult> callback) {
  const Result<FileHandle> found = handles_->find_usable_handle(handle);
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

void Client::lease_file_for_external_cache(HandleId handle, bool may_request, ExternalCache* cache,
                                           Callback<TimePoint> callback) {
  run_on_handle(handle, std::move(callback), &DataClient::lease_file_for_external_cache,
                may_request, cache);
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
  const Result<FileHandle> found = handles_->find_usable_handle(handle);
  if (!found) {
    callback(std::unexpected(found.error()));
    return 0;
  }
  auto send_request = [this, handle, request](LockConfirmer::LockCallback done) -> OperationId {
    const Result<FileHandle> file = handles_->find_usable_handle(handle);
    if (file) return sessions_->get_data_client().lock(file->data_handle, request, std::move(done));
    done(std::unexpected(file.error()));
    return 0;
  };
  return locks_->request_lock(found->inode, request, std::move(send_request), std::move(callback));
}

void Client::cancel_lock(HandleId handle, OperationId operation) {
  if (handles_->find_usable_handle(handle)) locks_->cancel_lock(operation);
}

void Client::abandon_lock(OperationId operation) { locks_->abandon_lock(operation); }

void Client::get_file_attributes(HandleId handle, Callback<FileAttributes> callback) {
  const Result<FileHandle> found = handles_->find_usable_handle(handle);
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
  const Result<FileHandle> found = handles_->find_usable_handle(handle);
  if (!found) return make_deferred(runtime_, std::move(callback))(std::unexpected(found.error()));
  wire::NamespaceRequest request;
  request.set_inode(found->inode);
  request.mutable_truncate()->set_size(size);
  request.mutable_truncate()->set_is_grow_only(mode != ResizeMode::kTruncate);
  request.mutable_truncate()->set_confirms_size(mode == ResizeMode::kConfirm);
  if (mode == ResizeMode::kTruncate) {
    sessions_->get_data_client().begin_truncation(found->inode);
    callback = [this, file = *found, callback = std::move(callback)](Status status) mutable {
      if (file.session == get_session_id()) sessions_->get_data_client().end_truncation(file.inode);
      callback(std::move(status));
    };
  }
  send_truncate(std::move(request), std::move(callback), found->session);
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
