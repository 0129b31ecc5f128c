#include "server/service/protocol_client.h"

#include "server/service/scripted_manager.h"

namespace seamfs::server {

wire::DataRequest make_lease_request(StridedRange pattern, ByteRange needed) {
  wire::DataRequest request;
  encode_pattern(pattern, request.mutable_lease()->mutable_pattern());
  encode_range(needed, request.mutable_lease()->mutable_needed());
  return request;
}

wire::DataRequest make_read_request(ByteRange range, wire::ReadRequest::Mode mode) {
  wire::DataRequest request;
  encode_range(range, request.mutable_read()->mutable_range());
  request.mutable_read()->set_mode(mode);
  return request;
}

wire::DataRequest make_lock_request(wire::FileLock::Mode mode, ByteRange range, bool is_blocking) {
  wire::DataRequest request;
  request.mutable_lock()->set_is_blocking(is_blocking);
  wire::FileLock& lock = *request.mutable_lock()->mutable_lock();
  lock.set_inode(kInode);
  lock.set_mode(mode);
  encode_range(range, lock.mutable_range());
  return request;
}

ProtocolClient::ProtocolClient(simulation::Simulation& simulation, const ClusterMap& map,
                               SessionId session_id, GroupId group, Role role)
    : session(session_id),
      node(simulation.add_node(fmt::format("client-{}", session_id), role)),
      simulation_(simulation),
      map_(map),
      group_(group) {}

void ProtocolClient::open_connection() {
  is_closed = false;
  is_refused = false;
  const std::string& address = map_.targets.at(map_.groups.at(group_).primary()).address();
  node.get_runtime().run_exclusive([&] {
    connection = node.get_network().connect(address, Role::kServer, TrafficClass::kData, *this);
  });
}

void ProtocolClient::connect() {
  open_connection();
  wire::Envelope envelope;
  wire::ClientHello& hello = *envelope.mutable_client_batch()->mutable_hello();
  hello.set_session(session);
  hello.set_session_revision(map_.revision);
  hello.set_generation(++generation);
  send_envelope(std::move(envelope));
}

void ProtocolClient::send_report(wire::LeaseReport report) {
  wire::DataRequest request;
  *request.mutable_report() = std::move(report);
  send(std::move(request));
}

void ProtocolClient::send_envelope(wire::Envelope envelope, BufferList payload) {
  node.get_runtime().run_exclusive(
      [&] { node.get_network().send(connection, std::move(envelope), std::move(payload)); });
  simulation_.run_for(response_delay);
}

uint64_t ProtocolClient::send(wire::DataRequest request, BufferList payload) {
  const uint64_t request_id = next_request_id++;
  request.set_request_id(request_id);
  request.set_group(group_);
  if (request.lease_epoch() == 0) request.set_lease_epoch(map_.groups.at(group_).lease_epoch());
  request.set_inode(kInode);
  if (!request.has_layout()) encode_layout(get_layout(), request.mutable_layout());
  wire::Envelope envelope;
  *envelope.mutable_client_batch()->add_requests() = std::move(request);
  send_envelope(std::move(envelope), std::move(payload));
  return request_id;
}

uint64_t ProtocolClient::flush(uint64_t offset, std::string_view bytes) {
  wire::DataRequest request;
  BufferList payload;
  encode_extents(copy_to_extents(offset, std::as_bytes(std::span(bytes))),
                 request.mutable_flush()->mutable_extents(), payload);
  return send(std::move(request), std::move(payload));
}

uint64_t ProtocolClient::query_size() {
  wire::DataRequest request;
  request.mutable_size()->add_groups(group_);
  request.mutable_size()->add_lease_epochs(map_.groups.at(group_).lease_epoch());
  return send(std::move(request));
}

void ProtocolClient::release(uint64_t lease_id, ByteRange range) {
  wire::DataRequest request;
  request.mutable_release()->set_lease_id(lease_id);
  encode_range(range, request.mutable_release()->mutable_range());
  send(std::move(request));
}

void ProtocolClient::cancel(uint64_t request_id) {
  wire::DataRequest request;
  request.mutable_cancel()->set_request_id(request_id);
  send(std::move(request));
}

void ProtocolClient::reply_to_callback(size_t index, bool is_complete) {
  wire::DataRequest request;
  request.mutable_callback_reply()->set_id(callbacks.at(index).id());
  request.mutable_callback_reply()->set_is_complete(is_complete);
  send(std::move(request));
}

void ProtocolClient::save(uint64_t offset, std::string_view bytes) {
  const uint64_t lease_id = acquire({offset, offset + bytes.size()});
  const uint64_t flush_id = flush(offset, bytes);
  SEAMFS_CHECK(simulation_.run_until([&] { return get_error(flush_id) == 0; }), "error={}",
               get_error(flush_id));
  release(lease_id);
}

FileLayout ProtocolClient::get_layout(Revision creation_revision) const {
  return sign_layout(kRevisionKey,
                     {kInode, static_cast<uint32_t>(map_.groups.size()), creation_revision});
}

int ProtocolClient::get_error(uint64_t request_id) const {
  return responses_.contains(request_id) ? get_response(request_id).error().code() : kPending;
}

std::string ProtocolClient::get_bytes(uint64_t request_id) const {
  return read_bytes_.contains(request_id) ? read_bytes_.at(request_id) : "(no reply)";
}

std::vector<ByteRange> ProtocolClient::get_windows(uint64_t request_id) const {
  const wire::DataResponse& response = get_response(request_id);
  std::vector<ByteRange> windows;
  for (const auto& window :
       (response.has_read() ? response.read().lease() : response.lease()).windows()) {
    windows.push_back(decode_range(window));
  }
  return windows;
}

void ProtocolClient::handle_message(ReceivedMessage message) {
  if (message.connection != connection) return;
  ++batch_count;
  is_refused = is_refused || message.header.server_batch().is_session_refused();
  PayloadReader payload(std::move(message.payload));
  for (const wire::DataResponse& response : message.header.server_batch().responses()) {
    if (response.has_callback()) {
      callbacks.push_back(response.callback());
      continue;
    }
    responses_[response.request_id()] = response;
    if (!response.has_read()) continue;
    std::string& bytes = read_bytes_[response.request_id()];
    const ExtentList extents = payload.read_extents(response.read().extents()).value();
    for (const Extent& extent : extents) {
      bytes.append(reinterpret_cast<const char*>(extent.data.data()), extent.data.size());
    }
  }
}

}  // namespace seamfs::server
