#include "server/service/request.h"

#include "shared/cluster/file_layout.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/lookup.h"

namespace seamfs::server {
namespace {

// Of the kinds of request that have no repeated field. They may wait without counting towards
// backpressure, so unknown fields must not make them large.
constexpr size_t kMaxFixedRequestBytes = 512;
constexpr size_t kMaxBytesPerLookupRange = 20;

Status validate_chunk_range(ByteRange range) {
  if (range.empty() || range.end > kMaxFileBytes ||
      !get_chunk_range(get_chunk_index(range.begin)).contains(range)) {
    return make_error(EINVAL, "range is empty or not in one chunk: begin={} end={}", range.begin,
                      range.end);
  }
  return {};
}

Status validate_lease_request(const wire::LeaseRequest& request) {
  const auto pattern = decode_pattern(request.pattern());
  SEAMFS_RETURN_IF_ERROR(pattern);
  const ByteRange needed = decode_range(request.needed());
  if (needed.empty() && !request.has_reclaimed_generation()) return {};
  if (pattern->find_first(needed) != needed) {
    return make_error(EINVAL, "needed range is outside the pattern: begin={} end={}", needed.begin,
                      needed.end);
  }
  return validate_chunk_range(needed);
}

Status validate_read_mode(wire::ReadRequest::Mode mode) {
  if (wire::ReadRequest::Mode_IsValid(mode)) return {};
  return make_error(EINVAL, "unknown read mode {}", static_cast<int>(mode));
}

Status validate_read(const wire::ReadRequest& request) {
  SEAMFS_RETURN_IF_ERROR(validate_read_mode(request.mode()));
  return validate_chunk_range(decode_range(request.range()));
}

Status validate_lookup(const wire::LookupRequest& lookup) {
  const int count = lookup.id_offsets_size();
  if (count == 0 || count > kMaxLookupRangeCount || lookup.offsets_size() != count ||
      lookup.lengths_size() != count) {
    return make_error(EINVAL, "invalid lookup: id_count={} offset_count={} length_count={}", count,
                      lookup.offsets_size(), lookup.lengths_size());
  }
  for (int index = 0; index < count; ++index) {
    SEAMFS_RETURN_IF_ERROR(validate_chunk_range(get_lookup_range(lookup, index)));
  }
  return validate_read_mode(lookup.mode());
}

Status validate_lock(const wire::FileLock& lock) {
  if (!wire::FileLock::Kind_IsValid(lock.kind()) || !wire::FileLock::Mode_IsValid(lock.mode()) ||
      decode_range(lock.range()).empty()) {
    return make_error(EINVAL, "invalid lock: kind={} mode={} begin={} end={}",
                      static_cast<int>(lock.kind()), static_cast<int>(lock.mode()),
                      lock.range().begin(), lock.range().end());
  }
  return {};
}

Status validate_lock_request(const wire::DataRequest& message) {
  const wire::FileLock& lock = message.lock().lock();
  if (lock.inode() != message.inode()) {
    return make_error(EINVAL, "lock names inode {}, its request names inode {}", lock.inode(),
                      message.inode());
  }
  return validate_lock(lock);
}

Status validate_size_request(const wire::SizeRequest& request) {
  if (request.groups().empty() || request.groups_size() != request.lease_epochs_size()) {
    return make_error(EINVAL, "size request has {} groups and {} lease epochs",
                      request.groups_size(), request.lease_epochs_size());
  }
  return {};
}

Status validate_extent_list_request(const wire::ExtentListRequest& request) {
  if (decode_range(request.range()).empty() || request.max_count() == 0) {
    return make_error(EINVAL, "invalid extent list request: begin={} end={} max_count={}",
                      request.range().begin(), request.range().end(), request.max_count());
  }
  return {};
}

Status validate_grant_request(const wire::SpaceGrantRequest& request) {
  const ByteRange range = decode_range(request.range());
  if (range.empty() || range.end > kMaxFileBytes || request.byte_count() > range.size()) {
    return make_error(EINVAL, "invalid space grant request: begin={} end={} byte_count={}",
                      range.begin, range.end, request.byte_count());
  }
  return {};
}

Status validate_band_request(const wire::BandRequest& request) {
  if (request.index() == 0 || request.index() > kMaxFileBytes / kChunkBytes ||
      !is_valid_stride(request.record().stride())) {
    return make_error(EINVAL, "invalid band request: index={} stride={}", request.index(),
                      request.record().stride());
  }
  return {};
}

Status validate_header(const wire::DataRequest& message) {
  const bool is_inode_valid =
      message.has_renewal() || (message.inode() != 0 && message.inode() != UINT64_MAX);
  if (has_response(message) && (message.request_id() == 0 || !is_inode_valid)) {
    return make_error(EINVAL, "invalid request header: request_id={} inode={}",
                      message.request_id(), message.inode());
  }
  const bool has_fixed_size = !message.has_flush() && !message.has_report() && !message.has_size();
  const size_t max_bytes =
      kMaxFixedRequestBytes + kMaxBytesPerLookupRange * message.lookup().id_offsets_size();
  if (has_fixed_size && message.ByteSizeLong() > max_bytes) {
    return make_error(EINVAL, "request has {} bytes, the limit is {}", message.ByteSizeLong(),
                      max_bytes);
  }
  return {};
}

wire::DataResponse add_header(const wire::DataRequest& request, wire::DataResponse response) {
  response.set_request_id(request.request_id());
  response.set_group(request.group());
  response.set_lease_epoch(request.lease_epoch());
  response.set_inode(request.inode());
  return response;
}

}  // namespace

Revision Request::get_required_revision() const {
  Revision revision = message.lease_epoch();
  for (const uint64_t epoch : message.size().lease_epochs()) revision = std::max(revision, epoch);
  if ((message.has_lease() || message.has_flush()) && message.layout().is_created_write_once() &&
      SEAMFS_RULE("M14.creation")) {
    revision = std::max(revision, message.layout().creation_revision());
  }
  return revision;
}

void Request::respond(wire::DataResponse response, BufferList payload) const {
  connection->send(add_header(message, std::move(response)), std::move(payload));
}

void Request::respond_to_read(uint64_t request_id, wire::DataResponse response, BufferList payload,
                              bool is_lazy) const {
  response = add_header(message, std::move(response));
  response.set_request_id(request_id);
  if (is_lazy && payload.empty()) return connection->send_lazily(std::move(response));
  connection->send(std::move(response), std::move(payload));
}

void Request::respond_lazily(wire::DataResponse response) const {
  connection->send_lazily(add_header(message, std::move(response)));
}

void Request::acknowledge_flush() {
  wire::DataResponse response;
  response.set_batch_delay_us(batch_delay_us);
  if (std::exchange(sibling_charge, {}).get_total() == 1) return respond(std::move(response));
  respond_lazily(std::move(response));
}

void Request::fail(const Error& error) const {
  wire::DataResponse response;
  encode_error(error, response.mutable_error());
  const auto& id_offsets = message.lookup().id_offsets();
  if (id_offsets.empty() || id_offsets.size() > kMaxLookupRangeCount) {
    return respond(std::move(response));
  }
  for (const uint32_t id_offset : id_offsets) {
    respond_to_read(message.request_id() + id_offset, response);
  }
}

bool has_response(const wire::DataRequest& message) {
  return !message.has_report() && !message.has_release() && !message.has_callback_reply() &&
         !message.has_cancel() && !message.has_lookup_release();
}

Status validate_request(const wire::DataRequest& message) {
  SEAMFS_RETURN_IF_ERROR(validate_header(message));
  switch (message.body_case()) {
    case wire::DataRequest::kReport:
      for (const auto& lock : message.report().locks()) SEAMFS_RETURN_IF_ERROR(validate_lock(lock));
      return {};
    case wire::DataRequest::kLease:
      return validate_lease_request(message.lease());
    case wire::DataRequest::kFlush:
      if (message.flush().extents().empty() && message.flush().packed_references().empty()) {
        return make_error(EINVAL, "flush has no extents");
      }
      return {};
    case wire::DataRequest::kRead:
      return validate_read(message.read());
    case wire::DataRequest::kLookup:
      return validate_lookup(message.lookup());
    case wire::DataRequest::kSize:
      return validate_size_request(message.size());
    case wire::DataRequest::kLock:
      return validate_lock_request(message);
    case wire::DataRequest::kListExtents:
      return validate_extent_list_request(message.list_extents());
    case wire::DataRequest::kSpaceGrant:
      return validate_grant_request(message.space_grant());
    case wire::DataRequest::kBand:
      return validate_band_request(message.band());
    case wire::DataRequest::kRelease:
    case wire::DataRequest::kLookupRelease:
    case wire::DataRequest::kCallbackReply:
    case wire::DataRequest::kCancel:
    case wire::DataRequest::kRenewal:
      return {};
    case wire::DataRequest::BODY_NOT_SET:
      break;
  }
  return make_error(EINVAL, "request has no known body");
}

Error make_deleted_file_error(InodeId inode) {
  return make_error(ESTALE, "file is deleted: inode={}", inode).error();
}

}  // namespace seamfs::server
