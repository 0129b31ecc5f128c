#include "server/fragments/maintenance/partial_sum.h"

#include "server/fragments/service/fragment_chunks.h"
#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

void read_fragment(Store& store, const stripe::StripeAddress& address, uint32_t index,
                   std::function<void(ChunkId)> handle_corruption, Callback<PartialSum> callback) {
  const ChunkId chunk = get_fragment_chunk(address);
  auto handle_data = [chunk, index, handle_corruption = std::move(handle_corruption),
                      callback = std::move(callback)](Result<ChunkData> data) mutable {
    if (!data) return callback(std::unexpected(data.error()));
    // Repair may have given this target another fragment since it was listed.
    const auto shape = get_fragment_shape(data->version);
    if (!shape || shape->index != index) {
      return callback(make_error(ENOENT, "no fragment {} of stripe {}", index, chunk.index));
    }
    const bool is_intact = verify_fragment_bytes(*data);
    std::erase_if(data->extents,
                  [](const Extent& extent) { return extent.offset >= kManifestPosition; });
    if (!is_intact || !is_range_covered({0, count_bytes(data->extents)}, data->extents)) {
      handle_corruption(chunk);
      return callback(
          make_error(EBADMSG, "fragment {} of stripe {} is corrupt", index, chunk.index));
    }
    callback(PartialSum{std::move(data->extents)});
  };
  // An index miss within the read would delay the puts of the set.
  store.load_index([&store, chunk] { std::ignore = store.get_chunk_version(chunk); },
                   [&store, chunk, handle_data = std::move(handle_data)]() mutable {
                     store.read(chunk, chunk.get_range(), std::move(handle_data));
                   });
}

}  // namespace

void request_sum(Runtime& runtime, stripe::FragmentClient& client, wire::FragmentRequest request,
                 Callback<PartialSum> callback) {
  const TargetId holder = request.sum().terms(0).holder();
  auto handle_reply =
      [&runtime, start_time = runtime.get_time(), holder, byte_count = request.sum().byte_count(),
       callback = std::move(callback)](Result<stripe::FragmentReply> reply) mutable {
        if (!reply) return callback(std::unexpected(reply.error()));
        if (!is_range_covered({0, byte_count}, reply->extents) ||
            count_inline_bytes(reply->extents) != byte_count) {
          return callback(make_error(EPROTO, "the sum of target {} does not have {} bytes", holder,
                                     byte_count));
        }
        PartialSum sum{std::move(reply->extents), {runtime.get_time() - start_time}};
        for (const uint32_t microseconds : reply->response->sum_microseconds()) {
          sum.elapsed_times.emplace_back(std::chrono::microseconds(microseconds));
        }
        callback(std::move(sum));
      };
  client.submit(holder, std::move(request), std::move(handle_reply));
}

Status start_sum(const FragmentContext& context, stripe::FragmentClient& client,
                 const wire::FragmentRequest& request,
                 std::function<void(ChunkId)> handle_corruption, Callback<PartialSum> callback) {
  SEAMFS_RETURN_IF_ERROR(context.check_membership(request.set(), request.epoch()));
  const auto address = decode_address(request);
  SEAMFS_RETURN_IF_ERROR(address);
  const auto& terms = request.sum().terms();
  const uint64_t byte_count = request.sum().byte_count();
  if (terms.empty() || std::cmp_greater(terms.size(), kMaxDataCount) ||
      terms[0].holder() != context.target || terms[0].coefficient() > UINT8_MAX ||
      byte_count == 0 || byte_count > kMaxFragmentBytes) {
    return make_error(EINVAL, "invalid sum: term_count={} byte_count={}", terms.size(), byte_count);
  }
  SEAMFS_COVER("repair.partial_sum");
  // All holders read their disks while the request travels along the chain.
  const auto start_operand = [&](size_t index, Callback<PartialSum> handle_operand) {
    if (index == 0) {
      return read_fragment(context.store, *address, terms[0].index(), std::move(handle_corruption),
                           std::move(handle_operand));
    }
    wire::FragmentRequest next_request = request;
    next_request.mutable_sum()->mutable_terms()->DeleteSubrange(0, 1);
    request_sum(context.runtime, client, std::move(next_request), std::move(handle_operand));
  };
  auto add_operands =
      [&counters = context.counters, byte_count, coefficient = terms[0].coefficient(),
       callback = std::move(callback)](std::vector<Result<PartialSum>> operands) mutable {
        for (const Result<PartialSum>& operand : operands) {
          if (!operand) return callback(operand);
        }
        counters.set_fragment_reads_total(counters.fragment_reads_total() + 1);
        counters.set_fragment_read_bytes_total(counters.fragment_read_bytes_total() +
                                               count_bytes(operands[0]->extents));
        PartialSum sum = operands.size() > 1 ? *std::move(operands[1]) : PartialSum();
        sum.extents = stripe::split_into_extents(
            stripe::add_product(sum.extents, coefficient, operands[0]->extents, byte_count));
        callback(std::move(sum));
      };
  join_all<PartialSum>(std::min(terms.size(), 2), start_operand, std::move(add_operands));
  return {};
}

}  // namespace seamfs::fragments
