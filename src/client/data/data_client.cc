#include "client/data/data_client.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "client/data/change_listing.h"
#include "client/data/data_path.h"
#include "client/data/extent_listing.h"
#include "client/data/routing/band_agreement.h"
#include "client/data/write_tracker.h"
#include "shared/common/callbacks.h"

namespace seamfs {
namespace client {
namespace {

Error make_session_error() { return {EIO, "the session has ended; unsaved writes were lost"}; }

// Adds handles to DataPath, and holds the callbacks of the running operations, so that the end
// of the session can fail them and destroy everything else.
class SessionDataClient : public DataClient {
 public:
  SessionDataClient(Runtime& runtime, Network& network, SessionView& session,
                    const ClientOptions& options)
      : runtime_(runtime),
        session_(session),
        path_(std::make_unique<DataPath>(runtime, network, session, options, statistics_)) {
    path_->handle_map_change();
  }

  void handle_map_change() override {
    if (path_) path_->handle_map_change();
  }

  void send_keepalive() override {
    if (path_) path_->get_context().router.get_links().send_keepalive();
  }

  void handle_waiting_target(TargetId target) override {
    if (path_) path_->get_context().router.get_links().handle_waiting_target(target);
  }

  [[nodiscard]] wire::DataPathReport make_report() const override {
    if (!path_) return {};
    wire::DataPathReport report = path_->make_report();
    writes_.fill_report(runtime_.get_time(), report);
    return report;
  }

  [[nodiscard]] bool is_file_in_use(InodeId inode) const override {
    return path_ && path_->is_file_in_use(inode);
  }

  void handle_session_end() override {
    if (!path_) return;
    statistics_.flush_requests = path_->get_statistics().flush_requests;
    path_->close_connections();
    path_->report_lost_files();
    path_.reset();
    handles_.clear();
    for (const auto& operation : std::exchange(operations_, {})) operation->fail();
  }

  HandleId open(const FileLayout& layout) override {
    const HandleId id = next_handle_id_++;
    if (path_ && layout.group_count > 0) {
      DataPath::FileEntry& entry = path_->acquire_file(layout);
      handles_[id] = {&entry, entry.file->get_loss_count(), entry.file->get_refusal_count()};
    }
    return id;
  }

  void track_writes(HandleId id, const std::optional<SurveyLayout>& survey) override {
    const auto handle = handles_.find(id);
    if (handle != handles_.end()) {
      writes_.add_handle(id, handle->second.get_layout().inode, survey);
    }
  }

  void close(HandleId id, Callback<void> callback) override {
    writes_.close_handle(id, runtime_.get_time());
    if (const auto handle = handles_.find(id); handle != handles_.end()) {
      handle->second.close_source.request_stop();
    }
    sync(id, std::move(callback));
    if (const auto handle = handles_.extract(id)) path_->release_file(*handle.mapped().entry);
  }

  void write(HandleId id, ExtentList extents, Callback<void> callback) override {
    const Handle* handle = find_handle(id, callback);
    if (handle == nullptr) return;
    if (const Status status = handle->check_write(extents); !status || extents.empty()) {
      return callback(status);
    }
    writes_.record_write(id, extents);
    if (FileWriter& writer = handle->get_file().get_writer(); writer.try_write(extents)) {
      callback({});
    } else {
      writer.write(std::move(extents), std::nullopt, handle->close_source.get_token(),
                   track_callback(handle->entry, std::move(callback)));
    }
  }

  void write_exclusive(HandleId id, ExtentList extents, Callback<void> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    if (const Status status = handle->check_write(extents); !status || extents.empty()) {
      callback(status);
    } else {
      writes_.record_write(id, extents);
      handle->get_file().get_writer().write_exclusive(
          std::move(extents), handle->close_source.get_token(), std::move(callback));
    }
  }

  void append(HandleId id, Buffer data, bool is_lock_held, Callback<uint64_t> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    if (const Status status = handle->check_no_loss(); !status) {
      return callback(std::unexpected(status.error()));
    }
    handle->get_file().append(std::move(data), is_lock_held, {}, std::move(callback));
  }

  void continue_append(HandleId id, Buffer data, PreviousPiece previous,
                       Callback<uint64_t> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    // An adjacent piece completes a record, which an error would leave torn.
    if (const Status status = handle->check_no_loss(); !status && !previous.is_adjacent) {
      return callback(std::unexpected(status.error()));
    }
    handle->get_file().append(std::move(data), /*is_lock_held=*/true, previous,
                              std::move(callback));
  }

  void sync(HandleId id, Callback<void> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    path_->get_context().flusher.sync_range(
        handle->get_layout().inode, kWholeFile,
        [this, handle = *handle, callback = std::move(callback),
         start_time = runtime_.get_time()](const Status& status) mutable {
          session_.record_latency(Phase::kFsync, start_time);
          if (!status) handle.get_file().record_refused_sync();
          Status loss_status = handle.check_no_loss();
          if (loss_status)
            loss_status = handle.get_file().check_no_refusal_since(handle.refusal_count);
          callback(loss_status ? status : loss_status);
        });
  }

  void flush_all_files(Callback<void> callback) override {
    if (!path_) return callback(std::unexpected(make_session_error()));
    path_->get_context().flusher.flush_all_files(
        [this, callback = track_callback(nullptr, std::move(callback))]() mutable {
          callback(path_->get_context().flusher.get_space_waiter().check_all_files());
        });
  }

  void complete_stripes(Callback<void> callback) override {
    if (!path_) return callback(std::unexpected(make_session_error()));
    path_->get_context().flusher.get_sender().wait_for_completions(
        [callback = track_callback(nullptr, std::move(callback))]() mutable { callback({}); });
  }

  void begin_truncation(InodeId inode) override {
    if (path_) path_->get_context().flusher.get_space_waiter().begin_truncation(inode);
  }

  void end_truncation(InodeId inode) override {
    if (path_) path_->get_context().flusher.get_space_waiter().end_truncation(inode);
  }

  void hint_writes(HandleId id, const StridedRange& pattern) override {
    const auto handle = handles_.find(id);
    if (handle != handles_.end()) handle->second.get_file().get_writer().add_hint(pattern);
  }

  void read(HandleId id, ByteRange range, Callback<ReadResult> callback) override {
    Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    range = range.intersect(kWholeFile);
    if (range.empty()) {
      callback(ReadResult{});
    } else {
      handle->get_file().read(range, std::move(callback));
    }
  }

  void lease_for_external_cache(HandleId id, ByteRange piece, ExternalCache* cache,
                                Callback<void> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    OpenFile& file = handle->get_file();
    file.get_bands().resolve_range(
        piece, std::nullopt,
        on_success<void>(std::move(callback), [&file, piece, cache](Callback<void> next) {
          file.get_external_leases().lease_piece(piece, cache, std::move(next));
        }));
  }

  void lease_file_for_external_cache(HandleId id, bool may_request, ExternalCache* cache,
                                     Callback<TimePoint> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    handle->get_file().get_external_leases().lease_file(may_request, cache, std::move(callback));
  }

  void read_when_saved(HandleId id, ByteRange range, Duration timeout,
                       Callback<ReadResult> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    if (range.begin > range.end || range.end > kMaxFileBytes) {
      callback(make_error(EINVAL, "read beyond the maximum file size: offset={}", range.begin));
    } else {
      path_->get_saved_reads().read(handle->get_file(), range, timeout, std::move(callback));
    }
  }

  void get_size(const FileLayout& layout, Callback<FileSize> callback) override {
    if (!path_) {
      callback(std::unexpected(make_session_error()));
    } else if (layout.group_count == 0) {
      callback(make_error(EINVAL, "inode={} has group_count=0", layout.inode));
    } else if (DataPath::FileEntry* entry = path_->find_file(layout.inode)) {
      entry->file->get_size(track_callback(entry, std::move(callback)));
    } else {
      path_->get_sizes().query_size(layout, track_callback(nullptr, std::move(callback)));
    }
  }

  void list_extents(HandleId id, ByteRange range, ListingOptions options,
                    Callback<ExtentListing> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    const FileLayout& layout = handle->get_layout();
    range = range.intersect(kWholeFile);
    path_->get_context().flusher.flush_range(
        layout.inode, range, std::nullopt,
        [this, layout, range, options, callback = std::move(callback)]() mutable {
          list_file_extents(path_->get_context().router, path_->get_scope(), layout, range, options,
                            std::move(callback));
        });
  }

  void list_changes(HandleId id, GroupId group, ByteRange range, Version version,
                    Callback<wire::ExtentListReply> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    list_group_changes(path_->get_context().router, path_->get_scope(), handle->get_layout(), group,
                       range, version, std::move(callback));
  }

  void find_stride(HandleId id, uint64_t offset,
                   Callback<std::optional<uint64_t>> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return;
    const FileLayout& layout = handle->get_layout();
    if (const auto stride = layout.find_stride(offset)) return callback(stride);
    agree_on_stride(path_->get_context().router, path_->get_scope(), layout,
                    layout.get_band(offset).index, std::nullopt, std::move(callback));
  }

  OperationId lock(HandleId id, wire::LockRequest request,
                   Callback<std::optional<wire::FileLock>> callback) override {
    const Handle* handle = start_operation(id, callback);
    if (handle == nullptr) return 0;
    return path_->get_locks().request_lock(handle->get_layout(), std::move(request),
                                           std::move(callback));
  }

  void cancel_lock(OperationId operation) override {
    if (path_) path_->get_locks().cancel_request(operation);
  }

  [[nodiscard]] ClientStatistics get_statistics() const override {
    return path_ ? path_->get_statistics() : statistics_;
  }

 private:
  struct Handle {
    DataPath::FileEntry* entry = nullptr;
    // The file's counts when the handle was opened.
    uint64_t loss_count = 0;
    uint64_t refusal_count = 0;
    std::stop_source close_source;  // Ends the handle's waiting writes.

    [[nodiscard]] OpenFile& get_file() const { return *entry->file; }
    [[nodiscard]] const FileLayout& get_layout() const { return entry->file->get_layout(); }
    [[nodiscard]] Status check_no_loss() const {
      return entry->file->check_no_loss_since(loss_count);
    }
    [[nodiscard]] Status check_write(const ExtentList& extents) const {
      if (!extents.empty() && (extents.front().offset >= kMaxFileBytes ||
                               extents.back().get_range().end > kMaxFileBytes)) {
        return make_error(EFBIG, "write beyond the maximum file size: offset={}",
                          extents.front().offset);
      }
      SEAMFS_RETURN_IF_ERROR(check_no_loss());
      return entry->file->check_space();
    }
  };

  struct Operation {
    virtual ~Operation() = default;
    virtual void fail() = 0;
  };

  template <typename T>
  struct TypedOperation : Operation {
    explicit TypedOperation(Callback<T> user_callback) : callback(std::move(user_callback)) {}
    void fail() override { callback(std::unexpected(make_session_error())); }
    Callback<T> callback;
  };

  // Returns the handle, or fails `callback` and returns null.
  template <typename T>
  Handle* find_handle(HandleId id, Callback<T>& callback) {
    const auto handle = handles_.find(id);
    if (handle == handles_.end()) {
      callback(std::unexpected(path_ ? Error{EBADF, fmt::format("handle={} is not open", id)}
                                     : make_session_error()));
      return nullptr;
    }
    return &handle->second;
  }

  // As find_handle(), and replaces `callback` with a tracked one.
  template <typename T>
  Handle* start_operation(HandleId id, Callback<T>& callback) {
    Handle* handle = find_handle(id, callback);
    if (handle != nullptr) callback = track_callback(handle->entry, std::move(callback));
    return handle;
  }

  // Keeps the file of `entry`, which may be null, open until the result has been delivered.
  template <typename T>
  Callback<T> track_callback(DataPath::FileEntry* entry, Callback<T> callback) {
    if (entry != nullptr) ++entry->reference_count;
    const auto operation = operations_.insert(
        operations_.end(), std::make_unique<TypedOperation<T>>(std::move(callback)));
    return [this, entry, operation](Result<T> result) {
      const std::unique_ptr<Operation> finished = std::move(*operation);
      operations_.erase(operation);
      if (entry != nullptr) path_->release_file(*entry);
      static_cast<TypedOperation<T>&>(*finished).callback(std::move(result));
    };
  }

  Runtime& runtime_;
  SessionView& session_;
  ClientStatistics statistics_;
  std::unique_ptr<DataPath> path_;  // Null after the session has ended.
  absl::flat_hash_map<HandleId, Handle> handles_;
  HandleId next_handle_id_ = 1;
  WriteTracker writes_;
  std::list<std::unique_ptr<Operation>> operations_;
};

}  // namespace
}  // namespace client

std::unique_ptr<DataClient> DataClient::create(Runtime& runtime, Network& network,
                                               SessionView& session, const ClientOptions& options) {
  return std::make_unique<client::SessionDataClient>(runtime, network, session, options);
}

}  // namespace seamfs
