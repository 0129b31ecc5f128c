#include "server/fragments/service/fragment_listing.h"

#include <algorithm>
#include <memory>

#include "server/fragments/maintenance/stripe_listing.h"
#include "server/store/fragment_digest.h"
#include "shared/placement/evidence.h"

namespace seamfs::fragments {
namespace {

// Of the work under one acquisition of the runtime lock.
constexpr size_t kMaxStepRowCount = 1024;
constexpr size_t kMaxStepFileCount = 16;
constexpr size_t kMaxFileDigestCount = 256;

// Owned by its pending callback.
class FragmentListing : public std::enable_shared_from_this<FragmentListing> {
 public:
  FragmentListing(const FragmentContext& context, FragmentStore& fragments,
                  const CorruptionTable& corruption, const wire::FragmentRequest& request,
                  Callback<wire::FragmentResponse> callback)
      : context_(context),
        fragments_(fragments),
        corruption_(corruption),
        request_(request.list()),
        group_(kFirstFragmentGroup + request.set()),
        epoch_(request.epoch()),
        next_key_(request.inode(), request.stripe()),
        end_key_(request_.end_inode() == 0
                     ? kEndKey
                     : StripeKey{request_.end_inode(), request_.end_stripe()}),
        remaining_count_(std::clamp(request_.max_count(), 1U, kMaxExaminedCount)),
        callback_(std::move(callback)) {
    if (request_.returns_digests()) list_.mutable_digests()->Resize(kBucketCount, 0);
  }

  void list_file_digests() {
    const auto self = shared_from_this();
    const auto query_files = [self] {
      return self->context_.store.list_files(self->group_, self->next_key_.first,
                                             kMaxFileDigestCount);
    };
    const auto queried =
        context_.store.query_or_load(query_files, [self] { self->list_file_digests(); });
    if (!queried) return;
    const std::vector<FileState>& files = *queried;
    for (const FileState& file : files) {
      if (context_.map.is_deleted(file.inode)) continue;
      wire::FragmentList::FileDigest& entry = *list_.add_file_digests();
      entry.set_inode(file.inode);
      if (file.chunk_digest == 0 || corruption_.contains_file(group_, file.inode)) continue;
      const EpochDigest& newest = file.newest_fragments;
      entry.set_digest(file.chunk_digest - 1 - (newest.epoch == epoch_ ? newest.hash_sum : 0));
    }
    next_key_ = files.size() < kMaxFileDigestCount ? kEndKey : StripeKey{files.back().inode + 1, 0};
    finish_listing();
  }

  void run_step() {
    const auto self = shared_from_this();
    const auto queried = context_.store.query_or_load([self] { return self->query_rows(); },
                                                      [self] { self->run_step(); });
    if (!queried) return;
    const Rows& rows = *queried;
    next_key_ = std::min(rows.next_key, end_key_);
    // A step that finds only deleted files counts too.
    remaining_count_ -=
        std::min(remaining_count_, std::max(rows.versions.size(), kMaxStepFileCount));
    for (const auto& [key, version] : rows.versions) {
      if (key >= end_key_) break;
      add_fragment(key, version);
      if (list_.entries_size() < static_cast<int>(kMaxListedCount)) continue;
      next_key_ = {key.first, key.second + 1};
      return finish_listing();
    }
    if (remaining_count_ == 0 || next_key_ == end_key_) return finish_listing();
    context_.runtime.schedule({}, [self] { self->run_step(); });
  }

 private:
  struct Rows {
    std::vector<std::pair<StripeKey, Version>> versions;
    StripeKey next_key = kEndKey;
  };

  [[nodiscard]] Rows query_rows() const {
    // A completion lists one stripe. Its row is cached, whereas every scan reads the index (D1).
    const auto [inode, stripe] = next_key_;
    if (end_key_ == StripeKey{inode, stripe + 1}) {
      if (context_.map.is_deleted(inode)) return {};
      return {{{next_key_, context_.store.get_chunk_version({group_, inode, stripe})}}};
    }
    size_t max_count = std::min(remaining_count_, kMaxStepRowCount);
    if (next_key_.first == end_key_.first) {
      max_count = std::clamp<uint64_t>(end_key_.second - next_key_.second, 1, max_count);
    }
    Rows rows;
    const auto files = context_.store.list_files(group_, next_key_.first, kMaxStepFileCount);
    for (const FileState& file : files) {
      if (context_.map.is_deleted(file.inode)) continue;
      const ChunkId first{group_, file.inode, file.inode == next_key_.first ? next_key_.second : 0};
      for (const ChunkInfo& chunk :
           context_.store.list_chunk_versions(first, max_count - rows.versions.size())) {
        rows.versions.emplace_back(StripeKey{file.inode, chunk.index}, chunk.version);
      }
      if (rows.versions.size() < max_count) continue;
      rows.next_key = {file.inode, rows.versions.back().first.second + 1};
      return rows;
    }
    if (files.size() == kMaxStepFileCount) rows.next_key = {files.back().inode + 1, 0};
    return rows;
  }

  void add_fragment(StripeKey key, Version version) {
    const uint32_t bucket = get_stripe_bucket(key.second);
    const auto shape = get_fragment_shape(version);
    if (!shape || (request_.skipped_buckets() >> bucket & 1) != 0) return;
    const bool is_corrupt = corruption_.contains({group_, key.first, key.second});
    if (request_.returns_digests()) {
      list_.mutable_digests()->at(static_cast<int>(bucket)) +=
          hash_fragment(key.second, version, is_corrupt) * (2 * key.first + 1);
      return;
    }
    wire::FragmentList::Entry& entry = *list_.add_entries();
    entry.set_inode(key.first);
    entry.set_stripe(key.second);
    stripe::encode_shape(*shape, entry.mutable_shape());
    entry.set_write_epoch(version.epoch);
    entry.set_is_corrupt(is_corrupt);
  }

  void finish_listing() {
    if (next_key_ != kEndKey) {
      list_.set_next_inode(next_key_.first);
      list_.set_next_stripe(next_key_.second);
    }
    const TargetSpace space = context_.store.get_space();
    list_.set_utilization(static_cast<float>(space.stored_bytes) /
                          static_cast<float>(space.stored_bytes + space.available_bytes + 1));
    if (request_.returns_watermark()) {
      encode_version(fragments_.advance_watermark(group_ - kFirstFragmentGroup, epoch_),
                     list_.mutable_watermark());
    }
    fragments_.run_when_durable(group_, [self = shared_from_this()] {
      wire::FragmentResponse response;
      *response.mutable_list() = std::move(self->list_);
      self->callback_(std::move(response));
    });
  }

  const FragmentContext& context_;
  FragmentStore& fragments_;
  const CorruptionTable& corruption_;
  const wire::FragmentRequest::List request_;
  const GroupId group_;
  const uint64_t epoch_;
  StripeKey next_key_;
  const StripeKey end_key_;
  size_t remaining_count_;
  Callback<wire::FragmentResponse> callback_;
  wire::FragmentList list_;
};

}  // namespace

void list_fragments(const FragmentContext& context, FragmentStore& fragments,
                    const CorruptionTable& corruption, const wire::FragmentRequest& request,
                    Callback<wire::FragmentResponse> callback) {
  const auto listing = std::make_shared<FragmentListing>(context, fragments, corruption, request,
                                                         std::move(callback));
  request.list().returns_file_digests() ? listing->list_file_digests() : listing->run_step();
}

}  // namespace seamfs::fragments
