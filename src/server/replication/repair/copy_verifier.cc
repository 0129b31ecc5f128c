#include "server/replication/repair/copy_verifier.h"

#include "server/replication/resync/resync_scheduler.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

constexpr Duration kRepairRetryDelay = std::chrono::seconds(2);

}  // namespace

void CopyVerifier::start_if_requested() {
  const wire::Group& group = context_.map.groups.at(group_);
  if (started_revision_ > verified_revision_ ||
      group.verification_revision() <= std::max(verified_revision_, group.verified_revision())) {
    return;
  }
  started_revision_ = group.verification_revision();
  cursor_ = SEAMFS_RULE("D8.read") ? ListingKey{} : kListingEnd;
  read_next_chunk();
}

void CopyVerifier::load_page() {
  const auto read_page = [&context = context_, group = group_, cursor = cursor_] {
    return read_listing_page(context.store, context.map, group, cursor);
  };
  context_.store.run_query(read_page, scope_.bind([this](const ListingPage& page) {
    for (const auto& [key, value] : page.items) {
      if (key.position > 0) unread_chunks_.push_back({group_, key.inode, key.position - 1});
    }
    cursor_ = page.end;
    read_next_chunk();
  }));
}

void CopyVerifier::read_next_chunk() {
  if (unread_chunks_.empty()) {
    if (cursor_ != kListingEnd) return load_page();
    SEAMFS_COVER("replication.copy_verified");
    verified_revision_ = started_revision_;
    return;
  }
  Store& store = context_.store;
  const ChunkId chunk = unread_chunks_.front();
  const auto handle_data = [this, start_time = context_.runtime.get_time()](
                               const Result<ChunkData>& data) { finish_read(start_time, data); };
  store.load_index([&store, chunk] { store.prefetch_chunk(chunk, kWholeFile); },
                   scope_.bind([this, &store, chunk, handle_data] {
                     store.read_from_disk(chunk, kWholeFile, scope_.bind(handle_data));
                   }));
}

void CopyVerifier::finish_read(TimePoint start_time, const Result<ChunkData>& data) {
  const ChunkId chunk = unread_chunks_.front();
  if (data || context_.map.is_deleted(chunk.inode)) {
    has_unrepaired_chunk_ = false;
    unread_chunks_.pop_front();
    if (!context_.resync_scheduler.has_client_load()) return read_next_chunk();
    // Like a resync, it leaves half of the time to the clients.
    return timer_.start(context_.runtime.get_time() - start_time, [this] { read_next_chunk(); });
  }
  context_.repairer.repair_chunk(chunk, scope_.bind([this](const Status& status) {
    if (!status) has_unrepaired_chunk_ = true;
    timer_.start(status ? Duration::zero() : kRepairRetryDelay, [this] { read_next_chunk(); });
  }));
}

}  // namespace seamfs::replication
