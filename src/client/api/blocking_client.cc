#include "client/api/blocking_client.h"

#include <cstring>

namespace seamfs {
namespace {

// Touches the start of the buffer pool, so that the first writes take no page faults.
void prefault_buffer_pool() {
  constexpr size_t kPrefaultBytes = 2 * kMiB;
  std::memset(Buffer::allocate(kPrefaultBytes).get_mutable_bytes().data(), 0, kPrefaultBytes);
}

}  // namespace

Result<std::unique_ptr<BlockingClient>> BlockingClient::connect(const ClientConfig& config) {
  auto transport = Transport::create(config.transport);
  SEAMFS_RETURN_IF_ERROR(transport);
  auto client = std::make_unique<BlockingClient>(std::move(*transport), config.client);
  SEAMFS_RETURN_IF_ERROR(client->call(&Client::connect));
  client->is_connected_ = true;
  prefault_buffer_pool();
  return client;
}

Result<std::unique_ptr<BlockingClient>> BlockingClient::start_connection(const ClientConfig& config,
                                                                         Callback<void> callback) {
  auto transport = Transport::create(config.transport);
  SEAMFS_RETURN_IF_ERROR(transport);
  auto client = std::make_unique<BlockingClient>(std::move(*transport), config.client);
  client->run_exclusive([&](Client& inner) { inner.connect(std::move(callback)); });
  client->is_connected_ = true;
  prefault_buffer_pool();
  return client;
}

BlockingClient::BlockingClient(std::unique_ptr<Transport> transport, const ClientOptions& options)
    : transport_(std::move(transport)), client_(*transport_, *transport_, options) {}

BlockingClient::~BlockingClient() { std::ignore = stop(); }

Status BlockingClient::stop() {
  Status status = disconnect();
  transport_->stop();
  return status;
}

Status BlockingClient::disconnect() {
  return is_connected_.exchange(false) ? call(&Client::disconnect) : Status{};
}

Status BlockingClient::write(HandleId handle, uint64_t offset, std::span<const std::byte> bytes) {
  if (offset > kMaxFileBytes || bytes.size() > kMaxFileBytes - offset) {
    return make_error(EFBIG, "write at offset={} length={} exceeds the size limit of {}", offset,
                      bytes.size(), kMaxFileBytes);
  }
  while (!bytes.empty()) {
    const auto piece = bytes.first(std::min(bytes.size(), kMaxWriteBytes));
    ExtentList extents = copy_to_extents(offset, piece);
    Completion<void> completion;
    run_exclusive([&](Client& client) {
      client.write(handle, std::move(extents), completion.make_callback());
      // Only a write that has to wait anyway does the sending for the network thread.
      transport_->defer([this, &completion] {
        if (!completion.is_complete()) transport_->send_directly();
      });
    });
    SEAMFS_RETURN_IF_ERROR(completion.wait());
    offset += piece.size();
    bytes = bytes.subspan(piece.size());
  }
  return {};
}

Result<std::optional<wire::FileLock>> BlockingClient::lock(HandleId handle,
                                                           wire::LockRequest request,
                                                           const std::stop_token& stop_token,
                                                           const std::stop_token& abandon_token) {
  Completion<std::optional<wire::FileLock>> completion;
  OperationId operation = 0;
  run_exclusive([&](Client& client) {
    operation = client.lock(handle, std::move(request), completion.make_callback());
  });
  const std::stop_callback cancel_on_stop(stop_token, [&] {
    run_exclusive([&](Client& client) { client.cancel_lock(handle, operation); });
  });
  const std::stop_callback abandon_on_stop(abandon_token, [&] {
    run_exclusive([&](Client& client) { client.abandon_lock(operation); });
  });
  return completion.wait();
}

PhaseLatencies BlockingClient::get_latencies() {
  PhaseLatencies latencies;
  run_exclusive([&](Client& client) { latencies = client.get_latencies(); });
  return latencies;
}

ClientStatistics BlockingClient::get_statistics() {
  ClientStatistics statistics;
  run_exclusive([&](Client& client) { statistics = client.get_statistics(); });
  return statistics;
}

}  // namespace seamfs
