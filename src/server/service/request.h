#pragma once

#include "server/service/client_connection.h"

namespace seamfs::server {

// A client's request from its arrival until it is answered or dropped.
struct Request {
  std::shared_ptr<ClientConnection> connection;
  wire::DataRequest message;
  ExtentList extents;           // Of a flush, verified.
  ExtentList repeated_extents;  // Its parts at which a write-once file has saved bytes (M14).
  Charge count_charge;
  // Backpressure counts a request while it is queued, and a flush until it is committed.
  Charge connection_bytes_charge;
  Charge server_bytes_charge;
  Charge sibling_charge;  // Of a flush: counts the unanswered flushes that arrived in its frame.
  // Of a queued lease request: a session whose bytes in `needed` are all newer than the request.
  SessionId overwriting_session = 0;
  bool has_awaited_space = false;  // Of a flush. See SpaceService.
  // Of a flush. See FlushCombiner.
  bool has_passed_combiner = false;
  uint32_t batch_delay_us = 0;
  ExtentList combined_extents;  // The bytes that the references in `extents` have replaced.

  [[nodiscard]] SessionId get_session() const { return connection->get_session(); }
  [[nodiscard]] InodeId get_inode() const { return message.inode(); }
  // A request of a connection that is closed, fenced or refused has no further effect.
  [[nodiscard]] bool is_abandoned() const { return !connection->is_active(); }
  // Returns the revision that the map must have reached, at least the highest named lease epoch.
  [[nodiscard]] Revision get_required_revision() const;

  // Fills in the header of `response` and sends it.
  void respond(wire::DataResponse response = {}, BufferList payload = {}) const;
  // As respond(), for one of the reads that a lookup names.
  void respond_to_read(uint64_t request_id, wire::DataResponse response, BufferList payload = {},
                       bool is_lazy = false) const;
  // The response may wait for the next one, for at most kMaxResponseDelay.
  void respond_lazily(wire::DataResponse response) const;
  // Acknowledges a flush. The acknowledgement waits for those of its siblings, because an fsync
  // needs them all and each message wakes the client.
  void acknowledge_flush();
  // Fails every read of a lookup.
  void fail(const Error& error) const;
  void release_byte_charges() {
    connection_bytes_charge = {};
    server_bytes_charge = {};
  }
};

// True for the kinds of request that get a response.
bool has_response(const wire::DataRequest& message);

// Checks all that can be checked without the server's state, except a flush's extents and a
// report's leases. Fails with EINVAL.
Status validate_request(const wire::DataRequest& message);

Error make_deleted_file_error(InodeId inode);

}  // namespace seamfs::server
