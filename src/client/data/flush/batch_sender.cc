#include "client/data/flush/batch_sender.h"

#include "shared/common/arithmetic.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

// After this many closed stripes the bytes go inline, which no failover can refuse.
constexpr int kMaxStripeCount = 3;
// Every fragment lists every extent, which costs more than coding saves for very small ones.
constexpr uint64_t kMaxExtentsPerMinStripe = 256;

// Copies adjacent extents into one.
ExtentList merge_extents(ExtentList extents) {
  if (extents.size() == 1) return extents;
  ExtentList merged;
  for (size_t begin = 0, end = 0; begin < extents.size(); begin = end) {
    const uint64_t offset = extents[begin].offset;
    uint32_t checksum = extents[begin].checksum;
    for (++end; end < extents.size() && extents[end].offset == extents[end - 1].get_range().end &&
                extents[end].get_range().end - offset <= kMaxExtentBytes;
         ++end) {
      checksum = extend_crc32c(checksum, extents[end].data.get_bytes());
    }
    merged.push_back(
        {offset, concatenate_extents(std::span(extents).subspan(begin, end - begin)), checksum});
  }
  return merged;
}

}  // namespace

BatchSender::BatchSender(Runtime& runtime, Router& router, SessionView& session)
    : router_(router),
      session_(session),
      writer_(runtime, router.get_fragment_client(), session.get_map()),
      send_task_(runtime, [this] {
        for (auto& [inode, batch] : std::exchange(batches_, {})) send_batch(std::move(batch));
      }) {}

void BatchSender::send_flush(const FileLayout& layout, ChunkFlush flush) {
  flush.extents = merge_extents(std::move(flush.extents));
  Batch& batch = batches_[layout.inode];
  batch.layout = layout;
  batch.flushes.push_back(std::move(flush));
  send_task_.request();
}

std::optional<uint64_t> BatchSender::get_min_stripe_bytes() const {
  if (!writer_.is_available()) return std::nullopt;
  return session_.get_map().stripe_sets.rbegin()->second.min_stripe_bytes();
}

// Divides the batch into stripes of similar size.
void BatchSender::send_batch(Batch batch) {
  uint64_t total_bytes = 0;
  for (const ChunkFlush& flush : batch.flushes) total_bytes += count_bytes(flush.extents);
  const uint64_t even_bytes =
      total_bytes / divide_rounding_up(total_bytes, stripe::kMaxStripeBytes);
  Flushes flushes;
  uint64_t byte_count = 0;
  size_t extent_count = 0;
  for (ChunkFlush& flush : batch.flushes) {
    const uint64_t flush_bytes = count_bytes(flush.extents);
    if (!flushes.empty() &&
        (byte_count >= even_bytes || byte_count + flush_bytes > stripe::kMaxStripeBytes ||
         extent_count + flush.extents.size() > stripe::kMaxStripeExtentCount)) {
      send_stripe(batch.layout, std::exchange(flushes, {}));
      byte_count = extent_count = 0;
    }
    byte_count += flush_bytes;
    extent_count += flush.extents.size();
    flushes.push_back(std::move(flush));
  }
  send_stripe(batch.layout, std::move(flushes));
}

void BatchSender::send_stripe(const FileLayout& layout, Flushes flushes) {
  ExtentList extents;
  for (const ChunkFlush& flush : flushes) {
    extents.insert(extents.end(), flush.extents.begin(), flush.extents.end());
  }
  const uint64_t byte_count = count_bytes(extents);
  const auto min_bytes = get_min_stripe_bytes();
  const bool has_inline_space = std::ranges::none_of(flushes, &ChunkFlush::is_group_full);
  if (!min_bytes ||
      (has_inline_space &&
       byte_count < *min_bytes * divide_rounding_up(extents.size(), kMaxExtentsPerMinStripe)) ||
      extents.size() > stripe::kMaxStripeExtentCount) {
    return send_inline(layout, std::move(flushes));
  }
  std::ranges::sort(extents, {}, &Extent::offset);
  writer_.write_stripe(session_.get_id(), layout, std::move(extents),
                       [this, layout, flushes = std::move(flushes)](
                           const Result<stripe::WrittenStripe>& written) mutable {
                         if (written) return send_references(layout, std::move(flushes), *written);
                         SEAMFS_COVER("client.stripe_failed");
                         send_inline(layout, std::move(flushes));
                       });
}

void BatchSender::send_references(const FileLayout& layout, Flushes flushes,
                                  const stripe::WrittenStripe& written) {
  const ExtentList& references = written.references;
  for (ChunkFlush& flush : flushes) {
    wire::DataRequest request =
        make_request(layout.get_group(flush.extents.front().offset), layout);
    request.mutable_flush()->set_stripe_revision(written.revision);
    for (const Extent& extent : flush.extents) {
      for (auto part = std::ranges::lower_bound(references, extent.offset, {}, &Extent::offset);
           part != references.end() && part->offset < extent.get_range().end; ++part) {
        encode_extent(*part, request.mutable_flush()->add_extents());
      }
    }
    auto handle_reply = [this, layout,
                         flush = std::move(flush)](const Result<Reply>& reply) mutable {
      if (reply) return flush.callback({});
      if (reply.error().code != ETIME) return flush.callback(std::unexpected(reply.error()));
      SEAMFS_COVER("client.stripe_closed");
      if (++flush.stripe_count < kMaxStripeCount) return send_flush(layout, std::move(flush));
      Flushes single;
      single.push_back(std::move(flush));
      send_inline(layout, std::move(single));
    };
    router_.submit(scope_, std::move(request), std::move(handle_reply));
  }
}

void BatchSender::send_inline(const FileLayout& layout, Flushes flushes) {
  for (ChunkFlush& flush : flushes) {
    wire::DataRequest request =
        make_request(layout.get_group(flush.extents.front().offset), layout);
    BufferList payload;
    encode_extents(flush.extents, request.mutable_flush()->mutable_extents(), payload);
    auto handle_reply = [this, layout,
                         flush = std::move(flush)](const Result<Reply>& reply) mutable {
      if (reply) return flush.callback({});
      if (reply.error().code != ENOSPC || std::exchange(flush.is_group_full, true) ||
          !get_min_stripe_bytes()) {
        return flush.callback(std::unexpected(reply.error()));
      }
      send_flush(layout, std::move(flush));
    };
    router_.submit(scope_, std::move(request), std::move(handle_reply), std::move(payload));
  }
}

}  // namespace seamfs::client
