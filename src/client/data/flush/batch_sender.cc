#include "client/data/flush/batch_sender.h"

#include "shared/common/arithmetic.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/error_codes.h"
#include "shared/protocol/packed_references.h"

namespace seamfs::client {
namespace {

// After this many closed stripes the bytes go inline, which no failover can refuse.
constexpr int kMaxStripeCount = 3;
// Below this, the bytes cost a group little more than their reference does.
constexpr uint64_t kMinHotStripeBytes = 16 * kKiB;
// Below this, a stripe with its manifests and references takes as much space as replicas.
constexpr uint64_t kMinCompactStripeBytes = 2 * kKiB;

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

// Returns those of a stripe's ascending `references` that refer to the bytes of `flushes`.
ExtentList select_references(const ExtentList& references, const std::vector<ChunkFlush>& flushes) {
  ExtentList selected;
  selected.reserve(references.size());
  for (const ChunkFlush& flush : flushes) {
    stripe::append_references(references, flush.extents, selected);
  }
  std::ranges::sort(selected, {}, &Extent::offset);
  return selected;
}

// `extents` are ascending and not empty.
ByteRange get_bounds(const ExtentList& extents) {
  return {extents.front().offset, extents.back().get_range().end};
}

bool is_same_range(const ExtentList& references, const ExtentList& extents) {
  return !references.empty() && get_bounds(references) == get_bounds(extents) &&
         count_bytes(references) == count_bytes(extents);
}

}  // namespace

BatchSender::BatchSender(Runtime& runtime, RequestRouter& router, SessionView& session)
    : runtime_(runtime),
      router_(router),
      session_(session),
      writer_(runtime, router.get_fragment_client(), session.get_map()),
      send_task_(runtime, [this] {
        for (auto& [inode, batch] : std::exchange(batches_, {})) send_batch(std::move(batch));
      }) {
  writer_.set_session_proof(session.get_creation_revision(), session.get_signature());
}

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

void BatchSender::write_compact_stripe(const FileLayout& layout, ExtentList extents,
                                       Callback<stripe::WrittenStripe> callback) {
  writer_.write_stripe(session_.get_id(), layout, std::move(extents), std::move(callback),
                       stripe::StripeGoal::kSpace);
}

void BatchSender::set_written_stripes(InodeId inode, std::vector<stripe::WrittenStripe> stripes) {
  written_stripes_.erase(inode);
  if (!stripes.empty()) written_stripes_.emplace(inode, std::move(stripes));
}

void BatchSender::send_written_stripes(Batch& batch) {
  const auto entry = written_stripes_.find(batch.layout.inode);
  if (entry == written_stripes_.end()) return;
  const std::vector<stripe::WrittenStripe>& stripes = entry->second;
  for (ChunkFlush& flush : std::exchange(batch.flushes, {})) {
    const ByteRange bounds = get_bounds(flush.extents);
    const auto written = std::ranges::partition_point(stripes, [&](const auto& candidate) {
      return get_bounds(candidate.references).end <= bounds.begin;
    });
    // After a refusal the stripe is closed, and the bytes need another.
    const bool is_written = written != stripes.end() && flush.stripe_count == 0 &&
                            get_bounds(written->references).contains(bounds);
    Flushes flushes;
    flushes.push_back(std::move(flush));
    // A truncation may have cropped the flush within a reference.
    if (is_written &&
        is_same_range(select_references(written->references, flushes), flushes[0].extents)) {
      send_references(batch.layout, std::move(flushes), *written);
    } else {
      batch.flushes.push_back(std::move(flushes.front()));
    }
  }
}

// Divides the batch into stripes of similar size.
void BatchSender::send_batch(Batch batch) {
  send_written_stripes(batch);
  if (batch.flushes.empty()) return;
  hot_groups_.start_batch(runtime_.get_time());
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
  if ((!min_bytes && has_inline_space) || extents.size() > stripe::kMaxStripeExtentCount) {
    return send_inline(layout, std::move(flushes));
  }
  const uint64_t unit_count = divide_rounding_up(extents.size(), stripe::kMaxExtentsPerMinStripe);
  const bool is_small = byte_count < min_bytes.value_or(0) * unit_count;
  const uint64_t offset = extents.front().offset;
  const bool may_bypass_group =
      byte_count >= kMinHotStripeBytes * unit_count &&
      (layout.find_stride(offset) != 0 || layout.get_span(offset).size() > kChunkBytes) &&
      SEAMFS_RULE("S10");
  if (is_small && has_inline_space &&
      !(may_bypass_group && hot_groups_.choose_stripe(runtime_.get_time()))) {
    return send_inline(layout, std::move(flushes));
  }
  std::ranges::sort(extents, {}, &Extent::offset);
  writer_.write_stripe(
      session_.get_id(), layout, std::move(extents),
      [this, layout, is_small, flushes = std::move(flushes),
       start_time = runtime_.get_time()](const Result<stripe::WrittenStripe>& written) mutable {
        session_.record_latency(Phase::kStripeWrite, start_time);
        if (is_small) hot_groups_.record_small_stripe_latency(runtime_.get_time() - start_time);
        if (written) return send_references(layout, std::move(flushes), *written);
        SEAMFS_COVER("client.stripe_failed");
        send_inline(layout, std::move(flushes));
      },
      has_inline_space ? stripe::StripeGoal::kSpeed : stripe::StripeGoal::kSpace);
}

// Sends one request to each group.
void BatchSender::send_references(const FileLayout& layout, Flushes flushes,
                                  const stripe::WrittenStripe& written) {
  std::map<GroupId, Flushes> flushes_by_group;
  for (ChunkFlush& flush : flushes) {
    Flushes& part = flushes_by_group[layout.get_group(flush.extents.front().offset)];
    if (part.size() == kMaxChunksPerMutation)
      commit_references(layout, std::exchange(part, {}), written);
    part.push_back(std::move(flush));
  }
  for (auto& [group, part] : flushes_by_group) commit_references(layout, std::move(part), written);
}

void BatchSender::commit_references(const FileLayout& layout, Flushes flushes,
                                    const stripe::WrittenStripe& written) {
  const ExtentList references = select_references(written.references, flushes);
  wire::DataRequest request = make_request(layout.get_group(references.front().offset), layout);
  for (const Extent& extent : references)
    encode_band(layout, extent.offset, request.mutable_layout());
  request.mutable_flush()->set_stripe_revision(written.revision);
  // A stripe for a full group is wide whatever its size.
  if (!flushes.front().is_group_full) {
    request.mutable_flush()->set_stripe_bytes(count_bytes(written.references));
  }
  request.mutable_flush()->set_write_time_ns(
      std::ranges::max_element(flushes, {}, &ChunkFlush::write_time_ns)->write_time_ns);
  if (has_several_chunks(references)) {
    SEAMFS_COVER("client.flush_of_several_chunks");
    request.mutable_flush()->set_packed_references(pack_references(references));
  } else {
    for (const Extent& extent : references)
      encode_extent(extent, request.mutable_flush()->add_extents());
  }
  auto handle_reply = [this, layout, flushes = std::move(flushes),
                       start_time = runtime_.get_time()](const Result<Reply>& reply) mutable {
    hot_groups_.record_commit(start_time, runtime_.get_time());
    const Status status = reply ? Status() : std::unexpected(reply.error());
    Flushes inline_flushes;
    for (ChunkFlush& flush : flushes) {
      if (status || status.error().code != kStripeClosed) {
        flush.callback(status);
        continue;
      }
      SEAMFS_COVER("client.stripe_closed");
      if (++flush.stripe_count < kMaxStripeCount) {
        send_flush(layout, std::move(flush));
      } else {
        inline_flushes.push_back(std::move(flush));
      }
    }
    send_inline(layout, std::move(inline_flushes));
  };
  router_.submit(scope_, std::move(request), std::move(handle_reply));
}

void BatchSender::send_inline(const FileLayout& layout, Flushes flushes) {
  for (ChunkFlush& flush : flushes) {
    wire::DataRequest request =
        make_request(layout.get_group(flush.extents.front().offset), layout);
    encode_band(layout, flush.extents.front().offset, request.mutable_layout());
    request.mutable_flush()->set_write_time_ns(flush.write_time_ns);
    request.mutable_flush()->set_may_become_stripe(
        !flush.is_group_full && !session_.get_map().stripe_sets.empty() &&
        count_bytes(flush.extents) >= kMinCompactStripeBytes);
    BufferList payload;
    encode_extents(flush.extents, request.mutable_flush()->mutable_extents(), payload);
    auto handle_reply = [this, layout, flush = std::move(flush),
                         start_time = runtime_.get_time()](const Result<Reply>& reply) mutable {
      hot_groups_.record_inline_commit(
          start_time, runtime_.get_time(),
          std::chrono::microseconds(reply ? reply->response->batch_delay_us() : 0));
      if (reply) return flush.callback({});
      if (reply.error().code != ENOSPC || std::exchange(flush.is_group_full, true) ||
          session_.get_map().stripe_sets.empty()) {
        return flush.callback(std::unexpected(reply.error()));
      }
      send_flush(layout, std::move(flush));
    };
    router_.submit(scope_, std::move(request), std::move(handle_reply), std::move(payload));
  }
}

}  // namespace seamfs::client
