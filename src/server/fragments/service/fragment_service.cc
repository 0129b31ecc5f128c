#include "server/fragments/service/fragment_service.h"

#include "shared/cluster/cleaner_sessions.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/error_codes.h"

namespace seamfs::fragments {
namespace {

using stripe::StripeAddress;

Status validate_fragment(const ExtentList& extents) {
  const bool is_valid = extents.size() >= 2 &&
                        extents.size() <= stripe::kMaxStripeExtentCount + kMaxDataCount &&
                        extents.back().offset == kManifestPosition &&
                        std::ranges::none_of(extents, &Extent::is_reference) &&
                        extents[extents.size() - 2].get_range().end + extents.back().get_length() ==
                            count_bytes(extents);
  if (is_valid) return {};
  return make_error(EINVAL, "a fragment needs adjacent bytes and a manifest: extent_count={}",
                    extents.size());
}

// A rewrite returns more than it takes, so no account pays for it.
bool is_rewrite(const FragmentContext& context, const Put& put) {
  return !put.has_new_bytes && is_cleaner_session(context.map, put.address.stripe >> 32);
}

bool has_space_for_rewrite(const FragmentContext& context, const Put& put) {
  // A small remainder may use the store's own reserve, so that even a full disk can be cleaned.
  const uint64_t min_stripe_bytes = context.map.stripe_sets.at(put.address.set).min_stripe_bytes();
  return context.store.get_space().is_above(TargetSpace::Limit::kRewrites) ||
         (put.shape.data_count == 1 && count_bytes(put.extents) <= min_stripe_bytes / 4);
}

}  // namespace

void FragmentService::handle_message(ReceivedMessage message) {
  for (const uint64_t id : message.header.fragment_requests().cancelled_request_ids()) {
    puts_.cancel_puts(message.connection, id);
  }
  if (const auto& batch = message.header.fragment_requests();
      batch.has_last_put_latency_us() && message.peer_role != Role::kServer) {
    maintenance_.record_put_feedback(batch);
  }
  PayloadReader payload(std::move(message.payload), std::move(message.verified_slices));
  for (const wire::FragmentRequest& request : message.header.fragment_requests().requests()) {
    if (connections_.is_overloaded(message.connection)) {
      context_.network.close(message.connection);
      return handle_close(message.connection);
    }
    auto extents = payload.read_extents(request.has_put() ? request.put().extents()
                                                          : request.replace().extents());
    const uint64_t byte_count = (extents ? count_bytes(*extents) : 0) +
                                std::min(decode_range(request.get().range()).size(), kChunkBytes);
    const Requester requester =
        connections_.admit_request(message.connection, request.request_id(), byte_count,
                                   request.has_put() || request.has_get());
    Status status;
    if (!extents) {
      status = std::unexpected(extents.error());
    } else if (request.has_put() || request.has_get()) {
      status = start_request(requester, message.peer_role, request, *std::move(extents));
    } else if (message.peer_role == Role::kServer) {
      status = start_peer_request(requester, request, *std::move(extents));
    } else {
      status = make_error(EPERM, "a client may only put and get fragments");
    }
    if (!status) connections_.fail_request(requester, status.error());
  }
}

Status FragmentService::start_request(const Requester& requester, Role peer_role,
                                      const wire::FragmentRequest& request, ExtentList extents) {
  const auto address = decode_address(request);
  SEAMFS_RETURN_IF_ERROR(address);
  const auto verify_request = [&] {
    if (peer_role == Role::kServer) return Status();
    return context_.verify_client_request(requester.connection, request);
  };
  if (request.has_get()) {
    // Until the manager admits the disk, it may hold another installation's stripes (M12).
    if (context_.map.revision == 0) {
      return make_error(EAGAIN, "target {} has no map yet", context_.target);
    }
    SEAMFS_RETURN_IF_ERROR(verify_request());
    read_fragment(requester, *address, request.epoch(), decode_range(request.get().range()));
    return {};
  }
  const auto shape = stripe::decode_shape(request.put().shape());
  SEAMFS_RETURN_IF_ERROR(shape);
  SEAMFS_RETURN_IF_ERROR(validate_fragment(extents));
  if (request.put().layout().inode() != address->inode) {
    return make_error(EINVAL, "the layout is not that of inode {}", address->inode);
  }
  // A server derives the layout of a stripe that it makes from inline bytes.
  SEAMFS_RETURN_IF_ERROR(verify_request());
  puts_.add_put({requester, *address, request.epoch(), *shape, std::move(extents),
                 request.put().has_new_bytes()});
  return {};
}

Status FragmentService::start_peer_request(const Requester& requester,
                                           const wire::FragmentRequest& request,
                                           ExtentList extents) {
  auto respond = [this, requester](Result<wire::FragmentResponse> response) {
    if (!response) return connections_.fail_request(requester, response.error());
    connections_.respond(requester, *std::move(response));
  };
  if (request.has_close() || request.has_replace()) {
    SEAMFS_RETURN_IF_ERROR(decode_address(request));
    return context_.start_reference_request(request, std::move(extents), std::move(respond));
  }
  if (request.has_sum()) {
    return maintenance_.start_sum(request, [this, requester](const Result<PartialSum>& sum) {
      if (!sum) return connections_.fail_request(requester, sum.error());
      wire::FragmentResponse response;
      for (const Duration time : sum->elapsed_times) {
        response.add_sum_microseconds(time / std::chrono::microseconds(1));
      }
      connections_.respond(requester, std::move(response), sum->extents);
    });
  }
  return maintenance_.start_request(request, std::move(respond));
}

Status FragmentService::check_admission(const Put& put) const {
  const auto& [set, inode, stripe] = put.address;
  const wire::StripeSet::Member* member = context_.find_membership(set, put.epoch);
  // Repair has listed, or will list, only what was stored before the current epoch (S4).
  if ((member == nullptr || member->is_leaving()) && SEAMFS_RULE("S4.seal")) {
    SEAMFS_COVER("fragments.outdated_put");
    return make_error(EAGAIN, "target {} is no active member of set {} at epoch {}",
                      context_.target, set, put.epoch);
  }
  if (context_.map.is_deleted(inode)) return make_error(ESTALE, "file is deleted: inode={}", inode);
  const ChunkId chunk = get_fragment_chunk(put.address);
  SEAMFS_RETURN_IF_ERROR(check_space(put));
  if (context_.store.get_chunk_version(chunk) != Version{}) {
    return make_error(EEXIST, "target {} has a fragment of stripe {}", context_.target, stripe);
  }
  return {};
}

Status FragmentService::check_space(const Put& put) const {
  const uint64_t byte_count = compute_physical_bytes(put.extents);
  if (is_rewrite(context_, put)) {
    if (has_space_for_rewrite(context_, put)) return {};
  } else if (ledger_.can_admit(put.address.inode, SpaceLedger::WriteKind::kFragment, byte_count)) {
    return {};
  } else if (context_.map.reserved_bytes.contains(context_.target) &&
             context_.store.get_space().is_above(TargetSpace::Limit::kRewrites)) {
    return make_error(kSpaceReserved, "the free space of target {} is reserved", context_.target);
  }
  return make_error(ENOSPC, "target {} has no space for new stripes", context_.target);
}

void FragmentService::store_fragment(Put put, Callback<wire::FragmentResponse> callback) {
  Store& store = context_.store;
  const auto query_version = [&store, chunk = get_fragment_chunk(put.address)] {
    std::ignore = store.get_chunk_version(chunk);
  };
  if (!store.can_query(query_version)) {
    return store.load_index(query_version,
                            [this, put = std::move(put), callback = std::move(callback)]() mutable {
                              store_fragment(std::move(put), std::move(callback));
                            });
  }
  if (const Status status = check_admission(put); !status) {
    return callback(std::unexpected(status.error()));
  }
  const bool is_from_client = !is_rewrite(context_, put);
  if (is_from_client) ledger_.debit_account(put.address.inode, compute_physical_bytes(put.extents));
  wire::TargetStatistics& counters = context_.counters;
  counters.set_fragment_writes_total(counters.fragment_writes_total() + 1);
  counters.set_fragment_written_bytes_total(counters.fragment_written_bytes_total() +
                                            count_bytes(put.extents));
  Mutation mutation =
      make_fragment_mutation(put.address, put.epoch, put.shape, std::move(put.extents));
  mutation.is_cached = put.shape.index < put.shape.data_count;
  // A rewrite replaces a stripe that may be complete, and no application waits for it.
  auto respond = [this, is_from_client, address = put.address, shape = put.shape,
                  callback = std::move(callback)]() mutable {
    wire::FragmentResponse response;
    response.set_allows_early_acknowledgement(
        is_from_client && maintenance_.get_recent_reporter().record_fragment(address, shape));
    callback(std::move(response));
  };
  fragments_.append(std::move(mutation), std::move(respond));
}

void FragmentService::read_fragment(const Requester& requester, const StripeAddress& address,
                                    uint64_t epoch, ByteRange range) {
  Store& store = context_.store;
  const auto query_version = [&store, chunk = get_fragment_chunk(address)] {
    std::ignore = store.get_chunk_version(chunk);
  };
  // An index miss within Store::read() would delay the puts of the set.
  const auto retry = [=, this] { read_fragment(requester, address, epoch, range); };
  if (!store.query_or_load(query_version, retry)) return;
  // At another epoch, the fragment may have moved to a member that the sender does not know.
  const int missing_code =
      context_.find_membership(address.set, epoch) != nullptr ? ENOENT : EAGAIN;
  auto finish_read = [this, requester, missing_code](const Result<ChunkData>& data) {
    if (!data) return connections_.fail_request(requester, data.error());
    const auto shape = get_fragment_shape(data->version);
    if (!shape) return connections_.fail_request(requester, {missing_code, "no such fragment"});
    wire::TargetStatistics& counters = context_.counters;
    counters.set_fragment_reads_total(counters.fragment_reads_total() + 1);
    counters.set_fragment_read_bytes_total(counters.fragment_read_bytes_total() +
                                           count_bytes(data->extents));
    wire::FragmentResponse response;
    stripe::encode_shape(*shape, response.mutable_shape());
    connections_.respond(requester, std::move(response), data->extents);
  };
  context_.store.read(get_fragment_chunk(address), range, std::move(finish_read));
}

}  // namespace seamfs::fragments
