#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "client/fuse/kernel/size_publisher.h"
#include "client/fuse/request.h"

namespace seamfs {

// The policy for the kernel's page cache. read() and write() bypass it, but mappings use it, and on
// some kernels splices too. Its pages are kept under read leases, and dropped before those end.
// A sealed file is read through it. One lease covers all its pages, because lifting the seal first
// revokes every lease (M8). They outlast the last close, and the next open compares the seal.
// With file leases, so is a file that nobody writes when it is opened for reading. Thread-safe.
class PageCache final : private ExternalCache {
 public:
  struct LeasedAttributes {
    FileAttributes attributes;
    // The kernel may use them until then. If a lease ends earlier, it gets a notification, after
    // which it also ignores the replies to its pending requests.
    TimePoint end_time = TimePoint::min();
  };

  PageCache(BlockingClient& client, KernelNotifier& notifier, SizePublisher& sizes)
      : client_(client), notifier_(notifier), sizes_(sizes) {}
  // The client must be disconnected.
  ~PageCache();

  // Call before the first request. Small reads get several times faster, and shared mappings work.
  // It is off by default, because strided reads get slower, and so does a descriptor whose file
  // gets a writer later (journal/decisions/file-leases.md).
  void enable_file_leases();
  // Sets the caching flags of the reply to OPEN or CREATE. Call close_file() also after a failure.
  Status open_file(const KernelInode& inode, bool is_sealed, fuse_file_info& file);
  void close_file(InodeId inode, HandleId handle);
  // True if read() on `handle` uses the page cache.
  bool is_cached_handle(HandleId handle);
  // Answers the GETATTR that precedes such a read(), once no outdated page remains. Under the lease
  // of a seal, only the first call runs `refresh_size`. Its argument tells whether the size is
  // leased.
  Result<LeasedAttributes> validate_pages(
      InodeId inode, HandleId handle,
      absl::FunctionRef<Result<FileAttributes>(bool is_size_leased)> refresh_size);
  static bool is_page_read(const fuse_file_info& file) { return file.lock_owner == 0; }

  // Reads `range` for the page cache. The caller replies at once.
  Result<ReadResult> read_pages(Request& request, KernelInode& inode, HandleId handle,
                                ByteRange range);
  // Call after this node has written `range`, and before the reply.
  void drop_written_pages(const KernelInode& inode, ByteRange range);

 private:
  // A READ in progress. The kernel keeps its pages locked and invalid until the reply.
  struct Fill {
    Request* request = nullptr;
    InodeId inode = 0;
    ByteRange range;
    uint64_t leased_end = 0;
    Duration timeout{};  // For which an invalidation waits for it.
    bool is_outdated = false;
  };
  struct File {
    size_t handle_count = 0;
    uint64_t invalidation_count = 0;
    Revision seal_revision = 0;  // Of the cached pages, or 0.
    bool has_seal_lease = false;
    std::optional<FileAttributes> sealed_attributes;  // Valid while `has_seal_lease`.
    size_t writable_handle_count = 0;
    // An open has completed, so the kernel has dropped the pages from before the first one.
    bool has_only_leased_pages = false;
    bool may_have_cached_attributes = false;
    int64_t change_time_ns = 0;   // At the last validate_pages().
    TimePoint next_request_time;  // Of a file lease, by validate_pages().
  };
  using Lock = std::unique_lock<std::mutex>;

  void handle_grant(InodeId inode, ByteRange piece) override;
  void invalidate(InodeId inode, ByteRange range, Task task) override;

  Result<ReadResult> read_under_lease(KernelInode& inode, HandleId handle, ByteRange range,
                                      uint64_t leased_end);
  bool lease_file_for_open(InodeId inode, HandleId handle);
  // Returns the end of the file lease's validity, or nothing without such a lease.
  std::optional<TimePoint> confirm_file_lease(InodeId inode, HandleId handle);
  // Requires `mutex_`.
  void invalidate_attributes(InodeId inode);
  Status lease_seal(InodeId inode, HandleId handle);
  Status lease_first_byte(HandleId handle);
  void drop_pages(InodeId inode, ByteRange range);
  // Requires `mutex_`.
  void fail_read_aheads(InodeId inode);
  void wait_for_fills(Lock& lock, InodeId inode, ByteRange range);
  RangeSet list_locked_ranges(InodeId inode, ByteRange range);
  // Requires `mutex_`.
  void start_thread(Task task);

  BlockingClient& client_;
  KernelNotifier& notifier_;
  SizePublisher& sizes_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::list<Fill> fills_;
  std::map<InodeId, File> files_;  // Those that are open, or have the pages of a seal.
  std::set<HandleId> cached_handles_;
  std::set<HandleId> writable_handles_;
  bool uses_file_leases_ = false;
  std::multiset<InodeId> pending_invalidations_;
  TimePoint last_fill_time_;
  size_t thread_count_ = 0;
};

}  // namespace seamfs
