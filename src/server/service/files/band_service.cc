#include "server/service/files/band_service.h"

#include <cstring>

#include "shared/cluster/file_layout.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// Part of the disk format. The band table has the record of band i at offset 16 * i.
struct StoredBand {
  uint64_t stride = 0;
  uint64_t complete_revision = 0;
};

ByteRange get_record_range(const Request& request) {
  const uint64_t offset = request.message.band().index() * sizeof(StoredBand);
  return {offset, offset + sizeof(StoredBand)};
}

ChunkId get_record_chunk(const Request& request) {
  return {request.message.group(), get_band_table_inode(request.get_inode()),
          get_chunk_index(get_record_range(request).begin)};
}

Result<wire::BandRecord> decode_record(const Request& request, const ExtentList& extents) {
  wire::BandRecord record;
  if (extents.empty()) return record;
  StoredBand stored;
  const Buffer bytes = concatenate_extents(extents);
  if (bytes.size() == sizeof(stored)) std::memcpy(&stored, bytes.data(), sizeof(stored));
  if (bytes.size() != sizeof(stored) || !is_valid_stride(stored.stride)) {
    return make_error(EIO, "invalid band record: inode={} band={} group={}", request.get_inode(),
                      request.message.band().index(), request.message.group());
  }
  record.set_stride(stored.stride);
  record.set_complete_revision(stored.complete_revision);
  return record;
}

// After ECANCELED the client resends the request to the next primary.
void fail_unless_cancelled(const Request& request, const Error& error) {
  if (error.code != ECANCELED) request.fail(error);
}

}  // namespace

void BandService::handle_request(Request request) {
  const wire::BandRecord& requested = request.message.band().record();
  if (requested.has_stride() && !is_first_group(request) &&
      requested.signature() != sign_stride(request, requested.stride())) {
    return request.fail({EINVAL, fmt::format("stride={} of inode={} has no valid signature",
                                             requested.stride(), request.get_inode())});
  }
  Store& store = group_.server.store;
  const ChunkId chunk = get_record_chunk(request);
  const ByteRange range = get_record_range(request);
  const auto query = [&store, chunk, range] { store.prefetch_chunk(chunk, range); };
  if (!store.can_query(query)) {
    return store.load_index(
        query, group_.scope.bind(
                   [this, request = std::move(request)]() mutable { repeat(std::move(request)); }));
  }
  auto handle_data = [this, request = std::move(request), version = store.get_chunk_version(chunk)](
                         const Result<ChunkData>& data) mutable {
    if (!data) return fail_unless_cancelled(request, data.error());
    auto record = decode_record(request, data->extents);
    if (!record) return request.fail(record.error());
    update_record(std::move(request), *std::move(record), version);
  };
  group_.server.replicator.read(chunk, range, group_.scope.bind(std::move(handle_data)));
}

void BandService::update_record(Request request, wire::BandRecord record, Version chunk_version) {
  const wire::BandRecord& requested = request.message.band().record();
  const Revision revision = std::min(requested.complete_revision(), group_.server.map.revision);
  const bool is_change =
      requested.has_stride() &&
      (!record.has_stride() || !SEAMFS_RULE("B1") ||
       (record.stride() == requested.stride() && revision > record.complete_revision()));
  if (!is_change) return respond(request, record);

  Store& store = group_.server.store;
  const ChunkId chunk = get_record_chunk(request);
  const std::optional<Version> version = store.try_query([&] {
    store.prefetch_chunk(chunk, get_record_range(request));
    std::ignore = store.get_file_state(chunk.group, chunk.inode);
    return store.get_chunk_version(chunk);
  });
  // Another request may have stored a record during the read.
  if (!version || !group_.can_serve() || group_.server.map.is_deleted(chunk.inode) ||
      (*version != chunk_version && SEAMFS_RULE("B1.version"))) {
    SEAMFS_COVER("server.band_request_repeated");
    return store.load_index(
        [&store, chunk] { std::ignore = store.get_file_state(chunk.group, chunk.inode); },
        group_.scope.bind(
            [this, request = std::move(request)]() mutable { repeat(std::move(request)); }));
  }
  record.set_stride(requested.stride());
  record.set_complete_revision(revision);
  store_record(std::move(request), std::move(record));
}

void BandService::store_record(Request request, wire::BandRecord record) {
  const Status recorded =
      group_.server.manager.record_creation_revision(request.message.layout().creation_revision());
  if (!recorded) return request.fail(recorded.error());
  const ChunkId chunk = get_record_chunk(request);
  const StoredBand stored{record.stride(), record.complete_revision()};
  Mutation mutation{.group = chunk.group,
                    .inode = chunk.inode,
                    .chunk_index = chunk.index,
                    .extents = copy_to_extents(get_record_range(request).begin,
                                               std::as_bytes(std::span(&stored, 1))),
                    .writers = {request.get_session()},
                    .is_cached = true};
  // Reads store records too, and a read must not outrank a lost disk that returns (R7).
  mutation.keeps_data_version = SEAMFS_RULE("B1.data_version");
  auto finish = [this, request = std::move(request),
                 record = std::move(record)](const Status& status) {
    if (!status) return fail_unless_cancelled(request, status.error());
    respond(request, record);
  };
  group_.server.replicator.submit(std::move(mutation), group_.scope.bind(std::move(finish)));
}

void BandService::respond(const Request& request, const wire::BandRecord& record) const {
  wire::DataResponse response;
  *response.mutable_band() = record;
  if (record.has_stride() && is_first_group(request)) {
    response.mutable_band()->set_signature(sign_stride(request, record.stride()));
  }
  request.respond(std::move(response));
}

void BandService::repeat(Request request) {
  if (!request.is_abandoned()) repeat_request_(std::move(request));
}

bool BandService::is_first_group(const Request& request) const {
  return decode_layout(request.message.layout()).get_group(0) == group_.id;
}

uint64_t BandService::sign_stride(const Request& request, uint64_t stride) const {
  return sign_band(group_.server.manager.get_layout_key(), request.get_inode(),
                   request.message.band().index(), stride);
}

}  // namespace seamfs::server
