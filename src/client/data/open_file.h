#pragma once

#include <list>

#include "client/data/cache/external_leases.h"
#include "client/data/cache/hole_cache.h"
#include "client/data/file_reader.h"
#include "client/data/file_writer.h"
#include "client/data/flush/append_space.h"
#include "client/data/leases/held_locks.h"
#include "client/data/leases/write_reclaimer.h"

namespace seamfs::client {

// The cache and leases of one file, which all of this client's handles share. It must live until
// its callbacks have run and its bytes are saved.
class OpenFile : private FlushSource {
 public:
  OpenFile(const Context& context, const FileLayout& layout, SizeQueries& sizes, HeldLocks& locks);

  [[nodiscard]] const FileLayout& get_layout() const override { return layout_; }
  void set_access_token(uint64_t token) { layout_.access_token = token; }
  BandResolver& get_bands() override { return bands_; }
  FileWriter& get_writer() { return writer_; }
  FileReader& get_reader() { return reader_; }
  LeaseCache& get_leases() { return leases_; }
  WriteReclaimer& get_reclaimer() { return reclaimer_; }
  ExternalLeases& get_external_leases() { return external_leases_; }
  [[nodiscard]] uint64_t get_unsaved_byte_count() const { return cache_.get_unsaved_byte_count(); }

  // As DataClient::read().
  void read(ByteRange range, Callback<ReadResult> callback);
  // Runs `callback` with the offset once `data` is saved, or with an error if any of it is lost.
  void append(Buffer data, bool is_lock_held, PreviousPiece previous, Callback<uint64_t> callback);
  void get_size(Callback<FileSize> callback);
  // Gives up the leases of `group` on `range`, then runs `task`.
  void revoke(GroupId group, ByteRange range, Task task);

  [[nodiscard]] Status check_space() const {
    return context_.flusher.get_space_waiter().check_space(layout_.inode);
  }
  // A sync has failed with ENOSPC, so the unsaved bytes may outlive their handle.
  void record_refused_sync() { has_refused_sync_ = get_unsaved_byte_count() > 0; }
  // Lets a later handle report the loss of such bytes. No effect if the file has none.
  void report_loss_to_session(const Error& error) const;
  // Counts the flushes that failed.
  [[nodiscard]] uint64_t get_loss_count() const { return loss_count_; }
  // Fails if a flush has failed since get_loss_count() returned `loss_count` (P7).
  [[nodiscard]] Status check_no_loss_since(uint64_t loss_count) const;
  // The file is write-once, and keeps its saved bytes in place of those in flight in `range`.
  void record_refused_overwrite(ByteRange range);
  // As the two for losses. A refusal fails syncs, but no write, so that other records are saved.
  [[nodiscard]] uint64_t get_refusal_count() const { return refusal_count_; }
  [[nodiscard]] Status check_no_refusal_since(uint64_t refusal_count) const;

 private:
  struct UnsavedAppend {
    ByteRange range;
    Status status;  // The loss of bytes in `range`.
  };

  [[nodiscard]] int64_t get_write_time_ns() const override {
    return writer_.get_last_write_time_ns();
  }
  ExtentList begin_flush(uint64_t chunk_index) override;
  void finish_flush(const std::vector<ByteRange>& ranges, const Status& status) override;
  void discard_in_flight(ByteRange range) override;
  void discard_dirty(ByteRange range) override;
  [[nodiscard]] ByteRange get_dirty_bounds(uint64_t chunk_index) const override {
    return cache_.get_dirty_bounds(chunk_index);
  }
  void record_loss(ByteRange range, const Error& error);
  void fail_appends(ByteRange range, const Error& error);
  void write_at_end(Buffer data, PreviousPiece previous, Callback<uint64_t> callback);
  void check_previous_piece(uint64_t end, Callback<void> callback);
  void save_at_size(Buffer data, PreviousPiece previous, const SizeSample& size,
                    Callback<uint64_t> callback);
  // Sets `append_space_` if the append needs several flushes (C9).
  void obtain_append_space(ByteRange range, ExtentList extents, Callback<void> callback);
  void release_append_space();
  // Returns a callback that fails if bytes in `range` are lost before it runs. The loss of other
  // bytes must not fail a saved append, because its caller would repeat it.
  Callback<uint64_t> add_loss_check(ByteRange range, Callback<uint64_t> callback);
  // Withdraws the unsaved bytes of an append that fails with ENOSPC, because its caller may retry.
  // To find out whether any is saved, it suspends the file's retries for up to `pause`.
  void save_or_withdraw(ByteRange range, Duration pause, Callback<uint64_t> callback);
  void list_refused_append(ByteRange range, Duration pause, Callback<uint64_t> callback);
  // No flush of `range` has been in flight since `listing` was requested.
  void resolve_refused_append(ByteRange range, const ExtentListing& listing,
                              Callback<uint64_t> callback);

  const Context& context_;
  HeldLocks& locks_;
  CallbackScope scope_;
  FileLayout layout_;
  BandResolver bands_;
  FileCache cache_;
  LeaseCache leases_;
  ExternalLeases external_leases_;
  ReadCache read_cache_;
  FileWriter writer_;
  FileReader reader_;
  HoleCache holes_;
  WriteReclaimer reclaimer_{context_, cache_, leases_,
                            writer_,  *this,  std::bind_front(&OpenFile::record_loss, this)};
  Revision append_revision_ = 0;  // Truncations that began later follow the last appended piece.
  std::list<UnsavedAppend> unsaved_appends_;
  std::unique_ptr<AppendSpace> append_space_;  // Of the append that holds the append lock.
  uint64_t loss_count_ = 0;
  Error last_loss_;
  uint64_t refusal_count_ = 0;
  Error last_refusal_;
  RangeSet refused_ranges_;        // Until their flush has finished.
  bool has_refused_sync_ = false;  // Since the file last had no unsaved bytes.
};

}  // namespace seamfs::client
