#include "server/fragments/fragment_store.h"

namespace seamfs::fragments {
namespace {

constexpr size_t kMaxPageFragmentCount = 1024;
constexpr size_t kMaxPageFileCount = 16;
constexpr size_t kMaxCheckedCount = 16;

}  // namespace

void FragmentStore::append(Mutation mutation, Task on_durable) {
  const GroupId group = mutation.group;
  corrupt_chunks_.erase({group, mutation.inode, mutation.chunk_index});
  waiters_[group].emplace_back().push_back(std::move(on_durable));
  context_.store.append(std::move(mutation), [this, group] {
    auto& queue = waiters_.at(group);
    std::vector<Task> tasks = std::move(queue.front());
    queue.pop_front();
    for (Task& task : tasks) task();
  });
}

void FragmentStore::delete_fragment(const stripe::StripeAddress& address, Task on_durable) {
  append(make_fragment_mutation(address, 0, {}, {}), std::move(on_durable));
}

void FragmentStore::list_fragments(const stripe::StripeAddress& first, size_t max_count,
                                   ListCallback callback) {
  max_count = std::clamp<size_t>(max_count, 1, kMaxPageFragmentCount);
  wire::FragmentList page;
  if (!context_.store.can_query([&] { page = query_page(first, max_count); })) {
    return context_.store.load_index(
        [this, first, max_count] { std::ignore = query_page(first, max_count); },
        [this, first, max_count, callback = std::move(callback)]() mutable {
          list_fragments(first, max_count, std::move(callback));
        });
  }
  run_when_durable(get_fragment_chunk(first).group,
                   [page = std::move(page), callback = std::move(callback)]() mutable {
                     callback(std::move(page));
                   });
}

void FragmentStore::run_when_durable(GroupId group, Task task) {
  auto& queue = waiters_[group];
  if (queue.empty()) return task();
  queue.back().push_back(std::move(task));
}

void FragmentStore::forget_deleted_fragments() {
  auto chunk = corrupt_chunks_.lower_bound(next_checked_chunk_);
  for (size_t count = 0; count < kMaxCheckedCount && chunk != corrupt_chunks_.end(); ++count) {
    const bool is_deleted =
        context_.map.is_deleted(chunk->inode) ||
        (context_.store.query_or_load(
             [&store = context_.store, id = *chunk] { std::ignore = store.get_chunk_version(id); },
             [] {}) &&
         context_.store.get_chunk_version(*chunk) == Version{});
    chunk = is_deleted ? corrupt_chunks_.erase(chunk) : std::next(chunk);
  }
  next_checked_chunk_ = chunk == corrupt_chunks_.end() ? ChunkId{} : *chunk;
}

wire::FragmentList FragmentStore::query_page(const stripe::StripeAddress& first,
                                             size_t max_count) const {
  const GroupId group = get_fragment_chunk(first).group;
  wire::FragmentList page;
  const auto files = context_.store.list_files(group, first.inode, kMaxPageFileCount);
  for (const FileState& file : files) {
    if (context_.map.is_deleted(file.inode)) continue;
    const ChunkId first_chunk{group, file.inode, file.inode == first.inode ? first.stripe : 0};
    for (const ChunkInfo& chunk : context_.store.list_chunks(first_chunk, max_count)) {
      const auto shape = get_fragment_shape(chunk.version);
      if (!shape) continue;
      wire::FragmentList::Entry& entry = *page.add_entries();
      entry.set_inode(file.inode);
      entry.set_stripe(chunk.index);
      stripe::encode_shape(*shape, entry.mutable_shape());
      entry.set_write_epoch(chunk.version.epoch);
      entry.set_is_corrupt(corrupt_chunks_.contains({group, file.inode, chunk.index}));
      if (--max_count > 0) continue;
      page.set_next_inode(file.inode);
      page.set_next_stripe(chunk.index + 1);
      return page;
    }
  }
  if (files.size() == kMaxPageFileCount) page.set_next_inode(files.back().inode + 1);
  return page;
}

}  // namespace seamfs::fragments
