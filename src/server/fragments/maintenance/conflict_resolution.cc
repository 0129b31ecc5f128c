#include "server/fragments/maintenance/conflict_resolution.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <memory>

#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::fragments {
namespace {

struct FragmentContents {
  wire::FragmentShape shape;
  std::string manifest;
  std::string bytes;  // Fetched only for a duplicate.
};

bool is_duplicate(const ListedStripe& stripe, const ListedFragment& fragment) {
  return std::ranges::count(stripe.fragments, fragment.index, &ListedFragment::index) > 1;
}

Result<FragmentContents> extract_contents(const Result<stripe::FragmentReply>& reply) {
  SEAMFS_RETURN_IF_ERROR(reply);
  FragmentContents contents{reply->response->shape()};
  for (const Extent& extent : reply->extents) {
    (extent.offset < kManifestPosition ? contents.bytes : contents.manifest)
        .append(reinterpret_cast<const char*>(extent.data.data()), extent.data.size());
  }
  return contents;
}

// Owned by the callbacks of its unanswered requests.
class ConflictResolution : public std::enable_shared_from_this<ConflictResolution> {
 public:
  ConflictResolution(const FragmentContext& context, ReferenceClient& references,
                     ListedStripe stripe, uint64_t epoch, Callback<bool> callback)
      : context_(context),
        references_(references),
        stripe_(std::move(stripe)),
        epoch_(epoch),
        callback_(std::move(callback)) {}

  void fetch_fragments(stripe::FragmentClient& client) {
    const auto fetch_fragment = [&](size_t position, Callback<FragmentContents> callback) {
      const ListedFragment& fragment = stripe_.fragments[position];
      wire::FragmentRequest request = stripe::make_fragment_request(stripe_.address, epoch_);
      encode_range({is_duplicate(stripe_, fragment) ? 0 : kManifestPosition, kChunkBytes},
                   request.mutable_get()->mutable_range());
      client.submit(
          fragment.holder, std::move(request),
          [callback = std::move(callback)](const Result<stripe::FragmentReply>& reply) mutable {
            callback(extract_contents(reply));
          });
    };
    join_all<FragmentContents>(
        stripe_.fragments.size(), fetch_fragment,
        std::bind_front(&ConflictResolution::compare_fragments, shared_from_this()));
  }

 private:
  void compare_fragments(const std::vector<Result<FragmentContents>>& results) {
    std::map<std::tuple<uint32_t, uint32_t, std::string_view>, ListedStripe> variants;
    std::map<uint32_t, std::string_view> bytes_by_index;
    bool has_differing_duplicates = false;
    for (size_t position = 0; position < results.size(); ++position) {
      const Result<FragmentContents>& contents = results[position];
      if (!contents) {
        if (contents.error().code == ENOENT || contents.error().code == EBADMSG) continue;
        return callback_(std::unexpected(contents.error()));
      }
      const ListedFragment& fragment = stripe_.fragments[position];
      ListedStripe& variant = variants[{contents->shape.data_count(),
                                        contents->shape.parity_count(), contents->manifest}];
      variant.address = stripe_.address;
      variant.fragments.push_back(fragment);
      has_differing_duplicates |=
          bytes_by_index.try_emplace(fragment.index, contents->bytes).first->second !=
          contents->bytes;
    }
    if (variants.size() <= 1 && !has_differing_duplicates) return callback_(false);
    SEAMFS_COVER("repair.conflicting_fragments");
    spdlog::warn("stripe={} of inode={} has conflicting fragments, and is rewritten",
                 stripe_.address.stripe, stripe_.address.inode);
    for (auto& [key, variant] : variants) variants_.push_back(std::move(variant));
    close_variant(/*is_rewritten=*/false);
  }

  void close_variant(bool is_rewritten) {
    references_.close_stripe(
        variants_.back(),
        std::bind_front(&ConflictResolution::handle_references, shared_from_this(), is_rewritten));
  }

  void handle_references(bool is_rewritten, Result<LiveExtents> live) {
    if (!live) {
      // An invalid manifest locates no reference.
      return finish_variant(live.error().code == EBADMSG ? Status()
                                                         : std::unexpected(live.error()));
    }
    const Liveness liveness = live->liveness;
    if (live->references.empty() && !liveness.may_have_lost_references) return finish_variant({});
    if (live->references.empty() || is_rewritten || liveness.may_supersede_absent_disk) {
      return finish_variant(
          make_error(EAGAIN, "stripe={} has conflicting fragments, and may still be referenced",
                     stripe_.address.stripe));
    }
    references_.rewrite_extents(stripe_.address, epoch_,
                                context_.get_cleaner_session(stripe_.address.set, epoch_),
                                *std::move(live), /*allows_inline=*/true,
                                [this, self = shared_from_this()](const Status& status) {
                                  if (!status) return finish_variant(status);
                                  close_variant(/*is_rewritten=*/true);
                                });
  }

  // An error under a forged manifest must not prevent the rewrite under the original one.
  void finish_variant(const Status& status) {
    if (!status) result_ = std::unexpected(status.error());
    variants_.pop_back();
    if (variants_.empty()) return callback_(result_);
    close_variant(/*is_rewritten=*/false);
  }

  const FragmentContext& context_;
  ReferenceClient& references_;
  const ListedStripe stripe_;
  const uint64_t epoch_;
  Callback<bool> callback_;
  std::vector<ListedStripe> variants_;  // The fragments of each shape and manifest.
  Result<bool> result_ = true;
};

}  // namespace

bool has_immutable_bytes(const ClusterMap& map, InodeId inode) {
  return map.files.is_write_once(inode) || map.files.is_sealed(inode);
}

void resolve_conflicts(const FragmentContext& context, stripe::FragmentClient& client,
                       ReferenceClient& references, ListedStripe stripe, uint64_t epoch,
                       Callback<bool> callback) {
  std::make_shared<ConflictResolution>(context, references, std::move(stripe), epoch,
                                       std::move(callback))
      ->fetch_fragments(client);
}

bool has_duplicate_fragments(const ListedStripe& stripe) {
  return std::ranges::any_of(stripe.fragments, std::bind_front(is_duplicate, std::cref(stripe)));
}

}  // namespace seamfs::fragments
