#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/data/data_client.h"
#include "shared/common/range_set.h"
#include "shared/protocol/control.pb.h"
#include "shared/protocol/limits.h"

namespace seamfs {

class AttributeReader;
class DirectoryPrefetcher;
class Disconnector;
class HandleTable;
class InodeCache;
class InodeReader;
class LockConfirmer;
class NamespaceClient;
class PrefetchedFiles;
class SessionManager;
class SetIdRemover;
class WriteErrorTracker;

inline constexpr std::chrono::seconds kDisconnectTimeout{30};

// The inode's modification and change times include the file's writes.
struct FileAttributes {
  wire::Inode inode;
  uint64_t size = 0;
  uint64_t stored_bytes = 0;  // As in FileSize.
  bool has_accepted_loss = false;
  bool is_size_hidden = false;
  bool is_size_lower_bound = false;

  // Fails with EIO if no application may be given `size` (R8).
  [[nodiscard]] Status check_size() const;
};

struct CreateResult {
  wire::Inode inode;
  bool is_created = false;
};

struct InodeName {
  InodeId directory = 0;
  std::string name;
  bool is_leased = false;  // Otherwise it may change without a call of the directory handler.
};

struct DirectoryPage {
  std::vector<wire::NamespaceReply::Entry> entries;
  bool has_more_entries = false;
};

struct CallingProcess {
  uint32_t process_id = 0;
  uint32_t uid = 0;
  std::vector<ByteRange> overridden_uids;  // Owners for whom a capability lets it act.
  bool has_flushed_files = false;  // Its system call has already waited in flush_all_files().
};

struct OpenHandle {
  InodeId inode = 0;
  uint32_t process_id = 0;
  bool is_writable = false;
};

struct Capacity {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t total_name_count = 0;  // 0 without a quota on names.
  uint64_t free_name_count = 0;
};

FileLayout get_file_layout(const wire::Inode& inode);

// One node's view of the file system: session, namespace and open files. It checks no
// permissions. Every method requires the runtime lock. Callbacks run from deferred tasks, so they
// may call the Client.
//
// Operations wait without limit while the cluster is unavailable. When the session expires, its
// handles fail with EIO until they are closed, a namespace change in flight fails with EIO and
// may have taken effect, and a new session serves all other calls.
class Client {
 public:
  Client(Runtime& runtime, Network& network, const ClientOptions& options);
  ~Client();

  // Opens the first session. Call once. After a failure all operations fail with ENOTCONN.
  void connect(Callback<void> callback);
  // Saves and closes the open files, then closes the session. All other operations fail
  // afterwards. Fails if a file could not be saved, or not within 30 s, also one that is closed.
  void disconnect(Callback<void> callback);

  // As sync_before_close() on every open handle. Also waits for the files that are being closed,
  // and reports the refused or lost bytes of closed files.
  void sync_all_files(Callback<void> callback);
  // Waits until the earlier writes are saved or lost. The handles still report a loss.
  void flush_all_files(Callback<void> callback);

  // Each call that changes the namespace, an attribute or a size first waits until this client's
  // earlier writes to all files are saved or lost. So does an unlock.
  //
  // lookup() and get_inode() may return outdated times, and an outdated link count of a directory.
  void lookup(InodeId parent, std::string name, Callback<wire::Inode> callback);
  // As lookup(). It saves the round trip of the open that follows.
  void look_up_for_open(InodeId parent, std::string name, Callback<wire::Inode> callback);
  // While no manager is in contact, it returns the last known inode of an open file or the root.
  void get_inode(InodeId inode, Callback<wire::Inode> callback);
  // Makes get_inode() treat this directory like the root.
  void set_mount_root(InodeId inode);
  // As get_inode(), but always asks the manager.
  void refresh_inode(InodeId inode, Callback<wire::Inode> callback);
  // True if the file is open, and the certificate is authorized only to read it.
  [[nodiscard]] bool is_write_denied(InodeId inode) const;
  // Fails with ENOENT if the inode has no name or several, or its record does not have it yet.
  void get_inode_name(InodeId inode, Callback<InodeName> callback);
  // Delays other nodes' changes of `inode` and its name until release_name(), for at most 2 s.
  // Returns false unless a lease shows that it has this name.
  [[nodiscard]] bool hold_name(InodeId parent, std::string name, InodeId inode);
  void release_name(InodeId inode);
  // `handler` gets each directory whose name is no longer leased. It must not call the Client.
  void set_directory_handler(std::function<void(InodeId)> handler);
  // `handler` gets each directory or open file whose mode and owner are no longer leased, or have
  // changed. It must not call the Client.
  void set_permission_handler(std::function<void(InodeId)> handler);
  // True if that handler is called before another node changes them.
  [[nodiscard]] bool has_permission_lease(InodeId inode);
  // `handler` gets each open file whose attributes are no longer leased, before another node can
  // change them. It must not call the Client.
  void set_attribute_handler(std::function<void(InodeId)> handler);
  // Returns until when the attributes of `inode` are leased, unless that handler is called earlier.
  [[nodiscard]] TimePoint get_attribute_lease_end(InodeId inode);
  // get_inode(), with current times, and the size from the storage servers (P4).
  void get_attributes(InodeId inode, Callback<FileAttributes> callback);
  void create(InodeId parent, std::string name, wire::NamespaceRequest::Create request,
              Callback<CreateResult> callback);
  // As create(). It saves the round trip of the open that follows.
  void create_for_open(InodeId parent, std::string name, wire::NamespaceRequest::Create request,
                       Callback<CreateResult> callback);
  // Gives `inode` a further name, and returns its new attributes.
  void link(InodeId inode, InodeId parent, std::string name, Callback<wire::Inode> callback);
  // After remove() and rename(), a file without a name stays usable while any client has it open.
  void remove(InodeId parent, std::string name, bool is_directory, Callback<void> callback);
  void rename(InodeId parent, std::string name, wire::NamespaceRequest::Rename request,
              Callback<void> callback);
  // Lists the next entries after `previous_name`, in byte order.
  void read_directory(InodeId inode, std::string previous_name, Callback<DirectoryPage> callback);
  // A new modification time supersedes the earlier writes of all nodes, which are saved for it.
  void set_attributes(InodeId inode, wire::NamespaceRequest::SetAttributes changes,
                      Callback<void> callback);
  void set_extended_attribute(InodeId inode, wire::NamespaceRequest::SetExtendedAttribute change,
                              Callback<void> callback);
  // For a change of an open file's content. Sends no request if a lease shows that it has no set-ID
  // bits. Without managers it succeeds after 5 s, and the removal stays queued.
  void remove_set_id_bits(InodeId inode, Callback<void> callback);
  // False if that call would do nothing for any file. Needs no runtime lock.
  [[nodiscard]] bool may_have_set_id_files() const;
  void truncate(InodeId inode, uint64_t size, Callback<void> callback);
  // Sends any call as it is.
  void execute_call(wire::NamespaceRequest request, Callback<wire::NamespaceReply> callback);
  // For list_handles(), if the handle is not the calling process's.
  void set_opening_process(HandleId handle, uint32_t process_id);
  // Oldest first.
  [[nodiscard]] std::vector<OpenHandle> list_handles() const;
  // The audit log names `process` for the changes that are called later. Returns the previous one.
  CallingProcess exchange_calling_process(CallingProcess process);
  // Returns what the quotas that apply to `inode` leave of the cluster's capacity.
  void get_capacity(InodeId inode, Callback<Capacity> callback);
  // Describes the given sessions, which may have ended.
  void list_sessions(std::vector<SessionId> sessions, Callback<wire::SessionList> callback);
  // Returns the cluster map, as this client last received it.
  void get_cluster_map(Callback<ClusterMap> callback);
  // Returns that of the first session. See installation_id.h.
  [[nodiscard]] uint64_t get_installation_id() const;

  // Opens a regular file. The operations on a handle are those of DataClient.
  void open(InodeId inode, Callback<HandleId> callback);
  // As open(), without waiting for other nodes' inode leases. The caller must not write.
  void open_for_reading(InodeId inode, Callback<HandleId> callback);
  void close(HandleId handle, Callback<void> callback);
  void write(HandleId handle, ExtentList extents, Callback<void> callback);
  void write_exclusive(HandleId handle, ExtentList extents, Callback<void> callback);
  void append(HandleId handle, Buffer data, bool is_lock_held, Callback<uint64_t> callback);
  void continue_append(HandleId handle, Buffer data, PreviousPiece previous,
                       Callback<uint64_t> callback);
  // Also reports the loss of bytes that an earlier handle has left waiting for space.
  void sync(HandleId handle, Callback<void> callback);
  // As sync(), but a read-only handle leaves such a loss to the next writer.
  void sync_before_close(HandleId handle, Callback<void> callback);
  [[nodiscard]] bool has_lost_bytes(InodeId inode) const;
  // Such a loss is reported to each process. With `process_id` 0, no write acknowledges it.
  void set_handle_process(HandleId handle, uint32_t process_id);
  // A sync of the process has failed with ENOSPC. If the file loses bytes, that process gets a
  // report even after another one has replaced them.
  void record_refused_writer(InodeId inode, uint32_t process_id);
  // Cancels those reports for processes that have exited, because their IDs may be reused.
  void erase_exited_writers(InodeId inode, const std::function<bool(uint32_t)>& has_exited);
  void hint_writes(HandleId handle, const StridedRange& pattern);
  void read(HandleId handle, ByteRange range, Callback<ReadResult> callback);
  void lease_for_external_cache(HandleId handle, ByteRange piece, ExternalCache* cache,
                                Callback<void> callback);
  void lease_file_for_external_cache(HandleId handle, bool may_request, ExternalCache* cache,
                                     Callback<TimePoint> callback);
  void read_when_saved(HandleId handle, ByteRange range, Duration timeout,
                       Callback<ReadResult> callback);
  void list_extents(HandleId handle, ByteRange range, bool is_coherent,
                    Callback<ExtentListing> callback);
  void list_changes(HandleId handle, GroupId group, ByteRange range, Version version,
                    Callback<wire::ExtentListReply> callback);
  // As list_extents(), but merges the extents of different writers, which is much faster.
  void list_written_ranges(HandleId handle, ByteRange range, bool is_coherent,
                           Callback<ExtentListing> callback);
  void find_stride(HandleId handle, uint64_t offset, Callback<std::optional<uint64_t>> callback);
  // A grant waits until the client knows whether the open files were deleted or changed before it.
  OperationId lock(HandleId handle, wire::LockRequest request,
                   Callback<std::optional<wire::FileLock>> callback);
  void cancel_lock(HandleId handle, OperationId operation);
  // For a caller that will not use the result. A grant then waits for no manager.
  void abandon_lock(OperationId operation);
  void get_file_attributes(HandleId handle, Callback<FileAttributes> callback);
  void truncate_file(HandleId handle, uint64_t size, Callback<void> callback);
  // Atomically raises the size to `size`, unless it is larger already.
  void extend_file(HandleId handle, uint64_t size, Callback<void> callback);
  // As extend_file(). Like a truncate, it also declares that no lost byte lies above `size` (R8).
  void confirm_file_size(HandleId handle, uint64_t size, Callback<void> callback);

  // Returns 0 if the handle is not open.
  [[nodiscard]] InodeId get_handle_inode(HandleId handle) const;
  [[nodiscard]] bool is_open(InodeId inode) const;
  // As DataClient::is_file_in_use().
  [[nodiscard]] bool is_file_in_use(InodeId inode) const;
  // The current session, or 0 while there is none.
  [[nodiscard]] SessionId get_session_id() const;
  // The counters cover all sessions.
  [[nodiscard]] ClientStatistics get_statistics() const;
  [[nodiscard]] const PhaseLatencies& get_latencies() const;

 private:
  enum class ResizeMode { kTruncate, kExtend, kConfirm };

  // Calls the DataClient `method` with the handle, `arguments` and the callback.
  template <typename T, typename Method, typename... Arguments>
  void run_on_handle(HandleId handle, Callback<T> callback, Method method,
                     Arguments&&... arguments);
  void open_handle(InodeId inode, bool is_writable, Callback<HandleId> callback);
  // Passes the new writable `handle` to `callback` once no other session caches the file (M11).
  void revoke_data_leases(HandleId handle, Callback<HandleId> callback);
  void release_file(InodeId inode);
  void resize_file(HandleId handle, uint64_t size, ResizeMode mode, Callback<void> callback);
  void send_truncate(wire::NamespaceRequest request, Callback<void> callback,
                     SessionId required_session = 0);
  void look_up_entry(InodeId parent, std::string name, bool declares_file,
                     Callback<wire::Inode> callback);
  // Saves all nodes' writes to `range` of the file.
  void save_writes(InodeId inode, ByteRange range, Callback<void> callback);
  // Saves all nodes' writes to the file and returns the time of the newest saved write.
  void get_write_time(InodeId inode, Callback<int64_t> callback);
  // The same for a file that may have unsaved writes, with a further round trip.
  void save_and_get_write_time(const FileLayout& layout, Callback<int64_t> callback);

  Runtime& runtime_;
  std::unique_ptr<SessionManager> sessions_;
  InodeCache& inodes_;
  std::unique_ptr<HandleTable> handles_;
  std::unique_ptr<WriteErrorTracker> write_errors_;
  std::unique_ptr<NamespaceClient> namespace_;
  std::unique_ptr<InodeReader> inode_reader_;
  std::unique_ptr<AttributeReader> attribute_reader_;
  std::unique_ptr<LockConfirmer> locks_;
  std::unique_ptr<SetIdRemover> set_id_remover_;
  std::unique_ptr<PrefetchedFiles> prefetched_files_;
  std::unique_ptr<DirectoryPrefetcher> prefetcher_;
  std::unique_ptr<Disconnector> disconnector_;
};

}  // namespace seamfs
