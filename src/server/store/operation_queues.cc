#include "server/store/operation_queues.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

constexpr Duration kSpacePollInterval = std::chrono::milliseconds(5);

}  // namespace

bool OperationQueues::can_run(GroupId group, uint64_t payload_bytes,
                              absl::FunctionRef<void()> queries) {
  return !queues_.contains(group) && (payload_bytes == 0 || !lacks_space()) &&
         context_.index_reader.probe(queries);
}

void OperationQueues::add_operation(GroupId group, Operation operation) {
  const auto [entry, is_new] = queues_.try_emplace(group);
  queued_bytes_ += operation.payload_bytes;
  entry->second.operations.push_back(std::move(operation));
  if (!is_new) return;
  entry->second.id = ++last_queue_id_;
  advance_queue({group, last_queue_id_}, /*has_space=*/false);
}

void OperationQueues::run_after_queued_operations(Task task) {
  if (queues_.empty()) return task();
  const auto barrier = std::make_shared<std::pair<size_t, Task>>(queues_.size(), std::move(task));
  const auto count_queue = [barrier] {
    if (--barrier->first == 0) barrier->second();
  };
  for (auto& [group, queue] : queues_) queue.operations.push_back({[] {}, count_queue});
}

bool OperationQueues::drain_queue(GroupId group) {
  const auto entry = queues_.find(group);
  if (entry == queues_.end()) return true;
  Queue& queue = entry->second;
  if (context_.index_reader.is_probing()) {
    context_.index_reader.suspend_probe(
        [&queue](Task task) { queue.drain_waiters.push_back(std::move(task)); });
    return false;
  }
  while (!queue.operations.empty()) run_first_operation(queue);
  erase_queue(group);
  return true;
}

OperationQueues::Queue* OperationQueues::find_queue(Reference reference) {
  const auto entry = queues_.find(reference.group);
  return entry != queues_.end() && entry->second.id == reference.id ? &entry->second : nullptr;
}

void OperationQueues::advance_queue(Reference reference, bool has_space) {
  Queue* queue = find_queue(reference);
  if (queue == nullptr) return;
  const auto query_rows = [this, reference] {
    if (Queue* current = find_queue(reference)) current->operations.front().queries();
  };
  for (; !queue->operations.empty(); has_space = false) {
    if (!has_space && queue->operations.front().payload_bytes > 0 && lacks_space()) {
      SEAMFS_COVER("store.write_waits_for_space");
      space_waiters_.push_back(reference);
      if (!space_timer_.is_pending()) poll_space();
      return;
    }
    if (!context_.index_reader.probe(query_rows)) {
      return context_.run_when_loaded(
          query_rows, [this, reference] { advance_queue(reference, /*has_space=*/true); });
    }
    run_first_operation(*queue);
  }
  erase_queue(reference.group);
}

void OperationQueues::run_first_operation(Queue& queue) {
  Operation operation = std::move(queue.operations.front());
  queue.operations.pop_front();
  queued_bytes_ -= operation.payload_bytes;
  if (!context_.has_failed) operation.run();
}

void OperationQueues::erase_queue(GroupId group) {
  const auto node = queues_.extract(group);
  for (Task& waiter : node.mapped().drain_waiters) context_.runtime.defer(std::move(waiter));
}

void OperationQueues::poll_space() {
  space_timer_.start(kSpacePollInterval, context_.guard_callback([this] {
    while (!space_waiters_.empty() && !must_wait_for_space_()) {
      const Reference reference = space_waiters_.front();
      space_waiters_.pop_front();
      advance_queue(reference, /*has_space=*/true);
    }
    if (!space_waiters_.empty()) poll_space();
  }));
}

}  // namespace seamfs::store
