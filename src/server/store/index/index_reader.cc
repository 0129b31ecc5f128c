#include "server/store/index/index_reader.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {

const IndexRows* IndexReader::read_rows(const IndexQuery& query) {
  const auto pin = lookups_.try_emplace(query).first;
  Lookup& lookup = pin->second;
  if (event_pins_.empty()) runtime_.defer([this] { release_pins(std::exchange(event_pins_, {})); });
  event_pins_.push_back(pin);
  ++lookup.pin_count;
  if (!lookup.rows && !lookup.is_reading) lookup.rows = index_.read_cached(query);
  if (lookup.rows) return &*lookup.rows;
  if (is_probing_) {
    if (!lookup.is_reading) start_read(pin);
    suspend_probe([&lookup](Task task) { lookup.waiters.push_back(std::move(task)); });
    return nullptr;
  }
  Result<IndexRows> rows = index_.read_blocking(query);
  if (rows) return &lookup.rows.emplace(std::move(*rows));
  handle_failure_(rows.error());
  return nullptr;
}

void IndexReader::start_read(Pin lookup) {
  SEAMFS_COVER("store.index_miss");
  lookup->second.is_reading = true;
  ++lookup->second.pin_count;
  auto finish_read = [this, lookup, commit_count = commit_count_,
                      id = pending_reads_.start_read()](Result<IndexRows> rows) {
    if (!rows) return handle_failure_(rows.error());
    pending_reads_.finish_read(id);
    lookup->second.is_reading = false;
    if (commit_count == commit_count_) lookup->second.rows = std::move(*rows);
    for (Task& waiter : std::exchange(lookup->second.waiters, {})) waiter();
    release_pins({lookup});
  };
  index_.start_job([query = lookup->first](RowSource source) { return source(query); },
                   std::move(finish_read));
}

bool IndexReader::probe(absl::FunctionRef<void()> queries) {
  SEAMFS_CHECK(!is_probing_);
  is_probing_ = true;
  first_miss_ = nullptr;
  queries();
  is_probing_ = false;
  return !first_miss_;
}

void IndexReader::suspend_probe(Subscriber subscribe) {
  SEAMFS_CHECK(is_probing_);
  if (!first_miss_) first_miss_ = std::move(subscribe);
}

void IndexReader::run_when_loaded(Task queries, Task task) {
  continue_load({std::move(queries), std::move(task)});
}

void IndexReader::continue_load(Load load) {
  const size_t first_pin_index = event_pins_.size();
  if (probe([&] { load.queries(); })) {
    release_pins(load.pins);
    return load.task();
  }
  for (size_t index = first_pin_index; index < event_pins_.size(); ++index) {
    load.pins.push_back(event_pins_[index]);
    ++load.pins.back()->second.pin_count;
  }
  std::exchange(first_miss_, nullptr)(
      [this, load = std::move(load)]() mutable { continue_load(std::move(load)); });
}

void IndexReader::release_pins(const std::vector<Pin>& pins) {
  for (const auto pin : pins) {
    if (--pin->second.pin_count == 0) lookups_.erase(pin);
  }
}

void IndexReader::invalidate_rows() {
  ++commit_count_;
  for (auto& [query, lookup] : lookups_) lookup.rows.reset();
}

}  // namespace seamfs::store
