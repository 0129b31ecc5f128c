#include "server/fragments/service/fragment_editor.h"

#include <algorithm>

#include "server/fragments/maintenance/fragment_rebuild.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

using StoredShape = std::optional<stripe::FragmentShape>;

ChunkId get_chunk(const Mutation& mutation) {
  return {mutation.group, mutation.inode, mutation.chunk_index};
}

Task make_acknowledgement(Callback<wire::FragmentResponse> callback, uint64_t written_bytes = 0) {
  return [callback = std::move(callback), written_bytes]() mutable {
    wire::FragmentResponse response;
    response.mutable_maintenance()->set_written_bytes(written_bytes);
    callback(std::move(response));
  };
}

bool have_same_bytes(const ExtentList& left, const ExtentList& right) {
  return std::ranges::equal(concatenate_extents(left).get_bytes(),
                            concatenate_extents(right).get_bytes());
}

}  // namespace

Status FragmentEditor::start_request(const wire::FragmentRequest& request,
                                     Callback<wire::FragmentResponse> callback) {
  const auto address = decode_address(request);
  SEAMFS_RETURN_IF_ERROR(address);
  if (request.has_rebuild()) return start_rebuild(*address, request, std::move(callback));
  if (request.has_delete_duplicate()) {
    return start_duplicate_deletion(*address, request, std::move(callback));
  }
  if (request.has_verify()) {
    verify_fragment(*address, request.verify().returns_signature(), std::move(callback));
  } else if (request.has_delete_fragment()) {
    corruption_.erase(get_fragment_chunk(*address));
    fragments_.delete_fragment(*address, make_acknowledgement(std::move(callback)));
  } else {
    return make_error(EINVAL, "fragment request has no known body");
  }
  return {};
}

void FragmentEditor::load_shape(ChunkId chunk, std::move_only_function<void(StoredShape)> task) {
  Store& store = context_.store;
  store.run_query([&store, chunk] { return get_fragment_shape(store.get_chunk_version(chunk)); },
                  std::move(task));
}

Status FragmentEditor::start_rebuild(const stripe::StripeAddress& address,
                                     const wire::FragmentRequest& request,
                                     Callback<wire::FragmentResponse> callback) {
  const auto shape = stripe::decode_shape(request.rebuild().shape());
  SEAMFS_RETURN_IF_ERROR(shape);
  const auto& sources = request.rebuild().sources();
  if (sources.empty()) return make_error(EINVAL, "a rebuild needs sources");
  const auto& indexes = request.rebuild().source_indexes();
  if (!indexes.empty() &&
      (indexes.size() != sources.size() || std::ranges::max(indexes) >= shape->get_width())) {
    return make_error(EINVAL, "source_indexes do not match the {} sources", sources.size());
  }
  const FragmentRebuild rebuild{address,
                                request.epoch(),
                                *shape,
                                {sources.begin(), sources.end()},
                                {indexes.begin(), indexes.end()}};
  auto handle_extents = [this, rebuild, write_epoch = request.rebuild().write_epoch(),
                         callback = std::move(callback)](Result<ExtentList> extents) mutable {
    if (!extents) return callback(std::unexpected(extents.error()));
    compare_with_stored(
        {rebuild.address.set, rebuild.epoch,
         make_fragment_mutation(rebuild.address, write_epoch, rebuild.shape, *std::move(extents)),
         std::move(callback)});
  };
  rebuild_fragment(context_.runtime, client_, holder_delays_, rebuild, std::move(handle_extents));
  return {};
}

void FragmentEditor::compare_with_stored(RebuiltFragment fragment) {
  const ChunkId chunk = get_chunk(fragment.mutation);
  context_.store.read_from_disk(
      chunk, chunk.get_range(),
      [this, chunk, fragment = std::move(fragment)](const Result<ChunkData>& data) mutable {
        fragment.is_stored = data && !data->extents.empty() &&
                             have_same_bytes(data->extents, fragment.mutation.extents);
        load_shape(chunk, [this, fragment = std::move(fragment)](StoredShape shape) mutable {
          store_fragment(std::move(fragment), shape);
        });
      });
}

void FragmentEditor::store_fragment(RebuiltFragment fragment, StoredShape stored_shape) {
  const ChunkId chunk = get_chunk(fragment.mutation);
  auto& callback = fragment.callback;
  if (const Status status = context_.check_membership(fragment.set, fragment.epoch); !status) {
    return callback(std::unexpected(status.error()));
  }
  if (context_.map.is_deleted(chunk.inode)) {
    return callback(make_error(ESTALE, "file is deleted: inode={}", chunk.inode));
  }
  if (stored_shape && stored_shape != get_fragment_shape(fragment.mutation.version)) {
    return callback(make_error(EEXIST, "target {} has another fragment of stripe {}",
                               context_.target, chunk.index));
  }
  const bool is_corrupt = corruption_.contains(chunk);
  if (stored_shape && fragment.is_stored && !is_corrupt) {
    return fragments_.run_when_durable(chunk.group, make_acknowledgement(std::move(callback)));
  }
  if (!stored_shape && !context_.store.get_space().is_above(TargetSpace::Limit::kMoves)) {
    return callback(make_error(ENOSPC, "target {} is full", context_.target));
  }
  wire::TargetStatistics& counters = context_.counters;
  if (is_corrupt) {
    ++repaired_count_;
    corruption_.erase(chunk);
  } else if (stored_shape) {
    SEAMFS_COVER("repair.wrong_fragment");
    counters.set_wrong_fragments_total(counters.wrong_fragments_total() + 1);
  }
  SEAMFS_COVER("repair.fragment_rebuilt");
  const uint64_t byte_count = count_bytes(fragment.mutation.extents);
  counters.set_rebuilt_fragments_total(counters.rebuilt_fragments_total() + 1);
  counters.set_rebuilt_fragment_bytes_total(counters.rebuilt_fragment_bytes_total() + byte_count);
  fragments_.append(std::move(fragment.mutation),
                    make_acknowledgement(std::move(callback), byte_count));
}

void FragmentEditor::verify_fragment(const stripe::StripeAddress& address, bool returns_signature,
                                     Callback<wire::FragmentResponse> callback) {
  const ChunkId chunk = get_fragment_chunk(address);
  auto respond = [this, chunk, returns_signature,
                  callback = std::move(callback)](Result<ChunkData> data) mutable {
    if (!data) return callback(std::unexpected(data.error()));
    const StoredShape shape = get_fragment_shape(data->version);
    if (SEAMFS_RULE("S4.verify") && !verify_fragment_bytes(*data)) handle_corruption_(chunk);
    if (!shape || corruption_.contains(chunk)) {
      return callback(make_error(shape ? EBADMSG : ENOENT,
                                 "target {} has no intact fragment of stripe {}", context_.target,
                                 chunk.index));
    }
    wire::FragmentResponse response;
    stripe::encode_shape(*shape, response.mutable_shape());
    if (returns_signature) {
      wire::TargetStatistics& counters = context_.counters;
      counters.set_fragment_reads_total(counters.fragment_reads_total() + 1);
      counters.set_fragment_read_bytes_total(counters.fragment_read_bytes_total() +
                                             count_bytes(data->extents));
      std::erase_if(data->extents, [](const Extent& extent) {
        return extent.get_range().end > kMaxFragmentBytes;
      });
      const Buffer signature = stripe::compute_signature(data->extents);
      response.set_signature(signature.data(), signature.size());
    }
    fragments_.run_when_durable(chunk.group, std::bind_front(std::move(callback), response));
  };
  // The sender's deletion was pending before this moment, and one here can begin only after it.
  // Deletions therefore cannot rely on each other in a cycle.
  if (pending_deletions_.contains(address) && SEAMFS_RULE("S4.pending_deletion")) {
    return respond(
        make_error(EBUSY, "target {} is deleting stripe {}", context_.target, chunk.index));
  }
  if (!SEAMFS_RULE("S4.verify")) return context_.store.read(chunk, {}, std::move(respond));
  // An index miss within the read would delay the puts of the set.
  load_shape(chunk, [this, chunk, respond = std::move(respond)](StoredShape /*shape*/) mutable {
    context_.store.read_from_disk(chunk, chunk.get_range(), std::move(respond));
  });
}

Status FragmentEditor::start_duplicate_deletion(const stripe::StripeAddress& address,
                                                const wire::FragmentRequest& request,
                                                Callback<wire::FragmentResponse> callback) {
  const TargetId kept_holder = request.delete_duplicate().kept_holder();
  if (kept_holder == context_.target || !pending_deletions_.insert(address).second) {
    return make_error(EBUSY, "target {} is deleting stripe {}", context_.target, address.stripe);
  }
  auto delete_copy = [this, address, epoch = request.epoch(), callback = std::move(callback)](
                         const Result<stripe::FragmentShape>& verified_shape,
                         StoredShape stored_shape) mutable {
    const bool was_pending = pending_deletions_.erase(address) == 1;
    if (!verified_shape) return callback(std::unexpected(verified_shape.error()));
    if (!context_.check_membership(address.set, epoch) || stored_shape != *verified_shape) {
      return callback(make_error(EAGAIN, "stripe {} or its set has changed", address.stripe));
    }
    SEAMFS_CHECK(was_pending && stored_shape == *verified_shape, "stripe={}", address.stripe);
    corruption_.erase(get_fragment_chunk(address));
    fragments_.delete_fragment(address, make_acknowledgement(std::move(callback)));
  };
  wire::FragmentRequest verification = stripe::make_fragment_request(address, request.epoch());
  verification.mutable_verify();
  client_.submit(kept_holder, std::move(verification),
                 [this, address, delete_copy = std::move(delete_copy)](
                     const Result<stripe::FragmentReply>& reply) mutable {
                   load_shape(get_fragment_chunk(address),
                              std::bind_front(std::move(delete_copy),
                                              reply ? stripe::decode_shape(reply->response->shape())
                                                    : std::unexpected(reply.error())));
                 });
  return {};
}

}  // namespace seamfs::fragments
