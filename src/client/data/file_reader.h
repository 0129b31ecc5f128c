#pragma once

#include "client/data/cache/read_cache.h"
#include "client/data/poll_detector.h"
#include "client/data/prefetch/read_ahead.h"
#include "client/data/size_queries.h"

namespace seamfs::client {

// Reads one file. It must live until its callbacks have run.
class FileReader {
 public:
  FileReader(const Context& context, const FileLayout& layout, FileCache& cache,
             ReadCache& read_cache, SizeQueries& sizes)
      : context_(context),
        layout_(layout),
        cache_(cache),
        read_cache_(read_cache),
        sizes_(sizes),
        read_ahead_(context, read_cache.get_prefetched()) {}

  // As DataClient::read(). Without `may_poll`, it never waits for another node's extended batch.
  void read(ByteRange range, bool may_poll, Callback<ReadResult> callback);
  // Begins any read of `range`. As PrefetchCache::read_range(), and continues the read-ahead.
  void read_prefetched(ByteRange range, PrefetchCache::ExtentHandler handler);
  void drop_prefetched(ByteRange range) { read_cache_.get_prefetched().drop_range(range); }
  // Includes this client's unsaved writes.
  void get_size(Callback<FileSize> callback);
  // Saves this client's writes from `offset` on, then queries the size. Unlike the result of
  // get_size(), this one is ordered against truncations.
  void query_saved_size(uint64_t offset, Callback<SizeSample> callback);

 private:
  // A read proceeds in rounds. Each takes the missing bytes from the cache and asks for the rest.
  struct Read {
    ByteRange range;
    Callback<ReadResult> callback;
    TimePoint poll_deadline = TimePoint::min();  // Later rounds are ordinary reads.
    bool is_cacheable = false;
    RangeSet missing;
    ExtentList extents;
    std::optional<SizeSample> size;  // Sampled before the current round began.
    bool is_size_inherited = false;  // From an earlier read, so the file may have grown since.

    size_t request_count = 0;  // These five describe the current round.
    size_t unanswered_count = 0;
    bool has_found_data = false;
    Revision thaw_revision = 0;  // No earlier than the end of any truncation before its holes.
    std::optional<Error> error;
  };
  using ReadPointer = std::shared_ptr<Read>;

  bool record_read(ByteRange range);
  void start_round(const ReadPointer& read, const ExtentList& prefetched = {});
  void send_requests(const ReadPointer& read);
  void handle_reply(const ReadPointer& read, ByteRange piece, const Result<Reply>& reply);
  void finish_round(const ReadPointer& read);
  void handle_size(const ReadPointer& read, const Result<SizeSample>& size);
  // Returns the holes below the read's size as zeros.
  void finish_with_holes(Read& read);
  void finish_read(Read& read, uint64_t end);

  const Context& context_;
  const FileLayout& layout_;
  FileCache& cache_;
  ReadCache& read_cache_;
  SizeQueries& sizes_;
  CallbackScope scope_;
  ReadAhead read_ahead_;
  RangeSet recent_reads_;
  PollDetector polls_;
  std::optional<SizeSample> last_size_;
};

}  // namespace seamfs::client
