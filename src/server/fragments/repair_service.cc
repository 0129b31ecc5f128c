#include "server/fragments/repair_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/fragments/fragment_rebuild.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

ChunkId get_chunk(const Mutation& mutation) {
  return {mutation.group, mutation.inode, mutation.chunk_index};
}

Task make_acknowledgement(Callback<wire::FragmentResponse> callback) {
  return [callback = std::move(callback)]() mutable { callback(wire::FragmentResponse()); };
}

bool have_same_bytes(const ExtentList& left, const ExtentList& right) {
  return std::ranges::equal(concatenate_extents(left).get_bytes(),
                            concatenate_extents(right).get_bytes());
}

}  // namespace

Status RepairService::start_request(const wire::FragmentRequest& request,
                                    Callback<wire::FragmentResponse> callback) {
  SEAMFS_RETURN_IF_ERROR(check_membership(request.set(), request.epoch()));
  if (request.has_list()) {
    listed_epochs_[request.set()] = request.epoch();
    fragments_.list_fragments({request.set(), request.inode(), request.stripe()},
                              request.list().max_count(),
                              [callback = std::move(callback)](wire::FragmentList list) mutable {
                                wire::FragmentResponse response;
                                *response.mutable_list() = std::move(list);
                                callback(std::move(response));
                              });
    return {};
  }
  if (request.has_report_corruption()) {
    coordinator_.handle_corruption_report(request.set());
    callback(wire::FragmentResponse());
    return {};
  }
  const auto address = decode_address(request);
  SEAMFS_RETURN_IF_ERROR(address);
  if (request.has_rebuild()) return start_rebuild(*address, request, std::move(callback));
  if (!request.has_delete_fragment()) {
    return make_error(EINVAL, "fragment request has no known body");
  }
  fragments_.delete_fragment(*address, make_acknowledgement(std::move(callback)));
  return {};
}

Status RepairService::check_membership(StripeSetId set, uint64_t epoch) const {
  if (context_.find_membership(set, epoch) != nullptr) return {};
  return make_error(EAGAIN, "target {} is no member of set {} at epoch {}", context_.target, set,
                    epoch);
}

Status RepairService::start_rebuild(const stripe::StripeAddress& address,
                                    const wire::FragmentRequest& request,
                                    Callback<wire::FragmentResponse> callback) {
  const auto shape = stripe::decode_shape(request.rebuild().shape());
  SEAMFS_RETURN_IF_ERROR(shape);
  const auto& sources = request.rebuild().sources();
  if (sources.empty()) return make_error(EINVAL, "a rebuild needs sources");
  const FragmentRebuild rebuild{address, request.epoch(), *shape, {sources.begin(), sources.end()}};
  auto handle_extents = [this, rebuild, write_epoch = request.rebuild().write_epoch(),
                         callback = std::move(callback)](Result<ExtentList> extents) mutable {
    if (!extents) return callback(std::unexpected(extents.error()));
    compare_with_stored(
        {rebuild.address.set, rebuild.epoch,
         make_fragment_mutation(rebuild.address, write_epoch, rebuild.shape, *std::move(extents)),
         std::move(callback)});
  };
  rebuild_fragment(context_.runtime, client_, rebuild, std::move(handle_extents));
  return {};
}

void RepairService::compare_with_stored(RebuiltFragment fragment) {
  const ChunkId chunk = get_chunk(fragment.mutation);
  context_.store.read(
      chunk, chunk.get_range(),
      [this, fragment = std::move(fragment)](const Result<ChunkData>& data) mutable {
        fragment.is_stored = data && !data->extents.empty() &&
                             have_same_bytes(data->extents, fragment.mutation.extents);
        store_fragment(std::move(fragment));
      });
}

void RepairService::store_fragment(RebuiltFragment fragment) {
  Store& store = context_.store;
  const ChunkId chunk = get_chunk(fragment.mutation);
  const auto query_version = [&store, chunk] { std::ignore = store.get_chunk_version(chunk); };
  if (!store.can_query(query_version)) {
    return store.load_index(query_version, [this, fragment = std::move(fragment)]() mutable {
      store_fragment(std::move(fragment));
    });
  }
  auto& callback = fragment.callback;
  if (const Status status = check_membership(fragment.set, fragment.epoch); !status) {
    return callback(std::unexpected(status.error()));
  }
  if (context_.map.is_deleted(chunk.inode)) {
    return callback(make_error(ESTALE, "file is deleted: inode={}", chunk.inode));
  }
  const auto stored_shape = get_fragment_shape(store.get_chunk_version(chunk));
  if (stored_shape && stored_shape != get_fragment_shape(fragment.mutation.version)) {
    return callback(make_error(EEXIST, "target {} has another fragment of stripe {}",
                               context_.target, chunk.index));
  }
  // A read may have been served from a cache although the disk's bytes are corrupt.
  const bool is_corrupt = fragments_.get_corrupt_chunks().contains(chunk);
  if (stored_shape && fragment.is_stored && !is_corrupt) {
    return fragments_.run_when_durable(chunk.group, make_acknowledgement(std::move(callback)));
  }
  if (!stored_shape && !store.get_space().is_above(TargetSpace::Limit::kMoves)) {
    return callback(make_error(ENOSPC, "target {} is full", context_.target));
  }
  wire::TargetStatistics& counters = context_.counters;
  if (is_corrupt) {
    ++repaired_count_;
  } else if (stored_shape) {
    SEAMFS_COVER("repair.wrong_fragment");
    counters.set_wrong_fragments_total(counters.wrong_fragments_total() + 1);
  }
  SEAMFS_COVER("repair.fragment_rebuilt");
  counters.set_rebuilt_fragments_total(counters.rebuilt_fragments_total() + 1);
  counters.set_rebuilt_fragment_bytes_total(counters.rebuilt_fragment_bytes_total() +
                                            count_bytes(fragment.mutation.extents));
  fragments_.append(std::move(fragment.mutation), make_acknowledgement(std::move(callback)));
}

void RepairService::handle_corruption(ChunkId chunk) {
  if (context_.map.is_deleted(chunk.inode) || !fragments_.mark_corrupt(chunk)) return;
  SEAMFS_COVER("repair.corrupt_fragment");
  ++corruption_count_;
  const StripeSetId set = chunk.group - kFirstFragmentGroup;
  if (unreported_sets_.insert(set).second) {
    spdlog::warn("corrupt fragment: target={} set={} inode={} stripe={}", context_.target, set,
                 chunk.inode, chunk.index);
  }
}

void RepairService::run_periodic_work() {
  fragments_.forget_deleted_fragments();
  report_corruption();
  report_foreign_sets();
  coordinator_.run_periodic_work();
}

void RepairService::report_corruption() {
  for (const StripeSetId id : std::exchange(unreported_sets_, {})) {
    const auto set = context_.map.stripe_sets.find(id);
    // A target is listed whenever it joins a set.
    if (set == context_.map.stripe_sets.end() || !check_membership(id, set->second.epoch()))
      continue;
    wire::FragmentRequest request = stripe::make_fragment_request({id}, set->second.epoch());
    request.mutable_report_corruption();
    client_.submit(set->second.coordinator(), std::move(request),
                   [this, id](const Result<stripe::FragmentReply>& reply) {
                     if (!reply) unreported_sets_.insert(id);
                   });
  }
}

void RepairService::report_foreign_sets() {
  wire::ManagerRequest request;
  for (const StripeSetId id : context_.store.list_stripe_sets()) {
    const auto set = context_.map.stripe_sets.find(id);
    if (set == context_.map.stripe_sets.end()) continue;
    const uint64_t epoch = set->second.epoch();
    if (context_.find_membership(id, epoch) != nullptr) continue;
    const auto has_fragments = [&store = context_.store, id] {
      return !store.list_files(kFirstFragmentGroup + id, 0, 1).empty();
    };
    if (context_.store.query_or_load([has_fragments] { has_fragments(); }, [] {}) &&
        has_fragments()) {
      // A pass skips stripes whose collection has begun, so a member that left may still have some.
      // Lost stripes stay on it for ever, so it asks for only one more pass.
      if (listed_epochs_[id] == epoch &&
          retry_epochs_.try_emplace(id, epoch).first->second != epoch)
        continue;
      request.mutable_stripe_report()->add_foreign_sets(id);
    }
  }
  if (request.has_stripe_report()) context_.send_to_manager(std::move(request));
}

void RepairService::collect_statistics(wire::TargetStatistics& statistics) const {
  statistics.set_corrupt_fragments(fragments_.get_corrupt_chunks().size());
  statistics.set_corrupt_chunks_total(statistics.corrupt_chunks_total() + corruption_count_);
  statistics.set_repaired_chunks_total(statistics.repaired_chunks_total() + repaired_count_);
  coordinator_.collect_statistics(statistics);
}

}  // namespace seamfs::fragments
