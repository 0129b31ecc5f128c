#include "server/store/scrubber.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {

void Scrubber::schedule_first_scrub() {
  const Duration interval = context_.options.scrub_interval;
  schedule_scrub(Duration(context_.runtime.generate_random() % interval.count()));
}

void Scrubber::start_scrub() {
  chunks_.clear();
  next_key_ = {};
  if (!std::exchange(is_scrubbing_, true)) schedule_step({});
}

void Scrubber::schedule_scrub(Duration delay) {
  timer_.start(delay, context_.guard_callback([this] { start_scrub(); }));
}

void Scrubber::schedule_step(Duration delay) {
  timer_.start(delay, context_.guard_callback([this] { run_step(); }));
}

void Scrubber::run_step() {
  const LogStoreOptions& options = context_.options;
  if (chunks_.empty()) {
    const std::vector<RowKey> keys = catalog_.list_chunk_keys(next_key_, options.step_chunk_count);
    if (keys.empty()) {
      SEAMFS_COVER("store.scrub_complete");
      is_scrubbing_ = false;
      return schedule_scrub(options.scrub_interval);
    }
    chunks_.assign(keys.begin(), keys.end());
    next_key_ = keys.back().get_successor();
  }
  ChunkBatch batch =
      take_chunk_batch(chunks_, catalog_, options, [](const ExtentLocation&) { return true; });
  // Each extent costs at least one block, which also limits the rate of requests.
  const uint64_t cost_bytes = batch.byte_count + batch.locations.size() * options.block_bytes;
  std::vector<ExtentLocation> locations = batch.locations;
  reader_.read_extents(
      std::move(locations), ExtentReader::Mode::kUncached,
      [this, cost_bytes, batch = std::move(batch)](const auto& /*locations*/,
                                                   ExtentReader::Payloads payloads) {
        scrubbed_bytes_ += batch.byte_count;
        schedule_step(compute_transfer_time(cost_bytes, context_.options.scrub_bytes_per_second));
        report_corrupt_chunks(batch, payloads, catalog_, context_);
      });
}

}  // namespace seamfs::store
