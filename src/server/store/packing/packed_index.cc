#include "server/store/packing/packed_index.h"

#include <absl/container/flat_hash_set.h>

#include "server/store/packing/block_builder.h"
#include "server/store/packing/block_reader.h"
#include "server/store/packing/region_queue.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

class PackedIndex final : public Index {
 public:
  PackedIndex(Runtime& runtime, std::unique_ptr<Index> base, const PackingOptions& options,
              std::function<void(const Error&)> handle_failure)
      : runtime_(runtime),
        options_(options),
        handle_failure_(std::move(handle_failure)),
        base_(std::move(base)) {}

  void open(Callback<void> callback) override {
    base_->open([this, callback = std::move(callback)](const Status& status) mutable {
      callback(status ? load_state() : status);
    });
  }

  std::optional<IndexRows> read_cached(const IndexQuery& query) override {
    const auto source = [this](const IndexQuery& part) -> Result<IndexRows> {
      if (auto rows = base_->read_cached(part)) return *std::move(rows);
      return std::unexpected(Error{EWOULDBLOCK});
    };
    Result<IndexRows> rows = reader_.read_rows(query, source, /*may_block=*/false);
    return rows ? std::optional(*std::move(rows)) : std::nullopt;
  }

  void start_job(Job job, Callback<IndexRows> callback) override {
    auto run_job = [this, job = std::move(job)](RowSource source) mutable {
      return job([&](const IndexQuery& query) {
        return reader_.read_rows(query, source, /*may_block=*/true);
      });
    };
    base_->start_job(std::move(run_job), std::move(callback));
  }

  Result<IndexRows> read_blocking(const IndexQuery& query) override {
    return reader_.read_rows(query, std::bind_front(&Index::read_blocking, base_.get()),
                             /*may_block=*/true);
  }

  // A block may have the row that an erasure removes, so each leaves a tombstone.
  void commit(IndexBatch batch, Callback<void> callback) override {
    IndexBatch region_rows;
    for (auto& [key, value] : batch) {
      if (!key.starts_with(static_cast<char>(TableTag::kChunks))) continue;
      const RowKey row_key = decode_row_key(key);
      if (step_) step_->changed_keys.insert(row_key);
      if (value.empty()) value = kTombstone;
      if (value == kTombstone ||
          (row_key.secondary >= options_.min_chunk_count - 1 && is_packable_row(value))) {
        regions_.record_change(row_key, runtime_.get_time(), region_rows);
      }
    }
    std::ranges::move(region_rows, std::back_inserter(batch));
    checkpoint_ = {std::move(batch), std::move(callback)};
    is_started_ = true;
    advance_work();
  }

 private:
  struct Commit {
    IndexBatch batch;
    Callback<void> callback;
  };
  // One run of a BlockBuilder, and the commit of its changes.
  struct Step {
    absl::flat_hash_set<RowKey> changed_keys;  // Since the step began.
    RowKey end;                                // Up to which the builder has got.
    std::optional<IndexBatch> changes;
  };

  Status load_state() {
    const Result<IndexRows> last_body =
        base_->read_blocking({.begin = encode_body_key(kBodyCounterId)});
    SEAMFS_RETURN_IF_ERROR(last_body);
    if (!last_body->empty()) {
      const auto id = decode_from_string<uint64_t>(last_body->front().value);
      if (!id) return make_error(EBADMSG, "the index has a malformed block counter");
      next_body_id_ = *id;
    }
    return regions_.load_regions(std::bind_front(&Index::read_blocking, base_.get()),
                                 runtime_.get_time());
  }

  // A step begins only between two commits, so that it knows all rows that change under it.
  void advance_work() {
    if (is_committing_ || has_failed_ || !is_started_) return;
    if (step_ && step_->changes) return commit_step();
    if (!step_ && !checkpoint_ && std::exchange(is_step_due_, false)) start_step();
    if (!step_ && !is_step_due_ && !timer_.is_pending() && !regions_.empty()) schedule_step();
    if (checkpoint_) start_commit(*std::exchange(checkpoint_, std::nullopt));
  }

  void schedule_step() {
    timer_.start(options_.step_interval, [this] {
      is_step_due_ = true;
      advance_work();
    });
  }

  void start_commit(Commit commit) {
    is_committing_ = true;
    base_->commit(std::move(commit.batch),
                  [this, callback = std::move(commit.callback)](const Status& status) mutable {
                    is_committing_ = false;
                    has_failed_ = has_failed_ || !status;
                    advance_work();
                    callback(status);
                  });
  }

  void start_step() {
    std::vector<KeyRange> ranges = regions_.select_ranges(runtime_.get_time());
    if (ranges.empty()) return;
    step_.emplace();
    // Until its callback, only the job uses `step_->end` and `next_body_id_`.
    auto build_blocks = [this, ranges = std::move(ranges)](RowSource source) -> Result<IndexRows> {
      BlockBuilder builder(source, options_, next_body_id_);
      for (const auto& [begin, end] : ranges) {
        const Result<RowKey> reached = builder.pack_range(begin, end);
        SEAMFS_RETURN_IF_ERROR(reached);
        step_->end = std::min(*reached, end);
        if (*reached < end) break;
      }
      IndexBatch changes = builder.take_changes();
      if (std::exchange(next_body_id_, builder.get_next_body_id()) != builder.get_next_body_id()) {
        changes.push_back({encode_body_key(kBodyCounterId), encode_to_string(next_body_id_)});
      }
      return changes;
    };
    base_->start_job(std::move(build_blocks), [this](Result<IndexRows> changes) {
      if (!changes) return report_failure(changes.error());
      step_->changes = *std::move(changes);
      advance_work();
    });
  }

  // A checkpoint that waits for this commit has added its keys already, which does no harm.
  void commit_step() {
    IndexBatch changes = *std::move(step_->changes);
    std::erase_if(changes, [this](const IndexChange& change) {
      if (!change.key.starts_with(static_cast<char>(TableTag::kChunks)) ||
          !step_->changed_keys.contains(decode_row_key(change.key))) {
        return false;
      }
      SEAMFS_COVER("store.change_during_packing");
      return SEAMFS_RULE("D1.packing");
    });
    regions_.finish_ranges(step_->end, changes);
    step_.reset();
    start_commit({std::move(changes), [this](const Status& status) {
                    if (!status) report_failure(status.error());
                  }});
  }

  void report_failure(const Error& error) {
    has_failed_ = true;
    handle_failure_(error);
  }

  // The row of this body ID holds the next one, so that none is reused.
  static constexpr uint64_t kBodyCounterId = 0;

  Runtime& runtime_;
  const PackingOptions options_;
  std::function<void(const Error&)> handle_failure_;
  BlockReader reader_{options_.cache_bytes};
  RegionQueue regions_{options_};
  Timer timer_{runtime_};
  uint64_t next_body_id_ = 1;
  std::optional<Commit> checkpoint_;  // Waits for the commit in progress.
  std::optional<Step> step_;
  bool is_started_ = false;  // The first checkpoint ends the store's recovery.
  bool is_committing_ = false;
  bool is_step_due_ = false;
  bool has_failed_ = false;
  std::unique_ptr<Index> base_;  // Last, because its threads use the other members.
};

}  // namespace

std::unique_ptr<Index> create_packed_index(Runtime& runtime, std::unique_ptr<Index> base,
                                           const PackingOptions& options,
                                           std::function<void(const Error&)> handle_failure) {
  return std::make_unique<PackedIndex>(runtime, std::move(base), options,
                                       std::move(handle_failure));
}

}  // namespace seamfs::store
