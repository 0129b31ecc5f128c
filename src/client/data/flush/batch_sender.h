#pragma once

#include <map>

#include "client/data/flush/hot_group_detector.h"
#include "client/data/routing/request_router.h"
#include "shared/cluster/file_layout.h"
#include "shared/stripe/stripe_writer.h"

namespace seamfs::client {

// The dirty bytes of one chunk, which one flush request commits atomically.
struct ChunkFlush {
  ExtentList extents;
  Callback<void> callback;  // An error means that the bytes are lost.
  int64_t write_time_ns = 0;
  int stripe_count = 0;        // Stripes that were written for these bytes.
  bool is_group_full = false;  // They were refused inline, so a stripe of any size is tried.
};

// Sends the chunk flushes that one event starts. Those of one file form a batch, which travels as
// stripes and references if it is large enough, and inline otherwise (S1).
class BatchSender {
 public:
  BatchSender(Runtime& runtime, RequestRouter& router, SessionView& session);

  void send_flush(const FileLayout& layout, ChunkFlush flush);
  // Stores `extents` in as little space as possible, and commits no reference.
  void write_compact_stripe(const FileLayout& layout, ExtentList extents,
                            Callback<stripe::WrittenStripe> callback);
  // Until the next call, the file's flushes within one of `stripes` commit its references. The
  // caller guarantees that they have the same bytes.
  void set_written_stripes(InodeId inode, std::vector<stripe::WrittenStripe> stripes);
  // See StripeWriter::wait_for_completions().
  void wait_for_completions(Task task) { writer_.wait_for_completions(std::move(task)); }
  // Returns the size from which a batch becomes a stripe, or nothing while none can be written.
  [[nodiscard]] std::optional<uint64_t> get_min_stripe_bytes() const;

 private:
  using Flushes = std::vector<ChunkFlush>;
  struct Batch {
    FileLayout layout;
    Flushes flushes;
  };

  void send_batch(Batch batch);
  // Sends the flushes whose stripes are written already, and removes them from `batch`.
  void send_written_stripes(Batch& batch);
  void send_stripe(const FileLayout& layout, Flushes flushes);
  void send_references(const FileLayout& layout, Flushes flushes,
                       const stripe::WrittenStripe& written);
  void commit_references(const FileLayout& layout, Flushes flushes,
                         const stripe::WrittenStripe& written);
  void send_inline(const FileLayout& layout, Flushes flushes);

  Runtime& runtime_;
  RequestRouter& router_;
  SessionView& session_;
  stripe::StripeWriter writer_;
  HotGroupDetector hot_groups_;
  CallbackScope scope_;
  std::map<InodeId, Batch> batches_;
  std::map<InodeId, std::vector<stripe::WrittenStripe>> written_stripes_;
  CoalescedTask send_task_;
};

}  // namespace seamfs::client
